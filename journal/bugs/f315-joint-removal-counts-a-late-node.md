# F315: a joint removal counted a late node

- **Found by** a model-run test of the fix of [F305](f305-two-addresses-admit-a-removal-and-a-merge.md). The bug is older than that fix.
- **Symptom.** Of hosts with 4, 3, 5, 3 and 3 nodes at 12+3, the third got a new address, and its nodes c4 and c5 were late. `node remove --dead c5 b1` was accepted, although two commands were not.
  New objects did not survive the loss of a host.
- **Cause.** The check discounts only the nodes of unchanged hosts, so the removal of c5 exempted c4.
- **Fix.** `CheckRequiredDomains` repeats the check for each stopped host that loses nodes, as if an earlier command had removed those.
- **Cost.** A removal or a drain of nodes on several hosts is refused if separate commands that begin with one of the stopped hosts would be. One on a single host is not affected.
- **Test.** `TestJointRemovalDoesNotCountALateNodeOfAChangedHost` failed before.
