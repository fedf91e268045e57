# F1510: the check of a drain omitted the space of its splits

- **Found by** a model-run review of the dry run, and repeated on real processes.
- **Symptom.** 15 nodes in 5 racks were 65% full at 12+3, and a split to 6+3 waited for its window. The drain of a rack was accepted, filled all other nodes, and was blocked with 30 volumes left. Its dry run had printed 55 MiB instead of about 86.
- **Cause.** Four racks cannot hold 12+3, so each volume splits before it moves. The check planned that split, but summed only the moves.
- **Fix.** It also sums the net growth of each such split on each node. That drain is refused with the reason of its split, and those at 54% and 58% finish. The dry run's bytes and duration include the growth.
- **Limit.** The duration omits what the splits read, and their own cap. A split that has begun counts only through its leases.
- **Test.** `TestDrainCheckSumsTheGrowthOfItsSplits`.
