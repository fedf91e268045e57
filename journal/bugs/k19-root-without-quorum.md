# K19: refusals while the root has no quorum

Open. A model-run design review found both parts. They need more than 3 of the root's members to be unreachable, so the promises allow the refusals.

| Refusal | Why it stays |
|---|---|
| A gateway refuses all requests after a minute | It cannot tell a root without a quorum from its own partition, during which a key may have been revoked |
| A tablet's new leader refuses new data | Only the root can confirm that its group is the real one, and that its map is not older than its predecessor's. A second group's writes would be lost |

The related case of a leader that alone cannot reach the root is [fixed](f69-leader-without-root.md). `TestNewLeaderStartsWhileTheRootHasNoQuorum` is expected to fail.

## Why no fix is possible

A model that wrote neither part wrote this argument, and no independent check has reviewed it. From 7 voters on, and with no rack that holds half of them, the root loses its quorum only beyond the tolerance.

1. **The gateway.** In one history the root has no quorum. In another it has one behind a partition, and has revoked a key. The gateway receives the same messages in both, unless it reaches half of the root's voters. If it serves without end in the first, the key works without end in the second.
   So any bound on a revocation ([K28](k28-revocation-without-the-root.md)) is also the time after which it must refuse.
2. **The new leader.** In one history it leads the real group. In another, its members are copies or former members, and the real group takes writes elsewhere. Its members have the same disks in both, and only the root has the later lineage. Taking data in the first history loses it in the second.

With exactly half of the root's voters up, those could attest that no quorum exists without them, and so extend the gateways' minute. That would be a second protocol, for one more fault beyond the tolerance, and was not built.

An independent model-run review found that the argument holds for gateways. For new leaders it overlooks a fix, which is not built: members that have not restarted could inherit their predecessor's confirmation.
