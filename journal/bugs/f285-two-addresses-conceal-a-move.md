# F285 to F287: a host with two addresses concealed a move

- **Found by** a model-run test of the fix of [F272](f272-stopped-new-address-conceals-a-change-of-host.md). The fix of F269 had caused F287.
- **Symptom.** One node of a host was late at its new address while a node moved between two other hosts. Nothing was narrowed, and 4 of 4 new objects were unreadable without that node's destination.
- **Cause.** The host counted twice at the move, which thus seemed to keep the tolerance. When the late node registered, the leader merged both addresses, and the baseline had no tolerance left.
  Each verdict depended on evidence that had changed in between.

| ID | Why the host counted twice only at the move | Test that failed before |
|---|---|---|
| F285 | A new leader of the root had no `hostArrivals` | `TestChangeOfHostAfterAFailoverBesideTwoAddressesKeepsTheHostToleranceOfWrites` |
| F286 | The new address had another host's node, which was down when the late node registered | `TestChangeOfHostBesideASharedNewAddressKeepsTheHostToleranceOfWrites` |
| F287 | An added disk let a dead node of the address's former host date it, and was down when the late node registered | `TestChangeOfHostBesideAReusedAddressWithAnAddedDiskKeepsTheHostToleranceOfWrites` |

## Fix

A move no longer relies on the silent nodes of third hosts, whatever the leader knows about them. `narrowWithoutNodes` repeats the comparison without as many of them as the baseline's tolerance can spare.
That needs no history, so a failover before or after the move changes nothing. It also fixes the rest of F272. A swap or a new address in the documented order lowers no count of chunks, and keeps the policy.
Hosts that could hold a stripe of twice the width are exempt, so an outage of a large cluster narrows nothing. That assumes at most two addresses for each host.

Random orders showed the second half of F286 alone: another host's node at a new address was ignored while it was down, so the late node ended the tolerance. Such a node now counts if it has arrived since the host stopped.

`TestChangeOfHostBesideSeveralHostsWithTwoAddressesKeepsTheHostToleranceOfWrites` and `TestStoppedNodeOfAnotherHostAtANewAddressKeepsTheHostToleranceOfWrites` failed before too.
`TestChangeOfHostBesideSilentNodesNarrowsOnlyAToleranceThatDependsOnThem` and `TestDocumentedAddressChangesBesideAStoppedHostKeepThePolicy` bound the cost.

## Cost

A move narrows the policy, or is refused during a wave, if the remaining tolerance depends on nodes that are merely down, or that a new leader has yet to probe. Hosts that concurrently take each other's addresses narrow it more often.
`convert` accepts the way back if the hosts do allow the tolerance.

Each row has 150 random orders of registration on the unit tests' fixture, over nine layouts in which 1 to 3 hosts get new addresses. With a moved disk, 60 orders end the tolerance and 90 do not.

| Addresses | Further events | Missed before | Missed after | Needless before | Needless after |
|---|---|---|---|---|---|
| Unused, or reused one host at a time | None, or a failover | 0 | 0 | 0 | 0 |
| Shifted by one host | None | 0 | 0 | 4 | 5 |
| Shifted by one host | A failover | 0 | 0 | 6 | 11 |
| Rotated | None | 0 | 0 | 12 | 17 |
| Rotated | A failover | 0 | 0 | 16 | 20 |
| Unused | A moved disk | 0 | 0 | 7 | 26 |
| Unused | A moved disk, 3 further stops | 4 | 0 | 5 | 28 |
| Shifted by one host | A moved disk, 3 further stops | 1 | 0 | 5 | 19 |
| Rotated | A moved disk, 3 further stops | 0 | 0 | 4 | 16 |
| Unused | A moved disk, a failover | 15 | 12 | 2 | 16 |
| Shifted by one host | A moved disk, a failover | 21 | 19 | 4 | 12 |
| Rotated | A moved disk, a failover | 17 | 17 | 9 | 14 |

Every remaining miss has a failover, and only some were read. Those are of the kinds of [F206](f206-host-change-ends-host-tolerance.md#what-remains): the source had stopped before the election, or the failover discarded a deferred comparison.
That also conceals a move between third hosts, because two hosts that exchange addresses count too little meanwhile. `TestChangeOfHostDuringASwapOfAddressesAndAFailoverKeepsTheHostToleranceOfWrites` is expected to fail.
