# F319: a joint removal counted the late nodes of two hosts

- **Found by** a model-run test of the fix of [F315](f315-joint-removal-counts-a-late-node.md). The bug is older than that fix.
- **Symptom.** Of hosts with 4, 3, 5, 5 and 3 nodes at 12+3, the third and fourth got new addresses, and two nodes of each were late. `node remove --dead c5 d5 b1` was accepted, although three commands were not. New objects did not survive the loss of a host.
- **Cause.** The check discounted the late nodes of one changed host at a time.
- **Fix.** It also discounts those of all changed hosts together. It can only refuse more.
- **Cost.** That of F315, for several stopped hosts.
- **Limit.** Other subsets of three or more such hosts are not checked.
- **Test.** `TestJointRemovalDoesNotCountLateNodesOfTwoHosts` failed before.
