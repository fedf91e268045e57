package metadata

import (
	"bytes"
	"context"
	"math"

	"restripe/internal/base/codec"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// recountTable has a single record. A tablet of an earlier release has none, and a restore resets it.
const recountTable table.Table[recountCursor] = 0xc2

// recountPageSize is the number of records after which a step of RecountUsage starts no further bucket or upload.
const recountPageSize = 4096

// recountPhase is what RecountUsage is counting.
type recountPhase uint8

const (
	recountingVersions recountPhase = iota
	recountingUploads
	// recountingForeignUploads follows recountingUploads, because a transfer turns the one kind into the other.
	recountingForeignUploads
	recountFinished
)

// recountCursor is the progress of RecountUsage. Start is a bucket ID, or a key of uploadTable or pendingTable.
type recountCursor struct {
	Phase recountPhase `cbor:"1,keyasint,omitempty"`
	Start []byte       `cbor:"2,keyasint,omitempty"`
}

// recountStep holds the differences between records and counters in one snapshot.
type recountStep struct {
	cursorVersion uint64
	next          recountCursor
	versions      map[bucketmeta.BucketID]BucketUsage
	uploads       map[ContentAddress]BucketUsage
}

// IsUsageCounted reports whether the tablet's counters include all of its records.
func IsUsageCounted(reader tablet.Reader) (bool, error) {
	cursor, _, err := recountTable.Get(reader, nil)
	return cursor.Phase == recountFinished, err
}

// resetRecount changes the cursor's version, so that a running step has no effect.
func resetRecount(transaction *tablet.Transaction) {
	recountTable.Put(transaction, nil, recountCursor{})
}

// RecountUsage corrects the counters of a tablet that has records from before them, and resumes where an earlier leader
// stopped. Every transaction changes records and counters alike, so the difference in one snapshot can be added at any
// later time, and writes need not know how far this has come. yield is called after every recountPageSize records.
func RecountUsage(ctx context.Context, leader *tablet.Leader, yield func() error) error {
	for {
		step, err := tablet.View(ctx, leader, func(reader tablet.Reader) (*recountStep, error) {
			return (&recounter{reader: reader, yield: yield}).planStep()
		})
		if err != nil || step == nil {
			return err
		}
		if err := tablet.UpdateLocally(ctx, leader, "", step.addDifferences); err != nil {
			return err
		}
	}
}

func (step *recountStep) addDifferences(transaction *tablet.Transaction) error {
	if version, err := recountTable.GetVersion(transaction, nil); err != nil || version != step.cursorVersion {
		return err
	}
	for bucket, difference := range step.versions {
		addVersionUsage(transaction, bucket, difference)
	}
	for address, difference := range step.uploads {
		// The counters of an upload that has ended since the snapshot have been deleted.
		isCounted, err := hasPartCounters(transaction, address)
		if err != nil {
			return err
		}
		if isCounted {
			addPartUsage(transaction, address.Bucket, address.Content, difference)
		}
	}
	recountTable.Put(transaction, nil, step.next)
	return nil
}

// hasPartCounters reports whether this tablet is the home of an upload that has not ended.
func hasPartCounters(reader tablet.Reader, address ContentAddress) (bool, error) {
	pending, _, err := pendingTable.Get(reader, address.Content[:])
	if err != nil || pending.IsUpload {
		return pending.IsUpload, err
	}
	upload, exists, err := uploadTable.Get(reader, address.getUploadKey())
	if err != nil || !exists || upload.Home != 0 {
		return false, err
	}
	// The source of a transfer may still have its copy of an upload that has ended.
	bucket, _, err := markerTable.Get(reader, address.Bucket[:])
	return bucket.ownsKey(address.Key), err
}

// recounter reads one snapshot.
type recounter struct {
	reader      tablet.Reader
	yield       func() error
	recordCount int
}

func (counter *recounter) noteRecord() error {
	counter.recordCount++
	if counter.recordCount%recountPageSize != 0 {
		return nil
	}
	return counter.yield()
}

// planStep returns nil if the recount has finished.
func (counter *recounter) planStep() (*recountStep, error) {
	cursor, _, err := recountTable.Get(counter.reader, nil)
	if err != nil || cursor.Phase == recountFinished {
		return nil, err
	}
	step := &recountStep{next: recountCursor{Phase: cursor.Phase + 1}}
	if step.cursorVersion, err = recountTable.GetVersion(counter.reader, nil); err != nil {
		return nil, err
	}
	switch cursor.Phase {
	case recountingUploads:
		return step, compareUploads(counter, step, cursor, uploadTable, func(row table.Row[Upload]) ContentAddress {
			return ContentAddress{ObjectAddress{bucketmeta.BucketID(row.Key), row.Record.Key}, row.Record.ID}
		})
	case recountingForeignUploads:
		return step, compareUploads(
			counter,
			step,
			cursor,
			pendingTable,
			func(row table.Row[pendingContent]) ContentAddress {
				return ContentAddress{row.Record.Address, ContentID(row.Key)}
			},
		)
	}
	return step, counter.compareBuckets(step, cursor.Start)
}

func (counter *recounter) compareBuckets(step *recountStep, start []byte) error {
	step.versions = map[bucketmeta.BucketID]BucketUsage{}
	for {
		id, err := counter.findBucket(start)
		if err != nil || id == nil {
			return err
		}
		if counter.recordCount >= recountPageSize {
			step.next = recountCursor{Phase: recountingVersions, Start: id}
			return nil
		}
		if step.versions[bucketmeta.BucketID(id)], err = counter.compareVersions(bucketmeta.BucketID(id)); err != nil {
			return err
		}
		start = table.GetPrefixEnd(id)
		if start == nil {
			return nil
		}
	}
}

// findBucket returns the least ID from start on that has a version or a counter, or nil.
func (counter *recounter) findBucket(start []byte) (id []byte, err error) {
	for _, prefix := range [][]byte{objectTable.NewKey(nil), historyTable.NewKey(nil), bucketUsageTable.NewKey(nil)} {
		visit := func(key, _ []byte, _ uint64) (bool, error) {
			if candidate := key[1:][:len(bucketmeta.BucketID{})]; id == nil || bytes.Compare(candidate, id) < 0 {
				id = bytes.Clone(candidate)
			}
			return false, nil
		}
		if err := counter.reader.Scan(append(prefix, start...), table.GetPrefixEnd(prefix), visit); err != nil {
			return nil, err
		}
	}
	return id, counter.noteRecord()
}

// versionSize has the fields of Object that countVersion needs, and decodes several times as fast.
type versionSize struct {
	Size           int64 `cbor:"2,keyasint"`
	IsDeleteMarker bool  `cbor:"9,keyasint"`
}

func (counter *recounter) compareVersions(bucket bucketmeta.BucketID) (difference BucketUsage, err error) {
	for _, prefix := range [][]byte{objectTable.NewKey(bucket[:]), historyTable.NewKey(bucket[:])} {
		err := counter.reader.Scan(prefix, table.GetPrefixEnd(prefix), func(_, value []byte, _ uint64) (bool, error) {
			version, err := codec.Decode[versionSize](value)
			if err != nil {
				return false, err
			}
			difference.countVersion(Object{Size: version.Size, IsDeleteMarker: version.IsDeleteMarker}, 1)
			return true, counter.noteRecord()
		})
		if err != nil {
			return difference, err
		}
	}
	counted, err := readCounters(counter.reader, bucketUsageTable.NewKey(bucket[:]))
	difference.AddUsage(counted[bucket], -1)
	return difference, err
}

func compareUploads[Record any](
	counter *recounter, step *recountStep, cursor recountCursor, records table.Table[Record],
	getAddress func(table.Row[Record]) ContentAddress,
) error {
	step.uploads = map[ContentAddress]BucketUsage{}
	return records.Scan(counter.reader, table.Span{Start: cursor.Start}, func(row table.Row[Record]) (bool, error) {
		if counter.recordCount >= recountPageSize {
			step.next = recountCursor{Phase: cursor.Phase, Start: bytes.Clone(row.Key)}
			return false, nil
		}
		address := getAddress(row)
		difference, err := counter.compareParts(address)
		if err != nil {
			return false, err
		}
		if difference != (BucketUsage{}) {
			step.uploads[address] = difference
		}
		return true, counter.noteRecord()
	})
}

func (counter *recounter) compareParts(upload ContentAddress) (difference BucketUsage, err error) {
	parts, err := scanParts(counter.reader, ListPartsRequest{ContentAddress: upload, Limit: math.MaxInt})
	if err != nil {
		return difference, err
	}
	for _, part := range parts {
		difference.AddUsage(BucketUsage{PartBytes: part.Size, PartCount: 1}, 1)
		if err := counter.noteRecord(); err != nil {
			return difference, err
		}
	}
	counted, err := readPartUsage(counter.reader, upload)
	difference.AddUsage(counted, -1)
	return difference, err
}
