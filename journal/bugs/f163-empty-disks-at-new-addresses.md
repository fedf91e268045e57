# F163: a cold start with new addresses and empty directories waited

- **Found by** a model-run test of the operator's commands.
- **Symptom.** All 8 servers ran on new ports, 2 of them with empty directories. The cluster refused requests for the repair delay.
- **Cause.** A voter counted as replaced only if another node answered at its former address, where nothing listened any more.
- **Fix.** It also does once every seed has answered as another node, provided that the recovering server's own address has changed.
  That lost writes ([F193](f193-omitted-seeds-count-as-lost.md)), so each such voter now also needs a server that has taken its name.
- **Open again** for clusters from `deploy`, whose names change with the addresses. That is the cost of F193's fix, and the wait is that of K15, whose test is expected to fail.
- **Rejected.** Dropping that proviso. Older nodes' seeds may lack a newer server, which would then count as lost after 5 s of a slow boot.
- **Cost.** Until there is a leader, errors still name the former addresses.
- **Test.** `TestColdStartAtNewAddressesDoesNotWaitForEmptiedServers`.

Now a limit of fewer than 12 servers: see the [fixed recovery quorum](../fixed-recovery-quorum.md).
