# F111: a cold start waited without end for witnesses whose addresses had changed

**Found by** a model-run test of the fix of [K3](k03-second-root.md), which had caused it.

**Symptom.** The storage nodes got new ports while the cluster was stopped, and two metadata servers did not return. With 22 of 24 nodes running, the cluster never served.

**Cause.** Witnesses were dialed only at their stored addresses, and no node can register a new one before the root has a leader.

**Fix.** Storage nodes already announced themselves to the seeds while no root probed them. All nodes now do, since gateways and metadata servers are witnesses too.
A server that lacks a majority asks all seeds for the witnesses that have moved. Reading only its own announcements was rejected: a node calls 8 seeds, and a member of the root need not be a seed.

**Cost.** During an outage of the root, each gateway and metadata server calls up to 8 seeds per second, and more if those are silent.

**Test.** `TestColdStartFindsWitnessesAtTheirNewAddresses`, on real processes.
