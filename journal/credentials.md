# Roles, revocation and rotation (K27)

**Problem.** One `admin.pem` could do everything, the dashboard needed it, and no certificate could be revoked. The authority could not be replaced even with downtime,
because its serial number is the cluster's ID. A removed node's certificate still read shards.

## Revocation

| Where the list travels | Result |
|---|---|
| In the probes, as planned | A witness can be any storage node, so the list would need a signature. It would also need a file and acknowledgements |
| In a publisher of its own | A second copy of the mechanism that delivers the failure domain |
| In `ProtectionRecord` (chosen) | Already sent only by metadata servers, durable, acknowledged, repeated after a restart, and read by a restore, so an older backup revives no certificate |

Processes with a map also apply its list, so no stalled delegate delays the metadata servers and gateways. The list costs 41 bytes per certificate, per node and term of the root:
160 MB over all delegates after 1,000 removals at 4,000 nodes, by calculation. The relay carries it once per delegate. Pruning it after a rotation is not built.

The first publisher ran in rounds, so a delegate that stalled held the next revocation for 20 s, and stalled nodes held a delegate's 32 calls for 5 s each.
It now waits for no call. A node's call starts again when its record changes, or when the failure detector gives it another delegate.

Revoking by name was rejected: certificates have no time of issue, because they must not depend on clocks, so a name could never be used again.

A TLS alert cannot say "revoked" to a process reliably, and a command would retry until its timeout. The server therefore finishes the handshake and sends an error frame instead of hello.
Only the notice of a metadata server ends a process, or one stolen storage certificate could stop every node that dials it.

## Rotation

| Option | Result |
|---|---|
| The trusted authorities in the map, and certificates issued online | No files to copy. But a leaked authority would authenticate the requests for new certificates, a restore could bring it back, a wrong map could lock everybody out, and units cannot write under `/etc` |
| Files that are reloaded, and steps that check the nodes (chosen) | Three copies to every host. The cluster holds no trust, so the way back from any state is to copy one file |

A successor has its predecessor's serial number, and so the cluster's ID, under another name.

Two things would keep a former certificate in use: pooled connections, and TLS sessions, which resume with the certificates of their first handshake. A client that resumed a session with a server's
revoked certificate would refuse that server until the ticket expired. Each content of the file therefore has its own ticket keys and session cache entries, and its connections close after their current call.

## Roles

`operator` includes `keys`, because a backup holds every secret anyway. `admin` in an earlier certificate is read as `operator`.
A probe from a storage node or gateway no longer sets caps, the pause or the root's record. A node that only such a witness reaches keeps its last caps.
A node registers with the roles that it reports, so replication also checks the receiver's certificate. Otherwise a storage certificate could get a replica of the root.

## The certificate of a storage node

**Problem.** It could read every shard of the cluster, write every unwritten block, and register any number of nodes, which would then receive new shards. A site has 4,000 such files.
A node needs other nodes' shards only for the builds that a tablet's leader gives it.

| Option | Result |
|---|---|
| The node that is read asks the tablet | Not built. It adds a call per build and source, and a repair would depend on one more path |
| The leader signs a grant with its TLS key | Not built. Each request would carry a certificate and a signature of about 500 bytes, an eighth of a small object's read |
| A key per node, and a token per node and volume (chosen) | 9 bytes per request, no call, and no state but the node's key |

The cluster's key is in the map, which no storage certificate can fetch. Each node gets its own derived key in its `ProtectionRecord`, so it verifies tokens after a restart without the root.
`Map.LocateShard` adds the token, so no kind of build can forget it. That costs two SHA-256 blocks: 214 ns per location at a load average of 60, or 3 µs for the 15 locations of a gateway's read, which needs none.
`storage.Derive` makes the callee read its own shards and send the result anywhere, so it verifies the tokens of the callee's locations too.

A build that lacked a token could fall back to another source unnoticed. So 37 cluster tests of conversion, repair and packing ran once with a print at the refusal, and it never appeared.

A relay passes the name in a storage certificate to the root, which refuses a new node ID or a new address under another name. Requiring the name at every registration was rejected:
nodes that share a certificate would stop at the upgrade, and two running nodes may exchange their names (F313).

What remains:

- Tokens do not expire, and are not bound to their holder. A compromised node keeps access to the volumes that it has built, until its certificate is revoked.
- A node verifies nothing until it has received its first record. That follows its first registration, an upgrade, or the corruption of that file.
- A monitor can read the map, so a monitor's and a storage node's certificates together read every shard.
- A certificate can register under its own name with the ID of a node that has stopped.
