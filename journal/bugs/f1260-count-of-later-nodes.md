# F1260, F1264: a second restore miscounted the nodes that had joined after the backup

- **Found by** a model-run test of the operator's tools. The first fix of [F1003](f1003-restore-onto-new-hosts.md) had caused both.
- **How it showed.** A second restore was refused for 4 absent nodes although all answered (F1260). Another succeeded without 6 nodes, and named none (F1264).
- **Cause.** The map counted joins, and the restore subtracted the nodes that it found. A node that returned after a restore was counted twice, and a new one that a restore had surveyed never.
- **Fix.** The count is gone. Each storage node stores its successors by ID, as F1003 describes.
- **Test.** `TestRepeatedRestoresCountExactlyTheAbsentLaterNodes`.
- **Cost.** See F1003.
