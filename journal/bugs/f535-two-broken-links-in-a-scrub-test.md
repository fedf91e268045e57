# F535: two broken links marked a node down, and then lost

- **Found by** `.ci/run`: `TestScrubFinishesAlthoughNoVoterReachesAllNodes` timed out with "shard on node n00 is not healthy".
- **Cause,** from the log. The test pairs 9 nodes, so n00 loses its links to both n01 and n08. n01 led the root, and marked n00 down with "no answer", which needs a failed witness too. Only n08 can have failed.
  That is the detector's documented rule, and a scrub waits for a node that is down. With a random leader and witness, about 3% of the runs have that layout. The test and the rule are those of the third release.
- **First attempt.** The test kept the root's leader away from those links. It no longer does. A variant that gave the first node's links to the leader and its likely witness passed 8 of 8 runs.
- **The detector.** A node stayed down while its prober and its one witness could not reach it. Every other metadata server now tries once per outage, and the one that gets an answer stays the witness.
  The node is down for a few seconds per failed server. Rotating the only witness was rejected: each needs 4 s to fail, which would make the repair delay less exact. Test: `TestNodeThatOneServerReachesDoesNotStayDown`.
- **The exclusion.** A model-run test (`two_broken_links_mark_a_node_lost.py`) then still failed in half of its runs. The node was excluded as the common end of both links, and lost, although nothing needed those links.
  A link between a mere storage node and a mere metadata server now excludes neither, while each has at most 3 unreachable peers. Witnesses, relays and the rotation of sweeps already go around it.
  Test: `TestFewBrokenLinksOfMetadataServersExcludeNoNode`.

| Option | Why not |
|---|---|
| Exclude the servers instead | They are lost after the repair delay too, and their tablets have fewer voters |
| Exclude only if a spare node can take the shards | A node that can dial nobody would stay in service, and a spare would cause a needless rebuild |
| Never make an excluded node lost | Its volumes would stay degraded while there are spare nodes |

- **Cost.** A leader with such a link waits up to 25 s for its relay. A round of the detector takes up to 0.5 s longer while the node's own prober has one.
- **Limit.** A server that also stores shards or is a gateway needs its links for builds or requests, so one end is excluded as before.
