# L40: a copy onto itself got 503 if its key was written meanwhile (partly fixed)

- **Found by** a model-run check of a history, `copy_racing_with_write_gets_503.py`.
- **Cause.** The commit refuses a copy whose source has been replaced, because it would undo that write. The gateway passed the refusal on, and could not tell it from an unknown outcome.
- **Fix.** At level 5 the refusal has a kind of its own, and the gateway starts the copy again from its lookup, for at least 8 attempts and 20 s. All attempts share the timer of the white space.
- **Rejected.** Answering 200 without a commit, as if the copy had preceded the write: if that write is another copy onto itself, it would have inherited the attributes of this one.
- **Cost.** Each attempt copies the data again, unless it changes only attributes. One client copied a key of 1 byte for 4 s while others overwrote it without a pause, on 3 shared cores. No copy failed:

  | Writers | Longest copy, unversioned | Versioned |
  |---|---|---|
  | 1 | 0.02 s | 0.11 s |
  | 2 | 0.06 s | 1.2 s |
  | 8 | 0.71 s | 4.3 s |

- **Still open.** A copy that loses every attempt gets 503. So does one that has sent its headers after 20 s, if the next attempt would contradict its `x-amz-copy-source-version-id` or its encryption. Blocking the writers instead would let one client hold a key for the length of a copy. `TestLongCopyOutlastsChangesOfItsSource` is expected to fail.
- **Tests.** `TestCopyToSameKey/ConcurrentWrite`, `TestLongCopyReportsWhatItsLastAttemptHasStored`. Five assertions of `TestCopyToSameKey` required or allowed 503, and now require the answer of a copy that follows the other request.

An independent model-run review has **refuted** the argument for a PUT that races with a change of the default encryption. A body of one row is still buffered, and can be encrypted again. A larger one could confirm the default when its first row is registered. Neither is built. A long copy gets the same 503.
