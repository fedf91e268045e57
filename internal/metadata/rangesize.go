package metadata

import (
	"context"

	"restripe/internal/base/budget"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// maxMeasuredRecords bounds the records of each key table that one call of measureKeys reads.
const maxMeasuredRecords = 4096

// measureKeys is a method of object tablets. It counts the records of the first keys of a range.
const measureKeys tablet.Method[measurementRequest, SentBatch] = "metadata.MeasureKeys"

type measurementRequest struct {
	Bucket      BucketID
	Keys        KeyRange
	RecordLimit int
}

func measureLeadingKeys(reader tablet.Reader, request measurementRequest) (result SentBatch, err error) {
	result.Keys, err = selectLeadingKeys(reader, request.Bucket, request.Keys, max(1, request.RecordLimit))
	for _, prefix := range keyTables {
		if err == nil {
			err = scanKeyTable(reader, prefix, request.Bucket, result.Keys, nil, func(tablet.Record) bool {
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
	ctx context.Context, router *tablet.Router, id tablet.ID, bucket BucketID, keys KeyRange, recordCount int64,
) (selected KeyRange, selectedCount int64, err error) {
	for remaining := keys; ; {
		// Both the current and the noncurrent versions can reach the limit.
		limit := min((recordCount-selectedCount+1)/2, maxMeasuredRecords)
		page, err := measureKeys.Call(ctx, router, id, measurementRequest{bucket, remaining, int(limit)})
		selectedCount += page.RecordCount
		if err != nil || selectedCount >= recordCount || page.Keys.End == keys.End {
			return KeyRange{keys.Start, page.Keys.End}, selectedCount, err
		}
		remaining.Start = page.Keys.End
		if err := budget.WaitForScanTurn(ctx); err != nil {
			return KeyRange{}, 0, err
		}
	}
}

// PartialShare describes a tablet's ranges of a bucket of which other tablets own the rest.
type PartialShare struct {
	Ranges []KeyRange
	// EmptyRanges are those of Ranges without any record.
	EmptyRanges []KeyRange
}

// ReadPartialShares returns the buckets of which the tablet owns some keys, and not all.
func ReadPartialShares(reader tablet.Reader) (map[BucketID]PartialShare, error) {
	shares := map[BucketID]PartialShare{}
	return shares, partialShareTable.Scan(reader, table.Span{}, func(row table.Row[Empty]) (bool, error) {
		id := BucketID(row.Key)
		bucket, _, err := markerTable.Get(reader, id[:])
		if err != nil {
			return false, err
		}
		share := PartialShare{Ranges: bucket.listOwnedRanges()}
		for _, keys := range share.Ranges {
			hasRecords, err := hasKeyRecords(reader, id, keys)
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

func hasKeyRecords(reader tablet.Reader, bucket BucketID, keys KeyRange) (hasRecords bool, err error) {
	for _, prefix := range keyTables {
		err := scanKeyTable(reader, prefix, bucket, keys, nil, func(tablet.Record) bool {
			hasRecords = true
			return false
		})
		if err != nil || hasRecords {
			return hasRecords, err
		}
	}
	return false, nil
}
