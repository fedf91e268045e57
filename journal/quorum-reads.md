# Reads while a leader is silent

The members no longer compare answers, and the delay has changed; see [lookups that do not depend on one server](leaderless-lookups.md).

## Problem

When a tablet's leader is paused or cut off, its keys [waited for the election](read-latency.md#three-nodes-fail-in-a-merge). Three such leaders in a merge took the read p99 of the phase to 0.6 to 1.4 s.
A lease would need clocks, and would not help without its holder.

## Options

`bin/simulate silent-leaders`: 3 of 8 metadata servers are paused for 3 s, in a phase of 4 to 6 s. Each figure is one run.

| Design | Read p99, ms | Verdict |
|---|---|---|
| Elections after 700 to 1,000 ms | 605, 739, 821 | |
| Heartbeats every 100 ms, and elections after 300 to 400 ms | 345, 380 | Rejected. It misses, and any stall of 300 ms would cost an election |
| **Quorum reads** | 16.8 in 10 runs, 181 in one | Chosen; [the protocol](../docs/design/metadata.md#reads) |

The first plan had one follower collect the others' log tails. Sending the read itself to each member ships no entries and needs no coordinator. Comparing the keys read would not work,
since a member's cache of lifecycle rules changes them, so the router compares the answers.

Four of 8 would intersect every quorum. The read needs 5 anyway, so that a group that has lost its quorum, and may have been replaced from a backup, answers nothing.

## Real processes

`bench/compare.sh --measure merge-paused,merge-killed --rate 200 --size-mib 256 --run-seconds 12 --seconds 2`, alternating, at a load average of 165 to 230 on 32 cores. Cells are the read p99 of 3 runs, in ms.

| 3 of 18 nodes, those with the most leaders | Without quorum reads | With them |
|---|---|---|
| Paused | 609, 574, 663 | 38, 39, 30 |
| Killed | 53, 32, 56 | 69, 29, 41 |

**The target's 1,500 requests/s could not be measured on that machine,** where even the median was 37 ms or more. With paused leaders, the p99 was 1,285 and 1,207 ms without quorum reads,
2,781 ms with their [first version](#load), and 518 ms with the final one. The second run without them refused 9 requests.

## What still waits

- Followers learn of a commit with the next message, so the leader's last entry is usually in their tails. In a merge that can be a volume record, which every lookup in that volume reads.
  The slowest read was therefore 0.6 to 1.6 s in 7 of the 11 runs. Each tablet has about 3 volumes there, so one volume with popular objects can exceed 1% of the reads.
  Exempting that record from the check would need answers that agree apart from it, and was not built.
- With 3 of 8 silent, one member that lags in a key of the read is enough to prevent agreement.
- Writes, listings and pins need a leader.

## Load

A quorum read costs 8 calls. The first version started one after a delay that followed only the leader's answers, so a leader that was slower than the quorum would have been hedged forever.
Now a leader that answers any call of that router postpones it, and the duration of quorum reads raises the delay too.

## Checks

The replica simulator runs quorum reads beside its faults, old disks and changes of members: 1,500 seeds passed.

| Mutation | Caught by |
|---|---|
| An unrecovered member answers | 3 of 30 seeds, and a scenario |
| The tail's writes are ignored | The seeds, and a scenario |
| Answers need not agree | The seeds |
| A change of members in the tail is ignored | A scenario only |
| Answers under different memberships count together | A unit test only |
