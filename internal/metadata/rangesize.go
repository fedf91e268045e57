package metadata

import (
	"context"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/table"
)

// maxMeasuredRecords bounds the records of each key table that one call of measureKeys reads.
const maxMeasuredRecords = 4096

// measureKeys is a method of object tablets. It counts the records of the first keys of a range.
const measureKeys tablet.Method[measurementRequest, bucketmeta.SentBatch] = "metadata.MeasureKeys"

type measurementRequest struct {
	Bucket      bucketmeta.BucketID
	Keys        keyspace.KeyRange
	RecordLimit int
}

func measureLeadingKeys(reader tablet.Reader, request measurementRequest) (result bucketmeta.SentBatch, err error) {
	result.Region.Keys, err = selectLeadingKeys(reader, request.Bucket, request.Keys, max(1, request.RecordLimit))
	for _, prefix := range keyTables {
		if err == nil {
			err = scanKeyTable(reader, prefix, request.Bucket, result.Region.Keys, nil, func(tablet.Record) bool {
				result.RecordCount++
				return true
			})
		}
	}
	return result, err
}

// SelectKeysByCount returns the first of keys that have about recordCount records in a tablet, which must be positive,
// or all keys if they have fewer. It also returns the number of their records.
func SelectKeysByCount(
	ctx context.Context,
	router *routing.Router,
	id tablet.ID,
	bucket bucketmeta.BucketID,
	keys keyspace.KeyRange,
	recordCount int64,
) (selected keyspace.KeyRange, selectedCount int64, err error) {
	for remaining := keys; ; {
		// Both the current and the noncurrent versions can reach the limit.
		limit := min((recordCount-selectedCount+1)/2, maxMeasuredRecords)
		page, err := measureKeys.Call(ctx, router, id, measurementRequest{bucket, remaining, int(limit)})
		selectedCount += page.RecordCount
		if err != nil || selectedCount >= recordCount || page.Region.Keys.End == keys.End {
			return keyspace.KeyRange{Start: keys.Start, End: page.Region.Keys.End}, selectedCount, err
		}
		remaining.Start = page.Region.Keys.End
		if err := budget.WaitForScanTurn(ctx); err != nil {
			return keyspace.KeyRange{}, 0, err
		}
	}
}

// maxTailRecords bounds the search for the end of an ascending sequence, which begins a few seconds behind that end.
const maxTailRecords = 100_000

// FindOlderKey returns the first of keys whose current version was written before cutoff, or keys.End if there is none.
func FindOlderKey(
	reader tablet.Reader,
	bucket bucketmeta.BucketID,
	keys keyspace.KeyRange,
	cutoff time.Time,
) (string, error) {
	start, end := encodeBounds(keys, bucket)
	recordCount := 0
	err := objectTable.ScanRange(reader, start, end, func(row table.Row[Object]) (bool, error) {
		recordCount++
		isFound := row.Record.ModifiedAt.Before(cutoff) || recordCount == maxTailRecords
		if isFound {
			keys.End = parseObjectKey(row.Key)
		}
		return !isFound, nil
	})
	return keys.End, err
}

// selectTail returns the part of keys that begins with its last object.
func selectTail(reader tablet.Reader, bucket bucketmeta.BucketID, keys keyspace.KeyRange) (keyspace.KeyRange, error) {
	var lastKey []byte
	recordCount := 0
	err := scanKeyTable(reader, byte(objectTable), bucket, keys, nil, func(record tablet.Record) bool {
		lastKey = append(lastKey[:0], record.Key[1:]...)
		recordCount++
		return recordCount < maxTailRecords
	})
	if lastKey != nil {
		keys.Start = parseObjectKey(lastKey)
	}
	return keys, err
}

// PartialShare describes a tablet's ranges of a bucket of which other tablets own the rest.
type PartialShare struct {
	// Ranges omits the hashed ones.
	Ranges []keyspace.KeyRange
	// EmptyRanges are those of Ranges without any record.
	EmptyRanges []keyspace.KeyRange
}

// ReadPartialShares returns the buckets of which the tablet owns some keys, and not all.
func ReadPartialShares(reader tablet.Reader) (map[bucketmeta.BucketID]PartialShare, error) {
	shares := map[bucketmeta.BucketID]PartialShare{}
	return shares, partialShareTable.Scan(reader, table.Span{}, func(row table.Row[Empty]) (bool, error) {
		id := bucketmeta.BucketID(row.Key)
		bucket, _, err := markerTable.Get(reader, id[:])
		if err != nil {
			return false, err
		}
		share := PartialShare{Ranges: bucket.listSoleRanges()}
		for _, keys := range share.Ranges {
			_, hasRecords, err := findFirstKey(reader, id, keys)
			if err != nil {
				return false, err
			}
			if !hasRecords {
				share.EmptyRanges = append(share.EmptyRanges, keys)
			}
		}
		shares[id] = share
		return true, nil
	})
}
