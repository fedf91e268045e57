# F114: a saturated gateway link failed writes with every node up

**Found by** a model-run test of the gateway. 100 PUTs of 8 MiB shared 100 Mbit/s: 37 got 503, 40 exceeded the client's 150 s, and 23 were stored.

**Cause.** That of [F61](f61-saturated-link.md). A row had 30 s in all, and the upload buffers need longer on that link. The rows timed out together,
each unfinished node counted as failed, and the second such attempt left too few nodes.

**Fix.** Writes use the rule of reads. The 30 s apply to a chunk whose node's TCP acknowledges no byte, and a write without an answer is repeated
if its node has completed another of that size class meanwhile. A node that lags behind the others of its row is still replaced as before.
Acknowledged bytes are no answer for the health table, because the kernel of a paused node acknowledges too.

**Result.** No 503 in three runs. All 100 PUTs succeed within 170 s if the clients wait that long; with their 150 s, 2 and 5 timed out.
The link still carries 1.8 to 2.0 GiB, where the objects need 1.2 GiB. That is not traced.

**Cost.** A PUT over a slow link waits instead of failing.

**Tests.** `TestWriteThatKeepsSendingHasNoTimeout` fails without the progress checks, and `TestStarvedWriteIsRepeatedIfNodeCompletesOtherWrites` without
the repetition. `TestWriteFailsIfNodeCompletesNoWrite` checks that the repetition ends.
