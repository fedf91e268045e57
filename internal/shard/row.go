package shard

// RowShape is the geometry of a row, which follows from its length alone.
type RowShape struct {
	// ChunkBlocks is the size of each chunk of the row.
	ChunkBlocks int64
	// UsedSlots is the number of data slots that are stored. The others are implicit zeros.
	UsedSlots int
}

// GetRowShape returns the geometry of a row of length bytes, for length > 0.
func GetRowShape(length int64, dataSlots int) RowShape {
	blockCount := CountCoveringBlocks(length)
	chunkBlocks := divideRoundingUp(blockCount, int64(dataSlots))
	return RowShape{ChunkBlocks: chunkBlocks, UsedSlots: int(divideRoundingUp(blockCount, chunkBlocks))}
}

// CountCoveringBlocks returns the number of blocks that length bytes occupy.
func CountCoveringBlocks(length int64) int64 { return divideRoundingUp(length, BlockSize) }

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }
