package object

// SetMemoryBudgets replaces the read and write budgets of a store that has served no object yet.
func (store *Store) SetMemoryBudgets(totalBytes int64) {
	store.readMemory, store.writeMemory = newReadBudget(totalBytes), newRowBudget(totalBytes)
}
