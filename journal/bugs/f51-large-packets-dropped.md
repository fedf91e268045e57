# F51: a node whose large packets were dropped stalled repairs

**Found by** a model-run test of networks. 12 of 16 volumes were unrepaired after 150 s, and the node stayed up.

**Cause.** All probes were small, and a builder's read ended only if a probe failed.

**Fix.** A node reports the peer of a background transfer that receives nothing for 8 seconds or more. The root's probe of that link exchanges 16 KiB, so the existing exclusion of broken links takes the node down.
That alone left the script failing, because running jobs kept reading from the node. A repair's jobs are now replaced when a source goes down or returns. The script's repair then took 43 s.
With little data only one link stalled, and its caller was excluded, one builder after another. After a link's first failure, another node now probes the callee too.

**Cost.** 32 KiB per stalled peer and 30 seconds. A repair repeats its running batches when a source changes its state.

**Test.** `TestNodeWhoseLargePacketsAreDroppedDoesNotStallARepair` in `test`.
