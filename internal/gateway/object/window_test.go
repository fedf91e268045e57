package object

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// listBoundaries returns the offsets in [0, length] that are within one byte of a block boundary or of length.
func listBoundaries(length int64) []int64 {
	offsets := []int64{length - 1, length}
	for offset := int64(0); offset <= length+1; offset += shard.BlockSize {
		offsets = append(offsets, offset-1, offset, offset+1)
	}
	slices.Sort(offsets)
	return slices.DeleteFunc(slices.Compact(offsets), func(offset int64) bool { return offset < 0 || offset > length })
}

// fillBuffers stands in for the storage nodes. chunks holds the row's used slots one after another.
func fillBuffers(t *testing.T, read *chunkRead, chunks []byte) {
	blocks := read.getBlocks()
	require.GreaterOrEqual(t, blocks.Start, read.Extent.Block)
	require.LessOrEqual(t, blocks.GetEnd(), read.Extent.Block+read.shape.ChunkBlocks)
	read.buffers = shard.AllocateBuffers(len(read.slots), blocks.Count)
	for index, slot := range read.slots {
		require.Less(t, slot, read.shape.UsedSlots)
		copy(read.buffers[index].GetPayload(), chunks[(int64(slot)*read.shape.ChunkBlocks+blocks.Start-read.Extent.Block)*shard.BlockSize:])
	}
}

func TestSliceReadsEqualByteModel(t *testing.T) {
	const dataSlots, maxBlockCount = 4, 12
	chunks := make([]byte, maxBlockCount*shard.BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(chunks)
	for _, length := range listBoundaries(maxBlockCount * shard.BlockSize)[1:] {
		piece, offsets := metadata.Piece{Extent: metadata.Extent{Block: 7, Length: length}}, listBoundaries(length)
		for index, start := range offsets {
			for _, end := range offsets[index+1:] {
				reads, remaining := divideSlice(rowSlice{piece, start, end}, dataSlots), chunks[start:end]
				require.LessOrEqual(t, len(reads), 3)
				for _, read := range reads {
					fillBuffers(t, read, chunks)
					for _, part := range read.appendParts(nil) {
						require.True(t, bytes.HasPrefix(remaining, part), "bytes [%d, %d) of a row of %d", start, end, length)
						remaining = remaining[len(part):]
					}
					shard.ReleaseBuffers(read.buffers...)
				}
				require.Zero(t, len(remaining), "bytes [%d, %d) of a row of %d", start, end, length)
			}
		}
	}
}

func TestOnlyTransientErrorsBecomeUnavailable(t *testing.T) {
	for _, err := range []error{context.DeadlineExceeded, context.Canceled, tablet.ErrUnknownOutcome.Errorf("late"), tablet.ErrLeadershipLost.Errorf("deposed")} {
		require.Equal(t, errkind.Unavailable, errkind.GetKind(classifyError(err)))
		require.ErrorIs(t, classifyError(err), err)
	}
	for _, err := range []error{nil, errkind.Corrupt.Errorf("lost"), errkind.NoSpace.Errorf("%w", context.Canceled)} {
		require.Equal(t, err, classifyError(err))
	}
}
