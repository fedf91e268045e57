# Check of the promises with key ranges

This check is model-run, by a model that wrote none of the product. It ran builds from `b3bb054` to `cd5e50d` as separate processes, over loopback on one overloaded machine, so it says nothing about latency. It was not repeated on later commits.
It found no lost, resurrected or duplicated key, and no refusal within the tolerance. **It found one wrong answer, [F491](bugs/f491-part-refused-during-conversion.md), by reading.** Its scripts are not in the repository.

## Method

Every 12 s, `--range-split-objects` went from 8, 30 or 100 to a million and to 0, so buckets split, merged, and were created hashed and converted throughout.

**Histories.** Three gateways got plain, conditional, aborted, slow and multipart writes, copies, bulk deletes, tags, locks, listings, changes of versioning and bucket deletions, beside waves, packing, `gc`, scrubs and drains.
Every byte was verified, and porcupine checked each key. Faults hit 3 nodes or a rack, leaders first: kills, pauses, broken links, power losses, old, empty and frozen disks, and corrupt shards. Some rounds cut the power of all nodes.
The runs covered both parity bases, ext4, upgrades from `9f8698c` with old disks in its formats, a fourth parity added under load, and 4 faults at 6+4 and 12+4.

**An exact model.** A fixed bucket with about 1,700 versions, 1,100 of them on one key, and 100 uploads was listed with random prefixes, delimiters and page sizes. Other clients ran PUTs and parts that took up to 12 s,
raced completions against each other and against parts and aborts, and deleted and created buckets. Leaders and a gateway were killed or paused, except in two short runs. Each run restored a backup that was taken meanwhile, and read every version.

| | Runs | Requests | Splits and merges | Result |
|---|---|---|---|---|
| Histories | 7 | 200,268 | 2,585 | 395,939 operations linearizable, none undecided, under 302 faults |
| Exact model | 7 | 257,691 | 1,963 | About 28,000 complete listings were equal, and 7 restores whole |
| Lifecycle rules under faults | 1 | 10,793 | 113 | Exactly the due keys expired |
| Restore of a backup from the first steps of a conversion | 1 | 4,471 | | Whole; the conversion resumed after the release |

The checkers rejected all 7 kinds of planted wrong answers, and a version that was deleted behind the model.

## Promises

| Promise | Result |
|---|---|
| Acknowledged writes survive; old parity outlasts a conversion | Held. Each history ended with a read of every version without 3 nodes and without a cache |
| Linearizable keys; unchanged bytes, ETags, version IDs and times; Object Lock | Held, apart from F491. Only governance retention and legal holds ran |
| No refusal at a healthy gateway | Held. The longest wait in the histories was 4.6 s |
| Repair and cold starts need no operator | Held, with 12 or 16 voters |
| An unmounted directory gets no data | Held for the whole directory, `shards/` and `journal/` |
| `usage` equals the listing | Versions, markers and logical bytes always did. Parts lag: F490 |
| `gc --wait` leaves no deleted bytes | No byte remained after a history. See the restores below |
| The traffic bound, the cap, read latency, clocks, full disks | Not checked |

## Findings

| ID | Finding | Outcome |
|---|---|---|
| F495 | After a restore, `gc --wait` succeeded while unfinished bodies remained, up to 18% of the peak, also with hashed buckets. Three runs later reached 0, and two ended first | [Fixed](bugs/f495-gc-leaves-unfinished-bodies.md) |
| F490 | The parts of a moved upload count in `usage` until the outbox delivers its end, so a completed upload counts twice for about a second | [Fixed](bugs/f490-usage-counts-moved-upload-twice.md) |
| F491 | UploadPart got `NoSuchUpload` during the conversion of its bucket: 13 of 319 parts | Fixed: 0 of 523 |
| F492 | `TestDeletingEverythingLeavesUnderOnePercent` was reduced to one tablet after it had failed with four | It has four again, and transfers. Its peak is half as large again, because the records of an empty cluster have grown |
| F493 | `TestByteBoundHoldsWhenARackLossInterruptsEveryVolume`, an expected failure, was given a smaller loss | The former scenario is back, with the limits that the guarantees state for it: 1.3 and 1.55 instead of 1.05 |

**Restores.** A backup has the leases of the bodies that were being written, and a new leader expires none for 30 s. So `gc --wait` succeeded while up to 18% of the peak was still in shard files, also with hashed buckets.
These are the bytes of unfinished writes, not of deleted versions. Three runs reached 0 with a later `gc`. Two ended earlier, under 30 s after a handover, with 4 and 9 MB.

## The stated limits

| Limit | Faults needed | Verdict |
|---|---|---|
| 8 voters wait for 7 | 5: two absent and three restarting, or the reverse | Beyond the tolerance. The wait is the refusal |
| F253 | A second root first | Beyond the tolerance |
| F34, a quarantine | A loss of the metadata | Beyond the tolerance |
| F34, a disk that refuses to delete | 1 | **Within the tolerance.** No code can erase those bytes, and `gc --wait` fails |
| F281, a drain without a spare node | 1 | **Within the tolerance.** Only the drain waits, and finishing it would lower a tolerance |

## Wrong guesses

- The first slow PUTs had about one row, so none spanned a transfer. A build with coverage showed 0% for tickets. With 32 KiB chunks they were created, committed and aborted; their expiry was not seen.
- No random run found F491. It needs a conversion batch of over 1,000 records that includes a key with a part in flight.
- The bytes after a restore first looked like a leak of foreign contents. A run with hashed buckets had them too.
