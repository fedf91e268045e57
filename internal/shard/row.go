package shard

// RowShape is the geometry of a row.
type RowShape struct {
	_ struct{} `cbor:",toarray"`
	// ChunkBlocks is the size of each chunk of the row.
	ChunkBlocks int64
	// UsedSlots is the number of data slots that are stored. The others are implicit zeros.
	UsedSlots int
}

// GetChunkSize returns the size of each chunk in bytes.
func (shape RowShape) GetChunkSize() int64 { return shape.ChunkBlocks * BlockSize }

// GetCapacity returns the size of all used data chunks in bytes.
func (shape RowShape) GetCapacity() int64 { return shape.GetChunkSize() * int64(shape.UsedSlots) }

// GetRowShape returns the geometry with the smallest chunks for a row of length bytes, for length > 0.
// Every row of records format 1 has it.
func GetRowShape(length int64, dataSlots int) RowShape {
	return newRowShape(length, divideRoundingUp(CountCoveringBlocks(length), int64(dataSlots)))
}

// GetStagedRowShape divides length > 0 bytes evenly among the fewest chunks of at most stagingChunkSize bytes.
// If that takes more than dataSlots chunks, the result is that of GetRowShape.
func GetStagedRowShape(length int64, dataSlots int, stagingChunkSize int64) RowShape {
	return GetRowShape(length, int(min(int64(dataSlots), divideRoundingUp(length, stagingChunkSize))))
}

func newRowShape(length, chunkBlocks int64) RowShape {
	return RowShape{ChunkBlocks: chunkBlocks, UsedSlots: int(divideRoundingUp(CountCoveringBlocks(length), chunkBlocks))}
}

// CountCoveringBlocks returns the number of blocks that length bytes occupy.
func CountCoveringBlocks(length int64) int64 { return divideRoundingUp(length, BlockSize) }

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }
