# F269: an added disk concealed a move between stopped hosts

- **Found by** a model-run test of the fixes of [F206](f206-host-change-ends-host-tolerance.md).
- **Symptom.** One rack has 5 hosts of 3 nodes, at 12+3. Two hosts stopped. On the first, an added disk started, then a disk of the second, then all other nodes.
  Nothing was narrowed, `status` was healthy, and 4 of 4 new objects were unreadable without the first host.
- **Cause.** A host was dated only by its answering nodes. The added disk made the destination look newer than the stop, and thus like the source's new address, although its older nodes were listed there.
  The deferred baseline merged both hosts, and had no tolerance to keep.
- **Fix.** If a node that has joined under a new name answers on a host, its silent nodes date that host too. An unused address has none, so [F247](f247-new-address-refuses-nodes.md) stays fixed.
- **Rejected.** Dating every active host by its silent nodes misses no case either, but narrows needlessly more often: 59 instead of 52 times in the row for shifted addresses without moved disks.
- **Cost.** More needless narrowing, or refusals during a wave, if disks are added while a host takes the former address of another one. Without a new name, nothing changes.
- **Test.** `TestAddedDiskOnAStoppedDestinationKeepsTheHostToleranceOfWrites` failed before.

Each row has 300 random orders of registration as in F206, without a failover, and with 1 or 2 added disks. With moved disks, 141 orders end the tolerance and 159 do not. Without them, none does.

| Addresses of the stopped hosts | Moved disks | Missed before | Missed after | Needless before | Needless after |
|---|---|---|---|---|---|
| Unchanged | Yes | 3 | 0 | 8 | 9 |
| Unused, for two in three | Yes | 2 | 0 | 82 | 82 |
| Shifted by one host | Yes | 2 | 0 | 62 | 67 |
| Rotated | Yes | 4 | 0 | 15 | 15 |
| Unchanged or unused | No | 0 | 0 | 0 | 0 |
| Shifted by one host | No | 0 | 0 | 37 | 52 |
| Rotated | No | 0 | 0 | 43 | 43 |
