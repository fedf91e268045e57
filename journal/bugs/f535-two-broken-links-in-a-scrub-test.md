# F535: a test's broken links marked a node down (a fault of the test)

- **Found by** `.ci/run`: `TestScrubFinishesAlthoughNoVoterReachesAllNodes` timed out with "shard on node n00 is not healthy".
- **Cause,** from the log. The test pairs 9 nodes, so n00 loses its links to both n01 and n08. n01 led the root, and marked n00 down with "no answer", which needs a failed witness too. Only n08 can have failed.
  That is the detector's documented rule, and a scrub waits for a node that is down. With a random leader and witness, about 3% of the runs have that layout. The test and the rule are those of the third release.
- **Fix.** The root's leader is never one of those two nodes when the links break. Every voter still lacks a link, and the number of links and the timeout are the same.
- **The detector.** A node stayed down while its prober and its one witness could not reach it. Every other metadata server now tries once per outage, and the one that gets an answer stays the witness.
  The node is down for a few seconds per failed server. Rotating the only witness was rejected: each needs 4 s to fail, which would make the repair delay less exact. Test: `TestNodeThatOneServerReachesDoesNotStayDown`.
- **What remains.** The script still fails in about half of its runs. The node is then excluded as the common end of both broken links, and lost after the repair delay, although no other node can take its shards.
- **Review.** A second model read the log and the change, and found the test as strict. An election of the root during the test can still produce that layout.
