# F181: the growth to 12 voters filled metadata disks

- **Found by** a model-run test of [twelve voters](../twelve-voters.md), before their release.
- **Symptom.** After an upgrade or the addition of a twelfth server, servers that were just above the low-space threshold fell below it, and PUTs got 507.
- **Cause.** Growth required only that a server was not low yet.
- **Fix.** A server reports ample space if it has twice the size of its replicas free above that threshold, and only such servers receive the further voters. `status` warns if that holds a tablet back.
  The level is a new number, so the records of an earlier release allow no growth before the first probes.
- **Cost.** Tight clusters keep 8 voters. An empty server needs [a further check](f194-small-server-joins-twelve-voters.md).
- **Test.** `TestTabletDoesNotGrowOntoAServerWithoutAmpleSpace`, `TestSpaceIsAmpleOnlyWithTwiceTheSizeOfTheReplicasFree`.
