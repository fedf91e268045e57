package metadata

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

const (
	// A batch has up to maxBatchRecords and maxBatchBytes of each key table. Its requests wait while it moves. Only a
	// single key can exceed these limits.
	maxBatchRecords = 500
	maxBatchBytes   = 512 << 10
	// A chunk is the part of a batch that one transaction imports or deletes.
	maxChunkRecords = 2 * maxBatchRecords
	maxChunkBytes   = 2 * maxBatchBytes
)

// DeleteBatch is a method of object tablets. The source calls it once the destination owns the batch.
const DeleteBatch tablet.Method[BatchDeletion, Empty] = "metadata.DeleteBatch"

// BatchID names a batch. The numbers of a bucket's batches ascend, and a tablet is in one of them at a time.
type BatchID struct {
	Bucket bucketmeta.BucketID
	Number uint64
}

func (id BatchID) getLockKey() string { return MarkerRequest{Bucket: id.Bucket}.getLockKey() }

// isFinished reports whether the tablet has done its part in the batch, so that a late request for it has no effect.
func (id BatchID) isFinished(reader tablet.Reader) (bool, error) {
	lastNumber, _, err := lastBatchTable.Get(reader, id.Bucket[:])
	return id.Number <= lastNumber, err
}

// outgoingBatch is the source's record of the keys that it has excluded, and whose records it has not deleted yet.
type outgoingBatch struct {
	Number uint64          `cbor:"1,keyasint"`
	Region keyspace.Region `cbor:"2,keyasint"`
	// ConfigurationEpoch is that of the marker under which the last of the records can have been written.
	ConfigurationEpoch uint64 `cbor:"3,keyasint,omitempty"`
	// ImportState is that of the same marker.
	ImportState importState `cbor:"270,keyasint,omitempty"`
}

// BatchRequest asks a source for its next batch.
type BatchRequest struct {
	BatchID
	Remaining keyspace.Region
	// IsTail selects the keys from the last object of Remaining on, and not its first keys.
	IsTail bool
	// InitialSlots is the argument of marker.limitToSlots.
	InitialSlots keyspace.SlotSet
	// MaySkipKey permits a batch without keys, which begins at an oversized one.
	MaySkipKey bool `cbor:",omitempty"`
}

func (request BatchRequest) selectRegion(reader tablet.Reader) (region keyspace.Region, err error) {
	region = request.Remaining
	if request.IsTail {
		if region.Keys, err = selectTail(reader, request.Bucket, region.Keys); err != nil {
			return region, err
		}
	}
	region.Keys, err = selectLeadingKeys(reader, request.Bucket, region.Keys, maxBatchRecords)
	// A batch ends before the key at which it reaches its limits, unless that is its first.
	if err != nil || !request.MaySkipKey || region.Keys != keyspace.NewSingleKeyRange(region.Keys.Start) ||
		!region.Slots.HasKey(region.Keys.Start) {
		return region, err
	}
	isOversized, err := isKeyOversized(reader, request.Bucket, region.Keys.Start)
	if isOversized {
		region.Keys.End = region.Keys.Start
	}
	return region, err
}

// SendBatch gives up some of the remaining keys, and passes their records to send. A repetition passes the same.
func SendBatch(
	ctx context.Context, leader *tablet.Leader, request BatchRequest, send func(Chunk) error,
) (bucketmeta.SentBatch, error) {
	// The selection is no condition of the transaction, which writes to these keys could otherwise starve.
	region, err := tablet.ViewUnconfirmed(leader, request.selectRegion)
	if err != nil {
		return bucketmeta.SentBatch{}, err
	}
	id := request.BatchID
	exclude := func(transaction *tablet.Transaction) (outgoingBatch, error) {
		return excludeBatch(transaction, request, region)
	}
	batch, err := tablet.Update(ctx, leader, tablet.RequestID{}, id.getLockKey(), exclude)
	if err != nil {
		return bucketmeta.SentBatch{}, err
	}
	sent := bucketmeta.SentBatch{Region: batch.Region}
	if batch.Region.IsEmpty() {
		return sent, nil
	}
	chunk := Chunk{
		BatchID: id, Region: batch.Region, ConfigurationEpoch: batch.ConfigurationEpoch, ImportState: batch.ImportState,
	}
	for cursor := []byte(nil); !chunk.IsLast; {
		// The records no longer change, so this read needs no confirmation.
		chunk.Records, err = tablet.ViewUnconfirmed(leader, func(reader tablet.Reader) (records []tablet.Record, err error) {
			records, chunk.IsLast, err = readChunk(reader, id.Bucket, batch.Region, cursor)
			return records, err
		})
		if err != nil {
			return sent, err
		}
		for index, record := range chunk.Records {
			cursor = record.Key
			if chunk.Records[index], err = rehomeRecord(record, leader.GetID()); err != nil {
				return sent, err
			}
		}
		if err := send(chunk); err != nil {
			return sent, err
		}
		sent.RecordCount += int64(len(chunk.Records))
	}
	return sent, nil
}

func excludeBatch(
	transaction *tablet.Transaction,
	request BatchRequest,
	region keyspace.Region,
) (outgoingBatch, error) {
	id := request.BatchID
	batch, isOpen, err := outgoingTable.Get(transaction, id.Bucket[:])
	if err != nil || isOpen && batch.Number == id.Number {
		return batch, err
	}
	isFinished, err := id.isFinished(transaction)
	if err != nil {
		return batch, err
	}
	bucket, exists, err := markerTable.Get(transaction, id.Bucket[:])
	if err != nil {
		return batch, err
	}
	if err := bucket.limitToSlots(transaction, id.Bucket, request.InitialSlots); err != nil {
		return batch, err
	}
	ownedKeys, isOwned := bucket.selectOwnedKeys(region)
	if isFinished || isOpen || !exists || !isOwned || ownedKeys != region.Keys {
		return batch, errkind.Conflict.Errorf("batch %d is obsolete, or the tablet lacks its keys %s", id.Number, region.Keys)
	}
	batch = outgoingBatch{
		Number: id.Number, Region: region, ConfigurationEpoch: bucket.ConfigurationEpoch, ImportState: bucket.ImportState,
	}
	outgoingTable.Put(transaction, id.Bucket[:], batch)
	storeOwnership(transaction, id.Bucket, bucket, region, false)
	return batch, prepareExport(transaction, id.Bucket, region)
}

// selectLeadingKeys returns the first of keys, up to where a key table has more than recordLimit records or
// maxBatchBytes. recordLimit must be positive. The result is not empty.
func selectLeadingKeys(
	reader tablet.Reader,
	bucket bucketmeta.BucketID,
	keys keyspace.KeyRange,
	recordLimit int,
) (keyspace.KeyRange, error) {
	for _, prefix := range keyTables {
		recordCount, byteCount := 0, 0
		var previous []byte
		err := scanKeyTable(reader, prefix, bucket, keys, nil, func(record tablet.Record) bool {
			if recordCount < recordLimit && byteCount < maxBatchBytes {
				recordCount++
				byteCount += len(record.Key) + len(record.Value)
				previous = append(previous[:0], record.Key...)
				return true
			}
			keys.End = shortenBoundary(parseObjectKey(previous[1:]), parseObjectKey(record.Key[1:]))
			if keys.End == keys.Start {
				keys.End += "\x00"
			}
			return false
		})
		if err != nil {
			return keys, err
		}
	}
	return keys, nil
}

// shortenBoundary returns the shortest prefix of next that is greater than previous, or next if the two are equal.
// Directories and markers store boundaries, and a key can have 1,024 bytes.
func shortenBoundary(previous, next string) string {
	for length := range len(next) {
		if next[:length] > previous {
			return next[:length]
		}
	}
	return next
}

// scanKeyTable visits the records of keys whose tablet key is greater than cursor. Each is valid during its visit.
func scanKeyTable(
	reader tablet.Reader, prefix byte, bucket bucketmeta.BucketID, keys keyspace.KeyRange, cursor []byte,
	visit func(tablet.Record) (more bool),
) error {
	start, end := encodeBounds(keys, bucket)
	start, end = table.Table[Empty](prefix).NewKey(start), table.Table[Empty](prefix).NewKey(end)
	if bytes.Compare(cursor, start) >= 0 {
		start = append(bytes.Clone(cursor), 0)
	}
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	return reader.Scan(start, end, func(key, value []byte, _ uint64) (bool, error) {
		return visit(tablet.Record{Key: key, Value: value}), nil
	})
}

// readChunk returns the next records of region after cursor, in the order of their tablet keys.
func readChunk(
	reader tablet.Reader, bucket bucketmeta.BucketID, region keyspace.Region, cursor []byte,
) (records []tablet.Record, isLast bool, err error) {
	byteCount := 0
	isLast = true
	for _, prefix := range keyTables {
		err := scanKeyTable(reader, prefix, bucket, region.Keys, cursor, func(record tablet.Record) bool {
			if !region.Slots.HasKey(parseObjectKey(record.Key[1:])) {
				return true
			}
			isLast = len(records) < maxChunkRecords && byteCount < maxChunkBytes
			if isLast {
				records = append(records, tablet.Record{Key: bytes.Clone(record.Key), Value: bytes.Clone(record.Value)})
				byteCount += len(record.Key) + len(record.Value)
			}
			return isLast
		})
		if err != nil || !isLast {
			return records, false, err
		}
	}
	return records, true, nil
}

// BatchDeletion deletes the source's copies of a batch.
type BatchDeletion struct {
	BatchID
	// IsLeaving means that the source owns no further key, and is the destination of no transfer.
	IsLeaving bool
}

// deletedChunk holds the next copies of the outgoing batch whose record had batchVersion. They are read outside of the
// transaction that deletes them, which writes to the other slots of their range could otherwise starve.
type deletedChunk struct {
	batchVersion uint64
	records      []tablet.Record
	isLast       bool
}

func serveDeleteBatch(
	ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, request BatchDeletion,
) (Empty, error) {
	for {
		chunk, err := tablet.ViewUnconfirmed(leader, request.readNextChunk)
		if err != nil {
			return Empty{}, err
		}
		deleteNext := func(transaction *tablet.Transaction) (bool, error) { return request.deleteChunk(transaction, chunk) }
		isDone, err := tablet.Update(ctx, leader, tablet.RequestID{}, request.getLockKey(), deleteNext)
		if err != nil || isDone {
			return Empty{}, err
		}
	}
}

func (request BatchDeletion) readNextChunk(reader tablet.Reader) (chunk deletedChunk, err error) {
	batch, isOpen, err := outgoingTable.Get(reader, request.Bucket[:])
	if !isOpen || batch.Number != request.Number {
		return chunk, err
	}
	if chunk.batchVersion, err = outgoingTable.GetVersion(reader, request.Bucket[:]); err != nil {
		return chunk, err
	}
	chunk.records, chunk.isLast, err = readChunk(reader, request.Bucket, batch.Region, nil)
	return chunk, err
}

// deleteChunk frees no content, because the destination references it now.
func (request BatchDeletion) deleteChunk(transaction *tablet.Transaction, chunk deletedChunk) (isDone bool, err error) {
	id := request.Bucket
	batch, isOpen, err := outgoingTable.Get(transaction, id[:])
	if !isOpen || batch.Number != request.Number {
		return true, err
	}
	if version, err := outgoingTable.GetVersion(transaction, id[:]); err != nil || version != chunk.batchVersion {
		return false, err
	}
	for _, record := range chunk.records {
		transaction.Delete(record.Key)
	}
	if chunk.isLast {
		outgoingTable.Delete(transaction, id[:])
		lastBatchTable.Put(transaction, id[:], request.Number)
	} else {
		outgoingTable.Put(transaction, id[:], batch)
	}
	if chunk.isLast && request.IsLeaving {
		err = removeUnusedRules(transaction, id)
	}
	return chunk.isLast, cmp.Or(err, countTransferredRecords(transaction, id, chunk.records, -1))
}

// removeUnusedRules leaves a former owner only its marker and its last batch number. prepareMarker undoes it.
func removeUnusedRules(transaction *tablet.Transaction, id bucketmeta.BucketID) error {
	bucket, _, err := markerTable.Get(transaction, id[:])
	if bucket.HasLifecycle && bucket.Excluded == keyspace.AllKeys {
		bucket.HasLifecycle = false
		markerTable.Put(transaction, id[:], bucket)
		removeLifecycle(transaction, id)
	}
	return err
}

// countTransferredRecords takes a factor of 1 for inserted records, and -1 for deleted ones.
func countTransferredRecords(
	transaction *tablet.Transaction, bucket bucketmeta.BucketID, records []tablet.Record, factor int64,
) error {
	var change BucketUsage
	for _, record := range records {
		for _, versions := range []table.Table[Object]{objectTable, historyTable} {
			row, isVersion, err := versions.ParseRecord(record)
			if err != nil {
				return err
			}
			if isVersion {
				change.countVersion(row.Record, factor)
			}
		}
	}
	addTransferredUsage(transaction, bucket, change)
	return nil
}

// NewBatchRequest takes a transfer that is SendingBatch.
func NewBatchRequest(state bucketmeta.TransferState) BatchRequest {
	directory, transfer := state.Bucket.Directory, state.Transfer
	return BatchRequest{
		BatchID: BatchID{state.Bucket.ID, transfer.BatchNumber},
		Remaining: directory.FindFirstRegion(
			transfer.Region,
			transfer.Source,
		),
		IsTail:       transfer.Reason == bucketmeta.TailSplit,
		InitialSlots: directory.Ranges[0].GetSlots(transfer.Source),
	}
}

// NewBatchDeletion takes a transfer that is DeletingBatch. A transfer to its source that begins later prepares the
// marker only after this batch, so no owner of a key lacks the lifecycle rules.
func NewBatchDeletion(state bucketmeta.TransferState) BatchDeletion {
	directory, source := state.Bucket.Directory, state.Transfer.Source
	isOwner := len(directory.ListRegions(source)) > 0
	isDestination := slices.ContainsFunc(
		directory.Transfers, func(other bucketmeta.Transfer) bool { return other.Destination == source })
	return BatchDeletion{BatchID{state.Bucket.ID, state.Transfer.BatchNumber}, !isOwner && !isDestination}
}
