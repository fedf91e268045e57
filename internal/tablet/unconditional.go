package tablet

// GetUnconditionalReader reads the transaction's snapshot without adding conditions. What it returns may have changed
// by the time of the commit.
func (transaction *Transaction) GetUnconditionalReader() Reader { return transaction.reader }
