# The control plane at 4,000 nodes

## How it was measured

`go test ./test/scale -bench . -benchtime 1x -v [-tablets 1000]` runs 33 racks of 120 real storage nodes and one
metadata server each, on empty in-memory disks and loopback. Each metadata server is a process with one processor. A rack
is lost by `SIGSTOP`, so nothing refuses a connection. There are no gateways, volumes or network delays.

With 128 tablets on 32 idle cores, three alternating runs each:

| | Before (`ba53bda`) | After (`8663f45`) |
|---|---|---|
| From `init` until 3,993 nodes are up and healthy | not within 60 s, with all 32 cores busy | 3.3 to 5.4 s |
| Root's leader: CPU, socket bytes | | 14 to 17% of a core, 1.0 to 1.1 MiB/s |
| Another metadata server | | 6 to 11%, 139 to 197 KiB/s |
| 120 storage nodes together | | 2.2 to 3.0%, 88 to 94 KiB/s |
| `status` from a new client; with a rack down | | 0.11 to 0.14 s; 0.25 to 0.27 s |
| `gc --wait`, which sweeps every node | | 1.2 s |
| Until a whole rack is down in the map | | 5.8 s |
| The same for the rack of the root's leader | | 5.8 to 5.9 s |
| Running nodes that were ever marked down | | 0 |

The steady figures are from the 5 seconds after the start, when the secondary delegates still open their connections.
The old code never reached the later phases, and the changes below were made together, so their separate gains are unknown.

With 1,000 tablets (`5575aec`, one run on a busy machine) the start took 17 s, the root's leader 16% of a core and another server 13%,
`status` 0.33 s and 0.52 s with a rack down, and the two rack losses 5.5 s and 5.9 s, with no wrong verdict. Three other attempts, with a load
average of 340 to 570 on the 32 cores, did not finish the start within 35 to 60 s; in the one profiled, all 66 processes together got 2 cores.

An idle storage process of `dev up --racks 33` took 29 MiB and 0.06% of a core among 200 nodes, and 29 MiB and 0.07% among 500
(means over 20 s).

## Who probes

The root's leader called every node twice a second, and its successor would have opened 4,000 connections at once. Only the
last option was built.

- A lower rate alone keeps the connections on one process, and slows detection in proportion.
- Gossip spreads the work best, but each node keeps meeting new peers, and a first contact is the expensive part of a tunnelled
  network. It also gives `status` no fresh round.
- A prober in each rack dies with the rack that it should report, and costs a storage node its idle budget.
- Chosen: the metadata servers, by rendezvous hashing. They hold no verdicts, so there is nothing to hand over. A node's secondary delegate
  is the one that inherits it, and an occasional probe keeps that connection open.

Delegation adds ways to be wrong, each with a rule against it. One delegate with a broken network would mark 120 nodes down,
so timeouts need two delegates. A paused root sees every delegate as late and would probe the whole cluster itself, so it keeps them all if
most are late. A dead rack appears in the unanswered peers of many callers, and the vertex cover could pick a live gateway, so a link
counts as broken only if its callee has answered since.

The first version acted only on failed probes, and took 8.4 s to detect a rack (one run on a busy machine). Nodes whose delegate was in that rack
waited for the delegate's own timeout first. A reply that misses its round now makes a node or delegate suspect, which starts the second
probe and doubles the rate but is no evidence.

## Connections are the cost of a start

A node looked for the root's leader by probing every seed ten times a second, so a start needed nodes times seeds handshakes. A storage
node now registers through one server, normally its later delegate, which sends one batch at a time.

That was not enough with 1,000 tablets on a starved machine: 12 nodes had registered after 25 s, and TLS handshakes were half of all CPU samples.
Each concurrent call takes a connection, and each new leader fetched the map and published its members by itself. Every tablet
without a leader was bootstrapped again on each pass, and nodes left a slow relay for the next one every 5 s. Now a process has one map fetch
and one publication in flight, a bootstrap is repeated after 10 s, and the registration timeout doubles.

## The map

The root compares record versions and decodes only what changed. A new map shares the node or tablet table that its delta does not
touch, and carries the order of the nodes, so `ListNodes` no longer sorts. A change to a node still copies the node table: a persistent map
would avoid that, but a round records all of its verdicts in one version, and versions for free space alone are 10 s apart.

A long poll would have replaced the subscribers' polling, but the router probes all members of a tablet during any call over 150 ms.
The probes carry the version instead.

## Sweeps

Every leader listed every node at each leader change and `gc`: 4 million directory listings at the design's size. Sweeping only the nodes of
a tablet's volumes does not help, because 1,000 volumes touch nearly all nodes. The sweep served two purposes, which are now apart:

- A leader that dies between dropping a shard and deleting its file. The shard is recorded in that transaction, so a leader change costs one scan of an almost empty table.
  The records were at first removed only by a periodic task, so `gc --wait` could return with 12 KiB of them left.
- Files that the metadata cannot know of, from an old disk or a late builder. A delegate lists up to 32 nodes and calls each tablet once for all of them.
  The root stores which epochs have been swept, so its failover repeats nothing.

## Moving replicas

If each leader chose for itself, all would pick the same empty server at once. The root records at most 4 moves in the map, and the
leaders carry them out. The root tablet does not move, because older nodes' seeds may lack the new server.
