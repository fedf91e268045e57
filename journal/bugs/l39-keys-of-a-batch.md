# L39: the keys of a transfer's batch get 503

Open as a limit. A model that did not write the transfers wrote this argument, and no independent check has reviewed it. The limit has two parts.

**A tablet of the transfer is unavailable: no fix is possible.** That needs half of its voters, which is beyond the tolerance. Some message gives the destination the keys.
A source that has sent it and hears nothing cannot tell whether the destination has died before it, or has received it and now takes writes behind a partition. If the source serves the keys, the second history has a stale read or a lost write.
Copying the records before the exclusion would shorten the time in which the fault must begin, but some last message remains. The keys of that batch are at most 500 records of each table, apart from a single key.

**The batch stalls for 30 s although all three tablets have a quorum: only the answer can change.** Each known cause within the tolerance has been bounded below that time:

| Cause | Bound |
|---|---|
| An election in each of the three tablets | About 2 s each |
| A path that drops large packets | 9 to 25 s, measured |
| A dead connection to a healthy leader | A call could take 30 s until [F1322](f1322-call-waits-on-a-dead-connection.md), and now takes 3 to 5 s |
| A key with very many records | It no longer moves (F759) |
| Too little CPU for a batch's commits | None. It was seen with 33 processes on one core, when other requests waited 120 s |

In the last case the gateway can refuse or wait. Waiting has no bound, and holds the slots that the gateway's other requests need, as in K17. The refusal is retryable and has no effect, so it stays. That is a choice, and no proof.

An independent model-run review has read the argument, and found that it holds.
