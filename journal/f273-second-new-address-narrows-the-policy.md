# F273: a second new address for a host narrows the policy (open)

- **Found by** a model-run test of the fix of [F206](f206-host-change-ends-host-tolerance.md#a-new-address-with-nodes-of-two-hosts) for a new address with nodes of two hosts, which caused it.
- **Symptom.** Some nodes of a host registered at a new address. Then all of its nodes started at yet another one. Hosts that had never allowed host tolerance at 12+3 were narrowed to 6+3, and `convert` refused the way back. No data is at risk.
- **Cause.** `isSharedDestination` takes the two earlier addresses of the one machine for two hosts, so the last address is the new address of neither.
- **Avoidance.** Let all nodes of the host register at one address before it changes again.
- **Why it is open.** The leader keeps only the latest move of each name, so it cannot tell these two addresses from two hosts. Undoing the earlier fix would reopen a loss of host tolerance. No fix was tried.
  The rule of [F285](f285-two-addresses-conceal-a-move.md) does not change this case.
- **Test.** `TestSecondNewAddressOfAHostKeepsThePolicy` is expected to fail.
