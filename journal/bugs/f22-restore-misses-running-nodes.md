# F22: a restore missed running storage nodes

- **Found by** a model-run test of backup and restore.
- **Symptom.** With 5 of 8 metadata hosts dead, a restore reached 32 to 35 of 40 running nodes, reported none missing, and wrote off up to 15 of 32 objects.
- **Cause.** A node announced itself to one random seed at a time, and each silent seed cost 4 s of the 8 that the restore waited after the seeds' start.
- **Fix.** A node calls 8 seeds at once, and the next 8 after 200 ms without an answer. Calling all 33 seeds of 4,000 nodes would open 132,000 connections whenever the root fails.
  The restore waits 8 s from its own start, which covers a node that has just been started. It collects announcements from every node that it reaches, and counts an announced node that does not answer as missing.
- **The release** deleted whatever a restore had missed. It is now refused while an object is unreadable and there is evidence of missed files: an unsurveyed storage node
  that is down or holds earlier files, or a volume with too few files. Refusing for every unreadable object was rejected: each restore of a busy cluster lists deleted ones, so operators would always override it.
- **Without evidence.** A volume that is wholly on nodes which joined after the backup, and which stay down through the release, leaves none, and the sweep deleted its files at their return.
  The release now records whether it left unreadable objects that were not abandoned. If so, the transaction that registers an unlisted or replaced node with a used disk resumes the quarantine.
  The root refuses a release whose checks such a registration has overtaken. Sparing only that node's files was rejected: `status`, `gc --wait` and the release would need a second kind of quarantine.
- **Cost.** Up to 8 s per restore, and 8 calls a second from a storage node that nobody probes. A resumed quarantine needs another release, also if those objects have been deleted since.
- **Tests.** `TestRestoreReachesLaterNodesWhoseSeedsAreMostlyDead`, `TestRowsOnLaterNodesSurviveReleaseAndReturnInSecondRestore`, `TestVolumeOnLaterNodesSurvivesReleaseInTheirAbsence`.
