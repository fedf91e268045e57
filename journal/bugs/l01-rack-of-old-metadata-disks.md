# L1: one rack of old disks lost writes if it had 4 voters

- **Found by** a model's review of the [fixed recovery quorum](../fixed-recovery-quorum.md), from the arithmetic. On processes, 4 old disks and 5 voters that had missed the last write elected a leader.
- **Cause.** With 12 servers in 3 racks, a write can be on the 4 voters of one rack and 3 others. A cold start heard 9, and assumed 3 old disks.
- **The trade-off.** A write is on q of n voters. Starting without any 3 and tolerating a rack of m old disks needs q > m + 3, and in 3 racks m is at least n/3. That first holds for n = 18, and a tablet has at most 16 voters.
  So one of the two must yield. A first attempt kept the cold start, and added a warning.
- **Fix.** At every level ([F1265](f1265-old-disks-omit-their-rack.md)), a poll reply names the rack in its sender's configuration, and a recovery discounts the largest rack that has replied if that exceeds the usual count.
  Only a rack's replies can be stale replies, so the racks of silent voters do not matter. A rack from which half of the voters have replied is omitted: the tablet does not survive it, and a cluster in one rack must start as before.

| Option | Verdict |
|---|---|
| Racks in the replies | Chosen. It holds for every placement, also after a lost rack's voters were replaced in 3 racks, and before `node confirm` |
| Racks in the membership | A rack's confirmation would have to change every membership first |
| Racks from the map | The root's replicas have only their own, which is as old as the disk |
| At most 3 voters in a rack | Safe with 9 voters, but a cold start then tolerates 1 absent server, and an upgrade would shrink every tablet of such a cluster |
| Commit on 8 of 12 voters | Tolerates 4 failures instead of 5, and the Raft library commits only by majority |
| Refuse 3 racks | It locks out running clusters |

- **Cost.** Nothing changes with at most 3 voters in a rack, or up to 8 voters. Racks of 4, 4 and 4 start without any 2 servers, or one of each rack; those of 5, 5 and 2 without any 1.
  Racks of 6 and 6 gain nothing, and also start without any 1 instead of 3, because 5 replies from each look like 5, 5 and 2. `status` reports the number. A field in a message.
- **Tests.** `TestRackOfOldDisksAndSilentHoldersKeepTheWrite`, `TestColdStartRuleForEverySetOfSilentVoters` and, on processes, `TestColdStartInThreeRacksOutlastsARackOfOldDisks`.
  They replace the expected failure `TestTabletInThreeRacksToleratesOneRackOfOldDisks`, which assumed a fix in the placement. `status` warns only until the finalization.
