# F294: renamed nodes made late voters of an object tablet count as lost after 5 s

- **Found by** a model-run test of the operator's tools.
- **Symptom.** At a cold start of 11 metadata servers, three storage nodes had the addresses and `deploy` names of three late voters, and two other voters had old disks.
  A GET returned an overwritten version within seconds, although the repair delay was an hour.
- **Cause.** The root started, and marked the late voters as replaced when the renamed nodes registered. The exception for known nodes from [F193](f193-omitted-seeds-count-as-lost.md) applied only before there was a map.
  It also ended once the root's replica listed the new names.
- **Fix.** The registration already sets `HasWorkingDisk` for a node that loses its name to a known one. Such a voter keeps the whole repair delay, with or without a map, unless an operator has removed it.
- **Cost.** A cold start waits for the repair delay or `declare-lost` if it needs voters that were replaced while draining, or by a known node.
- **Failed disks.** At first, a voter whose last recorded state was a failed disk still counted as replaced. A sync of 10 s causes that state, so such a disk can return with its writes.
  If a known node takes its name, the record now keeps its `DownReason`, and the voter keeps the whole delay. The disk still counts as a failure in the cohort's history. No field was added.
- **What remains.** New nodes with the names of late voters are described in F193.
- **Tests.** `TestVoterWithWorkingDiskDoesNotCountAsReplaced` and `TestNodeThatLosesItsNameToAKnownNodeMayReturnWithItsDisk`, which failed before.
