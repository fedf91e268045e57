package pack

import (
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
)

// StoredRow is a moved row that no metadata describes.
type StoredRow struct {
	// Sources are shards of its volume.
	Sources []storage.Location
	Block   int64
	Shape   shard.RowShape
}

// ReadPrefix returns at least the first byteCount bytes of the row, verified by their tags, and decoded where
// necessary. The digest is that of the row if byteCount is its capacity.
func (row StoredRow) ReadPrefix(
	ctx context.Context,
	client *shardclient.Client,
	byteCount int64,
) (data []byte, digest shard.RowDigest, err error) {
	if row.Shape.ChunkBlocks > maxChunkBlocks {
		return nil, nil, errkind.Corrupt.Errorf(
			"the row at block %d has chunks of %d blocks, and the maximum is %d",
			row.Block,
			row.Shape.ChunkBlocks,
			maxChunkBlocks,
		)
	}
	request := shardclient.DataRequest{
		Sources: row.Sources, UsedSlots: row.Shape.UsedSlots, ReportCorrupt: func(shard.ID) {},
		Blocks: shard.Range{Start: row.Block, Count: min(row.Shape.ChunkBlocks, shard.CountCoveringBlocks(byteCount))},
	}
	for slot := 0; int64(slot)*row.Shape.GetChunkSize() < byteCount; slot++ {
		request.Slots = append(request.Slots, slot)
	}
	chunks, err := client.ReadData(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	defer shard.ReleaseBuffers(chunks...)
	data = make([]byte, 0, int64(len(chunks))*request.Blocks.Count*shard.BlockSize)
	for _, chunk := range chunks {
		data = append(data, chunk.GetPayload()...)
	}
	return data, shard.ComputeRowDigest(chunks), nil
}

// MatchesBytes reports whether data can be the bytes of the member, without a read of its row. An extent of records
// format 1 has no digest, so only its length is compared.
func (member Member) MatchesBytes(data []byte, dataSlots int) bool {
	extent := member.Extent
	switch {
	case int64(len(data)) != extent.Length:
		return false
	case extent.IsPacked():
		return shard.ComputeMemberChecksum(data) == extent.Checksum
	case len(extent.Digest) == 0:
		return true
	}
	parts := [][]byte{data}
	if extent.IsMoved() {
		// The digest covers the row's index too, which follows from its only member.
		entry := shard.Member{
			Key:      member.Key,
			Offset:   extent.Offset,
			Length:   extent.Length,
			Checksum: shard.ComputeMemberChecksum(data),
		}
		parts = [][]byte{
			shard.RowIndex{Shape: extent.Shape, Members: []shard.Member{entry}}.Encode(extent.Volume, extent.Block),
			data,
		}
	}
	chunks := fillChunks(extent.GetShape(dataSlots), parts)
	defer shard.ReleaseBuffers(chunks...)
	return extent.Digest.MatchesPayloads(chunks)
}
