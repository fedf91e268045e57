package bucketmeta

import (
	"cmp"
	"context"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/metadata/suspension"
	"restripe/internal/tablet"
)

// The root's leader drives each transfer, one batch at a time. Every step can be repeated, and none is rolled back:
//
//  1. PrepareDestination gives the destination a current, open marker.
//  2. BeginBatch numbers the batch in the root, unless the bucket has changed since, or one of the two tablets is in
//     another batch of the bucket. Each tablet thus sees the batches of a bucket one at a time, with ascending numbers.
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
	// TailSplit moves some slots of the keys that an ascending sequence has yet to write. It has a single batch, which
	// begins at the last object of the region, because batches in key order would never catch up with the writes.
	TailSplit TransferReason = "ascending"
	Merge     TransferReason = "merge"
	// Conversion collects keys of a hashed range from each of its tablets in turn.
	Conversion TransferReason = "conversion"
)

// TransferStep is the next step of a transfer.
type TransferStep uint8

// The steps of a transfer. Its batch is open in all but the first.
const (
	BeginningBatch TransferStep = iota
	// SendingBatch means that Source may have begun the batch, which therefore must be finished.
	SendingBatch
	// DeletingBatch means that Source may still have its copies.
	DeletingBatch
)

// Transfer moves the records of Region from Source to Destination, in batches and in key order. Their contents stay.
// What remains to be moved follows from the directory.
type Transfer struct {
	Number      uint64          `cbor:"1,keyasint"`
	Region      keyspace.Region `cbor:"2,keyasint"`
	Source      tablet.ID       `cbor:"3,keyasint"`
	Destination tablet.ID       `cbor:"4,keyasint"`
	Reason      TransferReason  `cbor:"5,keyasint"`
	Step        TransferStep    `cbor:"6,keyasint,omitempty"`
	// BatchNumber is that of the latest batch.
	BatchNumber uint64 `cbor:"7,keyasint,omitempty"`
	// RecordCount is the number of records that have moved so far.
	RecordCount int64 `cbor:"8,keyasint,omitempty"`
}

func (transfer Transfer) hasOpenBatch() bool { return transfer.Step != BeginningBatch }

// HasTablet reports whether id is the Source or the Destination.
func (transfer Transfer) HasTablet(id tablet.ID) bool {
	return id == transfer.Source || id == transfer.Destination
}

// Methods of the root tablet.
const (
	// BeginTransfer fails with errkind.Conflict unless the keys are in one range, and no other transfer has any of them.
	// Except for a Conversion, one other tablet must own them, and neither of the two may satisfy Directory.IsBalancing.
	BeginTransfer tablet.Method[TransferRequest, struct{}] = "metadata.BeginTransfer"
	// GetBucketByID omits the Configuration.
	GetBucketByID tablet.Method[BucketID, Bucket] = "metadata.GetBucketByID"
)

// TransferRequest moves Slots of Keys of the bucket with this name and ID.
type TransferRequest struct {
	Name string
	ID   BucketID
	Keys keyspace.KeyRange
	// Slots is empty for AllSlots.
	Slots       keyspace.SlotSet
	Destination tablet.ID
	Reason      TransferReason
}

func (request TransferRequest) getLockKey() string { return Bucket{Name: request.Name}.getLockKey() }

// IsBusy reports whether the root's leader has work to do on the directory.
func (directory Directory) IsBusy() bool { return len(directory.Transfers) > 0 }

// HasOpenBatch reports whether the markers and records of the tablets may differ from the directory.
func (directory Directory) HasOpenBatch() bool {
	return slices.ContainsFunc(directory.Transfers, Transfer.hasOpenBatch)
}

// IsBalancing reports whether a tablet is in a split or a merge, which makes its size and its load meaningless.
func (directory Directory) IsBalancing(id tablet.ID) bool {
	return slices.ContainsFunc(directory.Transfers, func(transfer Transfer) bool {
		return transfer.Reason != Conversion && transfer.HasTablet(id)
	})
}

// ApplyTransferRequest is the transaction of BeginTransfer.
func ApplyTransferRequest(transaction *tablet.Transaction, request TransferRequest) (struct{}, error) {
	_, err := changeDirectory(transaction, request.Name, request.ID, func(bucket *Bucket) error {
		bucket.Directory = bucket.GetDirectory()
		return bucket.Directory.beginTransfer(request)
	})
	return struct{}{}, err
}

func (directory *Directory) beginTransfer(request TransferRequest) error {
	transfer := Transfer{
		Number: directory.LastNumber + 1,
		Region: keyspace.Region{
			Keys:  request.Keys,
			Slots: keyspace.NewSlotSet([]byte(cmp.Or(request.Slots, keyspace.AllSlots))),
		},
		Destination: request.Destination,
		Reason:      request.Reason,
	}
	region, isConversion := transfer.Region, transfer.Reason == Conversion
	isValid := region.Slots == keyspace.AllSlots || !isConversion && keyspace.MaxSlotCount%region.Slots.GetPeriod() == 0
	if region.IsEmpty() || !isValid || transfer.Destination == 0 {
		return errkind.Invalid.Errorf(
			"slots %x of the keys %s cannot move to tablet %d", region.Slots, region.Keys, transfer.Destination)
	}
	ranges, _ := directory.sliceRanges(region.Keys)
	overlapsRegion := func(other Transfer) bool { return other.Region.OverlapsRegion(region) }
	if len(ranges) > 1 || slices.ContainsFunc(directory.Transfers, overlapsRegion) {
		return errkind.Conflict.Errorf("the keys %s are not in one range, or already have a transfer", region.Keys)
	}
	if isConversion {
		// Concurrent conversions begin at different sources.
		transfer.Source = directory.findNextOwner(region.Keys, transfer.Destination, transfer.Destination)
	} else {
		transfer.Source = ranges[0].findSoleOwner(region.Slots)
		if transfer.Source == 0 || transfer.Source == transfer.Destination {
			return errkind.Conflict.Errorf("the keys %s do not belong to one other tablet", region.Keys)
		}
		if directory.IsBalancing(transfer.Source) || directory.IsBalancing(transfer.Destination) {
			return errkind.Conflict.Errorf(
				"tablet %d or %d already has a transfer of bucket %q", transfer.Source, transfer.Destination, request.Name)
		}
	}
	// A bucket of an earlier release that has one tablet only needs its directory.
	if transfer.Source != 0 {
		directory.Transfers, directory.LastNumber = append(directory.Transfers, transfer), transfer.Number
	}
	return nil
}

// findSoleOwner returns 0 unless one tablet owns all of slots.
func (entry Range) findSoleOwner(slots keyspace.SlotSet) tablet.ID {
	for _, share := range entry.ListShares() {
		if slots.RemoveSlots(share.Slots) == "" {
			return share.Tablet
		}
	}
	return 0
}

// TransferState is a transfer with the record of its bucket. The steps at the root take one, fail with errkind.Conflict
// if the transfer has advanced since, and return the next.
type TransferState struct {
	Bucket   Bucket
	Transfer Transfer
}

// FindTransfer returns false if the transfer with this number has ended.
func (bucket Bucket) FindTransfer(number uint64) (TransferState, bool) {
	for _, transfer := range bucket.Directory.Transfers {
		if transfer.Number == number {
			return TransferState{bucket, transfer}, true
		}
	}
	return TransferState{Bucket: bucket}, false
}

// IsWaiting reports whether the next batch must wait for that of another transfer.
func (state TransferState) IsWaiting() bool {
	own := state.Transfer
	return slices.ContainsFunc(state.Bucket.Directory.Transfers, func(other Transfer) bool {
		return other.Number != own.Number && other.hasOpenBatch() &&
			(other.HasTablet(own.Source) || other.HasTablet(own.Destination))
	})
}

// CheckBatchAllowed fails while the bucket is changing or being deleted, or while the transfer IsWaiting.
func (state TransferState) CheckBatchAllowed() error {
	if bucket := state.Bucket; bucket.IsChanging || bucket.IsDeleting {
		return errkind.Conflict.Errorf("bucket %q is being changed or deleted", bucket.Name)
	}
	if state.IsWaiting() {
		return ErrTabletInBatch.Errorf("another transfer of bucket %q is using one of the tablets", state.Bucket.Name)
	}
	return nil
}

// ErrTabletInBatch means that a batch cannot begin until another one has finished.
const ErrTabletInBatch errkind.Kind = "tablet in batch"

// BeginBatch takes the state with which PrepareDestination has succeeded. Its CAS on the epochs ensures that the
// destination's marker has missed no change of the configuration and no deletion. mapVersion lists the destination.
func BeginBatch(
	ctx context.Context, root *tablet.Leader, prepared TransferState, mapVersion uint64,
) (TransferState, error) {
	return advanceTransfer(ctx, root, prepared, func(transaction *tablet.Transaction, state *TransferState) error {
		bucket, transfer := &state.Bucket, &state.Transfer
		if err := state.CheckBatchAllowed(); err != nil {
			return err
		}
		if bucket.ConfigurationEpoch != prepared.Bucket.ConfigurationEpoch ||
			bucket.DeletionEpoch != prepared.Bucket.DeletionEpoch {
			return errkind.Conflict.Errorf("bucket %q has changed since its marker was prepared", bucket.Name)
		}
		bucket.Directory.LastNumber++
		transfer.Step, transfer.BatchNumber = SendingBatch, bucket.Directory.LastNumber
		if !slices.Contains(bucket.Tablets, transfer.Destination) {
			bucket.Tablets = append(bucket.Tablets, transfer.Destination)
			bucket.MapVersion = max(bucket.MapVersion, mapVersion)
		}
		return suspension.RequireUnsuspended(transaction)
	})
}

// SentBatch describes a batch that its destination owns. An empty Region begins at a key that stays with the source.
type SentBatch struct {
	Region      keyspace.Region
	RecordCount int64
}

// EndBatch takes a transfer that is SendingBatch, and the answer of its source.
func EndBatch(ctx context.Context, root *tablet.Leader, sending TransferState, batch SentBatch) (TransferState, error) {
	return advanceTransfer(ctx, root, sending, func(_ *tablet.Transaction, state *TransferState) error {
		state.Bucket.Directory.Version++
		if batch.Region.IsEmpty() {
			state.Transfer.omitKey(batch.Region.Keys.Start)
		} else {
			state.Bucket.Directory.AssignRegion(batch.Region, state.Transfer.Destination)
		}
		state.Transfer.Step = DeletingBatch
		state.Transfer.RecordCount += batch.RecordCount
		return nil
	})
}

// omitKey takes the first key that the source has yet to send. A conversion ends before it, because its other sources
// still have earlier keys.
func (transfer *Transfer) omitKey(key string) {
	if keys := &transfer.Region.Keys; transfer.Reason == Conversion && keys.Start < key {
		keys.End = key
	} else {
		keys.Start = keyspace.NewSingleKeyRange(key).End
	}
}

// FinishBatch takes a transfer whose source has deleted its copies. It ends the transfer after its last batch.
func FinishBatch(ctx context.Context, root *tablet.Leader, ended TransferState) (TransferState, error) {
	return advanceTransfer(ctx, root, ended, func(_ *tablet.Transaction, state *TransferState) error {
		directory, transfer := state.Bucket.Directory, &state.Transfer
		transfer.Step = BeginningBatch
		switch {
		case transfer.Reason != TailSplit && !directory.FindFirstRegion(transfer.Region, transfer.Source).IsEmpty():
		case transfer.Reason == Conversion && !transfer.Region.IsEmpty():
			transfer.Source = directory.findNextOwner(transfer.Region.Keys, transfer.Source, transfer.Destination)
		default:
			transfer.Source = 0
		}
		return nil
	})
}

// CancelTransfer leaves the remaining keys with their owners. It takes a transfer that is BeginningBatch.
func CancelTransfer(ctx context.Context, root *tablet.Leader, idle TransferState) (TransferState, error) {
	return advanceTransfer(ctx, root, idle, func(_ *tablet.Transaction, state *TransferState) error {
		state.Transfer.Source = 0
		return nil
	})
}

// advanceTransfer applies change if the transfer is still that of expected. A transfer without a Source has ended.
func advanceTransfer(
	ctx context.Context, root *tablet.Leader, expected TransferState,
	change func(*tablet.Transaction, *TransferState) error,
) (TransferState, error) {
	update := func(transaction *tablet.Transaction) (Bucket, error) {
		return changeDirectory(transaction, expected.Bucket.Name, expected.Bucket.ID, func(bucket *Bucket) error {
			index := slices.Index(bucket.Directory.Transfers, expected.Transfer)
			if index < 0 {
				return errkind.Conflict.Errorf("the transfer of bucket %q has advanced", bucket.Name)
			}
			state := TransferState{*bucket, expected.Transfer}
			err := change(transaction, &state)
			*bucket = state.Bucket
			bucket.storeTransfer(index, state.Transfer)
			return err
		})
	}
	bucket, err := tablet.Update(ctx, root, tablet.RequestID{}, expected.Bucket.getLockKey(), update)
	state, _ := bucket.FindTransfer(expected.Transfer.Number)
	return state, err
}

// storeTransfer also removes the unused tablets. Their markers refuse late requests and batches until the bucket is
// deleted.
func (bucket *Bucket) storeTransfer(index int, transfer Transfer) {
	directory := &bucket.Directory
	directory.Transfers[index] = transfer
	if transfer.Source == 0 {
		directory.Transfers = slices.Delete(directory.Transfers, index, index+1)
	}
	if !transfer.hasOpenBatch() {
		isUsed := directory.findUsedTablets()
		bucket.Tablets = slices.DeleteFunc(bucket.Tablets, func(id tablet.ID) bool { return !isUsed[id] })
	}
}
