# F753, F754: a cluster's own writes filled all metadata disks, and it never started again

- **Found by** a model-run test of limits: `tag_updates_fill_all_metadata_disks.py` and `transfer_of_hot_key_fills_all_metadata_disks.py`.
- **Symptom.** With 150 MiB free on each of 12 servers, 28,000 tag updates, or the transfer of one key of 130 MB, took all free space and the reserves. No tablet elected a leader again, also after a restart.
  The known issues advised an empty `metadata/`, which on all servers deletes everything.
- **Cause.** Only the growth of live bytes was admitted. The Raft log kept up to 64 MiB per tablet whatever the disk had, and Pebble kept six write-ahead logs of 17.6 MiB.
  A full disk stalls the flush, so the truncation of the log could not free anything, and `pebble.Open` flushes before it deletes a file.

## The fix

| Part | Where |
|---|---|
| Each append is charged to the host's free space and reserve. At the last 16 MiB a leader hands over, and a replica takes 320 KiB/s. At 8 MiB it takes only entries that a quorum needs | `tablet/budget.go`, `replica/space.go` |
| A low disk limits its logs to a quarter of that budget, flushes early, preallocates no log, and compacts every second | `replica/retention.go`, `tablet/maintenance.go` |
| A low tablet refuses writes that do not shrink it | `metadata/space.go` |
| An import stops between its chunks while the destination's disks are full | `ranges/service.go` |
| A start without room for its flush deletes reusable logs and unfinished tables, and then opens the flushed state alone to excise applied log entries | `tablet/fullstart.go`, `pebblefs/obsolete.go` |

On disks that 275d141b had filled with each script, the new binary served again within 40 s and 60 s, on overloaded cores, without added space. The interrupted transfer finished.
A disk of the second script held four unflushed logs, 64 MiB, and about 50 MiB of obsolete files, so deleting those alone is not enough.

## Found on the way

- **F1030.** Pebble picks its own compaction before a manual one, and repeats one that does not fit. The host's compaction then waited without end, and with it all maintenance. It now gives up after three aborts.
- **F1031.** A compaction that began during the start had no margin, and could fail the start. It is now aborted like any other.

## Rejected, and wrong guesses

| Option | Why not |
|---|---|
| Only refusing updates of equal size | Deletes of absent keys, pins and imports write log entries too |
| A fixed wait of 300 ms before a follower accepts an uncommitted entry | On slow servers every entry waited that long, and the disk filled. The wait now grows with the size |
| One threshold, below which a follower takes only what a quorum needs | If all disks reach it together, five of 12 voters fall behind at once |
| One compaction at a time after an abort | The order of the picks starves the manual one, not the concurrency |
| Flushing into memory at a start | The logs would be deleted before their content is durable |
| Replaying the logs one by one, outside Pebble | It needs renamed logs, which the previous release would ignore |
| Refusing chunks as soon as a disk is low | The keys have no owner until the last chunk, and a low disk may have gigabytes free |

## Costs and limits

- An update of equal size, such as new tags, gets 507 on a low tablet. Deleting tags always works.
- A key whose import waits for full disks is not served until they have space.
- A low server keeps less log, so a restarted peer needs a snapshot sooner.
- A compaction still needs room for the live keys that its tables overlap, and other programs can still take the last 16 MiB.
- The previous release calls a directory corrupt if a start was killed between the excision and its first write. The new one opens it.

**Tests.** `TestOverwritesNeverFillTheDisks`, `TestExhaustedDisksStillElectLeadersAndCommitDeletions`, `TestHostStartsOnADiskThatItsLogHasFilled` (with a crash before each removal and rename),
`TestStartWithoutSpaceAdvisesToKeepTheDirectory`, `TestFullMetadataDisksRefuseOnlyGrowth`, `TestLargeBatchWaitsWhileTheDestinationIsFull`.
