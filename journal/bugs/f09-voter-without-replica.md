# F9: `wait healthy` with a voter that has no replica

- **Found by** a model-run test of the metadata engine.
- **Symptom.** After a server was restarted without `metadata/`, `wait healthy` succeeded in 0.2 s, before any snapshot. Resetting four servers in turn lost a tablet.
- **Cause.** An idle leader trusts a response that is up to 40 s old. The root corrected that only for replicas that a node reported as recovering, and an empty node has no replica to report.
- **Fix.** Probes list the recovered replicas, and only those members are current. That also covers a removed role and a tombstone. The check follows the probes, also in the bounded report of large clusters.
  A member that only the probe denies is probed once more, or each planned move of a replica would show as a problem for a moment.
- **Cost.** A metadata server's probe reply has a few bytes for each replica.
- **Test.** `TestVoterWithoutReplicaIsNotCurrent`.
  Its first version blocked the creation of `.sst` files, which a snapshot does not use, so it failed whenever the replica recovered quickly. It now blocks the ingestion.
