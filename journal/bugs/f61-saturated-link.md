# F61: a saturated gateway link failed reads with every node up

**Found by** a model-run stress test. 40 GETs of 8 MiB shared 100 Mbit/s, and 22 to 29 of them got 503 or a truncated body.

**Cause.** A read from one node had 15 s in all, whatever it received. After that the node counted as unreachable. The health table too knew only
complete answers, so a node that was sending could count as silent.

**Fix.**
- The 15 s apply to a lack of received bytes, and count only time in which the gateway runs.
- Received bytes count as an answer in the health table.
- TCP starves single connections on a full link. A read without an answer is repeated if its node has completed another read of the same size class meanwhile.
  An answered ping is not enough: a node whose large packets are dropped answers those, and the read would never end.

**Cost.** A GET over a slow link waits instead of failing. Late inputs are still hedged, so the 40 GETs take 52 s, where the link needs 27 s.

**Tests.** `TestReadThatKeepsReceivingHasNoTimeout` and `TestStarvedConnectionDoesNotExcludeNodeThatServesOtherReads` fail on f29bcb6.
`TestReadFailsIfRequiredNodeCompletesNoRead` checks that the repetition ends. The original script passes.

## The remainder

**Found by** a second model-run test, which shared 50 Mbit/s among 120 GETs. In 3 of 3 runs, one was truncated after 148 to 182 s.

**Cause.** TCP keeps at least one packet per connection in flight. With 2,000 connections the link dropped two thirds of its packets, and single connections backed off for over 15 s.
All 133 exclusions of a traced run were such timeouts. A success of the same node is too rare a reason to repeat them, and in a large cluster a node has no other read at all.

**Fix.** A part of a payload that arrives over a second after its header is evidence that the gateway's own link is congested. A silent node or a slow disk produces none.

| Step | 120 GETs, for which the link needs 161 s |
|---|---|
| A call without an answer is repeated after such an arrival from any node, while its node answers pings | No failure, but half were unfinished after 320 s |
| A read with such arrivals and mostly slow inputs lowers a limit of concurrent reads by a quarter, to at least 4. Any other raises it by 1. It ends 10 to 20 s after the last slow arrival | All succeed in 301 s |
| Under that limit, only an overdue input or one of a node that causes delays gets a late hedge | All succeed in 262 s |

**Cost.** Reads queue on a congested link. A read that needs a node whose large packets are dropped waits for the end of the congestion before it fails.

**Tests.** `TestStarvedConnectionDoesNotExcludeNodeWhileOtherPayloadsArriveSlowly` and `TestSaturatedLinkLimitsConcurrentReads` fail without the fix. `TestCongestionLimitFallsGrowsAndExpires`.
