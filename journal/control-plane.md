# Where decisions run, and what the nodes are told

These choices were made by reasoning from the invariants. Only the chosen option of each was built, so there are
no comparative measurements here.

## Transactions on the leader

An object commit must check a bucket marker, a volume and the previous version in one batch.

- A gateway that reads and then sends a conditional batch pays two round trips, and gateways that write one hot
  key conflict with each other without end.
- Commands that every replica executes need no conditions, but all replicas must then run the same S3 logic,
  which forbids rolling upgrades.
- Chosen: the leader runs the operation on its snapshot and replicates only the conditions and writes. It costs
  one Raft round, and a per-key lock on the leader queues a hot key instead of retrying it.

## One extent per row

An extent of many rows would shrink the index of large objects. But each row must be registered before its buffer
is released anyway, and a row that moves to another volume would split the extent. With one row per extent, any
row can have any length, which is what lets a gateway that is short of memory use small rows. Builds coalesce
adjacent rows, so their I/O size does not depend on it.

## The coordinator probes; nodes do not send heartbeats

One probe gives liveness, free space and traffic counters, and delivers the caps, so a storage-only node needs no
cluster map. It also lets `status` and `wait healthy` ask for a fresh round. With pushed heartbeats, `wait healthy`
right after a `kill -9` would answer "healthy" from stale data. The price is two calls a second per node on the
root's leader, so large clusters delegate them; see [control-plane-scale.md](control-plane-scale.md).

## Measuring a wave

Summing what each build reports would miss failed and cancelled builds, and would be derived from the work that
was asked for. The nodes count at sockets and files instead, and the coordinator stores each node's last counters
with the wave, so that a failover neither loses nor repeats bytes. A crashed node loses its last interval.

At first every `convert` started a new wave. Repeating one in mid-wave then charged the builds in flight to the new
wave and their volumes to the old one, and a split that had been blocked for space reported 9.27 reads per 12 chunks
against a minimum of 6.05. A request that the active wave covers now joins it.

A pause at first cancelled the builds in flight. On a 60 MiB split at a 0.1% cap, one pause raised network bytes from
1.02 to 1.29 times the minimum. A pause now lets each batch finish, and the command waits for that.

## Confirming a shard without reading it

Retirement needs each shard to confirm that it holds every live row. Reading the checksum pages would cost 0.4% of
the data, 20 times the 256 KiB that a merge of a 1 GiB volume may read. The node hashes the allocated ranges
from `SEEK_DATA` instead. A hole is not yet a loss, because a sparse copy of a directory turns zero blocks into
holes, so holes are then read against their checksums. Corruption inside allocated blocks is left to the scrub,
whose age retirement checks.

## Pins and the read window

A pin is a Raft write, and most reads are small. A read of up to 16 MiB is therefore fetched whole, unpinned, and
starts again with a pin if it finds its extents freed. A replaced version can be pinned until its first extent is
freed. Requiring it to be current would make a reader of a hot key race its writers.

With one budget for all windows, 14 stalled downloads could block every large read of a gateway. Past half of the
budget, reads now advance 1 MiB at a time, and pin if that takes more than one window.
