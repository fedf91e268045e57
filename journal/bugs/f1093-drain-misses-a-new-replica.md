# F1093: `node drain --wait` returned while the node had a replica

- **Found by** `.ci/run`, once: in `TestGatewayRefusesRequestsOnceItsRemovalHasReturned`, the `node remove` that followed was refused for one tablet replica.
- **Cause,** inferred from the log and the code, and not reproduced. The wait counted replicas in the map. The tablet was replacing the node that had been drained before, and had probably added this one without having published that yet.
- **Fix.** Once the map shows no replica, the wait also asks every leader for its members.
- **Test.** Only that one, which meets the race rarely. A deterministic test is missing.
- **Cost.** One call per tablet at the end of the wait.
