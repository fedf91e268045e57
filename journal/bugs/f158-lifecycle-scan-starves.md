# F158: a frequently overwritten key stopped the lifecycle rules of its tablet

**Found by** a model-run test of lifecycle rules under load.

**Symptom.** While a client overwrote a key with due versions 50 times per second, nothing expired in any bucket of that tablet.

**Cause.** The transaction that expires a page reads the versions of each due key. It took no lock, and lost every conflict to the shorter writes.

**Fix.** It holds the locks of those keys, as DeleteObjects does.

**Cost.** A write of a key with a due version waits for that one transaction.

**Test.** `TestOverwritesOfItsKeyCannotMakeExpiryRunAgain`.
