# F190: the quarantine did not resume for a node that gained the storage role

- **Found by** a model-run test of backup and restore.
- **Symptom.** A backup listed 15 nodes as gateways. They gained the storage role, received a whole volume, and were down through the restore and the release. The sweep deleted their files at their return, and 10 of 10 objects were lost.
- **Cause.** The rule of [F22](f22-restore-misses-running-nodes.md) counted every listed node as checked by the release, which checks only storage nodes.
- **Fix.** The quarantine resumes whenever a node becomes an unsurveyed storage node. Two more paths had the same gap:
  a probe can record a listed node's new role before its registration, and a node that answered the restore without the storage role counted as surveyed, although it had listed no files.
- **Cost.** After a release that left unreadable objects, a gateway that gains the storage role resumes the quarantine even if it holds no shard. That needs another release.
- **Test.** `TestQuarantineResumesForNodeThatGainsStorageRole`.
