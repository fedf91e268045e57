package metadata

import (
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Extent locates consecutive bytes of an object within one row.
type Extent = shard.Extent

// RowAddress identifies a row.
type RowAddress struct {
	Volume shard.VolumeID
	Block  int64
}

// GetRowAddress returns the address of the extent's row.
func GetRowAddress(extent Extent) RowAddress { return RowAddress{extent.Volume, extent.Block} }

func newRowKey(id shard.VolumeID, block int64) []byte {
	return table.AppendInteger(newVolumeKey(id), block)
}

func getRowKey(extent Extent) []byte { return newRowKey(extent.Volume, extent.Block) }

// rowRecord is the entry of a row in its volume's live or freed list.
type rowRecord struct {
	_           struct{} `cbor:",toarray"`
	ChunkBlocks int64
	UsedSlots   int
}

func newRowRecord(volume *Volume, extent Extent) rowRecord {
	shape := extent.GetShape(volume.Code.DataSlots)
	return rowRecord{ChunkBlocks: shape.ChunkBlocks, UsedSlots: shape.UsedSlots}
}

// registerExtent stores extent at key, makes the row that a gateway has written live, and its extent a member.
func registerExtent(transaction *tablet.Transaction, key []byte, extent Extent, bucket BucketID, volumeCreatedAt time.Time) error {
	if extent.IsMoved() {
		return errkind.Invalid.Errorf("the extent of a body must start its row, got offset %d", extent.Offset)
	}
	volume, row, err := requireRegistrableRow(transaction, extent, volumeCreatedAt)
	if err != nil {
		return err
	}
	extentTable.Put(transaction, key, extent)
	putMember(transaction, extent, memberRecord{
		ExtentKey: key, Bucket: bucket, RegisteredSeconds: transaction.GetTime().Unix(), IsUnpacked: volume.Kind == StagingVolume,
	})
	putLiveRow(transaction, extent, row)
	addCounter(transaction, extent.Volume, logicalBytesIndex, extent.Length)
	return nil
}

// requireRegistrableRow checks that the volume of the extent's row is still open, and that its blocks are unused.
func requireRegistrableRow(transaction *tablet.Transaction, extent Extent, volumeCreatedAt time.Time) (volume Volume, row rowRecord, err error) {
	if extent.Length < 1 || extent.Block < 0 {
		return volume, row, errkind.Invalid.Errorf("an extent needs a positive length and a non-negative block, got length %d at block %d", extent.Length, extent.Block)
	}
	if extent.IsMoved() != extent.Volume.IsPacked() {
		return volume, row, errkind.Invalid.Errorf("packed volumes take all moved rows and no others, got an extent at offset %d of a row of volume %s", extent.Offset, extent.Volume)
	}
	volume, exists, err := volumeTable.Get(transaction, newVolumeKey(extent.Volume))
	if err != nil {
		return volume, row, err
	}
	if !exists || volume.IsSealed {
		return volume, row, shard.ErrSealed.Errorf("volume %s is sealed", extent.Volume)
	}
	row = newRowRecord(&volume, extent)
	return volume, row, requireUnusedBlocks(transaction, &volume, volumeCreatedAt, shard.Range{Start: extent.Block, Count: row.ChunkBlocks})
}

func putLiveRow(transaction *tablet.Transaction, extent Extent, row rowRecord) {
	liveTable.Put(transaction, getRowKey(extent), row)
	addCounter(transaction, extent.Volume, row.UsedSlots, row.ChunkBlocks)
}

// releaseExtent takes the extent at key, whose record the caller deletes, from its volume's counters and adds it to changes.
func releaseExtent(transaction *tablet.Transaction, changes rowChanges, key []byte, extent Extent) error {
	addCounter(transaction, extent.Volume, logicalBytesIndex, -extent.Length)
	if IsOldCopyKey(key) {
		addCounter(transaction, extent.Volume, oldCopyBytesIndex, -extent.Length)
		changes.subtractFromRow(extent, 0, 1)
		return nil
	}
	changes.subtractFromRow(extent, extent.Length, 1)
	_, err := deleteMember(transaction, extent)
	return err
}

// freeRow puts the extent's row on the freed list, from which it is punched.
func freeRow(transaction *tablet.Transaction, extent Extent) error {
	rows := liveTable
	row, exists, err := rows.Get(transaction, getRowKey(extent))
	if err == nil && !exists {
		rows = lostTable
		row, exists, err = rows.Get(transaction, getRowKey(extent))
	}
	if err != nil {
		return err
	}
	if !exists {
		return errkind.Corrupt.Errorf("the extent at block %d of volume %s is referenced but not live", extent.Block, extent.Volume)
	}
	rows.Delete(transaction, getRowKey(extent))
	freedTable.Put(transaction, getRowKey(extent), row)
	addCounter(transaction, extent.Volume, row.UsedSlots, -row.ChunkBlocks)
	return nil
}

// IsExtentLive reports whether the extent's row has not been freed. The extent itself may have been, or may have moved.
func IsExtentLive(reader tablet.Reader, extent Extent) (bool, error) {
	version, err := liveTable.GetVersion(reader, getRowKey(extent))
	return version != 0, err
}

// RowBatch is a prefix of a volume's live or freed list.
type RowBatch struct {
	Rows shard.RowSet
	// EndBlock follows the last row of the batch.
	EndBlock int64
	IsLast   bool
}

// ListLiveRows returns the live rows from startBlock on, as many as have at most maxBlocks per shard, but at least one.
func ListLiveRows(reader tablet.Reader, id shard.VolumeID, startBlock, maxBlocks int64) (RowBatch, error) {
	batch := RowBatch{Rows: shard.RowSet{}, EndBlock: startBlock, IsLast: true}
	span := table.Span{Prefix: newVolumeKey(id), Start: newRowKey(id, startBlock)}
	err := liveTable.Scan(reader, span, func(row table.Row[rowRecord]) (bool, error) {
		if batch.IsLast = len(batch.Rows) == 0 || row.Record.ChunkBlocks <= maxBlocks; batch.IsLast {
			blocks := getRowBlocks(row)
			batch.Rows[row.Record.UsedSlots] = batch.Rows[row.Record.UsedSlots].AppendRange(blocks)
			batch.EndBlock, maxBlocks = blocks.GetEnd(), maxBlocks-blocks.Count
		}
		return batch.IsLast, nil
	})
	return batch, err
}

// ListExpectedRanges returns, for each of shards, the blocks that it must hold.
func ListExpectedRanges(reader tablet.Reader, id shard.VolumeID, shards []Shard) ([]shard.Ranges, error) {
	expected := make([]shard.Ranges, len(shards))
	err := liveTable.Scan(reader, table.Span{Prefix: newVolumeKey(id)}, func(row table.Row[rowRecord]) (bool, error) {
		for index := range shards {
			if shards[index].Role.IsStored(row.Record.UsedSlots) {
				expected[index] = expected[index].AppendRange(getRowBlocks(row))
			}
		}
		return true, nil
	})
	return expected, err
}

// ListFreedRows returns the blocks of up to limit freed rows, one range per row.
func ListFreedRows(reader tablet.Reader, id shard.VolumeID, limit int) ([]shard.Range, error) {
	rows, err := freedTable.List(reader, table.Span{Prefix: newVolumeKey(id)}, limit)
	freed := make([]shard.Range, len(rows))
	for index, row := range rows {
		freed[index] = getRowBlocks(row)
	}
	return freed, err
}

// RemoveFreedRows takes rows that ListFreedRows returned off the freed list.
func RemoveFreedRows(transaction *tablet.Transaction, id shard.VolumeID, freed []shard.Range) {
	for _, blocks := range freed {
		freedTable.Delete(transaction, newRowKey(id, blocks.Start))
	}
}

func getRowBlocks(row table.Row[rowRecord]) shard.Range {
	return shard.Range{Start: table.GetFinalInteger(row.Key), Count: row.Record.ChunkBlocks}
}

// AppendLostRows appends the first block of each row that a restore has found to be undecodable.
func AppendLostRows(firstBlocks []int64, reader tablet.Reader, id shard.VolumeID) ([]int64, error) {
	err := lostTable.Scan(reader, table.Span{Prefix: newVolumeKey(id)}, func(row table.Row[rowRecord]) (bool, error) {
		firstBlocks = append(firstBlocks, getRowBlocks(row).Start)
		return true, nil
	})
	return firstBlocks, err
}
