package metadata

import (
	"context"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// The root's leader drives each transfer, one batch at a time. Every step can be repeated, and none is rolled back:
//
//  1. PrepareDestination gives the destination a current, open marker.
//  2. BeginBatch sets IsSending in the root, unless the bucket has changed since.
//  3. The source excludes the batch's keys, and sends their records. The destination includes the keys with the last.
//  4. EndBatch assigns the keys in the directory, for which the refused requests are waiting.
//  5. The source deletes its copies, and FinishBatch records that.
//
// At most one tablet thus owns a key, and has all its records. Package ranges has the driver.

// TransferReason says why keys move.
type TransferReason string

// The reasons of a transfer.
const (
	SizeSplit TransferReason = "size"
	LoadSplit TransferReason = "load"
	Merge     TransferReason = "merge"
	// Conversion collects the first keys of a hashed range from each of its tablets in turn.
	Conversion TransferReason = "conversion"
)

// Transfer moves the records of Keys from Source to Destination, in batches and in key order. Their contents stay.
type Transfer struct {
	Keys        KeyRange       `cbor:"1,keyasint"`
	Source      tablet.ID      `cbor:"2,keyasint"`
	Destination tablet.ID      `cbor:"3,keyasint"`
	Reason      TransferReason `cbor:"4,keyasint"`
	// Boundary is the first key of Source's next batch.
	Boundary string `cbor:"5,keyasint,omitempty"`
	// IsSending means that Source may have begun that batch, which therefore must be finished.
	IsSending bool `cbor:"6,keyasint,omitempty"`
	// RecordCount is the number of records that have moved so far.
	RecordCount int64 `cbor:"7,keyasint,omitempty"`
}

// Methods of the root tablet.
const (
	// BeginTransfer fails with errkind.Conflict if the bucket has a transfer, or if no other tablet owns all the keys.
	BeginTransfer tablet.Method[TransferRequest, Empty] = "metadata.BeginTransfer"
	// GetBucketByID omits the Configuration.
	GetBucketByID tablet.Method[BucketID, Bucket] = "metadata.GetBucketByID"
)

// TransferRequest moves Keys of the bucket with this name and ID.
type TransferRequest struct {
	Name        string
	ID          BucketID
	Keys        KeyRange
	Destination tablet.ID
	Reason      TransferReason
}

func (request TransferRequest) getLockKey() string { return Bucket{Name: request.Name}.getLockKey() }

// IsBusy reports whether the root's leader has work to do on the directory.
func (directory Directory) IsBusy() bool {
	return directory.Transfer != nil || directory.UndeletedSource != 0
}

// HasOpenBatch reports whether the markers and records of the tablets may differ from the directory.
func (directory Directory) HasOpenBatch() bool {
	return directory.UndeletedSource != 0 || directory.Transfer != nil && directory.Transfer.IsSending
}

func beginTransfer(transaction *tablet.Transaction, request TransferRequest) (Empty, error) {
	_, err := changeDirectory(transaction, request.Name, request.ID, func(bucket *Bucket) error {
		bucket.Directory = bucket.GetDirectory()
		return bucket.Directory.beginTransfer(request)
	})
	return Empty{}, err
}

func (directory *Directory) beginTransfer(request TransferRequest) error {
	keys, index := request.Keys, directory.findRange(request.Keys.Start)
	source := directory.Ranges[index]
	isConvertible := keys.Start == source.Start && slices.Contains(directory.HashedTablets, request.Destination)
	switch {
	case keys.IsEmpty() || request.Destination == RootTablet:
		return errkind.Invalid.Errorf("the keys %s cannot move to tablet %d", keys, request.Destination)
	case directory.IsBusy():
		return errkind.Conflict.Errorf("bucket %q already has a transfer", request.Name)
	case keys.Intersect(directory.GetKeys(index)) != keys || source.Tablet == request.Destination:
		return errkind.Conflict.Errorf("the keys %s are not in one range of another tablet", keys)
	case (source.Tablet == Hashed) != (request.Reason == Conversion) || source.Tablet == Hashed && !isConvertible:
		return errkind.Conflict.Errorf("a conversion must move the first hashed keys to one of their tablets")
	}
	directory.Transfer = &Transfer{
		Keys: keys, Source: source.Tablet, Destination: request.Destination, Reason: request.Reason, Boundary: keys.Start,
	}
	if request.Reason == Conversion {
		directory.advanceConversion()
	}
	return nil
}

// advanceConversion selects the next source, or ends the conversion after the last.
func (directory *Directory) advanceConversion() {
	transfer := directory.Transfer
	for _, id := range directory.HashedTablets[slices.Index(directory.HashedTablets, transfer.Source)+1:] {
		if id != transfer.Destination {
			transfer.Source, transfer.Boundary = id, transfer.Keys.Start
			return
		}
	}
	directory.assignKeys(transfer.Keys, transfer.Destination)
	directory.Transfer = nil
}

// endBatch takes the answer of the source.
func (directory *Directory) endBatch(batch SentBatch) {
	transfer := directory.Transfer
	directory.Version++
	directory.UndeletedSource = transfer.Source
	transfer.IsSending, transfer.Boundary = false, batch.Keys.End
	transfer.RecordCount += batch.RecordCount
	isLast := batch.Keys.End == transfer.Keys.End
	if transfer.Reason == Conversion {
		if isLast {
			directory.advanceConversion()
		}
		return
	}
	directory.assignKeys(batch.Keys, transfer.Destination)
	if isLast {
		directory.Transfer = nil
	}
}

// BeginBatch takes the record with which PrepareDestination has succeeded. Its CAS on the epochs ensures that the
// destination's marker has missed no change of the configuration and no deletion. mapVersion lists the destination.
// This and the following steps return the new record.
func BeginBatch(ctx context.Context, root *tablet.Leader, prepared Bucket, mapVersion uint64) (Bucket, error) {
	return advanceTransfer(ctx, root, prepared, func(transaction *tablet.Transaction, bucket *Bucket) error {
		if bucket.IsChanging || bucket.IsDeleting ||
			bucket.ConfigurationEpoch != prepared.ConfigurationEpoch || bucket.DeletionEpoch != prepared.DeletionEpoch {
			return errkind.Conflict.Errorf("bucket %q is being changed or deleted", bucket.Name)
		}
		transfer := bucket.Directory.Transfer
		transfer.IsSending = true
		if !slices.Contains(bucket.Tablets, transfer.Destination) {
			bucket.Tablets = append(bucket.Tablets, transfer.Destination)
			bucket.MapVersion = max(bucket.MapVersion, mapVersion)
		}
		return checkTransfersAllowed(transaction)
	})
}

// EndBatch takes a record whose transfer IsSending.
func EndBatch(ctx context.Context, root *tablet.Leader, sending Bucket, batch SentBatch) (Bucket, error) {
	return advanceTransfer(ctx, root, sending, func(_ *tablet.Transaction, bucket *Bucket) error {
		bucket.Directory.endBatch(batch)
		return nil
	})
}

// FinishBatch takes a record whose UndeletedSource has deleted its copies.
func FinishBatch(ctx context.Context, root *tablet.Leader, ended Bucket) (Bucket, error) {
	return advanceTransfer(ctx, root, ended, func(_ *tablet.Transaction, bucket *Bucket) error {
		bucket.Directory.UndeletedSource = 0
		bucket.removeUnusedTablets()
		return nil
	})
}

// CancelTransfer leaves the remaining keys with the source. It takes a record without an open batch or a conversion.
func CancelTransfer(ctx context.Context, root *tablet.Leader, idle Bucket) (Bucket, error) {
	return advanceTransfer(ctx, root, idle, func(_ *tablet.Transaction, bucket *Bucket) error {
		bucket.Directory.Transfer = nil
		bucket.removeUnusedTablets()
		return nil
	})
}

// removeUnusedTablets leaves their markers, which refuse late requests and batches until the bucket is deleted.
func (bucket *Bucket) removeUnusedTablets() {
	isUsed := bucket.Directory.findUsedTablets()
	bucket.Tablets = slices.DeleteFunc(bucket.Tablets, func(id tablet.ID) bool { return !isUsed[id] })
}

// advanceTransfer applies change if the transfer is still at the step of expected.
func advanceTransfer(
	ctx context.Context, root *tablet.Leader, expected Bucket, change func(*tablet.Transaction, *Bucket) error,
) (Bucket, error) {
	lockKey := expected.getLockKey()
	return tablet.Update(ctx, root, tablet.RequestID{}, lockKey, func(transaction *tablet.Transaction) (Bucket, error) {
		return changeDirectory(transaction, expected.Name, expected.ID, func(bucket *Bucket) error {
			if bucket.Directory.getStep() != expected.Directory.getStep() {
				return errkind.Conflict.Errorf("the transfer of bucket %q has advanced", bucket.Name)
			}
			return change(transaction, bucket)
		})
	})
}

// transferStep differs between any two states of a directory that have different next steps.
type transferStep struct {
	version         uint64
	transfer        Transfer
	undeletedSource tablet.ID
}

func (directory Directory) getStep() transferStep {
	step := transferStep{version: directory.Version, undeletedSource: directory.UndeletedSource}
	if directory.Transfer != nil {
		step.transfer = *directory.Transfer
	}
	return step
}

// changeDirectory maintains transferTable and the count of ranges.
func changeDirectory(
	transaction *tablet.Transaction, name string, id BucketID, change func(*Bucket) error,
) (Bucket, error) {
	bucket, err := getBucketWithID(transaction, name, id)
	if err != nil {
		return bucket, err
	}
	previousCount := bucket.Directory.countRanges()
	if err := change(&bucket); err != nil {
		return bucket, err
	}
	bucketTable.Put(transaction, []byte(name), bucket)
	addRangeCount(transaction, bucket.Directory.countRanges()-previousCount)
	if bucket.Directory.IsBusy() {
		transferTable.Put(transaction, []byte(name), Empty{})
	} else {
		transferTable.Delete(transaction, []byte(name))
	}
	return bucket, nil
}

func addRangeCount(transaction *tablet.Transaction, delta int) {
	addToCounter(transaction, rangeCountTable.NewKey(nil), int64(delta))
}

// ReadRangeCount returns the number of ranges of all buckets, without the hashed ones.
func ReadRangeCount(root tablet.Reader) (int64, error) {
	counter, _, err := root.Get(rangeCountTable.NewKey(nil))
	return tablet.DecodeCounter(counter), err
}

// ReadBusyBucketNames returns the buckets whose directory IsBusy.
func ReadBusyBucketNames(root tablet.Reader) (names []string, err error) {
	err = transferTable.Scan(root, table.Span{}, func(row table.Row[Empty]) (bool, error) {
		names = append(names, string(row.Key))
		return true, nil
	})
	return names, err
}

// ReadTransfers returns the records of those buckets.
func ReadTransfers(root tablet.Reader) ([]Bucket, error) {
	names, err := ReadBusyBucketNames(root)
	buckets := make([]Bucket, len(names))
	for index, name := range names {
		if buckets[index], err = getBucket(root, name); err != nil {
			return nil, err
		}
	}
	return buckets, err
}

// ReadBucket is the handler of GetBucket.
func ReadBucket(root tablet.Reader, name string) (Bucket, error) { return getBucket(root, name) }

func getBucketByID(root tablet.Reader, id BucketID) (Bucket, error) {
	if err := requireBucketIndexes(root); err != nil {
		return Bucket{}, err
	}
	name, _, err := bucketNameTable.Get(root, id[:])
	if err != nil {
		return Bucket{}, err
	}
	bucket, err := getBucketWithID(root, name, id)
	bucket.Configuration = Configuration{}
	return bucket, err
}

// ReadHashedCreationIndex returns a number that changes whenever a hashed bucket is created.
func ReadHashedCreationIndex(root tablet.Reader) (uint64, error) {
	return hashedCreationTable.GetVersion(root, nil)
}

// ListHashedBuckets returns the names of the buckets whose directory IsHashed.
func ListHashedBuckets(ctx context.Context, root *tablet.Leader) (names []string, err error) {
	err = scanPages(ctx, root, bucketTable, func(rows []table.Row[Bucket]) (bool, error) {
		for _, row := range rows {
			if row.Record.Directory.IsHashed() {
				names = append(names, row.Record.Name)
			}
		}
		return true, nil
	})
	return names, err
}
