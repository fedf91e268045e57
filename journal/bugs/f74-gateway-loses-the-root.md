# F74: a gateway that does not find the root again

A model-run test of the operator's commands cut a gateway off while all metadata servers were replaced. It answered 503 from then on, although the root probed it and listed it as up.
It searched only at the cached members and at its seeds.

Probes now carry the root's membership, as [K3](k03-second-root.md) needs too, and the client searches there as well, also after a restart. Adding the metadata servers of
the cached map was rejected: that map lacks servers that joined during the partition.

Test: `TestClientSearchesForTheRootAtItsNewestAnnouncedMembers`.
