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

A PUT that races with a change of the default encryption is [fixed](f1372-f1410-missed-eviction-refuses-a-put.md), unless it loses every attempt.

## Options for the remaining copies

| Option | Why not |
|---|---|
| Finish with the encryption that the headers have reported | It would publish plaintext after a default has been acknowledged |
| Finish with the new encryption or source, against the headers | That is the wrong answer of [F819](f819-long-copy-omits-encryption.md) |
| Omit those headers from every long copy | The same, also without a race |
| Put the copy before the write that has replaced its source | A listing between the two has shown that write without the copy |
| Let a copy onto itself share its source's content | It would take one transaction, and so lose no race. Contents have one owner, so this needs reference counts in the collection and in transfers |
