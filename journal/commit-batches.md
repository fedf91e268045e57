# Commands run on the leader only

## Problem

Under 4 KiB PUTs on 18 processes, applying entries took 14% of all server CPU, and 19% under DELETEs. Two thirds of it were Pebble lookups: each of 12 replicas
decoded every command, and read its outcome, its conditions, and the old value of each written key for the byte count. All 12 got the same answers.

## Design

The leader has one entry in flight. When it is applied, the stored state is exactly the one that the next entry will find, so the leader executes the waiting commands
on an overlay, and proposes the overlay's net changes. Raft's log matching ensures that no replica applies them to another state, also under a later leader.
Results are still reported only after the commit, conflicts included.

| Option | Verdict |
|---|---|
| One batch in flight, with commands as before | Measured earlier: 10% fewer packets per PUT and 22% per DELETE. It leaves the lookups |
| Pipelined entries, with an overlay that spans them | Not built. It would save a waiting command half a commit, and lose the larger batches |
| One entry of changes per command | Not built. Counters, the byte count and a log key would be written per command. No user of versions needs them to differ between transactions: each compares one key over time, or with the index of a snapshot |
| A minimum interval between batches | Not built: it adds its length to the latency of closed-loop clients |

A range of up to 256 keys is deleted key by key, so an entry could exceed its command 256 times. Each command now expands at most 4 MiB that way.
The write-back cache of apply is gone, since followers read nothing.

## Result

In the profile of PUTs, the drivers fell from 22.5% to 10.8% of all server CPU, and of that apply fell from 14.4% to under 1.6%. Executing on the leader takes 1.8%.
The two profiles are from a loaded machine, and the second also has the [new confirmation](read-confirmation.md) and [streams](message-batching.md).

What remains of a commit is mostly the kernel: 7 to 12 syncs of the write-ahead log (8% of a PUT) and 22 frames (9%) per batch, and the wake-ups of their threads.
