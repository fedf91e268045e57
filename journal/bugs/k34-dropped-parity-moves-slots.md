# K34: dropping parities on few racks exceeds the bound

Open. A model-run review found that `fd46af7` moved the test of other profiles from 6 racks to 18, after 3+3 to 4+1 had moved [3.5 times the minimum](../advice.md#other-profiles).

`TestDroppingParityOnSixRacksStaysWithinBound` repeats that conversion on real processes, as an expected failure. For 72 MiB it sends 3.0, reads 1.5 and writes 2.0 times the minimum.

A rack may hold 3 chunks of a 3+3 stripe and one of a 4+1 stripe, so 2 of 12 slots move to other racks. `minimum` omits them, and a dry run prints them as `forced_move_bytes`.
They are the whole excess of the writes, 12.6 MB, which no implementation can avoid from this placement without giving up the rack tolerance. The network's excess is twice their size, because a plan has one compute node, which relays each moved chunk.
The planner's chunks per row (read, written, sent) are 5, 2, 2 without the moves and 7, 4, 6 with them. A direct copy would send 4, still twice the minimum.

Adding the moves to `minimum` would raise the stated bound, and was not done.
