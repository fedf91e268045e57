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
| Omit each host on which no storage node answers | It was the first fix. The tolerance was lost when a stopped host's disks went to the other hosts |

## Stopped hosts, waves and restores

The map cannot tell a stopped host whose disks are distributed from the last host to get a new address, but the order of the moves can: a new address has no node from before the stop ([F247](f247-new-address-refuses-nodes.md)).
The root's leader remembers a move to such an address, and counts the host's other nodes at that address until they answer. Every other stopped host counts where it is. The silent nodes of the destination are omitted, for swaps.
Whenever one of those answers, at any address, the leader compares again ([F248](f248-failed-disk-blocks-deferred-narrowing.md)).

- A move that no check has refused, such as that of an empty disk, takes the cohort out of its wave and keeps the pause, as [a restore](f220-restore-undoes-host-narrowing.md) does.
- A restore also counts the nodes that have joined since the backup, unless their host may be an older one with a new address.

**Cost.** A cluster with too few hosts can be narrowed needlessly, and `convert` refuses the way back until it has another host. That takes
a move of a running host's nodes one by one, or new addresses that other hosts have had. Of 90 random orders of registration each, none narrowed with unused or shifted addresses, and 6 with rotated ones, as before.

## A new address with nodes of two hosts

- **Found by** a model-run test of the fix of F247, which had reopened it.
- **Symptom.** A stopped host's disk moved to a host that had meanwhile got a new address. Nothing was narrowed, and 12 of 12 new objects were unreadable without that host.
- **Cause.** The address had no node from before the stop, so it was presumed to be the new address of both hosts. The baseline merged them, and had no tolerance to keep.
  Random orders showed a second cause: only the baseline merged a host that was listed at two addresses. The next map counted it twice, which concealed the loss by another node's move.
- **Fix.** An address with nodes from two hosts is the new address of neither. A presumed address applies to both maps of a comparison.
- **Cost.** More needless narrowing, and refusals during a wave, if nodes move between hosts while those get new addresses. If the cluster had no host tolerance before, `convert` refuses the way back.
- **Tests.** `TestWritesSurviveAHostWithANewAddressToWhichANodeHasMoved`, `TestChangeOfHostToANewAddressOfAnotherHostKeepsTheHostToleranceOfWrites`,
  `TestChangeOfHostToTheNewAddressOfAStoppedHostKeepsTheHostToleranceOfWrites` and `TestChangeOfHostWhileAThirdHostHasTwoAddressesKeepsTheHostToleranceOfWrites` failed before.

Each row has 300 random orders of registration on the unit tests' fixture, over six layouts. Two or more hosts stop, and 1 to 3 disks move between two of them.
149 orders end the tolerance, and 151 do not. Without moved disks, the fix changes no count.

| Addresses of the stopped hosts | Missed before | Missed after | Needless before | Needless after |
|---|---|---|---|---|
| Unchanged | 0 | 0 | 0 | 0 |
| Unused, for two in three | 98 | 0 | 9 | 48 |
| Shifted by one host | 22 | 0 | 8 | 24 |
| Rotated | 0 | 0 | 2 | 2 |
| Unchanged, failover after the stop | 102 | 102 | 0 | 0 |
| Unused, failover after the stop | 139 | 41 | 1 | 40 |
| Shifted, failover after the stop | 126 | 90 | 2 | 16 |
| Rotated, failover after the stop | 132 | 127 | 2 | 2 |

## What remains

The tolerance is not required while it needs a silent node of the destination, which looks like half of a swap. That lasts if the root's leader changes meanwhile.
Nor is it kept when a node leaves a host on which no storage node has answered the present leader, which looks like a new address.
So does a destination whose nodes have all joined under new names since the source stopped: F247 requires that disks added at a new address narrow nothing.
A restore misses it if the moved node, or all nodes of its destination, joined after the backup.

A complete fix needs the earlier hosts in the node's record, which is a change of format. `GetRequiredDomain` would use them as it uses the nodes that are down, until all nodes answer and no policy depends on them.
Writes would be narrower only meanwhile, and no policy or wave would change.

**Tests.** Those in `test/crash/failuredomain_test.go` failed before, as did `TestUncheckedChangeOfHostCancelsTheWaveAndKeepsItsPause` and `TestRestoreKeepsAHostToleranceThatLaterNodesGave`.
`TestNewAddressesOfAllHostsKeepThePolicy` and two tests of swaps cover the exceptions. `TestChangeOfHostToADownNodeKeepsTheHostToleranceOfWrites`, `TestLateNodeAtASharedAddressAfterAFailoverKeepsTheHostToleranceOfWrites`, `TestChangeOfHostToAHostAddedAfterTheStopKeepsTheHostToleranceOfWrites` and `TestChangeOfHostFromAHostThatStoppedBeforeAFailoverKeepsTheHostToleranceOfWrites` are expected to fail.

Closed by the stored failure domain; see `failure-domain-setting.md`.
