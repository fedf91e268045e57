# F1122: beside slow disks, the last repairs in a split take as long as the split (open)

- **Found by** a model-run test of a rack's loss during a split, [on real processes](f1121-repair-waits-for-stragglers.md), in one of two runs.
- **Symptom.** 81 of 89 volumes were repaired 23 s after the loss. The other 8 made no progress for 27 s, and ended one by one until second 112. No node logged a low pace.
- **Cause.** That run was not traced. Candidates: a slow target whose calls take under a second, and a stop of the conversion or an audit that waits behind the split's queue on a slow disk.

## A tail that repeats

24 nodes lost a rack of two in a split, while two others had a delay in each disk call. The stall of 27 s did not repeat, in one run of each row.

| Delay | Also | Full tolerance after | No repair is counted after |
|---|---|---|---|
| 100 ms | A low cap, no clients | 18 s | 18 s |
| 100 ms | Clients, and a node that stalls twice a second | 19 s | 22 s |
| 400 ms | The same | 42 s | 64 s |

- **Cause.** The last 30 volumes had been rebuilt, and counted until their lost shards were retired. A retirement audits every current shard, and the slow disk ended about one audit in 0.7 s. It needs no split: beside one disk with 800 ms, the tail is 12 to 17 s, and without it 0.
- **Not fixed.** The audit keeps a retirement from dropping a shard that a returning node could still supply. Ending the count earlier would let `wait healthy` succeed before that check. The data has its full tolerance meanwhile.
- **Test.** `test/openbugs/testdata/placement/f1122_*.py`, an expected failure.
