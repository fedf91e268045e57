# F1596: an accepted drain waited for ever beside a joined rack

- **Found by** a model-run test of the [ranking of joined racks](f1460-f1461-joined-racks-in-moves.md).
- **Symptom.** Six racks of 3 held 12+3, and the files of one named another. A drain was accepted while another node was lost. It did not end after that node's return, and `--wait` named no remedy.
- **Cause.** The volumes survived the joined rack only with the originals on the draining node, so the release rule kept those. No relocation was possible, and no conversion fits a profile to joined racks.
- **Fix.** That wait is now blocked, and names its remedy: correct the files, or confirm them. With all nodes up, the same drain is refused.
- **Rejected.** Releasing the originals ends the drain, but gives up the tolerance of a real rack if the files are right.
- **Cost.** The drain does not finish before the remedy. The script requires exit code 0, so it still fails, now with that report.
- **Test.** `TestDrainOfANodeThatAJoinedRackNeedsIsBlocked`, which also finishes the drain after the correction.
