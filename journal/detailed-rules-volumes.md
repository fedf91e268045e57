# Detailed rules: requests, volumes and failures

The manual explains the mechanisms. This file keeps the special cases, constants and figures that it had at ebb20e5, when it was cut from 58,000 words to under 30,000. The code has the current values.

## Writing

1. The gateway reads a row from the client and takes blocks from a range that it has reserved in an open volume. Reservations that reach a tablet together share one commit.
   A tablet opens one volume for each row per second that it receives, up to those that give every node a slot. After the pack delay it seals those that it no longer needs.
2. It writes every chunk, and each node syncs before it answers, small chunks in its journal.
   If a node fails or lags by 500 ms, or the volume has been sealed, the gateway writes the buffered row to another volume. On a congested link, a lagging node gets 30 seconds more.
   Other rows avoid slow nodes, unless over a fifth of the nodes are slow. There are no degraded writes.
   A chunk fails after 30 seconds without progress, and is repeated if its node has completed another of that size meanwhile.
   If the other nodes are fewer than the slots, a row waits 4 seconds for a slow node, because slots that share a node cost space, a repair and a merge.
3. It registers the row's extent, and only then releases the buffer. Two rows are written at once, and registered in order.
   The last extent is registered by the transaction that swaps the object version, after every signature and checksum has passed.

With 9 to 14 usable nodes, new volumes are 6+3 and data slots of different stripes share nodes. They are spread
out before a merge, as repair traffic that a pause does not stop. With fewer nodes a write gets 503 and the reason.

A gateway buffers at most 384 MiB of uploads and 320 MiB of downloads; further requests wait. Once 256 MiB of a
budget are in use, new rows have 64 KiB chunks and downloads advance 1 MiB at a time. Slow clients cannot keep that
memory from a request that waits: after 250 ms a download drops its unsent bytes and fetches them again later, and after
1 second an upload stores what it has received as a shorter row. Each then holds only a 64 KiB buffer outside the budget.
Degraded reads that fetch more than twice their size share another 96 MiB, and short ranges of packed objects 64 MiB, with an eighth of each reserved for small reads; the extra chunks of the others are outside the budgets.
XML documents have their own budgets, one set for reads and one for writes: 32 MiB being received, 64 MiB decoded and 32 MiB being sent. Transfers are charged as they grow beyond 32 KiB, and
four may overdraw a full budget so that they finish. While others wait, a transfer that has taken 2 seconds is cut off. Small documents wait for no budget.
Unless `GOGC` is set, a server collects garbage once its heap has grown by its live size or a second's allocations, within 4 to 48 MiB, and by at least a tenth.

## Reading

```
gateway --1 call--> tablet leader     the object, its extents and their volume records, from one linearizable snapshot
        --1 call per chunk--> nodes   over connections that it keeps open; one disk read each for a whole row
```

If the leader falls silent, the gateway sends the lookup to all members, and takes the answer on which a quorum agrees.

A whole row is verified against the checksum in its extent's digest. A part of a row, or a row that fails that check, is also verified block by block
on its nodes, which finds the damaged shard. No byte reaches a client before its check.

An object in a packed row is fetched whole, with one disk read per chunk, and verified by its own checksum. If an extent has moved under a reader, the reader looks it up again.

A small read waits for the slowest of its calls. So a call that is slower than 95% of its size is **hedged** with a parity chunk, where one call can replace it.
That adds the same share of calls at any load. A failed call is replaced at once, and reads avoid a node that is not healthy.
A call fails after 15 seconds without a byte. It is repeated if its node has completed another read of that size meanwhile, or if other payloads are taking over a second, so a full link only delays reads. While most inputs of its reads are that slow, a gateway also limits their concurrency.

Decoding one chunk, as for a packed object, fetches the same blocks of a whole stripe: 12 times the bytes at 12+3. A reader whose own link is full finds every call late, and such hedges would feed themselves.
So it waits for a node unless that node is the cause: it is down, has failed a call, reports a slow disk, or has answered nothing for 100 ms and much longer than others take.
After half a second, or five times the mean if that is longer, it decodes in any case. That is at most 5 seconds unless its link is congested.
A gateway caches the packed objects that it reads repeatedly, up to `read_cache_size` (128 MiB), so a popular one neither overloads its node nor is decoded again. Every read still looks its key up first.

A read that has all of its bytes before it sends any starts again if its version was freed. Any other **pins** its version with a lease that the gateway renews,
and that its readers of that version share. A read of over 4 MiB fetches its first chunk first, and sends it once it has the pin. One that fits a window, normally 16 MiB, does without
the pin if the rest arrives promptly, or if the gateway is busy with downloads. A read that a slow client may have to fetch twice is pinned too.

## Changing a volume

Conversion, repair, relocation and the moves of a drain or a rebalance take the same steps. `controller/statemachine` decides them from the volume
record and the cluster map, without I/O, so a new leader resumes where the old one stopped. Each step ends in a
compare-and-swap of the record.

| Step | Effect |
|---|---|
| Seal | No extent can be added, so the set of live rows only shrinks |
| Begin | Lists the new shards as pending, under numbers that are never reused |
| Build | Storage nodes compute and sync the pending shards, as jobs. A policy change aborts the operation |
| Commit | Installs the new layout. Replaced shards stay in the record as retiring: they serve reads and repair, and a reversal reinstates them unless they have missed a scrub |
| Retire | Drops the retiring shards from the record, and then deletes their files |

A merge lowers tolerance: two losses in each half are readable as 6+3 and fatal as 12+3. Retire therefore waits
until every shard of the new layout is on a node that is up and has just confirmed that it holds every live row,
and the volume was created or scrubbed within the scrub interval.
It also reads sampled blocks of every shard. After any damage, and with `convert --verify`, a whole scrub comes first; see what a merge relies on.

A wave waits for the volumes that precede it. A gateway that can use fewer than 15 nodes adds 6+3 volumes during a merge, so up to two more passes follow, each for the
volumes created before it. The policy converts later ones after the wave has finished, and `status` shows them as off policy until then.

Repeating a `convert` joins the active wave. A pause is recorded per cohort, apart from the wave, and a `convert` ends it only for its own cohorts. The root publishes whether the conversion window is closed, which holds builds as a pause does. A cancelled wave leaves each volume in the profile that it has, and gives new volumes the earlier profile.
A volume whose nodes span cohorts takes the smallest `k` and the largest `r` of their policies.

A conversion waits while a target is down, or a source without which it would move more bytes. The node returns, or is repaired after
`--repair-delay`; if no repair is possible, the conversion decodes around it. A target that has restarted is audited before the commit.
A repair suspends the conversion of its volume, which then resumes where it stopped. If a target was lost, the repair builds its replacement too, from inputs that it reads in any case.
If no free node can take a lost parity slot, the repair moves a data slot to a node of another stripe.

### Scheduling

A tablet's leader caches the state, next step and summary of each volume. It reads a record again when it has changed it, and decides
again when the record, one of its nodes or the policy has changed. The cluster builds two volumes per node at once in each traffic class, the most endangered of a tablet first.
Every tablet may use an equal share of those workers, from 4 to 64. Tablets with a longer backlog report it to the root, and divide the whole number in proportion, up to 256 each. Moves are limited likewise.
Under a cap, a process's number of builds grows gradually, because each opens
connections to its builders. A build that replaces a finished one starts at once.
If the volumes of one node have held over half of those workers for 5 seconds, they no longer count against volumes on other nodes, up to four times the limit.

A step that fails is retried within 5 seconds, and the volume's other steps get a turn in between. After 30 seconds of failures on storage nodes the volume counts as blocked, and a `--wait` for it fails with the node and the error.
A paused conversion is suspended while its volume needs a drain, a relocation, a retirement or a scrub. If one of its targets moves to another node, it starts that volume again. A running one yields to a requested scrub whenever a worker for scrubs is free.

### Fit and release

Two rules keep every volume within the stored failure domain.

| Rule | Statement |
|---|---|
| Fit | A volume's target is the widest profile of its policy that the nodes can place under the domain. Policies are never rewritten |
| Release | Retiring shards are dropped only if that makes no further domain's loss fatal. Nodes that are down count, because they may return. A row move commits only to a volume that satisfies the domain |

A repair never waits for the domain, so it may put too many chunks into one rack or host. `status` then warns, and the replaced shards stay until their nodes are removed or the volume is relocated.
A later repair or drain prefers nodes with which the volume satisfies the domain once those shards return.
If those nodes return, their shards are reinstated. `wait healthy` waits for every relocation that is possible.

### The control budget

All leaders of a process share one budget, which gives control work the CPU time that Raft and clients leave. Each volume step, start or commit of a move,
transaction that frees garbage, further page of a scan and query of a sweep waits for a **turn**. The process samples its scheduling delay, weighted by its own CPU use, and adjusts the rate of turns to it.

| The process serves | Mean delay that it aims at | Burst |
|---|---|---|
| Clients | 0.25 ms | 4 turns per core |
| Only Raft | 4 ms | 100 turns per core |

The rate has no upper limit, and never falls below 4 turns per core and second. If all kinds of work wait, repairs get two thirds of the turns, and steps, moves and scans share the rest.
Loading or deciding a whole tablet needs no turn, because `status` and repairs wait for it, and uses at most half of the cores.

### Jobs

```
leader ── job: a range of blocks ──▶ builder ◀── reads ── sources
       ◀── long poll: synced offset ──  └── writes ──▶ targets
```

A build's targets and sources can usually compute it at the same cost, and a repair accepts a tenth more to use them all. The leader keeps one job queued at each of them, and gives the next range to the node that
finishes. At the end such a node takes over half of another's job. Work thus flows to the shortest queues, although no leader knows the jobs of other tablets.

A job reads, computes and syncs one **batch** at a time, a fraction of a second of the cap from each source. Batches grow while they finish fast, as on a host with idle disks. A link has three to six batches per traffic class, and each of its nodes at least one.
A node starts a batch only while it has few unfinished transfers, its own and those that it serves to other builders. The classes share no queue and no memory. The most endangered repair goes first, and the last volumes of a conversion advance evenly, so that they end together.

| Event | Effect on a job |
|---|---|
| The leader changes | It goes on, and the new leader finds it by the pending shard numbers. The node then refuses jobs of earlier leaders. Without any leader it ends after 30 seconds |
| A source or target does not answer | It waits, and keeps its inputs. Only a repair decodes around a source. If that node is still up after 30 seconds, the link is broken, and other builders take over |
| A repair suspends the conversion | It is cancelled. Its batch later waits for the same builder, which keeps up to 24 MiB of inputs for 10 minutes. A source keeps those that it could not send, and a target that has synced the batch does not get it again |
| The volume has to wait, as in a paused wave | It stops after its batch, and the leader commits its progress |
| The operation is aborted | It is cancelled, also if an earlier leader submitted it, and the targets refuse its writes. The abort waits up to a second for a node that is up but does not answer |
| A punch, an audit or a deletion would remove freed rows | The leader first stops it, also if an earlier leader submitted it. A committed shard refuses the writes of jobs from then on, and a pending shard those that include a freed block; see late writes |
| It meets a hole | The source counts as damaged only if all rows of the batch are still live. Otherwise the batch is built again without the freed rows |
| A target restarts | Its progress is trusted only after an audit of that target |
| A batch moves no bytes for 5 minutes | It fails. A build as a whole has no timeout |

The leader commits the progress every 5 seconds, or up to every minute where the cluster would otherwise make over 50 such commits a second. Builds use at most 114 MiB of buffers per class on a node, and the transfers that it serves 64 MiB.

### Shared links

`deploy` divides a host's link among its disks and sets `shares_link`. Those nodes then lend their caps to one of them, the **broker**, which the root names in its probes.
The broker runs the bucket and the window of the whole host. Each burst asks it for a turn and for room, so one busy disk can use the whole cap. It also spaces the handshakes of the host's background work.

A loan lasts a few seconds, and the broker stops using it before it ends. The broker has no other authority, so a paused one, or two at once, cannot raise the total.
Its calls stay on the host, and continue through partitions and changes of leader. A node that loses its broker, or restarts, has 1% of its cap for up to 6 seconds, and then
its own cap until it has a broker again. The part of a node that is down is not used.

### Throttle

**Network.** A node sends and receives at most `--conversion-cap` of its `link_bandwidth` in any second. Nodes that share a link keep the sum of their caps instead.
Repair has `--repair-cap`. Packing and compaction have a second cap of `--conversion-cap`, and counters of their own.

Payloads move in bursts of a few milliseconds of the link. A burst needs a turn at the sender's token bucket, and then a credit from the receiver's.
The buckets serve connections in order, at the scheduler's pace. Each offer travels with the previous burst, so a burst costs one extra packet.

```
sender    burst 1 + offer 2 ──▶   waits for its turn                     burst 2 + offer 3 ──▶
receiver                          waits as long, then for its own turn ──▶ credit 2
```

A bucket cannot bound a second, because delayed bursts can arrive together. So each end also counts a burst, with its packet headers, from before
it is sent until one second after it has crossed the wire, and starts none that would exceed the cap. It then drains at the rate of the cap, so a period of
slightly over a second holds no extra burst, except just after a stall. A credit expires after half a second.
A paused or cut-off peer therefore occupies the cap only briefly, and offers again when it returns.

- A sender keeps its cap whatever its kernel and its peers delay. In return, an unacknowledged burst counts until its connection closes.
- A receiver keeps its cap for any number of senders, unless a burst arrives over a second after its credit has expired. That takes a stall in the
  instant between the sender's check of the credit and the arrival. The excess is that one burst, and later bursts make up for it.
- Handshakes, requests, credits, TCP acknowledgements and retransmissions are counted as they pass. Bursts leave them 1% of the cap and 12 KiB.
- Raft, probes and the leaders' calls are never delayed. Bursts leave them what they used in the last second, and room to grow, within the limits.

**The node's scheduler.** Within the caps, background work runs as fast as the delays allow that each node measures for itself.
An overloaded node or rack therefore slows only the work that it takes part in.

```
lateness of timers ───┐                              ┌─▶ pace of the link, and of its handshakes
                      ├─ the larger ─▶ AIMD share ───┤
queueing on the link ─┘                              └─▶ duty cycle of scrubs, audits, punches and unlinks

wait of client reads behind background I/O ─▶ window ──▶ bytes in flight on the disk
```

- **Share.** Each class starts slowly, also beside another. The share falls while the delay exceeds 20 ms and clients are present, and rises otherwise. Repair gets twice the share.
  Other programs may cause the delay, so that stops at 1/16 of the cap. Only a delay over 100 ms lowers it further, and never to zero.
  A timer's lateness does not include the steal time of a virtual machine, which a lower rate would not shorten.
  The link's delay is a median over transfers, in which one that times out counts with its age. A node that is held back logs the cause.
- **Disk.** Client reads never queue. Background I/O runs in slices, in the part of a window that clients leave free. The window is a few milliseconds of the disk's work,
  and halves when a read waits behind it. A hard disk thus does background work only between clients. The slices of a transfer, and adjacent transfers, follow each other without a seek.
  A write is synced once, after its last slice. On a disk that the kernel reports as rotational, slices, journal appends, checkpoints and syncs also run one at a time,
  and start only between client reads or after 100 ms. A read thus waits for one of them at most.
- **Order.** Repair goes first, then conversion, packing and scrub. A transfer that has waited long enough passes the class above it, and a disk that clients never leave idle
  still runs a slice after each short pause, so no class starves.
- **Steps.** A `nested` merge sends no shard bytes, so the cap does not pace it. A metadata server spaces a wave's seals and retirements by a multiple of the duration of its latest audit. A tablet with a longer backlog than the others gets up to four times that rate, and so do the seals of a split.
  These steps and punches have workers of their own, so a repair waits for neither.

`--conversion-cap 100%` turns off the conversion cap, the disk queue and the spacing of steps.

**Clients.** A gateway starts 8 reads and 8 writes per core at once. Each has been authenticated, and counts until its first response byte, for 2 s, or until it waits for its body on an unsaturated gateway. It starts more, at 50 per core and second,
unless 4 goroutines per core wait for the CPU, its timers are late, or 512 calls to storage nodes are running. Late timers also extend the 2 s. The other requests wait for their customer's turn, in a bounded queue, and leave it if their client disconnects.

### Measurement

`convert` reports the bytes that the storage nodes counted at their sockets (once, at the sender, with TLS and
frame headers) and files (with checksums). The root's leader polls these counters, so a node that crashes loses what it
counted since the last poll: about 2 seconds, and more while a tablet has no leader. It stores them every 2.5 ms per node
(10 seconds at 4,000), and a node that crashes together with that leader loses what it counted since then. Raft traffic and the controller's requests are not included.

## Failures

### Health

Each process has one table of its peers (`rpc/health`), which reads, writes, builds and the root's probes all ask. A node is healthy again at a new address.

```
any call ──late or failed──> one prober per peer ──> healthy | slow | unreachable | refusing
                             (a ping, without disk I/O)
```

| State | Evidence | Effect |
|---|---|---|
| slow | A client's call was late, and so is the ping or the node's oldest disk operation; or the node has failed a request | Reads and writes use other nodes if they can. The longer the delay was, the longer they do |
| unreachable | No answer to any call for 4 seconds | Nothing waits for the node. A read or write that cannot do without it gets 503 |
| refusing | A refused connection, or a disk that hangs | Repairs and scrubs stop waiting for it |

When a node stops answering, a gateway pings its whole rack, so one late read finds a rack that is cut off. Timeouts count only the time in which the process itself runs,
and grow with the round trips of answered pings. An overload therefore blames nobody and adds few pings, while a partition, which delays no answered ping, is found quickly.
The table only routes requests. It never changes the map.

### Down and lost nodes

The root's leader probes every node twice a second. A node that does not answer is also probed by a **witness** on another machine.
It is down once both find it unreachable or refusing, or once it reports a failed disk check. While more than 3 nodes of several racks do not answer, it takes three witnesses. It is lost if both still fail after `--repair-delay`,
which any answer restarts, however late. The node's record holds the confirmed duration of the outage, so the root's next leader
continues the delay, and time without a leader does not count. Builds wait for a target that is down. The shards and tablet replicas of a lost node are rebuilt
elsewhere.

A node starts only with superblocks that match its identity. A new ID replaces its namesake only if `format` has declared that, and the namesake is not up at another address.
A listed node that claims another's name exchanges names with it. Shards of another `init` are never admitted, because each `init` issues the same volume IDs.

Above 64 nodes, the root's leader probes only the metadata servers itself. Each other node has a primary and a secondary
**delegate**, the two metadata servers that rank highest in a rendezvous hash of the addresses. The primary probes it once a second
(twice while any node is suspect) and returns the results in one call per round. The secondary keeps a connection to it, and is normally its witness.
Probes carry the map's version, so a subscriber calls the root only after a change, and every 10 seconds.
Changes of free space alone are published every 2.5 ms per node. Storage nodes of any cluster register through a metadata server, which batches the calls.

A replica weighs its tablet's size plus the mean size, because it costs both space and messages. While a move would bring the weights of two metadata servers closer, the root's leader moves replicas of object tablets,
4 at a time, without making a tablet's spread over racks less even. Leaders balance themselves.

A disk hangs once a transfer or any system call has taken 10 seconds. Its node holds at most 256 blocked calls per traffic class and refuses the
rest. Client reads hedge around it, and writes move to another volume. `status` names a disk on which calls of over a second are running for over a third of the time.
A metadata server syncs its log at least every 5 seconds, and reports a failed disk once a sync has taken 10. If that disk is low on space,
the node stays up, and only its replicas stop counting as current.

Builds and audits also need calls between other nodes. Each probe reply lists the peers that the node finds unreachable or refusing, or with which a transfer has stalled,
and the root's leader has the node probe those peers, also with large packets. Two consecutive failures mark that link as broken, if the peer still answers probes. A small
set of nodes that includes one end of every broken link then counts as down, and later as lost, until the links work again.
A gateway on such a node keeps serving. The set has at most 3 nodes, or a rack's worth up to a fifth of the cluster, and leaves the 9 nodes that a write needs.
Failed nodes count towards that limit until they are removed, and beside a failed rack no node of another rack is excluded.
If that is too few to cover the broken links, no further node is excluded, and builds go around those links, if necessary with more traffic.
A tablet's leader that has work and cannot reach a node relays its calls through a voter that can, after up to 25 seconds. That voter may be excluded. After 2 minutes the leader hands over to such a voter if its work still fails or it cannot reach more than 3 nodes. In the latter case it hands over at once to a voter that reaches all storage nodes.
A repair that has too few other sources reads from excluded nodes, on a builder that reaches them.
If another node can take the slot, a repair replaces a target that cannot reach most sources, or any target after 30 seconds of link errors. It also replaces one target whose disk has been slow for half of the repair's duration, and decodes around a source with a slow disk if that needs no more reads. It keeps a slow target that the tolerance of a rack or a host needs, unless the next loss would be fatal.

A node that is down has its open volumes sealed. No write is acknowledged without it, so on its return it only catches up on punches and deletions.
A restart or a failed disk check may have cost it blocks, and raises its **epoch**, as does a restore of the metadata. Its shards then count as healthy again
only after an audit, which compares a digest of their allocated blocks with the live rows, requires their checksum pages, and punches the rest.
A scrub verifies every checksum, and checks the parity equations on 4 KiB linear signatures instead of moving data.
Each volume is scrubbed once per 90% of `--scrub-interval`, at a phase that follows from its ID, so the load is even.
It also reads the blocks that an operation has built, and the parity that is rebuilt beside a blocked stripe. Damage in those makes their build start again.
While a volume's repair is impossible, its healthy shards are still scrubbed, and again whenever an omitted shard has returned or been rebuilt.
A scrub also runs while a conversion or move waits or fails. Once the scrub interval is exceeded, it waits neither for other volumes' repairs nor for a node that is stopped for maintenance.
Nodes also verify each parity block against a linear digest in its tag whenever they write or read it.
A shard that fails a read, a build, an audit or a scrub is rebuilt under a new number.

### Undecodable blocks

A 4 KiB block that has lost more chunks than it has parities, such as a corrupt one beside a lost rack, costs only the objects in it.
Once every missing source is lost or in maintenance, the repair skips the block, lists it in the volume's record, and rebuilds the rest.

| While a live row has such a block | |
|---|---|
| `status` | Reports an outage and a fault tolerance of -1. `wait healthy` returns, `scrub --wait` fails, and `object damaged --unreadable` lists the objects that it cannot read |
| Replaced shards | All stay, also on lost nodes, because they hold the remaining chunks. The volume is neither converted nor rebalanced, its drain does not finish, and its nodes are not safe to stop or remove |
| Decoding | Is tried again whenever a node of the volume returns or restarts, and after each repair or scrub. It writes every chunk that it can decode, so the block's other stripes keep their redundancy |
| Objects that are still readable | Are rewritten or moved at once, which restores their redundancy |

To end this state, bring a lost node back, or make the files readable again and run `restripe scrub --wait`, or delete the listed objects and run `restripe gc --wait`.
A volume that has lost more whole shards than it has parities is repaired if that helps a narrow row, which is on fewer nodes. Its other rows are then listed as undecodable. Otherwise its repair is blocked.
If a lost parity slot cannot be rebuilt for one stripe, each other stripe gets its own parity as a retiring shard, until the volume is whole again.

### Disk errors and full disks

| Condition | Effect |
|---|---|
| `EIO`, or no permission, on one file | The shard is rebuilt |
| `EIO` on the whole disk, no permission on the shard directory, or a disk that hangs | The node is down until its disk check passes and no call hangs |
| Three failed builds in a row on a node | A tablet builds nothing there for 0.5 seconds, doubling up to 16. Volumes that need the node are reported as blocked meanwhile |
| Files that a node cannot delete | After 5 seconds a wave finishes without them, and `gc --wait` and `convert --wait` fail. The deletion is retried, and `status` shows a warning |
| No space for a write | 507. Reads, deletes and `gc` go on, and repair may use half of `reserved_space` |
| No space for metadata | 507 for every request that adds metadata. Reads, deletes, `gc`, repair and elections go on |
| No space for a conversion | The volume is blocked, with the node and the sizes, and continues once there is space. A `separate` merge needs room for the new parity before it frees the old |

Each writer stops while some of a node's space is unused. R is `reserved_space`.

| Writer | Leaves unused |
|---|---|
| A conversion that grows on the node, such as a split | 2R, so clients keep R |
| Clients | R |
| A conversion that frees at least what it writes there, such as a merge | 3R/4, so a full cluster can be merged. The first R/4 does not count against clients. Beyond that and the space of a split, a node takes one volume at a time, until its old parity is deleted |
| Repair | R/2, which is for the metadata |

A build leases the full size of its pending shards on their nodes, in the order of node IDs. Of several builds
that compete for the same space, one therefore gets all that it needs, and the others abort before they write.
A full cluster can repair only as many bytes as its reserves hold: by default, one lost node per 100 nodes. That is a known issue.

`go test ./test/crash` runs whole clusters on in-memory disks. It cuts the power of all nodes at each step of a merge and a split, and covers this table.

## Moving data

Packing and compaction copy extents into a new row of a packed volume, whose name ends in `p`. The extents of a row are its **members**, and a table leads from each row to them.
What is moved, and when, is chosen by `controller/packing`, without I/O. Any extent can move: that of a version, of an unfinished body, of a part, or of pinned garbage. Its key stays the same, and no object record changes.

```
leader    list members, reserve blocks ──▶                          ──▶ swap ── garbage delay ──▶ release ──▶ punch
builder                                    read, verify, write, sync
```

| Rule | Without it |
|---|---|
| The builder verifies each member against its extent before it writes | Wrong bytes would get a valid checksum |
| Every chunk is synced before the swap | A power loss would take the only copy |
| The swap requires an open destination | An audit may have punched the row, or a conversion omitted it |
| The swap requires unused blocks, so it applies once | A repetition would free the row that the first attempt has made live |
| Each extent is replaced by compare-and-swap. One that has changed is dead in the new row from the start | Freed data would return, or a row would be freed twice |
| The old copy becomes garbage in the swap's transaction | A reader would lose the row that it has just looked up. After the delay it looks its extents up again |
| A row is freed only with its last member and its last old copy | Members share chunks and parity |

A failed move leaves unregistered blocks, which the audit after the seal punches. A PUT writes its member record without a read, and a DELETE touches none, so neither conflicts with a move.
A background scan adds the member records of data that the first release has written. It stops while the tablet may not grow, and no move starts before it has finished. The journal lists the test of each rule.

## Deleting

A removed version, an abandoned request body and an aborted or expired upload become garbage.
After `--garbage-delay`, unless a reader has pinned it, its extents are freed and their blocks punched.
`restripe gc` skips the delay, and seals the open volumes so that the blocks of failed writes are punched too. It then packs and compacts.
Each tablet commits the request, and frees all garbage with a lower Raft index. `gc --wait` awaits the volumes that have something to reclaim when the request's moves end, and no later work.

`gc` waits until each pin on garbage and each lease of an unfinished body has been renewed or has expired, which takes up to 30 s, and until each handed-over body has its owner's decision. Expired pins are collected too, and so are the markers of interrupted bucket creations and deletions. A write into a bucket
that is being deleted cancels that deletion, which then starts again; reads and removals of versions do not.

`status` reports the live bytes of all tablets as `metadata_bytes`; metadata says what remains of them.

A file is deleted only after committed metadata has stopped listing it. The transaction that drops a shard also records it, until its
file is gone, so a new leader finishes the deletion. A **sweep** finds all other orphans: it lists a node's directory once, and asks only the
tablets that have files there. The root's leader has each node swept when it restarts or returns, when the root's members change, on `gc` and every 6 hours. The retries of a failed sweep rotate over the metadata servers.
Waves and `gc --wait` wait for it until every server, or 16 of them, has failed: at least 5 seconds of failures, and at most 80.
A sweep also erases the node's journal, which holds copies of small writes.
A file on another node than its record names is deleted only after the named node has confirmed, during that sweep, that it has the file with all live blocks.
Otherwise the copy may be the last one, so the sweep trims it to the live rows of its volume, and repeats that every 10 seconds.
A file that the metadata never issued is logged and kept, and a restore quarantines all earlier files.

### Late writes

A paused process or a delayed connection can deliver a write after its row was deleted. A node keeps **fences** in memory that refuse it.

| Refused write | Fence is raised by | After a restart or an outage, by |
|---|---|---|
| A new row of a sealed volume | An audit or a deletion | An audit |
| A job's write to a committed shard | An audit or a punch | An audit |
| A rebuild of freed blocks, in a pending shard or a volume that has had undecodable blocks | A punch | An audit or a trim, which also punches what has arrived |
| A write to a deleted shard | The deletion | A sweep. No write that precedes the restart or the return can then create a file |

### Obsolete leaders

Former members can form a second Raft group whose reads are linearizable among themselves, and whose terms and log can exceed the real group's.
So every group commits a random token before and after each change of its members. The restore epoch and the list of tokens are its **lineage**,
and a second group's lacks the latest token. Each punch, audit, deletion, sweep and build takes three steps:

1. The leader reads or commits the metadata that justifies it.
2. The root confirms that the tablet's lineage contains the last token that it has accepted for that tablet, and returns its own lineage. A metadata server batches these calls.
3. The storage node checks that the root's lineage contains the last token that it has seen, or belongs to a later restore. Sweeps take each new token to all nodes.

A leader that the root refuses also reserves no blocks and changes no members. Without a root, these steps wait. What the real group has committed as dead stays dead,
and only the committed shards of sealed volumes are audited, so a confirmed call is harmless however late it arrives.

A node keeps the token in `root-lineage.json`: `format_version` 3, `restore_epoch`, `tokens`, `moved_bytes` (since format 2) and their CRC-32, `checksum` (since format 3).
A node does not start with a corrupt file. If `status` reports that a node refuses the root's lineage,
that node has followed a second root while it missed the real one's change. Stop the former members, and restart the node without that file and `root-record`.
A root that most storage nodes refuse omits its members from its probes, because the real root would wait for those at its next start. A new leader's first probes have them, so if the real root does wait, stop all nodes, delete their `root-record`, and start all but the former members.
The journal has the alternatives.

## Foreign contents

A transfer moves the records of a key to another tablet, its **owner**. The extents, parts and pins of its versions and uploads stay with their volumes, in their **home**,
which the moved record names. Packing, conversion and collection therefore ignore transfers. A GET of such a version takes a second lookup, which needs a quorum only for a multipart object.

The owner takes every decision. The transaction that commits, aborts or deletes a foreign content also writes a message to the owner's **outbox**. Its leader delivers
those every second, after it has confirmed its lineage. A home frees a foreign content only on a message, and repeated messages have no effect.

| Write | 1. Owner | 2. Home | 3. Owner |
|---|---|---|---|
| A PUT of several rows whose key has moved meanwhile | Creates a **ticket**, which moves with the key | Ends the body's lease | Replaces the ticket with the version |
| A part of a foreign upload | Issues a new **fence** | Stores the part, and undoes a completion with an earlier fence | |
| Its completion | Issues a new fence | Makes the selected parts readable, and freezes them | Replaces the upload with the version, if the fence is still the latest |

A gateway that stops between two steps leaves a ticket, which expires like a lease, or a completion that the next fence undoes. Every other PUT is one transaction.
`usage` subtracts the parts of an upload whose end is still in an outbox. `gc` has all outboxes delivered before it requests the collection. `object damaged` follows the directories like a listing, and asks the homes that have a damaged volume.

## Regressed metadata

If a tablet loses committed records, beyond its fault limit, it issues block offsets and volume numbers a second time.
The lost writes stay lost. A move is such a write: an extent whose move is lost points at its old row, and is unreadable if that has been punched.
So is a drain or a repair that replaces a data shard. A lineage therefore counts the bytes of both: the root stores each tablet's count, and a storage node the root's sum,
before an old copy is freed. The nodes of a move's destination that are up store it too by then. Probes take that sum to the other storage nodes.
A tablet's new leader that has less than the root, or a root that has less than a node's probe reply, quarantines all shard files until a restore finds the copies.
Until then, a node refuses the calls of a root process that has never shown it a count as high as its own.

Three independent checks keep the other objects intact.

| Where | Check |
|---|---|
| Storage node | It refuses a write to a block that it holds intact with other content, in the shard file or the journal. Every row uses data slot 0 and all parity slots, so an overlapping row is refused whatever its shape |
| Tablet | It refuses an extent that overlaps a live or freed row, that lies beyond the cursor, or that was written to an earlier volume with the same number |
| Gateway | It checks every chunk that it reads or decodes against the digest in the extent, before it sends any byte of it. It decodes around a chunk that differs, or fails |

After a refusal the gateway has the volume sealed and writes the row to another, so the client sees no error, and no node is avoided.
The tablet's leader logs an error. The audit of the sealed volume punches the refused row's chunks, and the rows that the tablet has lost.

The tablet reads the cursor and the preceding rows without a condition, so that commits to one volume do not conflict. It therefore misses a row that commits
concurrently, starts earlier and reaches into the new one. The nodes accept two such rows only if their shared blocks are identical.
If a read finds a chunk that differs, or a scrub a violated parity equation, the tablet's leader verifies the row against its digest. It punches the blocks that differ, and has their shard rebuilt.

## Packing and compaction

Each tablet's leader packs small objects into full rows, and copies the rows of sparse volumes into dense ones. Both are moves, and run by themselves.
An object is small if it has at most `--chunk-size` bytes.

### What is moved, and when

| What | In the background | In `restripe gc` |
|---|---|---|
| Small objects | After `--pack-delay` (10 minutes) if they fill a row, and after six times that in any case | All |
| A packed row with deleted objects | Once half of it is deleted, and 28 days after its first deletion in any case | All |
| A packed row that is not full | With the next row that would not be full either | The same |
| A sealed volume that is less than half full | After `--pack-delay`, if it has something to merge with | The same, without the delay |
| A sealed volume without rows | Deleted at once | The same |

A sparse volume merges with smaller sparse volumes and with the open packed volume. One that holds over 256 MiB waits until those have half of its size, so no byte is copied again and again.
Objects of one bucket and age share rows where they fill them. Open volumes from a peak of writes, or around slow nodes, are sealed after the delay, down to at most four of each kind. The packed volumes that a backlog will fill stay open.

`gc --wait` returns when all of this is done and the old copies are freed. It rewrites 12 MiB for each packed row with a deleted object, however small that is.
`gc --no-pack` copies nothing: it frees only whole rows, and leaves the rest to the background. Its success does not mean that all deleted bytes are gone.

### Beside other work

| Condition | Effect on moves |
|---|---|
| Clients and conversions | They go first on each node. Moves have a cap of their own, and no wave counts their bytes or waits for them |
| A volume is being converted or repaired | Its rows stay, except for the removal of deleted bytes by `gc` or after 28 days. A volume that awaits a wave is not compacted |
| The tablet's leader changes | The new leader continues at once, and a `gc` selects nothing newer than before. A planned handover waits for the running moves. After a crash or a shutdown, only those are repeated |
| Repair is due | Background compaction waits. Packing goes on |
| Too few nodes or racks are usable for the policy | Background moves wait until the nodes are back or lost. Otherwise a move writes a narrower stripe, so it never gives up the tolerance of a rack or a host |
| The destination's policy does not fit the failure domain | The copy gets the fitted profile, like any volume |
| Little free space | Compaction needs twice `reserved_space`, like a split. Moves that free space go on in a full cluster, down to three quarters of the reserve, like a merge |
| The destination's cohort is paused | The copy keeps the source's profile, or gets the cohort's earlier one where that is more durable |
| The copy would be larger, as from 12+3 to 6+3 | It needs the space of a split. Without that, or while the pending conversions do not fit, it keeps the source's profile |
| Old copies await their release | A tablet starts no move while their logical bytes exceed its share of an eighth of the free space. `gc` releases them between its passes |
| Moves fail, or a volume is unreadable | After 5 seconds without progress, `gc --wait` ends: with exit status 1 if packed rows hold deleted bytes or old copies, and otherwise with a warning. `status` shows the cause. The background tries again |
| A quarantine, after a restore or lost moves | Only packed rows with an undecodable block move, and after lost moves nothing does. `gc --wait` exits with 1, because deleted bytes stay in the quarantined files. It also does if the quarantine is released meanwhile |
| A node that is up cannot delete files or erase its journal | After 5 seconds, `gc --wait` exits with 1 and names the node |

Moves start as the process's control budget allows. The cluster runs about two per node at once, which the tablets divide by their backlogs. A tablet prefers builders that no other tablet prefers.
It spreads them over as many packed volumes as its backlog will fill. A pass without work takes three metadata reads and 0.1 ms for 1,000 volumes, once a minute.

### Monitoring

`status` has a line each for packing and compaction. `status --json` has these keys under `packing`:

| Key | Metric | Meaning |
|---|---|---|
| `unpacked_bytes` | `restripe_unpacked_bytes` | Small objects that have yet to be packed |
| `dead_bytes` | `restripe_dead_bytes` | Deleted objects that are still stored in packed rows. `stored_bytes` includes them, and `logical_bytes` does not |
| `packed_bytes`, `compacted_bytes` | `restripe_moved_bytes`, by `purpose` | Logical bytes moved since the cluster was created |
| `moving_row_count` | | Rows that are being written |
| `failure` | `restripe_packing_failing` | The error of a tablet's latest pass |

The nodes count the network and disk bytes of moves under `class="packing"`.

### Measurements

Each figure is from one or two runs of `go test -v ./test/crash -run NAME`, with 15 storage nodes at 12+3 in one process, on a busy 32-vCPU AMD EPYC virtual machine.

| Measure | `NAME` | Target | Measured | Result |
|---|---|---|---|---|
| Volumes after 12 rounds that each delete 95% | `StayDense` | Twice the 4 that are needed, plus the open ones | 4 to 5 | Met |
| Volumes after 150 rolling restarts, with 43 MiB | `RollingRestarts -restarts 150` | No lasting growth | 5 | Met |
| Volumes added by PUTs that are refused with 507 | `RefusedWrites` | No lasting growth | 0 | Met |
| Bytes that a split reads after deleting 59 of every 60 objects of 48 KiB, and `gc` | `AfterMostDeletes -survivors 100` | 1.05 times the minimum | 1.01 | Met |
| Bytes per seek after five fills with random deletes, 80% full: objects of 1 MiB | `MeasureAging` | 1 MiB | 897 KiB | Missed |
| The same with objects of 48 KiB to 12 MiB | `MeasureAging -aging-sizes 48,48,48,96,288,1024,4096,12288` | 1 MiB | 478 KiB | Missed |

`MeasureAging` needs `filefrag`, `-timeout 30m`, and an empty file system in `-aging-directory`; this was ext4 on 448 MiB. It counts the seeks of one node from its files' extents, so no disk was timed.
With random deletes and no `gc`, the 1 MiB objects took 1.65 times their size, and compaction copied 1.1 bytes per byte written.

## Time

No node acts on its own wall clock. Every time that is stored, returned to a client or compared with such a time is the
**cluster time**: the median of the clocks of a tablet's members. One wrong clock, on any machine and by any amount, therefore
changes no answer and removes nothing early. Run NTP all the same, because the cluster time is right only while most of those clocks are.

| Uses the cluster time | Uses the monotonic clock |
|---|---|
| `LastModified`, the start of an upload, the creation of a bucket or key | Timeouts, rate limits and Raft |
| Object Lock, lifecycle rules, upload expiry | The repair delay |
| Leases of transfers, deadlines of writes, the garbage delay, scrub age, maintenance expiry | The age of cached keys |
| Signatures, presigned URLs, POST policies and the `Date` header | |

Logs and the dashboard's graphs show local clocks. Certificates between nodes do not expire, and are checked without a clock.

### How a process learns the time

A metadata server reads the clocks of one tablet's members every 2 seconds, however many replicas it has, and advances their median with its
monotonic clock. It needs replies from a quorum, and otherwise keeps the time that it has. A server that leads no tablet does so every 20 seconds, so a failover waits for nothing.
If a tablet has fewer than 5 members, other nodes of the cluster make up the number, from different racks first.

A server that has just started has no time until three clocks have answered, or two that agree within 5 seconds.
Meanwhile writes wait, and reads go on.

A suspended virtual machine resumes with all its clocks behind. So each request carries its sender's wall time, and a leader commits a time, or a write with a deadline, only if a sender on
another machine is at most 100 ms ahead of it and at most 5 seconds behind. For any other request the leader first reads the members' clocks again.
A committed time therefore precedes the sender's clock by at most 100 ms, or has just been confirmed by a quorum.

Each answer of a tablet carries the time, which is how gateways and the command line learn it. A gateway answers 503 until it has had one.
Its time moves back by more than 100 ms only after all answers have demanded that for 5 seconds.
If an answer shows that the time was behind, as after a suspension, the gateway reads the access keys again, and requests in flight get 503 if their signature had expired or their key has changed.

### Clocks that disagree

Processes on one machine share a clock. If one machine could decide the median, the server also reads nodes on others, which it finds in the map or among its seeds.

| Machines that answer | Result |
|---|---|
| Two or more, and two of them agree within 5 seconds | Their time |
| Three or more, and all differ | The median of the machines |
| Two that differ | Nothing shows which is wrong. Writes and lifecycle rules wait until you correct the clock, or stop that machine's nodes |
| One, while the map has others up | Writes wait until those count as down. If that is only one machine, they wait only after a step of the clock. After a cold start none is marked down, so start a node on one, or declare it lost |
| One, and no other is up | It has no reference, so its clock is the cluster time |

### Modification times

The transaction that commits a version assigns its `LastModified`, which never precedes that of the version it replaces.
As in S3, `If-Modified-Since` compares whole seconds; use ETags to tell apart two writes within one second.

### Find a wrong clock

`restripe status` warns of each node whose clock differs from the cluster time by more than 5 seconds:

```
Warning:  the clock of node n03 is 25h0m0s behind the cluster time
```

With `--json` that node has `clock_skew_seconds`, which is negative if it is behind. The metric is `restripe_max_clock_skew_seconds`, and its alert
`RestripeClockWrong`. Correct the clock at any time; the node needs no restart.
A process whose clock is past 2156 exits with an error, because Go cannot measure durations there. Its systemd unit restarts it.

## Key ranges

A bucket starts as one range of keys on one tablet. Ranges split, move and merge in the background, so a bucket can grow to all tablets, those added
later included. A listing calls only the tablets of its page. No object data moves, and there is nothing to operate:

```
$ restripe status
Key ranges:       412, 1 being transferred
  transfer:       backups from tablet 7 to 31 (size), 1204500 records so far
```

`status --json` has the same under `ranges`. A transfer that cannot proceed names the reason: a running backup, the quarantine after a restore, or an unavailable tablet.

### When keys move

The leader of each tablet compares itself with four random others.

| Reason | The tablet | What moves |
|---|---|---|
| `size` | Holds more versions than `--range-split-objects` (25 million), and 1.5 times as many as another | The last keys of its largest bucket, up to half of the difference |
| `load` | Takes more than 250 writes a second, and twice as many as another, for as long as the transfer would take | The written range of a busy bucket, or the part above its median written key |
| `ascending` | Takes more than 500 writes a second in one ascending sequence, such as timestamps | Half of the keys that the sequence has yet to write, selected by their hash |
| `merge` | Has an empty range, or less than an eighth of the threshold of a split bucket | That range, to the owner of a neighbouring one, unless the bucket is busy |
| `conversion` | Has hashed keys | All of them, to ranges of about half the threshold |

`--range-split-objects 0` begins no further transfers.

#### Hashed ranges

No boundary divides the writes of an ascending sequence. Its next keys are therefore hashed into 64 **slots**, and a busy tablet gives away half of its slots, again and again.
The keys that the sequence has already written stay where they are. A listing of hashed keys calls all their tablets, so they are converted to plain ranges behind the sequence.
The rest follows once the sequence has paused for ten times as long as it has run, or for 5 minutes.

Earlier releases hashed all keys of a bucket over all tablets. Such a bucket is one hashed range, which is converted after the upgrade.

### How they move

The root's record of a bucket has its **directory**, which gateways cache and fetch again only when its version changes. The bucket's marker in each tablet says which ranges and slots the tablet owns, and every request reads it.
A tablet refuses other keys, and the gateway repeats the request once the directory has a new version. A stale directory therefore costs time, and never a right answer.

The root's leader drives a transfer in batches of 500 keys, at most half of the time. Only the requests on the keys of the batch wait.
The transfers of a bucket run concurrently, and each tablet is in one of their batches at a time.

| Step | Tablet | Transaction |
|---|---|---|
| 1 | Destination | Gets an open marker with the bucket's configuration |
| 2 | Root | Numbers the batch, unless the bucket has changed since. A deletion of the bucket and a backup now wait for it |
| 3 | Source | Gives up the keys, and sends their records |
| 4 | Destination | Stores the records, and owns the keys with the last |
| 5 | Root | Assigns the keys in the directory |
| 6 | Source, then root | Deletes its copies, and the lifecycle rules with its last key; closes the batch |

After a crash, the next leader repeats the step, and nothing is rolled back. A tablet ignores the batches whose number it has passed. Source and destination each have their
lineage confirmed before the other acts. At most one tablet thus owns a key, and it has all its versions and uploads.

The extents of a moved version stay with their volumes, as foreign contents. New versions use the volumes of the owner.

| Tablet | Table | Key | Record |
|---|---|---|---|
| root | `0x80` | name | Buckets with a transfer |
| root | `0x81`, `0x86` | | The number of ranges; the buckets with hashed ranges |
| object | `0x82`, `0x83` | bucket | Outgoing batch; last record of an incomplete incoming batch |
| object | `0x84` | bucket | Number of the last finished batch |
| object | `0x85` | bucket | Buckets of which the tablet owns only some keys |

### Limits

- One ascending sequence uses up to 64 tablets. Scaling has the rates. A single descending sequence, or one that overwrites existing keys, is written to one tablet at a time.
- All versions of one key move in one batch. Its requests wait for that, which takes seconds if it has hundreds of thousands.
- If a tablet of a batch becomes unavailable, the keys of that batch are unavailable too.

## Speed of the code

`go test -run '^$' -bench . ./internal/erasure ./internal/placement`, on a shared AMD EPYC virtual machine with GFNI.
Encoding rates are data bytes on one core, as the range of three runs.

| Operation | Result |
|---|---|
| Encode 12+3, chunks of 4 KiB / 64 KiB / 1 MiB | 13 to 16 / 30 to 32 / 21 to 26 GB/s |
| Encode `nested` 6+3, same sizes | 11 to 12 / 24 to 26 / 15 to 23 GB/s |
| Plan a degraded read, 12+3 / 6+3 | 9 / 29 µs |
| Fault tolerance of a volume, cached / new pattern | 2.3 / 460 µs |
| Place a volume on 4,000 nodes in 33 racks | 0.8 ms |

| Operation | `nested` | `separate` |
|---|---|---|
| Split of a row with at most 6 used slots | 0, 0, 0 | 3, 3, 0 |
| Split of a row with 7 used slots | 1, 3, 3 | 4, 6, 3 |
| Split with data lost in the first half | 6, 3, 8 | 9, 6, 8 |
| Split with data lost in the second half | 9, 3, 8 | 9, 6, 8 |
| Split with data lost in both halves | 12, 3, 13 | 15, 6, 13 |

| Degraded read of one chunk (disk reads, network) | `nested` | `separate` |
|---|---|---|
| 6+3, first half | 7, 6 | 6, 6 |
| 6+3, second half | 6, 6 | 6, 6 |
| 12+3 | 12, 12 | 12, 12 |

## Shard store

### Guarantees

| Operation | Behaviour |
|---|---|
| Write | Acknowledged after the directory entry, the blocks and their entries are synced. Concurrent writes to a file share one `fdatasync`. A failed sync fails every such write to that file that it overlaps. A small client write is synced in the journal instead. |
| Write to a stored block | Succeeds if the content is the same, or if the block is torn or damaged. Otherwise it fails with the kind `blocks reused` and changes nothing. Writes that share a block run one at a time. |
| Read | Verifies every block, unless the gateway verifies the whole row or member. A hole, a short or missing file, `EIO`, a missing permission or a mismatch is reported as corrupt, never as zeros. Other errors, such as `EMFILE`, are reported as unavailable. |
| Punch | Frees the blocks, zeroes their entries, and frees a checksum page that has no entry left. It is synced, and allocates no data block. `EIO` is reported as corrupt, so the shard is rebuilt. |
| Free space | 2% of the capacity is reserved by default. Repair may use half of the reserve; the other half is left for metadata. A build leases the full size of each shard before it writes, for a minute at a time. |
| Disk check | After `EIO`, `EROFS`, `ENODEV`, `EUCLEAN`, `EBADMSG` or `EACCES`, the next probe writes, syncs and reads back one block of `disk-check.tmp`, which is unlinked as soon as it is open. The same write runs every 30 seconds, so an idle disk is checked too. Every probe also fails while the shard or journal directory is removed, unmounted or replaced, or lacks its superblock. |
| Page cache | Client reads use it, without readahead. Repair, conversion and scrub read with `O_DIRECT`, and drop the pages that they write. |

A crash can tear a write that was not acknowledged. Each of its blocks then reads as correct or as corrupt. Other blocks are safe
as long as the disk writes each 512-byte sector atomically.

Checksum pages add 0.39% to a full segment. With 4 MiB batches at unaligned offsets, the kernel counts 1.005 bytes of disk reads or
writes per payload byte, and a 4 KiB write dirties 8 KiB. These figures are for ext4 and XFS on Linux 7.3, from
`go test -v -run 'Kernel|SmallWrites' ./internal/storage/shardstore`.

### Journal, format 1

A client write of at most 128 KiB goes to its shard file without a sync, and is acknowledged once a copy is synced in the
journal, with direct I/O. Concurrent writes to all shards of a disk share that sync. Reads, builds and scrubs use only the shard files.

The journal is `journal/journal-0.v1` and `journal/journal-1.v1` in the node's directory, or those files in `journal_directory`. Each file grows to 32 MiB, or an eighth of
the reserve if that is less, and is then overwritten in place. Another name that starts with `journal-` stops the node from starting.
Integers are little-endian.

| Part | Contents |
|---|---|
| Header, 4,096 bytes | an 8-byte random salt, and zeros |
| Batch, padded to a multiple of 4,096 bytes | an 8-byte checksum, the 4-byte length of the records, and the records |
| Checksum | `H(length ‖ records)`, seeded with the salt plus the file offset of the batch. The first mismatch ends the file |
| Record | the 8-byte first block, the 2-byte block count, the 1-byte length of the shard's file name, that name, the entries, the blocks |

A checkpoint syncs the shard files of a journal file's records, one at a time and 1 MiB at a time, and then writes a new salt. After a restart or a failed
sync it first writes the records to the shard files again. It never creates a file, and skips a block that is intact with other content.

| Event | Effect |
|---|---|
| A file is full, or a write to it fails | It is checkpointed while the other takes writes |
| Neither file has room | The write syncs its shard file |
| Start, shutdown, 20 seconds since the last checkpoint | Both files are checkpointed |
| Punch, deletion, audit or second write of journaled blocks | It waits for a checkpoint, so a replay cannot restore what was removed |
| Sweep: on `gc`, and every 6 hours | Each file is checkpointed, and all but its header is punched, so that no deleted byte stays in it |
| Read of journaled blocks that are corrupt in the shard file | It is repeated after a checkpoint |
| A shard file does not take its records | They stay in one journal file, which may grow to twice its size, until it does or is deleted. The shard's further writes sync its file, and sweeps of the node fail |
| A shard file is missing at the start | Its records stay until a start finds the file, or until the shard is rebuilt, deleted or all of their blocks are freed. An audit frees them if the shard has no live rows. Meanwhile the shard takes no client write, and sweeps of the node fail. If the disk is gone and the shard cannot be rebuilt, delete its objects, or stop the node, delete `journal/` and run `format` |
| Device error in a journal file | If the disk passes its check, the readable batches are replayed and the file is replaced. Otherwise the file stays, and the node does not start |

### Write intents, format 1

The empty file `shards/intent-1-<region>-<shard file name without .v1>` is synced before the first journaled write that starts in a region of 64 MiB of a shard.
It is removed once the region's records are checkpointed and it takes no more writes. If a start finds one, the audit of that shard verifies the checksums of the region,
so a block that was torn while only a lost or damaged journal held it is rebuilt. With `journal_directory`, the disk check covers both devices.

## Calls between nodes

A connection uses TLS 1.3 and carries one call at a time. Both ends present a certificate from the cluster's authority.
The ALPN protocol is `restripe/level/N`, with the highest format level that both ends accept. This page describes level 4.
A starting node first asks a seed for the cluster's levels, in one JSON object each way under the protocol `restripe/greeting`, which every release speaks.

Each connection carries one traffic class, which the client puts in the TLS server name: `<class>.restripe.invalid`.
The classes are `control`, `client`, `repair`, `conversion`, `scrub`, `packing` and `local`; any other name counts as `control`.
Bytes are counted per class below TLS, so they include the handshake and all framing.

A call without an idle connection takes the next one that is returned or established. A process dials at most 2 at once per peer and class,
and one per 50 ms while returned connections are serving its calls. A dial stops counting after 250 ms without a TCP connection, or 10 s without a handshake.
While 512 dials run, a process has only one per peer and class.

### Frames

| Size | Contents |
|---|---|
| 1 | type |
| 1 | flags: 1 last frame of the request or answer, 2 the data frame has waited at its sender since the credit came, or the offer follows a credit that has expired in such a wait, 4 close the connection after this call |
| 4 | length of the body, big-endian, at most 64 MiB |
| length | body |

| Type | Name | Sender | Body | Meaning |
|---|---|---|---|---|
| 1 | hello | server | node ID, 8 bytes | Follows the handshake. A client that expects another ID sends nothing. An empty error frame in its place means that the client's certificate is revoked |
| 2 | request | client | length of the method name (1 byte), name, CBOR message | Starts a call |
| 3 | response | server | CBOR message | Starts the answer. An empty last data frame ends it once the handler has succeeded |
| 4 | error | server | CBOR `{1: error kind, 2: text}` | The whole answer of a handler that failed |
| 5 | refusal | server | | Unknown method; no handler ran |
| 6 | data | both | payload | Follows a request or a response |
| 7 | offer | payload's sender | byte count, delay | Precedes each non-empty data frame of `repair`, `conversion` and `packing`. The receiver waits for the delay, at most 2 s, before it queues the offer |
| 8 | credit | payload's receiver | byte count, queue time, lifetime, queueing delay | Allows one data frame of at most the byte count, which is from 1 to that of the offer |
| 9 | stop | server | | The handler needs no more payload. The client sends a last frame, unless it already has |
| 10 | cancel | client | | Cancels the handler. The client discards the answer |

The fields of offers and credits have 8 bytes each, big-endian, and durations are in nanoseconds. The queue time is how long the receiver had the offer.
A credit is valid until its queue time plus its lifetime after the offer was sent, by the sender's clock. After that the sender offers again, which voids the credit.
The lifetime is 500 ms, or more after a credit has expired. The queueing delay is the receiver's last measurement on this connection, or 0.

Shard bytes travel in the payload as buffers: the payloads of n blocks, then their n tags.

The shared error kinds are `unavailable`, `conflict`, `corrupt`, `invalid`, `not found` and `no space`. A package may add its own.

### Failures and limits

A handler that fails after it has begun its response closes the connection, so a truncated payload never ends cleanly.
A call without a complete response has kind `unavailable`, and may have taken effect.
A handler that has read its payload learns of a cancel frame or a closed connection within 20 ms.
The server ends a call whose payload makes no progress for 30 to 35 seconds, not counting waits for its own throttle.
A storage node ends it after half a second if another request is waiting for its memory. If the caller is a builder, which the throttle
may be holding back, the node first checks it with `storage.Check`, and ends the call only if that fails or takes 4 seconds.

A process keeps at most 25,000 idle outgoing connections, in at most half of its file descriptors, each for 60 seconds, and checks that one is open before it reuses it. Servers close no idle connection.
If one is reset at its reuse, as after a reboot, the others of that peer and class are closed, and a read or write of blocks is repeated.
A gateway keeps 2 to each storage node and metadata server for good, and opens them at 200 a second. It keeps fewer above 12,500 nodes or 1,024 gateways, or with fewer than 4 descriptors per node.
A dial that finds no free descriptor closes the oldest idle connection, or else waits for up to 5 seconds.
A server with more than 4,096 connections of storage nodes, or of other callers, has each of that kind closed after its call. New connections resume the peer's TLS session.
The connection of a cancelled call is reused if its request was complete, its class is not capped, and its answer ends within 10 seconds.

### Cost

Medians of three runs of `GOMAXPROCS=4 go test -run '^$' -bench Call ./internal/rpc`, with 4 callers over loopback on a busy shared
AMD EPYC virtual machine. CPU time covers both ends.

| Payload direction | 1 MiB: CPU s/GiB | 4 KiB: CPU µs per call |
|---|---|---|
| Request | 1.77 | 65 |
| Response | 1.88 | 73 |
