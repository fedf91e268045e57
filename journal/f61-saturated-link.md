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

**Still open.** A second model-run test shared 50 Mbit/s among 120 GETs, and one was truncated after 151 s with "5 are unreachable". The cause is not traced.
Probably some nodes complete nothing for the whole timeout; the bytes in flight should follow the measured rate. `test/reproductions/saturated_gateway_link_truncates_reads.py` is expected to fail.
