package metadata

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

// prepareDestination is a method of object tablets.
const prepareDestination tablet.Method[destinationRequest, Empty] = "metadata.PrepareDestination"

// destinationRequest has the fields of a bucket that is not being changed or deleted.
type destinationRequest struct {
	MarkerRequest
	// InitialSlots is the argument of marker.limitToSlots.
	InitialSlots keyspace.SlotSet
}

func newDestinationRequest(state bucketmeta.TransferState) destinationRequest {
	bucket := state.Bucket
	return destinationRequest{
		MarkerRequest: MarkerRequest{
			Bucket: bucket.ID, DeletionEpoch: bucket.DeletionEpoch,
			Configuration: bucket.Configuration, ConfigurationEpoch: bucket.ConfigurationEpoch,
		},
		InitialSlots: bucket.Directory.Ranges[0].GetSlots(state.Transfer.Destination),
	}
}

// PrepareDestination precedes each BeginBatch. It fails with errkind.NoSpace if the destination may not grow. Keys thus
// stop being served only just after their destination has answered.
func PrepareDestination(ctx context.Context, router *routing.Router, state bucketmeta.TransferState) error {
	if err := state.CheckBatchAllowed(); err != nil {
		return err
	}
	_, err := prepareDestination.Call(ctx, router, state.Transfer.Destination, newDestinationRequest(state))
	return err
}

// servePrepareDestination needs no request ID, because the epochs only grow. A marker that is current costs no commit.
func servePrepareDestination(
	ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, request destinationRequest,
) (Empty, error) {
	return Empty{}, tablet.UpdateLocally(ctx, leader, request.getLockKey(), func(transaction *tablet.Transaction) error {
		return cmp.Or(transaction.CheckSpace(), prepareMarker(transaction, request))
	})
}

func prepareMarker(transaction *tablet.Transaction, request destinationRequest) error {
	stored, exists, err := markerTable.Get(transaction, request.Bucket[:])
	if err != nil {
		return err
	}
	next := stored
	if !exists {
		lastBatchVersion, err := lastBatchTable.GetVersion(transaction, request.Bucket[:])
		if err != nil {
			return err
		}
		if lastBatchVersion != 0 {
			return errBucketDeleted
		}
		next.Excluded = keyspace.AllKeys
	}
	if err := next.limitToSlots(transaction, request.Bucket, request.InitialSlots); err != nil {
		return err
	}
	switch rules := request.Configuration.Lifecycle; {
	case !exists || request.ConfigurationEpoch > stored.ConfigurationEpoch:
		err = next.installConfiguration(transaction, request.MarkerRequest)
	case request.ConfigurationEpoch == stored.ConfigurationEpoch && len(rules) > 0 && !stored.HasLifecycle:
		err = next.installRules(transaction, request.Bucket, rules)
	}
	if request.DeletionEpoch >= stored.DeletionEpoch {
		next.DeletionEpoch, next.IsClosed = request.DeletionEpoch, false
	}
	if next != stored {
		markerTable.Put(transaction, request.Bucket[:], next)
	}
	return err
}

// Chunk holds the next records of a batch, in the order of their tablet keys.
type Chunk struct {
	BatchID
	Region keyspace.Region
	// ConfigurationEpoch and ImportState are those of the source's marker.
	ConfigurationEpoch uint64
	ImportState        importState `cbor:",omitempty"`
	Records            []tablet.Record
	IsLast             bool
}

// ImportChunk stores the records that the tablet has not received yet. It owns the keys after the last chunk. A lack of
// space is no reason to refuse, because the keys have no owner until then.
func ImportChunk(ctx context.Context, leader *tablet.Leader, chunk Chunk) error {
	return tablet.UpdateLocally(ctx, leader, chunk.getLockKey(), func(transaction *tablet.Transaction) error {
		return importChunk(transaction, chunk)
	})
}

func importChunk(transaction *tablet.Transaction, chunk Chunk) error {
	if isFinished, err := chunk.isFinished(transaction); err != nil || isFinished {
		return err
	}
	bucket, err := getOpenMarker(transaction, chunk.Bucket)
	if err != nil {
		return err
	}
	// An unversioned marker would hide the history that the source has written under the next configuration.
	if bucket.ConfigurationEpoch < chunk.ConfigurationEpoch {
		return errBucketFrozen
	}
	cursor, _, err := incomingTable.Get(transaction, chunk.Bucket[:])
	if err != nil {
		return err
	}
	records := slices.DeleteFunc(slices.Clone(chunk.Records), func(record tablet.Record) bool {
		return bytes.Compare(record.Key, cursor) <= 0
	})
	for _, record := range records {
		transaction.Put(record.Key, record.Value)
		cursor = record.Key
	}
	if chunk.IsLast {
		bucket.ImportState = max(bucket.ImportState, chunk.ImportState)
		storeOwnership(transaction, chunk.Bucket, bucket, chunk.Region, true)
		incomingTable.Delete(transaction, chunk.Bucket[:])
		lastBatchTable.Put(transaction, chunk.Bucket[:], chunk.Number)
		err = requestLifecyclePass(transaction, chunk.Bucket)
	} else {
		incomingTable.Put(transaction, chunk.Bucket[:], cursor)
	}
	return cmp.Or(err, countTransferredRecords(transaction, chunk.Bucket, records, 1))
}

// requestLifecyclePass covers the keys that have left their source before its pass, and arrive behind this tablet's.
func requestLifecyclePass(transaction *tablet.Transaction, bucket bucketmeta.BucketID) error {
	cursor, exists, err := cursorTable.Get(transaction, bucket[:])
	if exists && !cursor.NeedsNextPass {
		cursor.NeedsNextPass = true
		cursorTable.Put(transaction, bucket[:], cursor)
	}
	return err
}
