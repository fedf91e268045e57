# F73: a cold start after the addresses have changed

A model-run test of the operator's commands stopped a cluster, deployed it on other ports, and started it. No tablet elected a leader: replicas dial the addresses of their membership, which only a leader updates.

A server without a map now asks each seed for its node ID. After a failed dial, a host tries that node's other addresses in turn: the seed's, the map's and the membership's.
Preferring the map was rejected, because the first map still has the old addresses. The leaders then update the memberships as after a rolling change.

The new test lets the servers exchange their addresses, and found a second cause: a router skipped a seed that had the address of a member, although another node answered there. It now probes whichever node has that address.

A quorum of the root's members must be among the seeds. Test: `TestColdStartAfterAllMetadataServersHaveChangedTheirAddress`.
