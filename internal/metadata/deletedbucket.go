package metadata

import (
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// DiscardIfBucketDeleted returns what a restore stores for a record of an object tablet, given the buckets of the root's snapshot.
// That snapshot is the later one, so a bucket that it lacks has been emptied and deleted in between, and its versions become garbage.
// A nil key stores nothing.
func DiscardIfBucketDeleted(record tablet.Record, isPublished map[BucketID]bool) (tablet.Record, error) {
	if row, isNull, err := nullTable.ParseRecord(record); err != nil || isNull && !isPublished[BucketID(row.Key)] {
		return tablet.Record{}, err
	}
	for _, versions := range []table.Table[Object]{objectTable, historyTable} {
		switch row, isVersion, err := versions.ParseRecord(record); {
		case err != nil:
			return tablet.Record{}, err
		case !isVersion || isPublished[BucketID(row.Key)]:
		case row.Record.Home != 0:
			release := message{Kind: releaseMessage, Content: row.Record.Content}
			return tablet.Record{Key: outboxTable.NewKey(release.getOutboxKey(row.Record.Home)), Value: codec.Encode(release)}, nil
		case row.Record.hasContent():
			return newGarbageRecord(row.Record.Content), nil
		default:
			return tablet.Record{}, nil
		}
	}
	return record, nil
}

// newGarbageRecord returns an entry of garbageTable that is due.
func newGarbageRecord(content ContentID) tablet.Record {
	return tablet.Record{Key: garbageTable.NewKey(newGarbageKey(time.Unix(0, 0), content[:])), Value: codec.Encode(Empty{})}
}
