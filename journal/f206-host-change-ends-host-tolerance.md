# F206: moving a node to another host ended the host tolerance of new writes (partly open)

- **Found by** a model-run test of the operator's tools.
- **Symptom.** One rack has 5 hosts of 3 nodes, at 12+3. After a node moved to another of them, new writes had 4 chunks on one host, although 6+3 would fit. The loss of that host took them.
- **Cause.** A registration changed the address without `NarrowPolicies`.
- **Fix.** Each edit that applies the replies of nodes narrows the policies as `node confirm` does, also for an empty disk that takes a name to another host.
  If a wave has the affected target, the moved node is refused until that wave is cancelled or replaced. That precedes its probe, which would otherwise record the address.
- **Cost.** Writes take the space of the narrower profile until the next `convert`. That includes a swap of two nodes in which the second runs until the first has registered.
  A cluster with too few hosts that moves one running host's nodes singly to a new host is host tolerant in between, and is narrowed to stay so.

## Attempts that failed

While all nodes of a host get a new address, the map lists them on two hosts. Two hosts at 6+3 thus appear host tolerant until the last nodes register.

| Attempt | Why not |
|---|---|
| Compare with the whole earlier map | New addresses for those two hosts give 3+3, and `convert` refuses the way back |
| Refuse the node instead | Those last nodes, and both nodes of a swap, are refused for ever. With the exceptions below, a refused node gets in at the next outage of a host |
| Cancel the wave | That ends its pause, and so deletes old parity that an operator wanted to keep |

So the tolerance to keep omits each host on which no storage node answers, and the silent nodes of the destination.

## What remains

The tolerance is lost if it needs one of those, as when a host is stopped and its disks go to the other hosts. The map is then that of a cluster whose last host is getting a new address.
It is also lost if an empty disk changes the host during a wave, or a wave starts between the check and the registration.

A complete fix needs the earlier hosts in the node's record, which is a change of format. `GetRequiredDomain` would use them as it uses the nodes that are down, until all nodes answer and no policy depends on them.
Writes would be narrower only meanwhile, and no policy or wave would change.

**Tests.** `TestWritesSurviveTheHostToWhichANodeHasMoved` and `TestNodeMovesToAFullHostOnlyAfterTheMergeIsCancelled` failed before. `TestNewAddressesOfAllHostsKeepThePolicy` and two tests of swaps cover the exceptions.
`TestChangeOfHostFromAStoppedHostKeepsTheHostToleranceOfWrites` is expected to fail.
