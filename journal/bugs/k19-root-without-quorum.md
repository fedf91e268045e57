# K19: refusals while the root has no quorum

Open. A model-run design review found both parts. They need more than 3 of the root's members to be unreachable, so the promises allow the refusals.

| Refusal | Why it stays |
|---|---|
| A gateway refuses all requests after a minute | It cannot tell a root without a quorum from its own partition, during which a key may have been revoked |
| A tablet's new leader refuses new data | Only the root can confirm that its group is the real one, and that its map is not older than its predecessor's. A second group's writes would be lost |

The related case of a leader that alone cannot reach the root is [fixed](f69-leader-without-root.md). `TestNewLeaderStartsWhileTheRootHasNoQuorum` is expected to fail.
