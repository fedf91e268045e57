package metadata

import (
	"context"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// staleIndexTable lists the keys that have lost their last version, and still have records in nullTable. Those are the
// positions of removed versions, which no lookup of a version trusts. It moves with its keys.
const staleIndexTable table.Table[Empty] = 0x9d // bucket, key

const (
	// maxInlineIndexRecords keeps the removal of a last version within the size that its callers assume.
	maxInlineIndexRecords = 8
	indexPageSize         = 1024
)

// deleteIndexRecords takes a key without versions. It deletes up to limit records, and lists the key if more remain.
func deleteIndexRecords(transaction *tablet.Transaction, address ObjectAddress, limit int) (isDone bool, err error) {
	rows, err := nullTable.List(transaction, table.Span{Prefix: address.getObjectKey()}, limit+1)
	for _, row := range rows[:min(len(rows), limit)] {
		nullTable.Delete(transaction, row.Key)
	}
	if len(rows) > limit {
		staleIndexTable.Put(transaction, address.getObjectKey(), Empty{})
	}
	return len(rows) <= limit, err
}

// CollectStaleIndexes deletes the records that the removals of last versions have left.
func CollectStaleIndexes(ctx context.Context, leader *tablet.Leader) error {
	return table.ScanPages(ctx, leader, staleIndexTable, func(rows []table.Row[Empty]) (bool, error) {
		for _, row := range rows {
			address := ObjectAddress{bucketmeta.BucketID(row.Key), parseObjectKey(row.Key)}
			collect := func(transaction *tablet.Transaction) (bool, error) { return collectIndexPage(transaction, address) }
			for isDone := false; !isDone; {
				var err error
				if isDone, err = tablet.Update(ctx, leader, tablet.RequestID{}, address.getLockKey(), collect); err != nil {
					return false, err
				}
			}
		}
		return true, nil
	})
}

// collectIndexPage leaves the records of a key that has a new version to the removal of its next last one.
func collectIndexPage(transaction *tablet.Transaction, address ObjectAddress) (isDone bool, err error) {
	bucket, _, err := markerTable.Get(transaction, address.Bucket[:])
	// The records of a batch must not change.
	if err != nil || !bucket.ownsKey(address.Key) {
		return true, err
	}
	versions, err := loadVersions(transaction, address, bucket)
	if err != nil {
		return true, err
	}
	latest, err := versions.findLatest()
	if isDone = true; err == nil && latest == nil {
		isDone, err = deleteIndexRecords(transaction, address, indexPageSize)
	}
	if isDone {
		staleIndexTable.Delete(transaction, address.getObjectKey())
	}
	return isDone, err
}
