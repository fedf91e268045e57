package metadata

import (
	"maps"
	"slices"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/metadata/suspension"
	"restripe/internal/tablet"
)

// TabletAudit collects what the snapshot of one object tablet must share with the others of a backup.
//
// No key and no message moves during a backup, but gateways go on committing foreign bodies and uploads. The snapshots
// of their owner and home can then lie on different sides of that commit. Each such content has had its lease or its
// pending record since before the backup, and each decision on it is still in an outbox.
type TabletAudit struct {
	id      tablet.ID
	buckets map[bucketmeta.BucketID]*bucketmeta.Bucket
	// hasMarker holds those of buckets that have had a transfer.
	hasMarker map[bucketmeta.BucketID]bool
	// uncommittable holds the bodies that have not been handed over, and the foreign uploads without an assembly.
	// preparedFences holds the only fence with which each other foreign upload can have been committed.
	uncommittable  map[ContentID]bool
	preparedFences map[ContentID]int64
	handedOver     []ContentID
	commits        map[tablet.ID][]message
	// referenced holds the foreign contents of tickets, and of the messages that replace tickets.
	referenced map[ContentID]bool
}

// NewTabletAudit takes the buckets of the root's snapshot.
func NewTabletAudit(id tablet.ID, buckets map[bucketmeta.BucketID]*bucketmeta.Bucket) *TabletAudit {
	return &TabletAudit{
		id: id, buckets: buckets, hasMarker: map[bucketmeta.BucketID]bool{}, uncommittable: map[ContentID]bool{},
		preparedFences: map[ContentID]int64{}, commits: map[tablet.ID][]message{}, referenced: map[ContentID]bool{},
	}
}

// AddRecord fails with errkind.Corrupt for a marker that contradicts the directory of its bucket.
func (audit *TabletAudit) AddRecord(record tablet.Record) error {
	switch key := record.Key[1:]; {
	case markerTable.HasKey(record.Key):
		return audit.addMarker(record)
	case bodyLeaseTable.HasKey(record.Key):
		if BodyID(key[len(ContentID{}):]) == (BodyID{}) {
			audit.uncommittable[ContentID(key)] = true
		}
	case ticketTable.HasKey(record.Key):
		audit.referenced[parseFinalContent(key)] = true
	case pendingTable.HasKey(record.Key):
		pending, err := codec.Decode[pendingContent](record.Value)
		audit.addPendingContent(ContentID(key), pending)
		return err
	case outboxTable.HasKey(record.Key):
		decision, err := codec.Decode[message](record.Value)
		audit.addMessage(parseOutboxKey(key), decision)
		return err
	}
	return nil
}

func (audit *TabletAudit) addPendingContent(content ContentID, pending pendingContent) {
	switch {
	case !pending.IsUpload:
		audit.handedOver = append(audit.handedOver, content)
	case pending.Assembly == nil:
		audit.uncommittable[content] = true
	default:
		audit.preparedFences[content] = pending.Assembly.Fence
	}
}

func (audit *TabletAudit) addMessage(home tablet.ID, decision message) {
	if decision.Kind == commitMessage {
		audit.commits[home] = append(audit.commits[home], decision)
	}
	if decision.Kind != releaseMessage {
		audit.referenced[decision.Content] = true
	}
}

func (audit *TabletAudit) addMarker(record tablet.Record) error {
	row, _, err := markerTable.ParseRecord(record)
	bucket := audit.buckets[bucketmeta.BucketID(row.Key)]
	if err != nil || bucket == nil {
		return err
	}
	if bucket.Directory.Version > 0 {
		audit.hasMarker[bucket.ID] = true
	}
	directory, excluded := bucket.GetDirectory(), row.Record.Excluded
	// The marker of an earlier release has no slots before its first batch.
	if slots := directory.Ranges[0].GetSlots(audit.id); excluded == "" && slots != "" {
		excluded = keyspace.AllKeys.SetMembership(keyspace.Region{Slots: slots}, false)
	}
	for start := ""; ; {
		index := directory.FindRange(start)
		excludedSlots, end := excluded.LocateKey(start)
		keys := directory.GetKeys(index).Intersect(keyspace.KeyRange{Start: start, End: end})
		if keyspace.AllSlots.RemoveSlots(excludedSlots) != directory.Ranges[index].GetSlots(audit.id) {
			return errkind.Corrupt.Errorf(
				"tablet %d and the root disagree on the owner of the keys %s of bucket %q", audit.id, keys, bucket.Name)
		}
		start = keys.End
		if start == "" {
			return nil
		}
	}
}

// SnapshotAudit is the result of comparing all snapshots of a backup.
type SnapshotAudit struct {
	// StaleHomes lack a content that a later snapshot references, so they must be exported again.
	StaleHomes []tablet.ID
	// orphans holds the bodies that have been handed over to a ticket which an earlier snapshot lacks.
	orphans map[ContentID]bool
}

// CompareSnapshots takes the audits of all object tablets. It fails unless each key has exactly one owner.
func CompareSnapshots(
	buckets map[bucketmeta.BucketID]*bucketmeta.Bucket,
	audits map[tablet.ID]*TabletAudit,
) (SnapshotAudit, error) {
	for _, bucket := range buckets {
		// A bucket that was created during the backup can lack its markers, and has had no transfer.
		for _, id := range bucket.Tablets {
			if bucket.Directory.Version > 0 && (audits[id] == nil || !audits[id].hasMarker[bucket.ID]) {
				return SnapshotAudit{}, errkind.Corrupt.Errorf("tablet %d lacks its keys of bucket %q", id, bucket.Name)
			}
		}
	}
	isStale, orphans := map[tablet.ID]bool{}, map[ContentID]bool{}
	for _, audit := range audits {
		for _, content := range audit.handedOver {
			orphans[content] = true
		}
	}
	for _, audit := range audits {
		for content := range audit.referenced {
			delete(orphans, content)
		}
		for home, commits := range audit.commits {
			if audits[home] == nil || slices.ContainsFunc(commits, audits[home].precedesCommit) {
				isStale[home] = true
			}
		}
	}
	return SnapshotAudit{slices.Sorted(maps.Keys(isStale)), orphans}, nil
}

func (audit *TabletAudit) precedesCommit(decision message) bool {
	fence, isPrepared := audit.preparedFences[decision.Content]
	return audit.uncommittable[decision.Content] || isPrepared && fence != decision.Fence
}

// ResolveRecord returns what a restore stores for a record of any tablet. A nil key stores nothing.
func (audit SnapshotAudit) ResolveRecord(record tablet.Record) tablet.Record {
	switch {
	case suspension.IsRecordKey(record.Key):
		return tablet.Record{}
	case pendingTable.HasKey(record.Key) && audit.orphans[ContentID(record.Key[1:])]:
		return newGarbageRecord(ContentID(record.Key[1:]))
	}
	return record
}
