# F1301: a committed PUT got 503 if its key left and returned during the commit

- **Found by** a model's reading of `put.go`, and shown by `TestRanges/KeyReturnsInCommit`.
- **Symptom.** The commit of a body of several rows finds that its key has moved. A volume refuses the last row, the key returns, and the second commit succeeds. The client got 503, and the object was stored.
- **Cause.** The first attempt had set `finishCommit`, which then ran without a lease.
- **Fix.** Each attempt clears it.
- **Cost.** None.
