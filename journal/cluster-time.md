# Cluster time

## The problem

At cc0191a each process trusted its own wall clock. `test/clock_test.go` reproduces what one wrong clock did there:

| Wrong clock | Result at cc0191a |
|---|---|
| Tablet leader, 25 hours behind | A default `COMPLIANCE` retention of one day ended an hour before it was stored |
| Tablet leader, 40 days ahead | A lifecycle rule removed a locked version; `gc` aborted a new upload |
| Tablet leader, 2 minutes ahead | A running PUT got "the request body expired", and a running GET was cut short |
| Tablet leader, 10 years ahead from its start | A client could delete a locked version |
| Gateway, 10 minutes behind | `If-Modified-Since` got 304 for an overwritten key, and for a deleted and rewritten one |
| Gateway, 3 days behind | A rule of one day expired a new object |
| Gateway, 40 years ahead | Every signature was refused |
| Root leader, a year ahead | A maintenance of an hour lasted a year, and a wave showed a negative duration |
| Command line, 10 years behind | It could not connect: the certificates were not valid yet |

The tests build the binary with `go build -overlay`, which adds an offset from a memory-mapped file to the wall part of `time.Now`. The
product has no hook, so the same test runs on the old commit. The price is one more build of all dependencies on a cold cache.

## Options

Only the chosen one was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A timestamp in each Raft entry, which followers check | A follower cannot refuse an entry without losing availability, and a leader's decision precedes its entry |
| A high-water mark per tablet, which the time never falls below | It keeps a wrong time in the future for good, and does nothing against a step forward |
| A leader with a skewed clock steps down | It needs the same readings, acts only after the step, and leaves gateways as they are |
| The root as the only time server | Object tablets work without the root today, and its leader needs a quorum time anyway |
| A median per tablet | 1,000 idle tablets would each sample. The members of any one tablet are as good a sample |
| A new leader samples before it serves | With three paused members and one wrong clock it waits for a timeout in each failover |

## Details that mattered

- A reading is an interval, from request to reply. The clock moves by the least amount that the interval demands. So a slow reply moves nothing, and
  processes on one machine have exactly the same time. Taking midpoints would let a volume's creation and the start of a rebalance swap their order under load.
- A round ends early only when a majority of all clocks agree. Up to three voters share a rack, and perhaps a machine; they could be the first to answer.
- Two clocks that disagree decide nothing. The earlier cluster time breaks the tie, and small tablets borrow the clocks of storage nodes.
- Only a transaction that reads the time waits for it. If all did, the root could not mark dead witnesses as down, and would never get live ones.
- `GetTime` increases strictly across small corrections, because `gc` compares its cutoff with the keys of the garbage queue.
- A deleted key keeps no time. Two hosts differ by the error of their readings, which matters only within the second in which `If-Modified-Since` is blind anyway.
- Times that cc0191a stored may lie in the future. An overwrite then adds a second, so that `If-Modified-Since` sees it, and a scrub time in the future counts as no scrub.
  A garbage entry or lease in the future only holds its space until then.
- The first version retried every 20 ms while a host had no time, also without replicas or a quorum. Now a new leader wakes the sampler.

## A suspended leader

A virtual machine whose monotonic clock stops is behind until its next round, up to 2 seconds after it resumes, and the leader of an idle tablet stays leader meanwhile.
The first version committed early times then, and so shortened a default retention by the whole suspension: 24 hours in `TestResumedLeaderCommitsNoEarlyTime`.
Its answers also set back the clocks of gateways, which then refused signatures.

| Option | Outcome |
|---|---|
| Compare the wall clock with the monotonic one | Rejected on paper: a hypervisor's pause stops both |
| Followers report their time with each acknowledgement | Rejected on paper: by then the entry is committed |
| A round before every transaction that reads the time | Rejected on paper: 14 more messages and a round trip for each PUT |
| The request carries the gateway's cluster time | Rejected on paper: the same leader may have set it |
| **The request carries its sender's wall time and boot ID; a round only if that does not confirm the time** | Chosen. It adds about 20 bytes to a call. A sender on the leader's machine, one whose clock is ahead, and background work wait for a shared round |

A gateway at first took a large step back only if its own wall clock agreed. One whose clocks had run fast through a long partition would then have stayed ahead for good, so it now waits for the answers to persist.

The boot ID also closes another gap: a wrong machine with three of eight voters decided the time while three other voters were down.

A cluster on one machine has no second clock, and needs no rounds. Rounds can now follow each other at once, so a host keeps at most one call to each peer.

## What remains

- A resumed gateway checks signatures against its early time until a tablet answers it, which its poll for keys normally causes within a second.
- The only metadata server of a new cluster trusts its own clock until other nodes have registered. That affects the creation times of the first key and cohort.
- A round without a majority of all clocks counts each machine once, but only if three machines have answered. In a cluster of [two machines](bugs/k13-exceptions-to-one-wrong-clock.md), the one with more voters decides.
