package metadata

import (
	"slices"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// bucketUsageTable holds tablet counters, not CBOR. Its keys are a bucket, a usageCounter and, for the counters of
// an upload and its parts, that upload's content.
//
// Invariant, once RecountUsage has finished: the counters of a bucket equal the sums over its records in this tablet's
// objectTable and historyTable, and those of an upload equal the sums over its records in partTable. No change of a
// counter reads anything, so writes to one bucket do not conflict.
const bucketUsageTable table.Table[int64] = 0xc0

// transferredUsageTable has the keys of bucketUsageTable, and counts what range transfers have added to the counters
// there. No transfer changes the difference of the two, so its sum over all tablets is exact, whenever each of them is
// read.
const transferredUsageTable table.Table[int64] = 0xc1

type usageCounter uint8

const (
	logicalBytesCounter usageCounter = iota
	versionCounter
	deleteMarkerCounter
	partBytesCounter
	partCounter
	// uploadCounter is 1 in the home of an upload that was created at release.Level5. RecountUsage leaves it alone.
	uploadCounter
)

// BucketUsage is what a bucket stores, or a change of that.
type BucketUsage struct {
	// LogicalBytes and VersionCount cover the current and noncurrent versions, without delete markers.
	LogicalBytes      int64 `cbor:"1,keyasint,omitempty" json:"logical_bytes"`
	VersionCount      int64 `cbor:"2,keyasint,omitempty" json:"version_count"`
	DeleteMarkerCount int64 `cbor:"3,keyasint,omitempty" json:"delete_marker_count"`
	// PartBytes and PartCount cover the parts of unfinished multipart uploads.
	PartBytes int64 `cbor:"4,keyasint,omitempty" json:"part_bytes"`
	PartCount int64 `cbor:"5,keyasint,omitempty" json:"part_count"`
	// UploadCount covers the unfinished uploads that have an uploadCounter. It serves only quotas.
	UploadCount int64 `cbor:"6,keyasint,omitempty" json:"-"`
}

// AddUsage adds factor times other.
func (usage *BucketUsage) AddUsage(other BucketUsage, factor int64) {
	usage.LogicalBytes += factor * other.LogicalBytes
	usage.VersionCount += factor * other.VersionCount
	usage.DeleteMarkerCount += factor * other.DeleteMarkerCount
	usage.PartBytes += factor * other.PartBytes
	usage.PartCount += factor * other.PartCount
	usage.UploadCount += factor * other.UploadCount
}

// GetBilledBytes returns the bytes that count toward a quota and the byte-hours.
func (usage BucketUsage) GetBilledBytes() int64 { return usage.LogicalBytes + usage.PartBytes }

// GetRecordCount returns the number of metadata records that count toward a quota.
func (usage BucketUsage) GetRecordCount() int64 {
	return usage.VersionCount + usage.DeleteMarkerCount + usage.PartCount + usage.UploadCount
}

// countVersion takes a versionCount of 1 for an inserted version, and -1 for a removed one.
func (usage *BucketUsage) countVersion(version Object, versionCount int64) {
	if version.IsDeleteMarker {
		usage.DeleteMarkerCount += versionCount
		return
	}
	usage.LogicalBytes += versionCount * version.Size
	usage.VersionCount += versionCount
}

func newCounterKey(
	counters table.Table[int64],
	bucket bucketmeta.BucketID,
	counter usageCounter,
	upload []byte,
) []byte {
	return counters.NewKey(slices.Concat(bucket[:], []byte{byte(counter)}, upload))
}

func addToCounter(transaction *tablet.Transaction, key []byte, delta int64) {
	if delta != 0 {
		transaction.Add(key, delta)
	}
}

func addVersionCounts(
	transaction *tablet.Transaction, counters table.Table[int64], bucket bucketmeta.BucketID, change BucketUsage,
) {
	addToCounter(transaction, newCounterKey(counters, bucket, logicalBytesCounter, nil), change.LogicalBytes)
	addToCounter(transaction, newCounterKey(counters, bucket, versionCounter, nil), change.VersionCount)
	addToCounter(transaction, newCounterKey(counters, bucket, deleteMarkerCounter, nil), change.DeleteMarkerCount)
}

// addVersionUsage belongs in every transaction that creates or removes versions. change comes from countVersion.
func addVersionUsage(transaction *tablet.Transaction, bucket bucketmeta.BucketID, change BucketUsage) {
	addVersionCounts(transaction, bucketUsageTable, bucket, change)
}

// addTransferredUsage is addVersionUsage for the records that a range transfer imports, or deletes at their source.
func addTransferredUsage(transaction *tablet.Transaction, bucket bucketmeta.BucketID, change BucketUsage) {
	addVersionUsage(transaction, bucket, change)
	addVersionCounts(transaction, transferredUsageTable, bucket, change)
}

// addPartUsage requires that transaction has read the upload's record.
func addPartUsage(transaction *tablet.Transaction, bucket bucketmeta.BucketID, upload ContentID, change BucketUsage) {
	addToCounter(transaction, newCounterKey(bucketUsageTable, bucket, partBytesCounter, upload[:]), change.PartBytes)
	addToCounter(transaction, newCounterKey(bucketUsageTable, bucket, partCounter, upload[:]), change.PartCount)
}

// deletePartUsage belongs in the transaction that ends an upload in its home. Each upload has counters of its own, so
// that this reads no parts, and an abort does not conflict with their commits.
func deletePartUsage(transaction *tablet.Transaction, bucket bucketmeta.BucketID, upload ContentID) {
	transaction.Delete(newCounterKey(bucketUsageTable, bucket, partBytesCounter, upload[:]))
	transaction.Delete(newCounterKey(bucketUsageTable, bucket, partCounter, upload[:]))
	transaction.Delete(newCounterKey(bucketUsageTable, bucket, uploadCounter, upload[:]))
}

// ReadBucketUsage returns the counters of the buckets that store something in this tablet.
func ReadBucketUsage(reader tablet.Reader) (map[bucketmeta.BucketID]BucketUsage, error) {
	return readCounters(reader, bucketUsageTable.NewKey(nil))
}

// ReadTransferredUsage returns what range transfers have moved into this tablet, less what they have moved out.
func ReadTransferredUsage(reader tablet.Reader, bucket bucketmeta.BucketID) (BucketUsage, error) {
	usages, err := readCounters(reader, transferredUsageTable.NewKey(bucket[:]))
	return usages[bucket], err
}

// ForeignParts is the share of a home's counters that belongs to one foreign upload.
type ForeignParts struct {
	Bucket bucketmeta.BucketID
	Usage  BucketUsage
}

// ReadForeignParts returns the foreign uploads whose end this home has not learnt of.
func ReadForeignParts(reader tablet.Reader) (map[ContentID]ForeignParts, error) {
	uploads := map[ContentID]ForeignParts{}
	err := pendingTable.Scan(reader, table.Span{}, func(row table.Row[pendingContent]) (bool, error) {
		address := ContentAddress{row.Record.Address, ContentID(row.Key)}
		usage, err := readPartUsage(reader, address)
		if usage != (BucketUsage{}) {
			uploads[address.Content] = ForeignParts{address.Bucket, usage}
		}
		return true, err
	})
	return uploads, err
}

// ReadEndedUploads returns the foreign uploads that this owner has completed or aborted, and whose homes may still
// count their parts.
func ReadEndedUploads(reader tablet.Reader) (uploads []ContentID, err error) {
	err = endedUploadTable.Scan(reader, table.Span{}, func(row table.Row[Empty]) (bool, error) {
		uploads = append(uploads, ContentID(row.Key))
		return true, nil
	})
	return uploads, err
}

func readPartUsage(reader tablet.Reader, upload ContentAddress) (usage BucketUsage, err error) {
	for _, kind := range []usageCounter{partBytesCounter, partCounter, uploadCounter} {
		counted, err := readCounters(reader, newCounterKey(bucketUsageTable, upload.Bucket, kind, upload.Content[:]))
		if err != nil {
			return usage, err
		}
		usage.AddUsage(counted[upload.Bucket], 1)
	}
	return usage, nil
}

// readCounters sums the counters whose tablet keys begin with prefix.
func readCounters(reader tablet.Reader, prefix []byte) (map[bucketmeta.BucketID]BucketUsage, error) {
	usages := map[bucketmeta.BucketID]BucketUsage{}
	err := reader.Scan(prefix, table.GetPrefixEnd(prefix), func(key, value []byte, _ uint64) (bool, error) {
		bucket, count := bucketmeta.BucketID(key[1:]), tablet.DecodeCounter(value)
		usage := usages[bucket]
		switch usageCounter(key[1+len(bucket)]) {
		case logicalBytesCounter:
			usage.LogicalBytes += count
		case versionCounter:
			usage.VersionCount += count
		case deleteMarkerCounter:
			usage.DeleteMarkerCount += count
		case partBytesCounter:
			usage.PartBytes += count
		case partCounter:
			usage.PartCount += count
		case uploadCounter:
			usage.UploadCount += count
		}
		usages[bucket] = usage
		return true, nil
	})
	return usages, err
}

// removeTransferredUsage belongs to the removal of a bucket's marker.
func removeTransferredUsage(transaction *tablet.Transaction, bucket bucketmeta.BucketID) {
	for _, counter := range []usageCounter{logicalBytesCounter, versionCounter, deleteMarkerCounter} {
		transaction.Delete(newCounterKey(transferredUsageTable, bucket, counter, nil))
	}
}
