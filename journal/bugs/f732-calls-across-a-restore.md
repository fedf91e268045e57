# F732 to F735: nodes that missed a restore changed the restored cluster

**Found by** model-run tests of restores.

| Bug | Script | Symptom |
|---|---|---|
| F732 | `late_chunk_after_restore_loses_writes.py` | A paused source resent its chunk. A later batch with that number was taken for finished, which lost 500 writes |
| F733 | `paused_root_leader_strands_keys_after_restore.py` | A paused root resent `SendBatch`, and 500 keys had no owner for good |
| F734 | `cut_off_gateway_encrypts_with_lost_key_after_restore.py` | A gateway encrypted with a key that the restored ring lacked |
| F735 | `cut_off_gateway_misroutes_keys_after_restore.py` | A gateway routed by a lost directory: 404 for existing objects, and writes without effect |

**Cause.** Only commands bound their calls to one restore epoch. A node exited when it fetched the restored map, and until then the restored tablets ran its calls, whose numbers they could not tell from their own.

**Fix.** A gateway or metadata server pins its router to the epoch of its first state: its replicas, the restore that claims it, or its first successful answer. Hosts of any other epoch refuse its reads and writes, and the pin never changes, so no cache needs an epoch of its own. Only the fetch of the map is exempt, because it makes the process exit. A storage node caches no metadata, and is not pinned.

That also closes two leads of the same cause: a former `DeleteBatch` with a reused number, and a former `UpdateMarker` with a higher epoch.

**Rejected.**

| Option | Why not |
|---|---|
| An epoch in each request | Each new method could forget it |
| Requiring the existing minimum epoch to be exact | A node raises it as soon as it hears of the restore, before it exits |
| Pinning at the first map | The key ring can arrive before it |
| Pinning at the first probe, as commands do | A gateway would have to restart after each interrupted restore |
| Raising batch numbers in a restore | It does not stop F733, F734 or F735 |

**Tests.** `TestEveryMethodRefusesANodeWithStateOfAnEarlierRestoreEpoch` calls every registered method. `TestGatewayThatMissedARestoreCommitsNothing` holds a real gateway between a restore and its exit. Its first version relied on a PUT in flight, which such an exit does not wait for.

**Cost.** Three bytes per call, in a field that level 4 already checks. A stale process of the previous release is not pinned.
