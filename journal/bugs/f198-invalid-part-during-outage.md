# F198: a completion got `InvalidPart` while intact nodes were down

- **Found by** a model-run test of the fix of [F165](f165-part-on-gone-nodes.md), which caused it.
- **Symptom.** While 4 nodes were down beyond the repair delay, ListParts omitted their part, and a completion got the final answer `InvalidPart`.
- **Cause.** The check treated lost nodes, which may return, like replaced ones.
- **Fix.** An unreadable part is listed, and its completion gets 503, if its volume has a shard on a lost node and the replaced nodes alone leave it readable. That covers undecodable blocks too.
- **Cost.** If those nodes never return, the answer stays 503 until they are removed or the part is uploaded again.
- **Tests.** `TestPartOnNodesThatMayReturnIsListedAndItsCompletionIsRetryable`, `TestExtentIsGoneOnlyWithMoreGoneNodesThanParities`.
