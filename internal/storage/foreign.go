package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
)

// ForeignBlocks are blocks of a data shard that pass their checksums, but do not hold the bytes of their extent.
type ForeignBlocks struct {
	Location Location
	Blocks   shard.Ranges
}

// FindForeignBlocks reads and verifies a whole extent, and compares it with each data shard among sources that is not down.
// The other sources have just decoded all blocks that it returns.
func (client *Client) FindForeignBlocks(ctx context.Context, extent shard.Extent, dataSlots int, sources []Location) (found []ForeignBlocks, err error) {
	request := ExtentRequest{
		Extent: extent, End: extent.Length, DataSlots: dataSlots, ReportCorrupt: func(shard.ID) {},
		Sources: slices.DeleteFunc(slices.Clone(sources), func(source Location) bool { return source.IsDown }),
	}
	data, err := client.ReadExtent(ctx, request)
	if err != nil {
		return nil, err
	}
	verified := slices.Concat(data.Parts...)
	data.ReleaseBuffers()
	for _, read := range divideRequest(request) {
		for _, source := range request.Sources {
			role := source.Shard.Role
			if !role.IsData() || !slices.Contains(read.Slots, int(role.Index)) {
				continue
			}
			blocks, err := client.compareBlocks(ctx, source, read, extent.Offset, verified)
			if err != nil && !errors.Is(err, errkind.Corrupt) {
				return nil, err
			}
			if len(blocks) > 0 {
				found = append(found, ForeignBlocks{source, blocks})
			}
		}
	}
	return found, nil
}

// compareBlocks returns the blocks of read in which source differs from verified, the bytes from rowOffset on of the row.
func (client *Client) compareBlocks(ctx context.Context, source Location, read DataRequest, rowOffset int64, verified []byte) (differing shard.Ranges, err error) {
	slot := int64(source.Shard.Role.Index)
	read.Sources, read.Slots = []Location{source}, []int{int(slot)}
	chunks, err := client.readSlots(ctx, read, verification{})
	if err != nil {
		return nil, err
	}
	defer shard.ReleaseBuffers(chunks...)
	for position, block := range (shard.Ranges{read.Blocks}).IterateBlocks {
		offset := (slot*read.Chunk.Count+block-read.Chunk.Start)*shard.BlockSize - rowOffset
		start, end := max(offset, 0), min(offset+shard.BlockSize, int64(len(verified)))
		if start < end && !bytes.Equal(verified[start:end], chunks[0].GetBlock(position)[start-offset:end-offset]) {
			differing = differing.AppendRange(shard.Range{Start: block, Count: 1})
		}
	}
	return differing, nil
}
