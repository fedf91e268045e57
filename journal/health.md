# One health table per process, and slowness that creates no work

## Problem

The first release decided in six places whether a peer was slow: unanswered peers in `rpc`; suspects, probe reads, silence watches and checks in `storage`; stragglers in the
gateway; and the root's timeouts. Each found a rack loss by itself, one node at a time. Three defects came with that:

| Case | First release |
|---|---|
| The root's leader alone is cut off from 10 of 18 nodes | Every PUT fails: "a write needs 9 storage nodes, and only 8 are usable" |
| A node is paused until it is down, and resumes | Its epoch rises, so every shard on it is audited. A repair onto it is discarded |
| A leader's large packets are dropped, and its heartbeats pass | It keeps the leadership and commits nothing |

## The table

A late or failed call starts the peer's only prober. The ping reports the age of the node's oldest disk operation, so no probe reads a disk. A peer that has caused a delay
is avoided for ten times as long, which replaces the fixed 2 s of reads and keeps the 5 to 40 s of writes.

Two details were needed for a rack loss. An early hedge cancels a read before it is late, so the timer of a cancelled call keeps running until its answer arrives.
And a peer that answers no ping has its whole rack pinged. In virtual time one cancelled read marks all 120 nodes of a rack as slow within 300 ms.

In the simulated cluster (33 machines, one of them cut off in a split) the slowest GET took 25 ms and the slowest PUT 577 ms. If the rack had a metadata server,
the slowest requests took 0.7 to 1.1 s in three runs, which is the election.

The tablet router keeps its own probes, as do the two checks that start an election early. They ask who leads, through relays too, which a ping cannot tell. Their calls feed the table.

## The first design fed an overload

The first version pinged the peer of every background call that had received nothing for 2 s, repeated each second, and kept on while the answer took over 100 ms.
Real processes did not show the flaw: with 39 of 40 nodes on one core no node went down. The simulated cluster did, because its packets and handshakes cost CPU.
A builder has no control connection to its sources, so each ping was a handshake.

Each row adds to the one before. Other changes of the wave landed between some rows, so the differences are not those of one change alone. One run per row unless there is a range.

| `overstated-link`: 40 nodes, CPU 8 times slower | Down | Lost | Wave |
|---|---|---|---|
| First version: 470 pings and 70 new connections a second | 12 | 5 | stuck at 44%, with 503s |
| Background pings only ask for any answer, back off, and skip a peer that has answered another call. Timeouts grow with the round trips of answered pings | 16, as broken links | 0 | 64 s |
| A link gets 16 of its nodes' round trips before it is broken | 0 | 0 | 47 s |

| `crowded`: 20 nodes on each core, 4 times slower | Down | Slowest PUT |
|---|---|---|
| After those changes | 19 to 27 | 33 to 58 s |
| A row moves to another volume only if at most half of its nodes are late. Before, it was written up to ten times | 0 to 3 | 20 to 34 s |
| A node learns its own delay from the root's probes, and calls that nobody would cancel ping after 8 s. Half as many pings, and no gain by itself | 0 to 20 | 20 to 38 s |
| The root gives a node that was answering late up to 16 s. A down node seals its open volumes, which made the slow rows start again | 0 | 2.8 to 3.8 s |

No node was lost and nothing was refused in any of these `crowded` runs. The price is that a node which fails during an overload is found later, after at most about 32 s instead of 4.
Only answered pings raise the timeouts, so a partition does not.

With real processes, 40 nodes on 2 shared cores and more client load than those carry, the first release marked 2 running nodes down and the first version none.
Clients timed out with both, and at a lower load with neither. The machine was too busy to compare latencies.

A profile on separate machines showed 14% of a node's CPU in the check for stalled callers, which read `TCP_INFO` ten times a second for each paced transfer. It now
wakes every 4 s for a builder, and does nothing unless another request waits for the memory.

## Witnesses

A refused connection needs a witness too, since a firewall can send one. A failed disk check does not: it is the node's own answer. The repair delay runs between
failed probes of two machines, so a pause of the root makes no node lost. When only the leader is cut off, the broken links then make the leader itself count as down.

## What relied on the epoch

| Use | Now |
|---|---|
| Missed punches and seals | `IsTrimmed` was already false for them, and causes an audit of only those shards |
| Missed deletions, whose records are dropped while a node is down; the root's lineage | A sweep follows each return, counted in `ReturnCount` |
| Outages of a cohort | The same counter |
| A restore, which marked every node down to force audits | It clears the incarnations. Without that, a running node would have kept its epoch |
| A failed disk check whose reply is lost, or is followed by silence | The node counts its failures itself |

A virtual machine that is rolled back together with its memory keeps its incarnation, and is no longer audited on its return. Reads, scrubs and the audit before each
retirement still find the missing blocks.

A repair waits for a down target, except in maintenance, which never ends in lost, and when the next loss would be fatal.

## The leader that cannot send entries

Stepping down when the commit index stalls was rejected: slow disks on all followers look the same, and no other leader would do better. Followers report their last entry only
when they have nothing to sync. The former leader has the longest log and would win again, so it abstains for 3 s. It then has the fewest leaders and would be the first
choice of balancing, so the reply about a host's load is padded to 16 KiB. The replica simulator passes 1,000 seeds.
