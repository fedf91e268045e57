package shardclient

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// RewriteRow has builder read the row of extent as a client does, and write it to all of targets. That read needs
// only the digest in extent, so it also succeeds for blocks that have lost their checksums, which no build can verify.
func (client *Client) RewriteRow(
	ctx context.Context,
	builder topology.Peer,
	extent shard.Extent,
	dataSlots int,
	sources, targets []storage.Location,
) (isReadable bool, err error) {
	shape := extent.GetShape(dataSlots)
	return storage.RewriteRowMethod.Call(ctx, client.rpc, builder, storage.RewriteRowRequest{
		Sources: slices.DeleteFunc(
			slices.Clone(sources),
			func(source storage.Location) bool { return source.IsDown },
		),
		Targets:   targets,
		Chunk:     shard.Range{Start: extent.Block, Count: shape.ChunkBlocks},
		UsedSlots: shape.UsedSlots,
		Digest:    extent.Digest,
	})
}

// RewriteRow does the work of Client.RewriteRow.
func (builder *Builder) RewriteRow(
	ctx context.Context,
	request storage.RewriteRowRequest,
) (isReadable bool, err error) {
	if request.UsedSlots < 1 || request.UsedSlots > erasure.MaxDataSlots || request.Chunk.Count < 1 ||
		request.Chunk.Count > maxReadBlocks {
		return false, errkind.Invalid.Errorf(
			"a row of %d chunks of %d blocks is invalid",
			request.UsedSlots,
			request.Chunk.Count,
		)
	}
	ctx = qos.WithClass(ctx, qos.ClassRepair)
	grant, err := builder.memory[qos.ClassRepair].AcquireBytes(
		ctx,
		int64(request.UsedSlots+len(request.Targets))*shard.GetBufferSize(request.Chunk.Count),
	)
	if err != nil {
		return false, err
	}
	defer grant.ReleaseBytes()
	read := DataRequest{
		Sources:       request.Sources,
		UsedSlots:     request.UsedSlots,
		Blocks:        request.Chunk,
		Chunk:         request.Chunk,
		Digest:        request.Digest,
		ReportCorrupt: func(shard.ID) {},
	}
	for slot := range request.UsedSlots {
		read.Slots = append(read.Slots, slot)
	}
	chunks, err := builder.client.ReadData(ctx, read)
	if errkind.GetKind(err) == errkind.Corrupt {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer shard.ReleaseBuffers(chunks...)
	row := shard.Ranges{request.Chunk}
	for slot, chunk := range chunks {
		chunk.SetDataTags(request.Sources[0].Shard.Volume, erasure.NewDataRole(slot), row)
	}
	var writes errgroup.Group
	for _, target := range request.Targets {
		if target.Shard.Role.IsStored(request.UsedSlots) {
			writes.Go(func() error { return builder.writeEncodedChunk(ctx, target, row, chunks) })
		}
	}
	return true, writes.Wait()
}

// writeEncodedChunk writes in pieces, because the chunk of a moved row may exceed MaxPieceBlocks.
func (builder *Builder) writeEncodedChunk(
	ctx context.Context,
	target storage.Location,
	row shard.Ranges,
	dataChunks []shard.Buffer,
) error {
	chunk := shard.AllocateBuffer(row.CountBlocks())
	defer shard.ReleaseBuffers(chunk)
	erasure.Encode([]erasure.Role{target.Shard.Role}, shard.GetByteSlices(dataChunks), [][]byte{chunk})
	for ranges := range shard.IteratePieces(row, storage.MaxPieceBlocks) {
		piece := shard.AllocateBuffer(ranges.CountBlocks())
		for piecePosition, position := range shard.IteratePositions(ranges, row) {
			shard.CopyBlock(piece, piecePosition, chunk, position)
		}
		write := storage.NodeWrite{
			Shards: []shard.ID{target.Shard}, Buffers: []shard.Buffer{piece},
			Generation: target.Generation, Token: target.Token,
		}
		err := builder.client.sendWrite(ctx, target.Peer, write, ranges)
		shard.ReleaseBuffers(piece)
		if err != nil {
			return err
		}
	}
	return nil
}
