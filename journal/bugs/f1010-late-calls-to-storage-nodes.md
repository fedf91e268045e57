# F1010, F1011: late calls to storage nodes

**Found by** a model-run review of [all calls that change state](f731-late-batch-revives-deleted-bucket.md). Both were reproduced on a storage node's service, and not on real processes.

| Bug | Symptom and cause | Fix | Test |
|---|---|---|---|
| F1010 | The punch of a block that differs from its extent is the only one of live blocks. A late copy erased the block that a repair had written meanwhile, and no record showed that hole until a read or an audit met it | At level 5 the punch carries the signature of the blocks, which is read before the leader is confirmed. The node punches only if they still have it | `TestLatePunchOfForeignBlocksKeepsTheirReplacement` |
| F1011 | A late `AnnounceGeneration` lowered a node's generation, so an obsolete job could leave stray files | Only a later restore epoch lowers it | `TestOnlyARestoreLowersTheGeneration` |

**Cost.** Two more reads of each foreign block.

## Calls that needed no change

- `declareLost` is no tablet method, and has no deadline, because it must work without a cluster time. A late copy reaches only the process to which it was sent, and says what the operator has stated: that those disks are gone. A declared member that replies counts again.
- `UpdateSettings`, `StartWave`, `SetWaveState`, `RequestWork`, `ImportHistories`, `SetIntents`, `ConfirmLabels`, `SetRebalance`, `ReleaseQuarantine`, `FinalizeUpgrade` and the revocations lacked only the [deadline of a first call](f783-late-command.md). A failed one can still take effect within 15 s.
