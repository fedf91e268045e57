# F273: a second new address for a host narrows the policy (open)

- **Found by** a model-run test of the fix of [F206](f206-host-change-ends-host-tolerance.md#a-new-address-with-nodes-of-two-hosts) for a new address with nodes of two hosts, which caused it.
- **Symptom.** Some nodes of a host registered at a new address. Then all of its nodes started at yet another one. Hosts that had never allowed host tolerance at 12+3 were narrowed to 6+3, and `convert` refused the way back. No data is at risk.
- **Cause.** `isSharedDestination` takes the two earlier addresses of the one machine for two hosts, so the last address is the new address of neither.
- **Avoidance.** Let all nodes of the host register at one address before it changes again.
- **Why it is open.** The leader keeps only the latest move of each name, so it cannot tell these two addresses from two hosts. Undoing the earlier fix would reopen a loss of host tolerance.
- **Attempt that failed.** Keeping each name's earlier source too, and taking two sources for one host if a late node has not answered at the first since the other node left it.
  Needless narrowings fell from 26 to 0 of 500 random orders. But the first new address can also have another host's node, which then counted as the same host:
  17 of 1,526 orders that end the tolerance narrowed nothing, against none before. `TestSecondNewAddressWithANodeOfAnotherHostKeepsTheHostToleranceOfWrites` has such an order.
- **Test.** `TestSecondNewAddressOfAHostKeepsThePolicy` is expected to fail.

Closed by the stored failure domain; see `failure-domain-setting.md`.
