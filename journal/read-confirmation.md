# Confirming reads

## Problem

A read used Raft's read index. That woke the leader's driver 7 times and 6 followers' drivers once, built 11 heartbeats to send 6, and queued behind each driver's writes.
On 4,000 nodes a listing of 10 keys had the same p99 as a GET, 70 ms, so the tail was in the metadata. A round waited for the slowest of 6 responses on a network whose own p99 was 20 to 40 ms.

## Design

A confirmation needs only each side's term, so it uses the status that a replica publishes before the messages of each flush, and runs in the goroutines of the streams and of the reader.
The simulator runs the same `ReadConfirmer`, on a status that lags as the real one does.

The fastest quorum was ranked by the last round that each member had confirmed. At a low rate a slow member answers before the next round, so it never left. Now only responses before the end of a round count.

Spare voters were chosen with a model, not a measurement: independent log-normal round trips with a median of 1.6 ms and σ = 1, times 1, 1.5 or 2 by machine, over 40,000 rounds.
Delays of the leader's own machine are common to all responses, and no spare helps against them.

| Asked first | p50, ms | p99, ms | Requests per round |
|---|---|---|---|
| 6, as before | 7.3 | 30.8 | 6.24 |
| 6, ranked by timely responses | 6.7 | 28.3 | 6.24 |
| 7 | 4.3 | 14.5 | 7.09 |
| 8 | 3.2 | 9.7 | 8.04 |
| 11 | 2.0 | 4.9 | 11.01 |

A leader asks one spare for each 2 ms of its mean round, up to 2. A fast network thus pays nothing.

## Rejected

| Option | Reason |
|---|---|
| Ask 5 followers of 12 voters, since 6 voters meet every quorum of 7 | It saves a sixth. But a server that also runs from a copy of its directory counts on both sides of an even partition, and 6 and 7 then need only one such server for a stale read, where 7 and 7 need two |
| Wait to share a round among tablets | Their requests share frames when they coincide. At the site's rate a host has a read every 15 ms, and two quorums have about one peer in common |
| The gateway asks the followers while it asks the leader | Not built. It is as safe, and saves one sequential round trip, but rounds could no longer be shared among gateways, and each would be 6 calls instead of 6 frames |
