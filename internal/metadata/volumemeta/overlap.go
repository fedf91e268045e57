package volumemeta

import (
	"time"

	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// MaxChunkSize is the largest chunk size that the settings allow.
const MaxChunkSize = 4 << 20

// MaxChunkBlocks is MaxChunkSize in blocks.
const MaxChunkBlocks = MaxChunkSize / shard.BlockSize

// requireUnusedBlocks returns shard.ErrReused unless the volume has issued blocks, and lists no row that overlaps them.
// volumeCreatedAt is from the record that the writer used. It tells apart two volumes with the same ID, which may be on
// different nodes.
//
// The cursor and the preceding rows change with every reservation and commit, so they are read without a condition.
// That is safe for the cursor, which only advances. Of the rows that commit concurrently, the condition covers those
// that start within blocks, and the range check those that start before blocks and reach into them.
func requireUnusedBlocks(
	transaction *tablet.Transaction,
	volume *Volume,
	volumeCreatedAt time.Time,
	blocks shard.Range,
) error {
	if !volume.CreatedAt.Equal(volumeCreatedAt) {
		return shard.ErrReused.Errorf(
			"volume %s was created at %s, and the row was written to a volume of that ID from %s",
			volume.ID,
			volume.CreatedAt,
			volumeCreatedAt,
		)
	}
	isUnused := func(reader tablet.Reader) bool { return checkEarlierUse(reader, volume.ID, blocks) == nil }
	transaction.SetRangeCheck(NewRowKey(volume.ID, blocks.Start), NewRowKey(volume.ID, blocks.GetEnd()), isUnused)
	if !isUnused(transaction.GetUnconditionalReader()) {
		// The snapshot may be stale, so a refusal needs its conditions.
		if err := checkEarlierUse(transaction, volume.ID, blocks); err != nil {
			return err
		}
	}
	_, err := CheckRows(transaction, LiveTable, volume.ID, blocks.Start, blocks.GetEnd(), blocks)
	return err
}

// checkEarlierUse checks the cursor, the freed rows, and the live row that precedes blocks.
func checkEarlierUse(reader tablet.Reader, id shard.VolumeID, blocks shard.Range) error {
	allocation, err := GetAllocation(reader, id)
	if err != nil {
		return err
	}
	if blocks.Count > allocation.NextBlock-blocks.Start {
		return shard.ErrReused.Errorf(
			"the row of %d blocks at block %d lies beyond the cursor %d of volume %s",
			blocks.Count,
			blocks.Start,
			allocation.NextBlock,
			id,
		)
	}
	// A scan runs only forwards, so the search widens until it meets a row. Rows are disjoint, so no earlier one can
	// reach blocks.
	firstBlock := blocks.Start
	for distance, hasRow := int64(4), false; !hasRow && distance <= MaxChunkBlocks && firstBlock > 0; distance *= 16 {
		endBlock := firstBlock
		firstBlock = max(0, blocks.Start-distance)
		if hasRow, err = CheckRows(reader, LiveTable, id, firstBlock, endBlock, blocks); err != nil {
			return err
		}
	}
	_, err = CheckRows(reader, FreedTable, id, firstBlock, blocks.GetEnd(), blocks)
	return err
}

// CheckRows returns shard.ErrReused if a row that starts in [firstBlock, endBlock) overlaps blocks, and reports whether
// any starts there.
func CheckRows(
	reader tablet.Reader,
	rows table.Table[RowRecord],
	id shard.VolumeID,
	firstBlock, endBlock int64,
	blocks shard.Range,
) (hasRow bool, err error) {
	checkRow := func(row table.Row[RowRecord]) (bool, error) {
		hasRow = true
		if listed := GetRowBlocks(row); listed.GetEnd() > blocks.Start {
			return false, shard.ErrReused.Errorf(
				"the row of %d blocks at block %d overlaps the row of %d blocks at block %d of volume %s",
				blocks.Count,
				blocks.Start,
				listed.Count,
				listed.Start,
				id,
			)
		}
		return true, nil
	}
	firstKey := NewRowKey(id, firstBlock)
	if endBlock-firstBlock != 1 {
		err = rows.ScanRange(reader, firstKey, NewRowKey(id, endBlock), checkRow)
		return hasRow, err
	}
	// The range has one possible key. A condition on it costs a replica nothing, since it reads that key anyway before
	// it writes the row.
	record, exists, err := rows.Get(reader, firstKey)
	if exists {
		_, err = checkRow(table.Row[RowRecord]{Key: firstKey, Record: record})
	}
	return hasRow, err
}
