# K34: dropping parities on few racks exceeds the bound

Open. A model-run review found that `fd46af7` moved the test of other profiles from 6 racks to 18, after 3+3 to 4+1 had moved [3.5 times the minimum](../advice.md#other-profiles).

`TestDroppingParityOnSixRacksStaysWithinBound` repeats that conversion on real processes, as an expected failure. For 72 MiB it sends 3.0, reads 1.5 and writes 2.0 times the minimum.

A rack may hold 3 chunks of a 3+3 stripe and one of a 4+1 stripe, so 2 of 12 slots move to other racks. `minimum` omits them, and a dry run prints them as `forced_move_bytes`.
They are the whole excess of the writes, 12.6 MB, which no implementation can avoid from this placement without giving up the rack tolerance. The network's excess is twice their size, because a plan has one compute node, which relays each moved chunk.
The planner's chunks per row (read, written, sent) are 5, 2, 2 without the moves and 7, 4, 6 with them. A direct copy would send 4, still twice the minimum.

Adding the moves to `minimum` would raise the stated bound, and was not done.

## Why no fix is possible

This argument awaits an independent check. Take a volume that 275d141b has written at 3+3, with two of the four data chunks of some 4+1 stripe in one rack. That is a valid placement, and the test above produces it.

1. A 4+1 stripe survives the loss of a rack only if no rack has two of its chunks. So one of the two must be written in another rack: one more chunk is read, sent and written.
2. The minimum of a row is 2 chunks written and 2 sent, so the least possible is 1.5 times that, in every row. The allowance of 256 KiB per volume does not grow with the rows.
3. The alternatives are to give up the rack tolerance, or to refuse a conversion that the cluster can hold. Moving the chunk beforehand, as a relocation, changes the report and not the traffic.

So the bound can hold only against a minimum that includes forced moves. Two parts of the excess are avoidable, and stay open: the relay of a moved chunk through the compute node (6 chunks sent instead of 4), and the placement of new volumes, which could anticipate fewer parities.
`test/openbugs/testdata/placement/k34_dropped_parity_moves_data.py` shows the network's excess: 3.05 times the minimum.

An independent model-run review found that the argument holds for existing placements. The relay is avoidable.
