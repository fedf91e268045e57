# F1430, F1431: mistyped racks refuse requests after a further fault (open)

- **Found by** a model-run test of the fixes of [F1220](f1220-one-name-for-all-racks.md) and [F1290](f1290-unconfirmed-move-of-metadata-servers.md).

| ID | Symptom | Cause |
|---|---|---|
| F1430 | Five of six racks had restarted with one name. With one node of the sixth down, every PUT got 503 | `preventsWrites` accepts a join on which 3+3 fits exactly, and counts nodes that are down |
| F1431 | One server's file named another rack. Its tablets shrank to 11 voters, and a cold start without a rack waited, also with the file corrected | F1290's fix joins both racks for voters, and 11 voters start without only 2 |

275d141b passes both scripts. F1290's fix stays, because its outage needed only a rack's loss, and no cold start.

This is the fourth series of bugs from acting on unconfirmed racks, after L9, F1180 to F1187, F1220, F1290, F1382 and F1432. A typing error and a real move give the same map, so each rule that is safe for one costs availability in the other.
Two designs were not tried: refusing to start a node whose rack differs from its record until `node confirm`, and keeping the recorded racks while `status` is degraded and stop checks refuse.

- **Tests.** `test/openbugs/testdata/machines/f1430_*.py` and `f1431_*.py`, expected failures.
