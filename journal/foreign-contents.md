# Contents whose keys have moved

## Problem

Key ranges move between tablets, and object data must not move with them. A version's record can then be in one tablet (the owner) and its extents in
another (the home). Three things that were one transaction now span two tablets: deleting a version, committing a body that began before the transfer,
and finishing a multipart upload, which can stay open for days. A backup also takes its snapshots of the two at different times.

## Who decides

| Option | Records | Background work | Verdict |
|---|---|---|---|
| Intents at the home, decision records at the owner (the first plan) | Intent, decision, outbox | Delivery, and a resolver that routes by key | Not built. An abort decision must outlive every late commit, so deleting it needs a deadline or a second round |
| **The owner holds a record that the commit consumes** | Ticket or upload, pending record, outbox | Delivery | Chosen. A late commit finds no ticket, so nothing has to remember an abort |
| Move the parts with the upload | None new | None | Each part would need the three steps of a body, and a transfer would move up to 10,000 records per upload |
| Let a transfer wait for the writes in its range | None | None | An upload can stay open for a week |
| Copy the bytes to the owner | None | None | Up to 5 TiB in a completion. Used for a body of one row, which is still in memory |

A completion must be readable when the owner commits it, and must leave the upload intact if the owner refuses it, as for `If-None-Match`. So the home
writes only the segments, which no request on an open upload reads, and renumbers the parts when the message arrives. Until then it computes the numbers
for each reader. An undo record with all original parts would also work, but has 1 MB for the largest upload.

Nothing resolves an abandoned completion. The next request takes a fence at the owner, which proves that no earlier attempt has committed or can.
Concurrent completions can cancel each other, so they back off randomly. The fence is a time, because a counter could fall thousands behind the
home's in a restore.

| Request | Commits, local | Commits, foreign | Later, shared by a batch |
|---|---|---|---|
| PUT | 1 per row | 3 more, and 1 refused, only if the key moves during it | 2 |
| UploadPart | 1 per row | 1 more | |
| CompleteMultipartUpload | 1 | 3, and 1 refused | 2 |
| DELETE, or an overwrite | 1 | 1 | 2 |

`Home` is never cleared, even when a key returns. The plan cleared it, but a local deletion could then free a content before its commit message arrives,
and that message would write a receipt which nothing collects. The price is a second lookup in the same tablet.

The first outbox confirmed the lineage and deleted its rows once per home. The keys of a converted bucket have every tablet as a home, so that meant a
root call and two commits per deletion. A page of 1,024 messages now shares one confirmation and one deletion, and only the home's commit remains.

## The second lookup

After a conversion nearly every old object is foreign, so this lookup is no rare case. 15 node processes on one busy machine, 4 tablets, two buckets of
4,000 objects of 4 KiB, one of them moved. Each run has 6,000 uniform GETs from 8 clients with a warm cache, and the buckets alternate.

| Second lookup | Server CPU per GET, local | Foreign | Ratio |
|---|---|---|---|
| Confirmed by a quorum | 1.12, 1.13, 1.08 ms | 2.02, 1.96, 1.91 ms | 1.73 to 1.80 |
| Unconfirmed | 1.28, 1.03, 1.07 ms | 1.29, 1.17, 1.23 ms | 1.00 to 1.14 |

The first lookup orders the read, and the bytes of a body never change, so any committed state that has its extents will do. A multipart object keeps the
confirmation: a former leader may have the segments of a completion that was undone, and would return other parts' bytes with valid checksums.
A cache of pieces in the gateway would help only repeated reads, and was not built.

Deleting the 4,000 objects and `gc --wait` took 15.5 CPU seconds in the local bucket and then 12.1 in the moved one, in a single run.

## Backup

The plan had a lease on the root. A sender that has seen no lease can deliver after the home's snapshot, though, so the check has to be in the
receiver's transaction. Each tablet therefore has a suspension record. The transaction that overrides an expired one deletes it, and the backup ends
by deleting its own, so a wrong clock can fail a backup but not corrupt it.

Clients go on committing foreign contents. Stopping them for the hours of a large backup was no option, and neither was dropping such a version at the
restore, because it has replaced an acknowledged one.

| Home's snapshot | Owner's snapshot | Remedy |
|---|---|---|
| Before the handover or the preparation | After the commit, whose message is still in the outbox | Export the home again. No content becomes foreign during a backup, so that ends |
| After the handover | Before the ticket | The restore frees the body |

Both are found in the small tables, without a set of all versions.

## `gc --wait`

Marking a message as urgent would free its extents, but the home may have finished the compaction for that request, and deleted bytes would stay in
packed rows. The command therefore flushes all outboxes first. If one tablet cannot, it requests a collection at once for the others, and another after the flush.

## Evidence

`TestForeignContentModel` interleaves these transactions on three tablets, stops actors at random, and checks after each request that every version
is whole and every extent is reachable. It found no fault in the protocol in 400 seeds, with 933 foreign bodies, 650 foreign completions and 16,640 crashes, and missed [F491](bugs/f491-part-refused-during-conversion.md) in the gateway. Of nine seeded faults it caught four: the others need races that 12 seeds do
not reach, such as an expiry on the source between the import and the deletion. `TestForeignContentRaces` scripts those, and catches all five.

```sh
go test ./internal/metadata -run ForeignContentModel -model-seeds 400
```

Reading the transfer's code found what the model could not: the destination of a conversion refuses its own keys during a batch of several chunks, so
a body can become foreign in a tablet that has exported nothing. The damage report would have skipped it.
