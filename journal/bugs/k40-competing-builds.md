# K40: the test of competing builds got an uncapped repair

- **Found by** a model-run review. `71bfdaf` and `2825728` changed `TestCompetingBuildsDoNotFillDiskWithPartialShards` after [two timeouts](../fault-tests.md#the-whole-suite-on-loaded-machines).
- **Cause,** from the code and not reproduced. A row that avoided a straggler had slots on a shared node, and its repair outlasted the test at a cap of 307 bytes a second.
- **Fix.** A gateway now avoids a straggler only if a spare node can take its slot (`countSpareNodes`), and this cluster has none. The former set-up is restored: the default repair cap, and no wait for 12+3.
- **Test.** That set-up passed 15 of 15 runs at a load average of about 70.
