# Restoring metadata without deleting newer data

## Problem

A backup is always older than the shard files. From reading the controller, a plain copy of the records would break these invariants:

| After the backup | What a plain restore does |
|---|---|
| Open volumes got more rows | The cursor hands out their offsets again, and the first audit trims them |
| Volumes and shards were created | Their numbers are issued again, onto existing files. The sweep spares an unknown number only until the counter passes it |
| Repairs and conversions replaced shards | More than 3 listed shards can be gone while the data is intact under other numbers |
| Objects were deleted | Every shard has the hole, so all are marked damaged, and their repair can never decode that row |
| Versions were locked, and lifecycle rules removed | The old rules and old garbage free them |

## Options

The rejected options were reasoned about, and not built.

| Question | Rejected | Chosen |
|---|---|---|
| How to avoid reuse | Adding a constant: two restores of one backup collide. The highest number on disk: it misses deleted volumes that a newer backup lists. The clock | An epoch in the high byte, above that of a majority of the storage nodes |
| What to protect | Blocks beyond each restored cursor: rows that were reserved before the backup and written after it lie below the cursor, and a version may have been locked since | Every file of an earlier epoch, whole. The test is one comparison on the file's name |
| Deleted objects | Dropping their records: the operator would not learn of them. Leaving them to repair: it rebuilds whole volumes, or never ends | The restore compares each row with the allocated blocks, and moves undecodable ones to a table that audits and builds ignore |
| Newer shards | Only quarantining them | They become retiring shards, which already serve reads and repair |
| How to load | Offline ingestion: it needs the backup on every server | Ordinary transactions, with the cluster map written last. Controllers wait for that map anyway |
| Nodes that joined later | A flag with their addresses, which is easy to forget | A node that is no longer probed announces itself to the seeds. This also lets `init` refuse new seeds of an old cluster |

The announcements rest on a delay of 8 s, but only for completeness: the files of a node that is missed stay quarantined.
Raft groups are created again under the same IDs, so messages carry the epoch, and a process with older replicas or an older cached map exits.

## What went wrong

The first version reset each bucket's map version to 0. A gateway that had no map yet then never fetched one for the request, and divided by a
slot count of 0. The first run of the test passed that point by timing.

## Does the test notice?

Each protection was removed in turn, with `TestRestoreKeepsNewerData/nested`.

| Removed | Failure |
|---|---|
| No trim in an audit | A quarantined file has changed |
| No punch | A quarantined file has changed |
| No sweep | A quarantined file was deleted |
| No deletion of dropped shards | A quarantined file was deleted |
| The epoch in volume numbers | A write went to a reused volume number, and was refused as sealed |
| The use of newer shards | The cluster had not become healthy when the run was stopped, after 85 s |

## Measured

`go test ./test/scale -run '^$' -bench Backup -benchtime 1x`, once: one tablet with a million objects, 7 metadata servers and 18 storage nodes, all on
3 cores of a busy machine, with a warm page cache. The objects have no shard data.

| Figure | Value |
|---|---|
| Backup, with its verification | 1.9 s |
| Size | 238 bytes per object |
| Restore | 155 s |
| Peak memory of a server in the restore | 205 MiB |

The restore kept the 3 cores busy, mostly in the 7 servers, which each apply every record.

## Speeding up the restore

In 15 s of `perf` on the servers and the command, 38% of the samples looked up the old value of each key, only to keep the tablet's byte count.
Pebble's flushes and compactions took 27%. The same benchmark then ran alternately, on 6 cores of a machine with a load average above 90.

| Version | Restore (s) | CPU of the whole benchmark, import included (s) | Peak memory of a server (MiB) |
|---|---|---|---|
| Before | 69, 68; and 103 and 129 beside other tests | 434, 430 | 216, 209 |
| One scan replaces the lookups of ascending puts into an empty range | 50, 39, 50 | 305, 295, 303 | 222, 223, 234 |
| Also 4 batches in flight (chosen) | 40, 36, 36 | 300, 290, 289 | 264, 299, 275 |

The batches in flight were not measured without the scan. A batch that has both live and lost rows is not ascending, and keeps its lookups.
Compaction remains. Sending sorted tables, as a Raft snapshot does, would avoid it; the benchmark's import builds such tables in 20 s.

The command holds an entry for each shard file. It took 52.7 bytes of live heap, and now takes 18.9 (`TestSurveyMemoryPerFile`):
340 MB for the 18 million files of a million 6+3 volumes.
