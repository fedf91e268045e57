// Package bucketmeta owns the root tablet's records of buckets: names, owners, configurations, and the directory that
// assigns keys to tablets, with the steps of its transfers.
//
// Every change of a bucket maintains its indexes in the same transaction. The package calls no object tablet; package
// metadata keeps their markers in step with these records.
package bucketmeta

import (
	"context"
	"time"

	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Tables of the root tablet. Package coordinator defines the others, with upper-case prefixes too.
const (
	bucketTable        table.Table[Bucket] = 'B' // name
	creationEpochTable table.Table[uint64] = 'E' // single record
	// bucketNameTable has the name of each bucket. The record with the empty key means that all indexes are complete.
	bucketNameTable table.Table[string] = 0xa0 // bucket
	// ownerTable has the creation time of each bucket.
	ownerTable table.Table[time.Time] = 'O' // length of the owner, owner, name
	// bucketCountTable has the number of an owner's records in ownerTable. An owner has none until its next creation of
	// a bucket.
	bucketCountTable table.Table[int] = 'G' // owner
	// pendingChangeTable lists the buckets that have IsChanging set.
	pendingChangeTable table.Table[struct{}] = 'U' // name
	// transferTable lists the buckets whose directory IsBusy.
	transferTable   table.Table[struct{}] = 0x80 // name
	rangeCountTable table.Table[int64]    = 0x81 // single tablet counter, not CBOR
	// hashedTable lists the buckets whose directory IsHashed, except those that an earlier release has last written.
	hashedTable table.Table[struct{}] = 0x86 // name
)

// RegisterHandlers makes host serve the methods of the root tablet on buckets.
func RegisterHandlers(host *tablet.Host) {
	GetBucket.HandleView(host, ReadBucket)
	RefreshBucket.HandleView(host, refreshBucket)
	ListBuckets.Handle(host, serveIndexedView(listBuckets))
	GetBucketNames.HandleView(host, getBucketNames)
	ListBucketRecords.HandleView(host, listBucketRecords)
	GetCreationEpoch.HandleView(host, getCreationEpoch)
	SelectUnpublished.Handle(host, serveIndexedView(selectUnpublishedBuckets))
	handleUpdate(host, AdvanceCreationEpoch, incrementCreationEpoch)
	CreateBucket.Handle(host, ServeCreateBucket)
	handleUpdate(host, AdvanceDeletion, ApplyDeletionStep)
	BeginChange.Handle(host, serveChange)
	handleUpdate(host, EndChange, withSpaceCheck(recordChangeEnd))
	handleUpdate(host, BeginTransfer, withSpaceCheck(ApplyTransferRequest))
	GetBucketByID.Handle(host, serveIndexedView(getBucketByID))
	FindRunningBatch.HandleView(host, findRunningBatch)
}

// handleUpdate serves method with a transaction that applies once.
func handleUpdate[Request interface{ getLockKey() string }, Response any](
	host *tablet.Host,
	method tablet.Method[Request, Response],
	update func(*tablet.Transaction, Request) (Response, error),
) {
	method.Handle(
		host,
		func(ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request Request) (Response, error) {
			return tablet.Update(ctx, leader, id, request.getLockKey(), func(transaction *tablet.Transaction) (Response, error) {
				return update(transaction, request)
			})
		},
	)
}

// withSpaceCheck makes update fail if it enlarges a tablet that is low on space. The steps that free space lack this
// check.
func withSpaceCheck[Request, Response any](
	update func(*tablet.Transaction, Request) (Response, error),
) func(*tablet.Transaction, Request) (Response, error) {
	return func(transaction *tablet.Transaction, request Request) (Response, error) {
		response, err := update(transaction, request)
		if err == nil && transaction.CountAddedBytes() > 0 {
			err = transaction.CheckSpace()
		}
		return response, err
	}
}
