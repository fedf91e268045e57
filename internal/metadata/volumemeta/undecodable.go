package volumemeta

import (
	"slices"

	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// MaxUndecodableRanges keeps Volume.UndecodableBlocks below 200 KiB.
const MaxUndecodableRanges = 1 << 14

// DecodeProgress says that the sources of SourceDigest cannot decode the undecodable blocks below NextBlock.
type DecodeProgress struct {
	SourceDigest uint64 `cbor:"1,keyasint"`
	NextBlock    int64  `cbor:"2,keyasint"`
}

// SetUndecodableBlocks stores blocks. If they have too many ranges, it includes the smallest gaps between them.
func (volume *Volume) SetUndecodableBlocks(blocks shard.Ranges) {
	if excessCount := len(blocks) - MaxUndecodableRanges; excessCount > 0 {
		gaps := shard.NewRanges(blocks[0].Start, blocks[len(blocks)-1].Start-blocks[0].Start).SubtractRanges(blocks)
		slices.SortStableFunc(gaps, func(a, b shard.Range) int { return int(a.Count - b.Count) })
		slices.SortFunc(gaps[:excessCount], func(a, b shard.Range) int { return int(a.Start - b.Start) })
		blocks = blocks.AddRanges(gaps[:excessCount])
	}
	volume.UndecodableBlocks, volume.HasHadUndecodableBlocks = blocks, volume.MayBeRewritten() || len(blocks) > 0
}

// MayBeRewritten reports whether a Decode step, possibly of an earlier leader, may write to the committed shards.
func (volume *Volume) MayBeRewritten() bool {
	return volume.HasHadUndecodableBlocks || len(volume.UndecodableBlocks) > 0
}

// HasUndecodableBlock reports whether a byte of extent lies in one of UndecodableBlocks.
func (volume *Volume) HasUndecodableBlock(extent shard.Extent) bool {
	if len(volume.UndecodableBlocks) == 0 {
		return false
	}
	chunkBlocks := extent.GetShape(volume.Code.DataSlots).ChunkBlocks
	blocks := shard.NewRanges(extent.Block, chunkBlocks)
	if extent.IsPacked() {
		// A member that reaches the end of a chunk continues at the start of the next one.
		firstBlock := extent.Offset / shard.BlockSize
		start, blockCount := extent.Block+firstBlock%chunkBlocks, shard.CountCoveringBlocks(
			extent.Offset+extent.Length,
		)-firstBlock
		blocks = blocks.IntersectRanges(
			shard.NewRanges(start-chunkBlocks, blockCount).AddRanges(shard.NewRanges(start, blockCount)),
		)
	}
	return len(blocks.IntersectRanges(volume.UndecodableBlocks)) > 0
}

// ListOverlappingRows returns the first block of each live row that has one of blocks.
func ListOverlappingRows(
	reader tablet.Reader,
	id shard.VolumeID,
	blocks shard.Ranges,
) (firstBlocks []int64, err error) {
	err = LiveTable.Scan(reader, table.Span{Prefix: NewVolumeKey(id)}, func(row table.Row[RowRecord]) (bool, error) {
		if rowBlocks := GetRowBlocks(row); len(shard.Ranges{rowBlocks}.IntersectRanges(blocks)) > 0 {
			firstBlocks = append(firstBlocks, rowBlocks.Start)
		}
		return true, nil
	})
	return firstBlocks, err
}

// QueueDamagedRows has the readable members of the packed rows at firstBlocks moved at once. It ignores other rows.
func QueueDamagedRows(transaction *tablet.Transaction, id shard.VolumeID, firstBlocks []int64) error {
	for _, block := range firstBlocks {
		previous, exists, err := MovedRowTable.Get(transaction, NewRowKey(id, block))
		if err != nil {
			return err
		}
		if next := previous; exists && !previous.IsDamaged {
			next.IsDamaged = true
			StoreMovedRow(transaction, shard.Extent{Volume: id, Block: block}, previous, next)
		}
	}
	return nil
}
