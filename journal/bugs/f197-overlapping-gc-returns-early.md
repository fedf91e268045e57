# F197: overlapping `gc --wait` commands returned before the bytes were gone (one cause fixed, the original not reproduced)

- **Found by** a model-run test of the fix of K22. Several clients each stored objects with a random marker, deleted them, ran `gc --wait` and searched the shard files.
- **Symptom.** After 6 of 129 commands, the marker stayed in packed volumes for another 0.4 to 1.9 s.
- **A cause with that symptom,** found by a model's reading. If a request has given up its moves, the command fails only if packed rows have dead bytes, and it checked that after its wait. Later moves defeated the check in two ways.
  A row whose live members had been copied counted no dead bytes, although their old copies kept it stored. And a later request cleared the failure before its punches had run.
- **Fix.** After a failure, old copies in packed rows count like dead bytes. The command also checks the summary that ended its wait.
- **Cost.** A command that has given up can fail for old copies whose rows hold no deleted byte.
- **Not established** is that this caused the 6 cases, whose output was not kept.
- **Ruled out.** A request can seal the destination of a background move, but the nodes' fence refuses its late chunks, and the request waits for that move.
- **Attempts to reproduce it,** with 5 clients, all before this fix. None left a marker.

| Build | Cluster | Commands |
|---|---|---|
| fa1f9b1, which precedes the fix of F192 | One process, fast and slow links | 321 |
| fa1f9b1 | Separate processes, links of 200 Mbit/s | 105 |
| 8aab1d5 | One process, fast and slow links, and with background packing | 505 |

- **Tests.** `TestCollectionFailsIfALaterMoveHasOnlyCopiedItsRow` and `TestLaterCollectionDoesNotHideTheFailureOfAnEarlierOne`, which failed before.
  `TestBackgroundMoveLeavesNoDeletedByteInADestinationThatARequestHasSealed` covers the cause that was ruled out.
  No test is expected to fail: the only known cause is fixed, and no sequence of steps is known that shows the symptom.

**Closed.** Two further causes were found and fixed: see [the collection index](../collection-index.md).
