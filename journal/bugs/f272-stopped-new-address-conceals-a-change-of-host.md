# F272: a host with two addresses counted twice while no node answered at the new one

- **Found by** a model-run test of the fixes of [F206](f206-host-change-ends-host-tolerance.md).
- **Symptom.** Of hosts with 3, 3, 4, 3 and 3 nodes at 12+3, the third got a new address, and one of its nodes was late. While the new address was stopped, a node moved between two other hosts.
  Nothing was narrowed, and new objects did not survive the loss of that node's destination. The same happened if the move shared an edit with the first registrations at the new address.
- **Cause.** Only answering nodes dated a destination, so one without any looked older than the source's stop. The host counted at both addresses, which concealed the loss of tolerance.
- **Fix.** A destination without an answering node is dated by the nodes that are listed there, if all have come from the source. One without listed nodes is new.
- **Attempt that failed.** Dating it by its listed nodes, wherever they came from. A stopped new address then passed for that of a second host too: 36 of 119 random orders with unused addresses lost the tolerance, and 9 with shifted ones.
- **Cost.** A stopped host's node that has moved to a separate new host makes that host count as the source's new address while it is stopped too, and not only while it runs.
- **Rest.** The host still counted twice while its new address was stopped if that also had an added disk or a node of another host. [F285](f285-two-addresses-conceal-a-move.md) has the fix, and `TestChangeOfHostWhileAStoppedNewAddressHasAnAddedDiskKeepsTheHostToleranceOfWrites` failed before it.
- **Tests.** `TestChangeOfHostWhileAHostWithTwoAddressesIsStoppedKeepsTheHostToleranceOfWrites` and `TestChangeOfHostInTheFirstEditOfANewAddressKeepsTheHostToleranceOfWrites` failed before.

Twelve sets of 240 random orders with moved disks combined unused, shifted or rotated addresses with added disks, batches, further stops or a failover. No count of missed or needless narrowings rose.
