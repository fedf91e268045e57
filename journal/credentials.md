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
