# F114: a saturated gateway link failed writes with every node up

**Found by** a model-run test of the gateway. 100 PUTs of 8 MiB shared 100 Mbit/s: 37 got 503, 40 exceeded the client's 150 s, and 23 were stored.

**Cause.** That of [F61](f61-saturated-link.md). A row had 30 s in all, and the upload buffers need longer on that link. The rows timed out together,
each unfinished node counted as failed, and the second such attempt left too few nodes.

**Fix.** Writes use the rule of reads. The 30 s apply to a chunk whose node's TCP acknowledges no byte, and a write without an answer is repeated
if its node has completed another of that size class meanwhile. A node that lags behind the others of its row is still replaced as before.
Acknowledged bytes are no answer for the health table, because the kernel of a paused node acknowledges too.

**Result.** No 503 in three runs. All 100 PUTs succeed within 170 s if the clients wait that long; with their 150 s, 2 and 5 timed out.
The link still carried 1.8 to 2.0 GiB, where the objects need 1.2 GiB.

**Cost.** A PUT over a slow link waits instead of failing.

**Tests.** `TestWriteThatKeepsSendingHasNoTimeout` fails without the progress checks, and `TestStarvedWriteIsRepeatedIfNodeCompletesOtherWrites` without
the repetition. `TestWriteFailsIfNodeCompletesNoWrite` checks that the repetition ends.

## The remainder

**Found by** a model-run test with 12 PUTs of 14 MiB on 40 Mbit/s. One run had three 503s and over 4.5 times the bytes.

**Cause.** A connection that TCP had backed off lagged behind its row, so its node counted as slow, and the whole row was sent again. That added to the congestion.

**Fix.** Acknowledgements that continue after a write's first second are evidence of congestion, like the slow payloads of F61. A write without an answer is then repeated.
If also half of a row's nodes have needed over a second, the others get 30 s more. The 12 PUTs end in 64 s with 1.2 times the bytes, where the link needs 53 s.

**Cost.** On a congested link, a slow node that answers pings delays a row by 30 s more.

**Test.** `TestCongestedLinkDoesNotMakeRowBeWrittenAgain`.
