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

func newRowKey(id shard.VolumeID, block int64) []byte {
	return table.AppendInteger(newVolumeKey(id), block)
}

func getRowKey(extent Extent) []byte { return newRowKey(extent.Volume, extent.Block) }

// rowRecord is the entry of an extent in its volume's live or freed list.
type rowRecord struct {
	_           struct{} `cbor:",toarray"`
	ChunkBlocks int64
	UsedSlots   int
}

func newRowRecord(volume *Volume, extent Extent) rowRecord {
	shape := extent.GetShape(volume.Code.DataSlots)
	return rowRecord{ChunkBlocks: shape.ChunkBlocks, UsedSlots: shape.UsedSlots}
}

// registerExtent makes an extent live, provided that its volume is still open and its blocks are unused.
func registerExtent(transaction *tablet.Transaction, extent Extent, volumeCreatedAt time.Time) error {
	if extent.Length < 1 || extent.Block < 0 {
		return errkind.Invalid.Errorf("an extent needs a positive length and a non-negative block, got length %d at block %d", extent.Length, extent.Block)
	}
	volume, exists, err := volumeTable.Get(transaction, newVolumeKey(extent.Volume))
	if err != nil {
		return err
	}
	if !exists || volume.IsSealed {
		return shard.ErrSealed.Errorf("volume %s is sealed", extent.Volume)
	}
	row := newRowRecord(&volume, extent)
	if err := requireUnusedBlocks(transaction, &volume, volumeCreatedAt, shard.Range{Start: extent.Block, Count: row.ChunkBlocks}); err != nil {
		return err
	}
	liveTable.Put(transaction, getRowKey(extent), row)
	addUsage(transaction, extent, row, 1)
	return nil
}

func freeExtent(transaction *tablet.Transaction, extent Extent) error {
	rows := liveTable
	row, exists, err := rows.Get(transaction, getRowKey(extent))
	if err == nil && !exists {
		rows = lostTable
		row, exists, err = rows.Get(transaction, getRowKey(extent))
	}
	if err == nil && !exists {
		err = errkind.Corrupt.Errorf("the extent at block %d of volume %s is referenced but not live", extent.Block, extent.Volume)
	}
	rows.Delete(transaction, getRowKey(extent))
	freedTable.Put(transaction, getRowKey(extent), row)
	addUsage(transaction, extent, row, -1)
	return err
}

// IsExtentLive reports whether the extent has not been freed.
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
