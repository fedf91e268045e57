package metadata

import (
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
)

// All records of a key move in one batch, and its requests wait meanwhile. A key that exceeds one of these limits is
// therefore oversized, and stays with its owner while the keys around it move. maxMovableBytes also keeps prepareExport
// far below tablet.MaxBatchBytes.
const (
	maxMovableRecords = 10_000
	maxMovableBytes   = 4 << 20
)

// InspectKeys is a method of object tablets, from level 5 on.
const InspectKeys tablet.Method[InspectionRequest, KeyInspection] = "metadata.InspectKeys"

// InspectionRequest names keys of a bucket.
type InspectionRequest struct {
	Bucket bucketmeta.BucketID
	Keys   keyspace.KeyRange
}

// KeyInspection describes the first keys of a range that have records in a tablet.
type KeyInspection struct {
	// HasOversizedKey means that the first of them is oversized.
	HasOversizedKey bool
	// HasMovableKey means that any is not.
	HasMovableKey bool
}

// ReadKeyInspection is the read of InspectKeys.
func ReadKeyInspection(reader tablet.Reader, request InspectionRequest) (inspection KeyInspection, err error) {
	for keys := request.Keys; ; inspection.HasOversizedKey = true {
		key, exists, err := findFirstKey(reader, request.Bucket, keys)
		if err != nil || !exists {
			return inspection, err
		}
		isOversized, err := isKeyOversized(reader, request.Bucket, key)
		if err != nil || !isOversized {
			inspection.HasMovableKey = true
			return inspection, err
		}
		keys.Start = keyspace.NewSingleKeyRange(key).End
	}
}

// ContainsOversizedKey reads all records of keys, up to the first oversized one.
func ContainsOversizedKey(reader tablet.Reader, bucket bucketmeta.BucketID, keys keyspace.KeyRange) (bool, error) {
	for {
		// An oversized key is the first of its batch.
		if isOversized, err := isKeyOversized(reader, bucket, keys.Start); err != nil || isOversized {
			return isOversized, err
		}
		batch, err := selectLeadingKeys(reader, bucket, keys, maxBatchRecords)
		if err != nil || batch.End == keys.End {
			return false, err
		}
		keys.Start = batch.End
	}
}

func findFirstKey(
	reader tablet.Reader, bucket bucketmeta.BucketID, keys keyspace.KeyRange,
) (key string, exists bool, err error) {
	for _, prefix := range keyTables {
		err := scanKeyTable(reader, prefix, bucket, keys, nil, func(record tablet.Record) bool {
			key, exists = parseObjectKey(record.Key[1:]), true
			keys.End = key
			return false
		})
		if err != nil {
			return "", false, err
		}
	}
	return key, exists, nil
}

func isKeyOversized(reader tablet.Reader, bucket bucketmeta.BucketID, key string) (isOversized bool, err error) {
	recordCount, byteCount := 0, 0
	for _, prefix := range keyTables {
		err := scanKeyTable(reader, prefix, bucket, keyspace.NewSingleKeyRange(key), nil, func(record tablet.Record) bool {
			recordCount++
			byteCount += len(record.Key) + len(record.Value)
			isOversized = recordCount > maxMovableRecords || byteCount > maxMovableBytes
			return !isOversized
		})
		if err != nil || isOversized {
			return isOversized, err
		}
	}
	return false, nil
}
