# Detailed rules: the metadata engine

The manual explains the mechanisms. This file keeps the special cases, constants and figures that it had at ebb20e5, when it was cut from 58,000 words to under 30,000. The code has the current values.

`internal/tablet` is a replicated transactional key-value store that knows nothing of S3. A **tablet** is one Raft group
(etcd raft), normally of 12 voters. A **host** runs all replicas of a process on one Pebble database, so they share log syncs,
memory and connections. A **router** sends calls to each tablet's leader.

| Package | Job |
|---|---|
| `tablet` | Host, transport, snapshots, `View`, `Update`, router |
| `tablet/replica` | Raft, recovery, membership and apply, as a deterministic state machine without I/O |
| `tablet/kv` | Versioned keys, the conditional batch, the deduplication table |

## Guarantees

- A write is acknowledged after a majority has synced it.
- `View` is linearizable. A quorum confirms the leader's term after the read has begun; there is no lease. So is `CallView`, which can do without the leader.
- `Update` is serializable, phantoms included, and applies once per request ID.
- Twelve running voters serve with any 5 down, and eight with any 3. Old and empty disks are safe within the fault limit.
- An I/O error stops the host (`Host.Failed`), and nothing computed from a failed read or write is returned. A lack of
  space or file descriptors only delays it.

## Transactions

`Update` runs its function on a snapshot of the leader's state, and proposes the reads as conditions together with the writes.
The leader has one log entry in flight. Once that is applied, it executes the waiting proposals in order, and their net changes form the next entry,
which the other replicas write without reading anything. If a condition has failed, the function runs again.

| Read | Condition |
|---|---|
| `Get` | The key's version, which is the Raft index of its last write, or 0 if absent |
| `Scan` | The key count and the highest version of the range, up to where the scan stopped |

Reads do not see the transaction's own writes. `Add` and `DeleteRange` add no condition. A transaction may hold 16 MiB. Those of one entry share its index as their version.
`SetRangeCheck` has the leader repeat a check on its latest state just before it proposes, while it locks a key range in memory. New rows use it, so that only overlapping ones conflict.

### Apply-once

A request ID is a recent applied index (the base index) and 16 random bytes. The outcome, a value or an error with a kind, is
stored under it in the same batch, and looked up before any condition. One ID covers one `Update`.

A router that got its answer, and has no other attempt that could still arrive, **releases** the ID within 500 ms. The leader deletes the
outcome with its next commit, or after 5 s. For the other outcomes, the leader replicates a **horizon**: the index that it had applied 2 minutes earlier. Outcomes with a lower base index are deleted, and
such requests are refused. The router gives a refused request a new base index only if no earlier attempt can have been applied.
Otherwise it returns `ErrUnknownOutcome`. Time decides only when the horizon moves, never an answer.

### Late writes

A call that has failed may still be in a socket buffer, a relay or a paused process. So each attempt carries a **deadline**, 10 s after its start in cluster time.
The leader checks it as it appends the entry. A late attempt has no effect, unless its outcome is already stored, and a router that still waits repeats it with the same ID and a new deadline.

**A failed write therefore never replaces a write that began more than 15 s after its last attempt:** 10 s, plus the 5 s by which clocks may differ. An entry that is in the log
can commit after an outage of any length, but it precedes every later write. The batches of a restore, and the calls of a process that has had no answer from any tablet yet, have no deadline.

## Leadership and routing

A `Leader` stands for a **tenure**: consecutive terms led by one replica, between which no other leader committed an entry.
A leader that loses its term campaigns at once and holds its requests for up to 3 s, so a member's restart normally
cancels nothing.

| Timer | Value |
|---|---|
| Heartbeat | 200 ms |
| Election, with PreVote | 700 to 1,000 ms without a leader. It doubles, up to 3 times, while elections fail |
| Campaign after a split vote, or after the leader has stepped down | within 300 ms |
| Campaign after the leader's address has refused a connection | 5 ms, plus 10 ms for each earlier member |
| A follower ignores its leader for up to 3 s, and campaigns | after it has relayed a probe, and the leader has left its own call unanswered for 400 ms |
| A leader without a quorum steps down | 700 ms |
| A leader whose quorum answers heartbeats but receives no entries steps down, and does not campaign for 3 s | 4 s, doubling up to 3 times while it commits nothing |
| Keep-alives from a member that is blocked on its disk | up to 3 s from a leader, 30 s from a follower |
| An unanswered append is repeated | after 100 ms for each 256 KiB, at the earliest |
| The router probes the members | after 150 ms without a reply, every 100 ms; after a failed call, every 10 ms for 300 ms. Less often while probes are answered slowly. While the leader answers its probes, only one other member gets one in each round |
| The router relays through a member | after the leader has left a probe unanswered for 400 ms; calls in flight move after 1 s. Also once a call has waited 2 s, and an exchange of 16 KiB on its link has then failed for 8 s |

While a process's own timers fire 50 ms or more late, its election and probe timeouts stretch by up to 4 times.

The router fails calls with `Unavailable`, naming the cause, when no leader has answered and:

| Evidence | After |
|---|---|
| So many members refuse connections that the rest are no quorum, and no other candidate knows better | 300 ms |
| Fewer than a quorum answer | 5 s; further calls fail in 250 ms until a quorum answers |
| A quorum answers but elects nobody | 20 s |

A call has no timeout of its own. The router abandons an attempt only for a newer leader, a working relay, or a missing quorum.

### Reads without a leader

`CallView`, which looks up objects, also starts a **quorum read** once the leader has answered no call, probes aside, for 15 ms, or for 3 times the mean duration of such reads.
That time grows, up to 150 ms, while over 3% of a router's lookups exceed it.

1. The router sends the request to every member.
2. A member takes its **tail**, the log entries that it has not applied, and then runs the read on its applied state.
3. It answers only if it has recovered, and if its tail neither writes a key that it has read nor changes the membership.
4. The router accepts an answer once a quorum of one membership has given it under that membership. Otherwise the call goes on waiting for a leader.

Let C be the last entry that was committed when the read began.

- A committed change of that membership would be in the log of one of those members, which would then not have counted. So C's quorum is of that membership or the one before, and intersects the read's.
- A member of both holds C, because recovery restores the committed entries that an old disk has lost.
- If that member has applied C, its state is current. Otherwise the entries up to C are in its tail and leave its keys alone, so its answer is the one at C. All members gave that answer.

The delay decides only when the members are asked, never an answer.

### Handovers

On a cold start the first listed member campaigns first. Afterwards a host hands over to the current voter whose host has the fewest leaders. Racks are not considered.
The root's leader counts as one further leader per 700 nodes, and from that size on, only faults and shutdowns move it.

| Cause | Leaders that move | Condition on the successor |
|---|---|---|
| A clean shutdown, which waits up to 1 s | All | It is not stopping |
| The host is faulty: its syncs or timers average 15 ms more than its own CPU use explains | One at a time, at most two a second | Its delay is 8 times lower, and it has not been faulty for 30 s |
| The host cannot reach the root | All but the root's | It is the first voter that confirms that it can |
| The host has too many leaders | One, about every 10 s | It has at least 2 fewer, and has not been slow for 30 s |
| The host has several busy leaders | One that has served over 200 calls/s in a minute, about every 10 s | It would then serve at most 3/4 of the host's present calls, and has not been slow for 30 s |

Load causes no handover, because it would follow the leaders. Control work slows down instead.
So a host that itself uses an eighth of its cores or more keeps its leaders even if other programs delay it.

A handover waits for no conversion or repair: the new leader adopts their jobs. It waits for running moves for up to 1 s on a faulty host,
10 s before a maintenance or a change of members, and 2 minutes to equalize the counts.

### Messages

A leader confirms reads in rounds, one at a time. It asks the **fastest quorum** whether it is still in the leader's term, and the other voters after three times the usual wait, from 2 to 100 ms.
Where a round takes 2 ms or more, it asks one or two spare voters at once. Both sides answer from their last published status, so a read waits for no replica's disk or queue.

Appends to members outside the fastest quorum wait up to 50 ms, so that they share frames and syncs with those of other tablets, and leave at once when their commit has taken 8 ms.
The heartbeats of all tablets share a frame, and so do their responses. Followers learn the commit index from the next append or heartbeat.

A tablet is **idle** from about 0.3 s after a write, and from 3 s after an election or a probe: its replicas tick 20 times less often, which stretches their timers. It still serves reads.
A write, a late read, a router's probe or a message of an election wakes it, so a caller waits no longer for a new leader than in an active tablet.
If nobody calls an idle tablet, a silent leader is replaced within about 3 s once its node is marked down, and otherwise after up to 20 s.

## Membership, log and snapshots

`ChangeMembers` adds learners, waits until all have caught up, and swaps the voters by joint consensus. Any leader leaves a joint
configuration unasked. A leader that removes itself hands over to the voter with the longest log, and one whose node counts as down hands over to a voter that is up. A removed replica learns of its removal
from the leader within seconds and deletes its data, leaving a tombstone. Addresses are part of the membership.
If one fails, a host tries the address that the seeds or the map have for that node ID, so all addresses may change while the cluster is stopped, provided that the seeds name the new ones.
A host takes a member's messages from one address at a time. If the process at the former address sends again, it is told to stop, so that it recovers before it votes.
Votes, poll replies and quorum reads also carry each member's highest known fence. A replica that learns of one above its own recovers again, and a quorum read ignores it.
A voter whose node has lost the metadata role is replaced like a lost one.

A new tablet uses servers in maintenance, and draining ones, where it would otherwise tolerate fewer losses. It is not created while servers that are down leave it fewer than 7 voters.

The log keeps applied entries for 2 minutes, up to 65,536 entries and 64 MiB, and up to 16 times as much for a follower that is catching up.
A member that is further behind gets a snapshot. It is streamed into sorted tables, which Pebble ingests as a new **generation** of keys, and one
record write switches to it. A crash leaves either generation whole; the other is deleted at the next start.

## Disk space and errors

Each tablet keeps a replicated count of its live key and value bytes, outcomes included. `status` shows the sum as `metadata_bytes`.
`gc --wait` waits up to 2 s for pending releases. What then remains of a cluster without objects is the cluster map, buckets and their markers, one volume
number and one wave total per tablet, and for 2 minutes the outcomes of retried requests and dead callers.

Every 10 s a host compacts its database if that exceeds 4 times the live data and log, plus 1 MiB, and empties the write-ahead logs that
await reuse. An idle directory therefore shrinks to its data, one write-ahead log (18 MiB) and the reserve.

A host is **low on space** while its file system has less free than three quarters of `reserved_space`, or than 128 MiB (a quarter of a disk under 512 MiB). It tells its peers, and `status` warns of it.
It gets further replicas only if no other server will do, and none while it has less than 4 MiB free. It is then **full**.
A tablet removes a full voter at once if 7 remain, and those that are up and not low are a quorum plus one. The server then deletes its replica.
The tablet adds another server, or the same one, once that has the capacity for twice its share of the metadata. Until then `status` warns.
A tablet grows only while the voters that are not low are a quorum plus one: 4 of 12 or 2 of 8 may be low. If other voters are down, so that a quorum needs a low one, writes get 503; a new leader gives them 2 s to answer.

| While a tablet may not grow | Requests |
|---|---|
| 507, with the addresses of the servers | Whatever adds bytes: objects (empty ones too), copies, uploads, parts, tags, delete markers, buckets, configurations |
| Served | Reads and listings; deleting objects, versions, uploads, tags, configurations and buckets; lifting a legal hold; existing lifecycle rules, `gc`, repair |

To free space in a versioned bucket, delete versions by ID. In a `DeleteObjects` request, only the entries that would add a delete marker fail. Writes resume by themselves once there is space.
A host that is low compacts once after a start, and whenever the bytes deleted or overwritten reach 1 MiB or its shortage; log entries hold their space for 2 minutes.
A database that exceeds the free space is compacted in key ranges. Every compaction stops before the disk is full, so deleted bytes stay if the output of one range does not fit.

The **reserve** is 32 MiB, at most an eighth of the file system, allocated to the files `reserve-N`. It adds to the space that the shard store leaves free.

| Event | Result |
|---|---|
| `ENOSPC` or `EDQUOT` | 4 MiB of the reserve is released and the operation is repeated. The reserve is refilled once 16 MiB are free |
| The same without a reserve, `EMFILE` or `ENFILE` | The operation is repeated every 100 ms. To its tablets the member is a stalled disk |
| Any of these in a compaction's output, or in the sync of a table | The compaction or flush starts again, without the reserve |
| A failed sync of the write-ahead log or manifest, `EIO`, corruption | The host stops, and with it the node. Acknowledged writes are intact at the next start |
| A write-ahead log that is open or not flushed yet is removed, renamed, replaced or truncated | The next sync, within about 5 s, flushes the database and starts a new log before it acknowledges anything |
| The directory or the manifest is removed, renamed or replaced | The host stops at its next sync |
| An error during the start that the reserve does not resolve | The start fails. The member never runs as if it were empty |
| A shutdown that the database blocks | The node exits with an error 5 s after a failure of the host, and after 30 s in any case |

### Damaged files

A replica recovers from any prefix of its writes, but cannot see a gap in them. So a host verifies its directory before Pebble opens it, and refuses to start on a gap.
It stores the length and checksum of the manifest after each sync, and those of a write-ahead log when that is closed.

| Damage | Result |
|---|---|
| A torn tail of the manifest or of the open log, as after a power loss | Starts |
| The end of the open log is lost, or all of it | Starts, and recovers as an old disk |
| The synced part of the manifest, or a closed log that is not flushed yet, is corrupt, truncated or missing | Refuses to start |
| A marker file or a table is missing, or a table is truncated | Refuses to start |
| A copy of the directory was written over it without emptying it | Refuses to start, unless the result is an old disk |
| A manifest without a checksum file has an invalid record | Refuses to start |
| A corrupt block of a table | Stops when it reads the block |

The error names the file, and the node deletes nothing. If `status` shows a leader for every tablet, move `metadata/` from the node's directory to a safe location, and start the node.
Its replicas are copied from their leaders. Run `restripe wait healthy` before you do the same on another node.

## Recovery after a start

A member cannot tell whether its disk was rolled back, so every start of a replica runs this protocol. A member is **stale** from the loss or rollback of
its metadata directory until it has recovered. It polls the members every 200 ms.
A poll carries a minimum term. The recipient raises its term to that, syncs, and replies with its term, last entry and membership, and whether it has recovered.

| Stage | Minimum term | Ends with | Result |
|---|---|---|---|
| Survey | 0 | complete replies | M, the highest term |
| Align | M | a quorum at M | usually true already |
| Fence | M + 2 | complete replies at M + 2 | the **floor** |
| Catch up | M + 2 | its own synced log at the floor | recovered |

Before the last stage the replica drops all Raft messages. In the last stage it acknowledges entries, but does not campaign, and votes
only for logs at or above the floor.

Recovery counts replies, and never concludes from silence that a member holds nothing. For `n` voters, in integer division, and in each half of a joint membership:

```
complete = recovered + max(0, unrecovered - r) >= (n + 1) / 2
r        = min(max(3, n / 4), max(0, n / 2 - empty))
floor    = the lowest log for which the replies at or below it are complete, and never below a reported commit
```

`recovered` and `unrecovered` count the voters that have data and have replied at the minimum term. `r` is the number of them that may be stale.
No timer or name changes it. A voter is `empty` if it replies without data, which a host of an earlier restore epoch always does, or if an operator has declared it lost.
Empty voters lower `r` only so far that all others must reply.

When a voter has not replied for 400 ms, the members that do reply **relay** the polls to it, and its replies back. It also sends each such reply to the poller and through one random member. That spares the wait for a voter that only has broken links.

### Former members

The replica polls the newest membership that it can learn of: from a reply, from the tombstone of a removed replica, or from the root's record of the tablet.
A replica that this membership excludes steps down, never campaigns, and deletes its data once a leader confirms the removal.
**After each start, a replica answers no poll until its server has read that record.** Otherwise old copies of a few former voters would see an ordinary cold start.

The root's own record is on every node, which gets it with the probes and keeps it in the file `root-record`. A node whose file is corrupt starts, and reports no record until a probe arrives.
A server without a map asks the root's **witnesses**: up to 31 nodes of the map in its own replica, spread over the racks. A round takes 3 s if one is silent.
The replica adopts the newest record that lies beyond its applied log. The record counts as read once a majority of the witnesses has answered in one round, and more nodes than the code has parities.
Those exceed the tolerance, so one of them knows of every completed change. Nodes that are waiting to join count toward the second number. After a declaration of loss, any round suffices.
Nodes that no root probes announce their addresses to the seeds, where the server finds the witnesses that have moved.
Gateways and metadata servers keep the witnesses in `root-record` too, and ask them at each start, for up to 3 s. A node exits if its map or replicas precede the record's restore epoch.
`init` draws a random ID, which a restore keeps, and only records with the same ID are compared. A node discards its record when it joins a cluster with another ID.
The file has format 1: a CRC-32, and then a CBOR map of the format number, the record (restore epoch, membership and that ID), and the witnesses.

A change of members is known to a quorum of the old voters, so at most 3 of 8 can return unaware of it. With three old disks they are 6, and a recovery needs 7.
Of 12, at most 5 are unaware. With three old disks they are 8, and a recovery needs 9.

### Fault limit

**With 6 or more voters, three old disks are safe under any timing:** any number of members may be paused, restarted or cut off meanwhile.
A write is lost only with more old disks, or if each voter of its quorum is old, empty or declared lost.

| Situation, 12 voters | Result |
|---|---|
| 7 members keep running and are connected | Serves, whatever the other 5 do |
| A restart while 6 recovered members answer | Recovers at once |
| Cold start, 9 or more present with data, up to 3 of them on old disks | No wait |
| Cold start with 4 or 5 absent or empty, not all of them empty | Waits until they return or an operator declares them lost. That is safe with 2 old disks, or 1 |

A write reaches W of n voters and a recovery hears Q, so safety with r stale disks needs W + Q − n > r. No protocol can therefore start 4 of 7, or 2 of 3, and be safe with one old disk.
Fewer than 12 voters keep the same safety, and tolerate fewer absent servers in a cold start.

### Diverged replicas

Beyond the fault limit, two replicas can hold different committed entries. A replica compares each append and snapshot with the terms of its applied entries,
of which it keeps the last 128 changes. On a conflict with what the leader has committed it stops for good, across restarts, and keeps its data. The leader reports it in `status`.

## Disk format 4

Numbers in keys are big-endian. `T` is the byte `t` and the 4-byte tablet ID; `G` is `T`, `d` and the 8-byte generation.
Records are CBOR arrays. The empty file `checksum.FILE.LENGTH.CRC` gives the CRC-32C of the first `LENGTH` bytes of a manifest or log.
Format 3 lacks entries of format 2, format 2 also those files, and format 1 also `T h` and `T x`; a host raises each number at the start. It refuses any other number, and a database that belongs to another node.

| Key | Value |
|---|---|
| `identity` | format (1 byte), node ID (8) |
| `T r` | term, vote, commit index, applied index, last truncated entry, generation, membership |
| `T l` index | term (8), Raft entry type (1), data |
| `T h` | term history: the first applied entry of each of the last 128 terms |
| `T f` | optional: the highest known fence of each member, as pairs of node ID and term |
| `T x` | present in a diverged replica |
| `T t` | tombstone: the membership that removed this replica |
| `G u` key | version (8), value |
| `G o` base index, random bytes | outcome: a CBOR map of value and error |
| `G h` | horizon (8) |
| `G s` | live bytes of the other keys under `G` (8) |

The data of a normal entry is its format number (2) and a sequence of changes: put (1), delete (2) or delete a range (3), the key after `G`, and the value without its version or the end of the range.
Keys and operands have varint lengths. Entries of format 1, each a CBOR command with its conditions, are still applied. That of a membership change is Raft's `ConfChangeV2`, with any new address as its context.

## Wire format 4

Each request is CBOR, and field 1 is the format number; another number is refused. A **frame** is a varint length and that many bytes. An empty frame ends a stream.

| Method | Request | Payload |
|---|---|---|
| `tablet.messages` | sender, a random number of its start, its restore epoch, which must be the receiver's | For up to 14 s, frames of varints: the number of frames received on each of the peer's two links, and then pairs of tablet and message. A message has flags, and then a Raft protobuf or a read's term and round, or in CBOR a poll, a poll reply, a log request, a keep-alive or a report of divergence. A log copy is an append without a sender. A poll or log request can name the voters to relay it to, and a relayed message its origin. Appends use a link of their own. A stream whose frames go unacknowledged for 300 ms is replaced, and one with heartbeats ends only when the next has connected |
| `tablet.snapshot` | sender, tablet, leader's term, last entry, membership, term history | Two frames per record: the key after `G`, and the value |
| `tablet.export` | tablet | In the response, two frames per record of one snapshot: key and value |
| `tablet.load` | nothing else. The reply has the leader count, the average delay, the time since the host was slow, and whether it is stopping | |
| `tablet.declareLost` | addresses, the override. The reply lists the running recoveries | |
| `tablet.clock` | nothing else. The reply is the node's wall time and a hash of its boot ID, for the cluster time | |
| `tablet.bootstrap` | tablet, members | |
| `tablet.call` | tablet, method, request ID, body, relay target, deadline, minimum restore epoch, the caller's wall time and boot ID hash, a flag for a quorum read. No method means a probe. The method `tablet.release` carries released IDs | |

## Tests and measurements

```sh
go test ./internal/tablet/...
go test ./internal/tablet/replica -run SimulatedFaults -seeds 10000              # about 30 core-minutes
go test ./internal/tablet/replica -run 'SimulatedFaults/seed/^42$' -seeds 43     # one seed
go test ./internal/tablet/replica -run PartialPartition -seeds 300 -v            # time to a write after a restart with cut links
go test ./internal/tablet -run '^$' -bench ManyTablets -benchtime 1x -tablets 1000
GOMAXPROCS=8 go test ./internal/tablet -run '^$' -bench Calls -benchtime 15000x
```

One tablet with 7 hosts and its clients in one process, on 8 cores of an AMD EPYC virtual machine with one ext4 disk. Syncs and TLS are on, the cache is
warm, and the clients are closed-loop. A commit has one condition and 400 bytes; a read gets an absent key. Ranges cover 3 runs.

| Load | Calls/s | p50 | p99 |
|---|---|---|---|
| Commits, 16 clients | 5,400 to 5,600 | 2.4 to 2.5 ms | 11 to 13 ms |
| Commits, 256 clients | 10,300 to 12,200 | 17 to 20 ms | 126 to 140 ms |
| Reads, 16 clients | 19,200 to 20,600 | 0.7 to 0.8 ms | 1.8 to 2.0 ms |
| Reads, 256 clients | 51,100 to 61,200 | 2.5 to 3.2 ms | 61 to 91 ms |

With 18 processes, the slowest get took 43 to 66 ms when a leader was killed, and 29 to 32 ms when it shut down.
In virtual time, over 300 seeds each (`go test ./internal/tablet/replica -run FailoverDelay -v`), the next leader's first write takes at most 1.2 s when
the leader and 2 more members are paused, partitioned, or unable to send or receive.
With 1,000 tablets on 20 hosts, an idle host uses 1.3 to 1.8% of a core, and a replica 62 KiB.
