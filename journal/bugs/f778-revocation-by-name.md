# F778, F779, F1044: a revoked name kept a valid certificate

- **Found by** a model-run test of restores (F778), and model-run reviews (F779, F1044).
- **Symptoms.**
  - F778: after a restore, `credentials revoke alice` succeeded, and her reissued certificate still worked.
  - F779: a node was down through a rotation and then removed. The new file on its host joined the cluster.
  - F1044: a restore took the revocations of the newest record only. An older one has others if an earlier restore has missed its node.
- **Cause.** A name was translated into the serial numbers that the root happened to know. Certificates are issued offline, so that list is never complete. `revoke` between `rotate reissue` and the copy had the same gap, and so had a node that never ran the release with serial numbers (L33).
- **Fix.** A certificate has a name and a generation, and the revoked set can hold that pair, as `alice#0`. Every handshake checks both entries. A rotation and `deploy` keep a file's generation.
  `issue` and `reissue` take the first generation that no seed refuses, so they still need no valid certificate and no root. A restore takes the union of all records.
  `node remove` asks the other nodes for their certificates, and is refused while one uses that of a removed node. Before, it silently left a shared one valid (L33).
- **Rejected.** Registering each certificate at its first use misses one that is unused until after the revocation. Searching the deployment directory misses overwritten files. A time of issue would depend on clocks.
- **Cost.** Format level 5; before it is active, only serial numbers are revoked. A removed node's name needs `credentials reissue` even if `deploy` has written a new file.
  `issue` and `reissue` wait up to 5 s for a silent seed, and `node remove` makes one call to each node that is up.
- **Tests.** `TestRevokedNameHasNoValidCertificateUntilItIsReissued`, `TestRemovalWaitsUntilNoOtherNodeUsesTheCertificate`, `TestRestoreAdoptsTheRevocationsOfEveryRecord`.
