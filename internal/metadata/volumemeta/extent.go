package volumemeta

import (
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// RowAddress identifies a row.
type RowAddress struct {
	Volume shard.VolumeID
	Block  int64
}

// GetRowAddress returns the address of the extent's row.
func GetRowAddress(extent shard.Extent) RowAddress { return RowAddress{extent.Volume, extent.Block} }

// NewRowKey returns the key of the row that starts at block.
func NewRowKey(id shard.VolumeID, block int64) []byte {
	return table.AppendInteger(NewVolumeKey(id), block)
}

// GetRowKey returns the key of the extent's row.
func GetRowKey(extent shard.Extent) []byte { return NewRowKey(extent.Volume, extent.Block) }

// RowRecord is the entry of a row in its volume's live or freed list.
type RowRecord struct {
	_           struct{} `cbor:",toarray"`
	ChunkBlocks int64
	UsedSlots   int
}

// NewRowRecord describes the extent's row.
func NewRowRecord(volume *Volume, extent shard.Extent) RowRecord {
	shape := extent.GetShape(volume.Code.DataSlots)
	return RowRecord{ChunkBlocks: shape.ChunkBlocks, UsedSlots: shape.UsedSlots}
}

// RegisterExtent stores extent at key, makes the row that a gateway has written live, and its extent a member.
func RegisterExtent(
	transaction *tablet.Transaction,
	key []byte,
	extent shard.Extent,
	bucket bucketmeta.BucketID,
	volumeCreatedAt time.Time,
) error {
	if extent.IsMoved() {
		return errkind.Invalid.Errorf("the extent of a body must start its row, got offset %d", extent.Offset)
	}
	volume, row, err := requireRegistrableRow(transaction, extent, volumeCreatedAt)
	if err != nil {
		return err
	}
	ExtentTable.Put(transaction, key, extent)
	putMember(transaction, extent, MemberRecord{
		ExtentKey:         key,
		Bucket:            bucket,
		RegisteredSeconds: transaction.GetTime().Unix(),
		IsUnpacked:        volume.Kind == StagingVolume,
	})
	putLiveRow(transaction, extent, row)
	AddCounter(transaction, extent.Volume, LogicalBytesIndex, extent.Length)
	return nil
}

// requireRegistrableRow checks that the volume of the extent's row is still open, and that its blocks are unused.
func requireRegistrableRow(
	transaction *tablet.Transaction,
	extent shard.Extent,
	volumeCreatedAt time.Time,
) (volume Volume, row RowRecord, err error) {
	if extent.Length < 1 || extent.Block < 0 {
		return volume, row, errkind.Invalid.Errorf(
			"an extent needs a positive length and a non-negative block, got length %d at block %d",
			extent.Length,
			extent.Block,
		)
	}
	if extent.IsMoved() != extent.Volume.IsPacked() {
		return volume, row, errkind.Invalid.Errorf(
			"packed volumes take all moved rows and no others, got an extent at offset %d of a row of volume %s",
			extent.Offset,
			extent.Volume,
		)
	}
	volume, exists, err := VolumeTable.Get(transaction, NewVolumeKey(extent.Volume))
	if err != nil {
		return volume, row, err
	}
	if !exists || volume.IsSealed {
		return volume, row, shard.ErrSealed.Errorf("volume %s is sealed", extent.Volume)
	}
	row = NewRowRecord(&volume, extent)
	return volume, row, requireUnusedBlocks(
		transaction,
		&volume,
		volumeCreatedAt,
		shard.Range{Start: extent.Block, Count: row.ChunkBlocks},
	)
}

func putLiveRow(transaction *tablet.Transaction, extent shard.Extent, row RowRecord) {
	LiveTable.Put(transaction, GetRowKey(extent), row)
	AddCounter(transaction, extent.Volume, row.UsedSlots, row.ChunkBlocks)
}

// ReleaseExtent takes the extent at key, whose record the caller deletes, from its volume's counters and adds it to
// changes.
func ReleaseExtent(transaction *tablet.Transaction, changes RowChanges, key []byte, extent shard.Extent) error {
	AddCounter(transaction, extent.Volume, LogicalBytesIndex, -extent.Length)
	if IsOldCopyKey(key) {
		AddCounter(transaction, extent.Volume, oldCopyBytesIndex, -extent.Length)
		changes.subtractFromRow(extent, 0, 1)
		return nil
	}
	changes.subtractFromRow(extent, extent.Length, 1)
	_, err := deleteMember(transaction, extent)
	return err
}

// freeRow puts the extent's row on the freed list, from which it is punched.
func freeRow(transaction *tablet.Transaction, extent shard.Extent) error {
	rows := LiveTable
	row, exists, err := rows.Get(transaction, GetRowKey(extent))
	if err == nil && !exists {
		rows = LostTable
		row, exists, err = rows.Get(transaction, GetRowKey(extent))
	}
	if err != nil {
		return err
	}
	if !exists {
		return errkind.Corrupt.Errorf(
			"the extent at block %d of volume %s is referenced but not live",
			extent.Block,
			extent.Volume,
		)
	}
	rows.Delete(transaction, GetRowKey(extent))
	FreedTable.Put(transaction, GetRowKey(extent), row)
	AddCounter(transaction, extent.Volume, row.UsedSlots, -row.ChunkBlocks)
	return nil
}

// IsExtentLive reports whether the extent's row has not been freed. The extent itself may have been, or may have moved.
func IsExtentLive(reader tablet.Reader, extent shard.Extent) (bool, error) {
	version, err := LiveTable.GetVersion(reader, GetRowKey(extent))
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
	span := table.Span{Prefix: NewVolumeKey(id), Start: NewRowKey(id, startBlock)}
	err := LiveTable.Scan(reader, span, func(row table.Row[RowRecord]) (bool, error) {
		batch.IsLast = len(batch.Rows) == 0 || row.Record.ChunkBlocks <= maxBlocks
		if batch.IsLast {
			blocks := GetRowBlocks(row)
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
	err := LiveTable.Scan(reader, table.Span{Prefix: NewVolumeKey(id)}, func(row table.Row[RowRecord]) (bool, error) {
		for index := range shards {
			if shards[index].Role.IsStored(row.Record.UsedSlots) {
				expected[index] = expected[index].AppendRange(GetRowBlocks(row))
			}
		}
		return true, nil
	})
	return expected, err
}

// ListFreedRows returns the blocks of up to limit freed rows, one range per row.
func ListFreedRows(reader tablet.Reader, id shard.VolumeID, limit int) ([]shard.Range, error) {
	rows, err := FreedTable.List(reader, table.Span{Prefix: NewVolumeKey(id)}, limit)
	freed := make([]shard.Range, len(rows))
	for index, row := range rows {
		freed[index] = GetRowBlocks(row)
	}
	return freed, err
}

// RemoveFreedRows takes rows that ListFreedRows returned off the freed list.
func RemoveFreedRows(transaction *tablet.Transaction, id shard.VolumeID, freed []shard.Range) {
	for _, blocks := range freed {
		FreedTable.Delete(transaction, NewRowKey(id, blocks.Start))
	}
}

// GetRowBlocks takes an entry of the live, freed or lost list.
func GetRowBlocks(row table.Row[RowRecord]) shard.Range {
	return shard.Range{Start: table.GetFinalInteger(row.Key), Count: row.Record.ChunkBlocks}
}

// AppendLostRows appends the first block of each row that a restore has found to be undecodable.
func AppendLostRows(firstBlocks []int64, reader tablet.Reader, id shard.VolumeID) ([]int64, error) {
	err := LostTable.Scan(reader, table.Span{Prefix: NewVolumeKey(id)}, func(row table.Row[RowRecord]) (bool, error) {
		firstBlocks = append(firstBlocks, GetRowBlocks(row).Start)
		return true, nil
	})
	return firstBlocks, err
}
