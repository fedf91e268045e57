# F24: a second restore reinstated corrupt shards

- **Found by** a model-run test of open leads.
- **Symptom.** During a quarantine, scrubs repaired 4 corrupt shards of a row. After a second restore of the same backup and its release, the object got 500.
- **Cause.** The quarantine keeps the corrupt files, and the backup lists them as current. Their repaired copies became retiring shards, and were retired after an audit, which reads no data.
- **Fix.** A volume to which a restore adds a file counts as never scrubbed, and such a volume retires nothing before a whole scrub. That holds for files of any role, because the parity of
  a later conversion may be all that is left of corrupt parity. It also covers the packed volumes that a restore recovers.
- **A mistake.** At first `wait healthy` did not await that scrub, so `TestRestoreFindsMovedObjects` saw the retiring shards in one run of six.
- **Cost.** `wait healthy` awaits one scrub of each volume that was repaired, moved or converted since the backup.
- **Test.** `TestSecondRestoreKeepsRepairedCopiesOfCorruptShards`.
