# F289: on a loaded machine, `wait healthy` succeeded while an emptied server had no replica

- **Found by** a model-run rerun of the script of [F9](f09-voter-without-replica.md), whose fix was incomplete.
- **Symptom.** One of 8 metadata servers was killed, emptied and started. `wait healthy` succeeded with 0 of 5 snapshots on it, in 3 of 157 waits on a loaded machine. Three more servers were then emptied, and the tablets had no quorum: all 32 objects were unreadable.
- **Cause.** Under the report's map the server was down, so it was not listed as silent. Its idle leaders and the last probe reply of the killed process still made it a current voter.
  The client excluded voters that are down, but by its own copy of the map, which can be newer. There the empty process had registered, and was up.
  An instrumented build showed this in each of 8 early exits: the report had version N with the node down, and the client had N+1.
- **The same kind,** found by reading `checkNodes`. It compared the observations after a round with the map before it, and so listed no node in three cases: its probes failed while the round committed, a new process answered then, or the round marked it up by a reply from before the request. `node maintenance` and `node remove` use that check too.
- **Fix.** A voter is current only by a reply that follows the request, unless the report lists its node as silent. `CheckNodes` and the exact report compare the map after the round with the replies, as the bounded report does: each node that is up has answered in the map's epoch, or is listed.
- **Cost.** `CheckNodes` reads the map once more. A node that joins or restarts during a `status` is a problem in that status. No format or protocol changes.
- **Not changed.** The checks for unserved shards and failed deletions that end `gc --wait` and `convert --wait` use the last reply of a silent node. `WaitUntilReady`, which the development tools use, asks only whether a node has joined.
- **Tests.** `TestMemberThatIsDownIsNotCurrentByAnEarlierReply`, `TestChecksListNodesThatAreUpByAnEarlierReply`.
  With real processes, and the command paused for 0.5 s at a random time while the server starts, 12 of 236 waits succeeded before the last snapshot without the fix, and 0 of 284 with it.
