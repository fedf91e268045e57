# F1569: a reused name kept a file of the former authority

- **Found by** a model-run test of the fix of [F1263](f1263-new-disk-gets-a-revoked-name.md).
- **Symptom.** A node was removed, the authority rotated, and the disk replaced in the list. `deploy` said that no seed had answered, and the new node never joined.
- **Cause.** A rotation skips a revoked file. `deploy` asked the seeds with that file, and took the failed handshakes for silence.
- **Fix.** It first updates the file as a rotation would, and then asks.
- **Test.** `TestReusedNameGetsAFileOfTheCurrentAuthority`.
- **Cost.** None. Only the file of a name that passes to another disk is updated.
