# Rolling upgrades

**Problem.** An upgrade stopped all nodes. A node with the new binary got `tls: no application protocol` from its peers, and `status` said "no answer".
A metadata server that had run the new binary for 3 s, without any peer, could not go back, because its first start migrated its files.

## One number

Records, wire and files each had a number of their own. An operator can act on only one, so the records format became the level, and gates the others.
Every binary reads all older data, since converting 60 PB is no step of an upgrade. `MinLevel` only bounds what it can write.

## Keeping former binaries out

| Option | Result |
|---|---|
| Check at registration | A known node returns through probes, and Raft does not ask the map. A former binary would get entries before any check |
| Check in each call | Raft's link is one long call |
| One ALPN protocol per level (chosen) | TLS negotiates it without another round trip. The table that closes revoked connections also closes these |

Raising one number in the map is not enough. A gateway that has read it could commit a new record through a leader that has not, and that leader may still replicate to a former binary.
So a finalization has two steps: every node that is up stores the required level, and then the level becomes active. Both travel in `ProtectionRecord`, which is durable, acknowledged,
and read by a restore. The root's leader takes the second step, so an interrupted command leaves nothing half done.

Waiting for all nodes was rejected, because a site of 4,000 always has some that are down. The remaining gap needs two nodes that are cut off during the finalization and return without a restart:
one with a former binary that is lost, or the finalization would have refused, and one that has yet to get the record. They can talk until the second one gets its record or a map.

## Saying why

Binaries without a common level cannot call each other, so one exchange has to stay fixed for good. It uses JSON under an ALPN protocol of its own. As an ordinary method it would have frozen the frames and the codec.

| Where a refusal is kept | Result |
|---|---|
| The node keeps running, and fails its probes with the reason | systemd would show it as active, and nobody probes a new node |
| In the node's record | A new host from an old image has none |
| In the memory of the root's leader | Lost in each failover, and an upgrade has one per rack at worst |
| One record of at most 256 entries in the root (chosen) | A supervisor's restart every 5 s changes it once an hour |

Every start now costs one more handshake. Further seeds are asked after 250 ms, doubling, so a cold start against busy seeds opens at most 5 connections per node at once.

## The test

A level that changes only a number proves nothing, and a build tag would leave test code in the product. The test builds its second binary with `go build -overlay`.
At that binary's level every CBOR map, stored or sent, has a header that the first binary cannot parse, so an early activation fails the run. With the format on from the start, its first command failed.
Four runs on a shared machine with a load of 150 to 400 took 169 to 270 s for 18 restarts of racks and the finalization. None of their 5,600 to 6,200 requests each was refused. The slowest read of a run took 0.13 to 1.27 s.

Not run: two real releases, since there is only one with levels, and more than 18 nodes.
