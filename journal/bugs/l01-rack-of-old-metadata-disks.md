# L1: one rack of old disks can lose writes if it has 4 voters

- **Found by** a model's review of the [fixed recovery quorum](../fixed-recovery-quorum.md). It follows from the arithmetic, and was not reproduced on processes.
- **Cause.** With 12 servers in 3 racks, a write can be on the 4 voters of one rack and 3 others. A cold start hears 9. If that rack has old disks and the 3 others are absent or last, it misses the write.
- **Attempts.** A write is on q of n voters. Starting without any 3 and tolerating a rack of m old disks needs q > m + 3, and in 3 racks m is at least n/3. That first holds for n = 18, and a tablet has at most 16 voters.

| Option | Verdict |
|---|---|
| A recovery that knows the racks, and waits for 10 | Safe, but a cold start without 3 servers then waits. A tablet's membership has no racks, and a rack's confirmation would have to change every membership first |
| At most 3 voters in a rack | Safe with 9 voters, but a cold start then tolerates 1 absent server instead of 3, and an upgrade would shrink every tablet of such a cluster |
| Commit on 8 of 12 voters (from a model-run check of this argument) | Satisfies q > m + 3 and survives a rack, but tolerates 4 failures instead of 5, and the Raft library commits only by majority. Not tried |
| Refuse 3 racks | It locks out running clusters, which survive the loss of a rack in every other way |

- **Change.** Each option trades a rack of old disks against absent servers, which are far more common. So `status` now warns whenever a rack has more voters than a tablet tolerates old disks, and names the remedy, a fourth rack. It had shown only advice on cold starts.
- **Open.** `TestTabletInThreeRacksToleratesOneRackOfOldDisks` is expected to fail. `TestStatusWarnsOfTabletThatOneRackOfOldDisksCanRollBack` shows the warning.
