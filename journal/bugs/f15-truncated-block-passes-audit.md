# F15: a truncation of under 4 KiB passed the audit

**Found by** a model-run test of merges. Four files lost their last 512 bytes, and the merge deleted the parity that their row needed.

**Cause.** The list of allocated blocks rounded the end of a file up to a whole block.

**Fix.** It is rounded down. Audits and the survey of a restore use that list.

**Cost.** An audit does not trim a partial last block. A punch of its row does.

**Test.** `TestTruncatedBlockIsNotListedAsAllocated` in `internal/storage/shardstore`.
