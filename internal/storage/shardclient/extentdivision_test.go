package shardclient

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
)

// listBoundaries returns the offsets in [0, extent.Length] that are within one byte of a block boundary or of an end.
func listBoundaries(extent shard.Extent) []int64 {
	offsets := []int64{0, 1, extent.Length - 1, extent.Length}
	for offset := -extent.Offset; offset <= extent.Length+1; offset += shard.BlockSize {
		offsets = append(offsets, offset-1, offset, offset+1)
	}
	slices.Sort(offsets)
	return slices.DeleteFunc(
		slices.Compact(offsets),
		func(offset int64) bool { return offset < 0 || offset > extent.Length },
	)
}

func TestExtentReadsEqualByteModel(t *testing.T) {
	const dataSlots, maxBlockCount = 4, 12
	row := make([]byte, (maxBlockCount+dataSlots)*shard.BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(row)
	for _, length := range listBoundaries(shard.Extent{Length: maxBlockCount * shard.BlockSize})[1:] {
		for _, extent := range []shard.Extent{
			{},
			{Shape: shard.GetStagedRowShape(length, dataSlots, 5*shard.BlockSize)},
			{Shape: shard.GetRowShape(100+length, dataSlots), Offset: 100, Digest: shard.RowDigest{1}},
			{Shape: shard.RowShape{ChunkBlocks: 8, UsedSlots: 2}, Offset: 3*shard.BlockSize + 5},
		} {
			extent.Block, extent.Length = 7, length
			offsets := listBoundaries(extent)
			for index, start := range offsets {
				for _, end := range offsets[index+1:] {
					requireBytesOfRow(t, ExtentRequest{Extent: extent, Start: start, End: end, DataSlots: dataSlots}, row)
				}
			}
		}
	}
}

// requireBytesOfRow stands in for the storage nodes. row holds the used slots one after another.
func requireBytesOfRow(t *testing.T, request ExtentRequest, row []byte) {
	extent, shape := request.Extent, request.Extent.GetShape(request.DataSlots)
	var readCount atomic.Int64
	data, err := readChunkRanges(t.Context(), request, func(_ context.Context, read DataRequest) ([]shard.Buffer, error) {
		readCount.Add(1)
		assert.True(t, read.Blocks.Start >= extent.Block && read.Blocks.GetEnd() <= extent.Block+shape.ChunkBlocks)
		buffers := shard.AllocateBuffers(len(read.Slots), read.Blocks.Count)
		for index, slot := range read.Slots {
			assert.True(t, slot < shape.UsedSlots)
			copy(
				buffers[index].GetPayload(),
				row[(int64(slot)*shape.ChunkBlocks+read.Blocks.Start-extent.Block)*shard.BlockSize:],
			)
		}
		return buffers, nil
	})
	require.NoError(t, err)
	defer data.ReleaseBuffers()
	require.LessOrEqual(t, readCount.Load(), int64(3))
	require.True(
		t,
		bytes.Equal(row[extent.Offset:][request.Start:request.End], bytes.Join(data.Parts, nil)),
		"bytes [%d, %d) of %+v",
		request.Start,
		request.End,
		extent,
	)
}
