# F206: moving a node to another host ends the host tolerance of new writes (open)

- **Found by** a model-run test of the operator's tools.
- **Symptom.** One rack has 5 hosts of 3 nodes, at 12+3. After a node moves to another of them, new writes have 4 chunks on one host, although 6+3 would fit.
- **Cause.** `claimName` changes the address without `NarrowPolicies`.
- **No fix has been tried.** That call alone would also narrow a cluster whose hosts swap addresses, between two registrations, and would refuse the node during a wave.
- **Test.** `TestChangeOfHostKeepsTheHostToleranceOfWrites` is expected to fail.
