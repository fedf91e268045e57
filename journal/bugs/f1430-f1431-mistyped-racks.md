# F1430, F1431: mistyped racks refused requests after a further fault

- **Found by** a model-run test of the fixes of [F1220](f1220-one-name-for-all-racks.md) and [F1290](f1290-unconfirmed-move-of-metadata-servers.md). 275d141b passes both scripts.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| F1430 | Five of six racks had restarted with one name. With one node of the sixth down, every PUT got 503 | A write had to survive a joined rack, and only 3+3 on all nodes of the sixth did | A write requires only the recorded racks, and [prefers the joined ones](f1460-f1461-joined-racks-in-moves.md) |
| F1431 | One server's file named another rack. Its tablets shrank to 11 voters, and a cold start without a rack waited, also with the file corrected | Both racks were joined for voters, although neither name gave a rack half of them | None. A condition on the join [lost a quorum](f1590-drain-beside-moved-servers.md), and was reverted |

`status` now also counts the voters by their configured racks, for the loss of a rack and for the cold start.

- **Cost.** If the files are right and the usable nodes span too few joined racks for 3+3, writes are acknowledged without that protection, as in F1220. `status` is degraded until they are relocated.
- **Tests.** `TestWriteThatFitsNoJoinedRacksUsesTheRecordedOnes` and `TestTabletIsDegradedIfAConfiguredRackHasItsQuorum`. The script of F1430 passes.

## F1431 (open)

A cold start without a rack waits in two cases. In each, a real move gives the same map, and would otherwise cost more.

| Case | Why it stays |
|---|---|
| The wrong file is still there | The recovery sees a rack of 4 voters, all of whose disks may be old. Trusting the record could lose writes |
| The join has left the tablets 11 voters, also if the file is corrected during the outage | After a real move, the loss of that rack could take the quorum of the root, which was F1290 and F1590 |

`test/openbugs/testdata/machines/f1431_*.py` is an expected failure for the first.
