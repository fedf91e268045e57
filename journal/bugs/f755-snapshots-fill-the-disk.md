# F755, F766: snapshots filled the disk, or never finished

A model-run test of tablets found both.

## F755: concurrent snapshots

- **Symptom.** After a maintenance, all tablets sent their snapshots at once to a disk of twice the metadata. They filled it and were repeated over 1,000 times (`snapshots_after_maintenance_fill_metadata_disk.py`).
- **Cause.** Only the sender limited snapshots. The recipient kept every old generation and failed attempt until a compaction, which never ran during a snapshot.
- **Fix.** A host reads four snapshots at once, and one unless its space is ample. It then compacts the replaced or failed generation before the next. A snapshot leaves 16 MiB and the reserve alone.
  One that does not fit is repeated after a pause, and then [replaces the outdated replica](k18-full-server-stays-stalled.md#the-fix). In the script, all voters are current after 17 s, and no snapshot fails.
- **Rejected.** A size in the request needs a format level, and says little about compressed tables. Refusing at once wastes a socket buffer every 200 ms, so the recipient waits 5 s without reading.
  Excising the old generation would remove it from readers' open snapshots.
- **Cost.** A server without ample space catches up one tablet at a time.
- **Tests.** `TestSnapshotsReplaceOneReplicaAtATime`, `TestDiskThatIsTooSmallForASnapshotCountsAsFull`, `TestHostReadsOnlyAFewSnapshotsAtOnce`.

The limit of four also addresses a run with 48 tablets on 100 Mbit/s, in which 321 snapshots failed: up to 44 streams shared the link, and each had to move within 10 s. That run was not repeated.

## F766: a restarting server

- **Symptom.** While one server kept restarting, another's replica was never rebuilt (`restarting_server_blocks_replica_rebuild.py`).
- **Cause.** Each start ends the term. The same leader then requested another snapshot, which cancelled the running one. The recipient's Raft would also have ignored a snapshot of the earlier term.
- **Fix.** A transfer lasts as long as the leadership, and the leader keeps the log after it. The recipient installs it in its current term, if the sender is its leader and took it after the recipient's fence.
  Without that last condition, an empty voter could turn into one with an old disk.
- **Cost.** None. A snapshot still starts over if the leader moves, or if the recipient runs the previous release.
- **Test.** `TestSnapshotOutlastsChangesOfTheTerm`.
