package metadata

import (
	"bytes"
	"context"

	"restripe/internal/base/errkind"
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
const DeleteBatch tablet.Method[BatchID, Empty] = "metadata.DeleteBatch"

// BatchID names a batch. The numbers of a bucket's batches ascend, and only one is open at a time.
type BatchID struct {
	Bucket BucketID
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
	Number uint64   `cbor:"1,keyasint"`
	Keys   KeyRange `cbor:"2,keyasint"`
	// ConfigurationEpoch is that of the marker under which the last of the records can have been written.
	ConfigurationEpoch uint64 `cbor:"3,keyasint,omitempty"`
}

// SentBatch describes a batch that its destination owns.
type SentBatch struct {
	Keys        KeyRange
	RecordCount int64
}

// SendBatch gives up the first of the remaining keys, and passes their records to send. A repetition passes the same.
func SendBatch(
	ctx context.Context, leader *tablet.Leader, id BatchID, remaining KeyRange, send func(Chunk) error,
) (SentBatch, error) {
	// The selection is no condition of the transaction, which writes to these keys could otherwise starve.
	keys, err := tablet.ViewUnconfirmed(leader, func(reader tablet.Reader) (KeyRange, error) {
		return selectLeadingKeys(reader, id.Bucket, remaining, maxBatchRecords)
	})
	if err != nil {
		return SentBatch{}, err
	}
	exclude := func(transaction *tablet.Transaction) (outgoingBatch, error) {
		return excludeBatch(transaction, id, keys)
	}
	batch, err := tablet.Update(ctx, leader, tablet.RequestID{}, id.getLockKey(), exclude)
	if err != nil {
		return SentBatch{}, err
	}
	sent := SentBatch{Keys: batch.Keys}
	chunk := Chunk{BatchID: id, Keys: batch.Keys, ConfigurationEpoch: batch.ConfigurationEpoch}
	for cursor := []byte(nil); !chunk.IsLast; {
		// The records no longer change, so this read needs no confirmation.
		chunk.Records, err = tablet.ViewUnconfirmed(leader, func(reader tablet.Reader) (records []tablet.Record, err error) {
			records, chunk.IsLast, err = readChunk(reader, id.Bucket, batch.Keys, cursor)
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

func excludeBatch(transaction *tablet.Transaction, id BatchID, keys KeyRange) (outgoingBatch, error) {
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
	if isFinished || isOpen || !exists || !bucket.ownsKeys(keys) {
		return batch, errkind.Conflict.Errorf("batch %d is obsolete, or the tablet lacks its keys %s", id.Number, keys)
	}
	batch = outgoingBatch{Number: id.Number, Keys: keys, ConfigurationEpoch: bucket.ConfigurationEpoch}
	outgoingTable.Put(transaction, id.Bucket[:], batch)
	storeOwnership(transaction, id.Bucket, bucket, keys, false)
	start, end := keys.encodeBounds(id.Bucket)
	return batch, prepareExport(transaction, start, end)
}

// selectLeadingKeys returns the first of keys, up to where a key table has more than recordLimit records or
// maxBatchBytes. recordLimit must be positive. The result is not empty.
func selectLeadingKeys(reader tablet.Reader, bucket BucketID, keys KeyRange, recordLimit int) (KeyRange, error) {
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
	reader tablet.Reader, prefix byte, bucket BucketID, keys KeyRange, cursor []byte,
	visit func(tablet.Record) (more bool),
) error {
	start, end := keys.encodeBounds(bucket)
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

// readChunk returns the next records of keys after cursor, in the order of their tablet keys.
func readChunk(
	reader tablet.Reader, bucket BucketID, keys KeyRange, cursor []byte,
) (records []tablet.Record, isLast bool, err error) {
	byteCount := 0
	isLast = true
	for _, prefix := range keyTables {
		err := scanKeyTable(reader, prefix, bucket, keys, cursor, func(record tablet.Record) bool {
			if isLast = len(records) < maxChunkRecords && byteCount < maxChunkBytes; isLast {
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

func serveDeleteBatch(ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, id BatchID) (Empty, error) {
	deleteNext := func(transaction *tablet.Transaction) (bool, error) { return deleteChunk(transaction, id) }
	for {
		if isLast, err := tablet.Update(ctx, leader, tablet.RequestID{}, id.getLockKey(), deleteNext); err != nil || isLast {
			return Empty{}, err
		}
	}
}

// deleteChunk frees no content, because the destination references it now.
func deleteChunk(transaction *tablet.Transaction, id BatchID) (isLast bool, err error) {
	batch, isOpen, err := outgoingTable.Get(transaction, id.Bucket[:])
	if !isOpen || batch.Number != id.Number {
		return true, err
	}
	records, isLast, err := readChunk(transaction, id.Bucket, batch.Keys, nil)
	if err != nil {
		return false, err
	}
	for _, record := range records {
		transaction.Delete(record.Key)
	}
	if isLast {
		outgoingTable.Delete(transaction, id.Bucket[:])
		lastBatchTable.Put(transaction, id.Bucket[:], id.Number)
	}
	return isLast, countTransferredRecords(transaction, id.Bucket, records, -1)
}

// countTransferredRecords takes a factor of 1 for inserted records, and -1 for deleted ones.
func countTransferredRecords(
	transaction *tablet.Transaction, bucket BucketID, records []tablet.Record, factor int64,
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
