# The black-box scripts whose set-up no longer applies

Four model-written reproductions of earlier bugs did not pass, or not in every run. Each was run again on real processes, and compared with the test that stands for it. None shows a fault of the product.

| Script | Result | Why | Test |
|---|---|---|---|
| Cold start with empty disks | Fails: the start waits, and the error names `node declare-lost` | It has 8 voters, and formats 2. Their successors have new IDs, so 6 voters reply, and 7 must. Only the name links a successor to a voter, and [no name lowers the quorum](fixed-recovery-quorum.md): an unmounted directory has the same. 8 voters have the same limit with 2 dead servers, and `init` and `status` ask for 12 | `TestColdStartReplacesEmptiedServersThatTheSeedsOmit` formats 2 of 10 real processes, and reads. `TestColdStartWaitsForServersWhoseNamesAdditionalServersHave` loses a write if names count |
| Full spare blocks a rebuild | Fails: every tablet still lists the killed server | It has 12 servers and expects 8 voters, so that 4 are spares. All 12 now vote, and an absent voter is replaced but never dropped | `TestLostVoterIsReplacedBesideAFullServer` is the script with 14 servers |
| Full disk blocks the shutdown | No verdict | The server [leaves its tablets](full-metadata-servers.md) and frees their space before it stalls, so the script never sends its signal | `TestServerStopsWhileItsMetadataDiskIsFull` stops a stalled node within the script's 75 s. `TestCloseReturnsWhileWritesWaitForAFlushOnAFullDisk` covers the stall in a flush |
| Leader without the root | Passes, or has no verdict | It needs a tablet that shares no member with the root. With 12 voters on 24 servers that is the exact complement, and the script's key must lie in it | `TestLeaderOfTwelveVotersThatAloneLacksTheRootHandsOver` |

The earlier stand-ins for the second and third were weaker. One grew a tablet and replaced no voter, and the other closed a tablet host and not a node.

## `init` on the disks of an earlier cluster

A seed whose superblocks say that it has joined keeps `init` from creating a root, because a second root would sweep its shards. `init` then waited 2 minutes for a root that did not exist, and reported a missing leader.
It now fails after the first call if no seed has a record or a replica of a root, and names the seed and the three remedies. If a seed knows a root, that may be electing, so `init` waits, with the same text.

## Runs at the end of level 5's fixes

- `control_cost_by_node_count.py` fails its bound of 1.5 on a6525f19 and on 275d141b, run side by side on 7 cores each. Their ratios are 1.4 and 1.5 for puts, 10.3 and 12.1 for packing, 2.5 and 3.0 for a split, and 3.9 and 2.2 for a merge. It needs an idle machine, and was not run alone. The other 7 scaling scripts pass.
- F735's script once ended with an `AttributeError` in its HTTP client, on a busy machine, and passed when repeated. That was not traced.
