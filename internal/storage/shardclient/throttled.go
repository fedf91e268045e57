package shardclient

import (
	"context"

	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// NewThrottled returns a client for throttled work of the node local, whose address is self. The duration of its
// calls depends on the cap, so they are not hedged, and they last for as long as their peer is reachable.
func NewThrottled(rpcClient *rpc.Client, local LocalNode, self topology.Peer) *Client {
	client := New(rpcClient)
	client.local, client.builder = local, &self
	return client
}

// ReadShard returns ranges of one shard, which its node has verified by their checksums. The caller releases the
// buffer.
func (client *Client) ReadShard(
	ctx context.Context,
	source storage.Location,
	ranges shard.Ranges,
) (buffer shard.Buffer, err error) {
	request := storage.ReadRequest{
		Terms: []storage.ShardTerm{{Shard: source.Shard, Coefficient: 1}}, Ranges: ranges,
		Builder: client.builder, Token: source.Token,
	}
	err = client.runWhileHealthy(ctx, source.Peer, func(ctx context.Context) (err error) {
		buffer, err = client.readCombination(ctx, source.Peer, request)
		return err
	})
	return buffer, err
}

// WriteShardsWhileHealthy is WriteShards for any number of blocks, cancelled once peer is unreachable or refusing.
func (client *Client) WriteShardsWhileHealthy(
	ctx context.Context,
	peer topology.Peer,
	write storage.NodeWrite,
	ranges shard.Ranges,
) error {
	return client.runWhileHealthy(ctx, peer, func(ctx context.Context) error {
		if ranges.CountBlocks() <= storage.MaxPieceBlocks {
			return client.sendWrite(ctx, peer, write, ranges)
		}
		for piece := range shard.IteratePieces(ranges, storage.MaxPieceBlocks) {
			buffers := shard.AllocateBuffers(len(write.Buffers), piece.CountBlocks())
			for position, rowPosition := range shard.IteratePositions(piece, ranges) {
				for index, buffer := range buffers {
					shard.CopyBlock(buffer, position, write.Buffers[index], rowPosition)
				}
			}
			pieceWrite := write
			pieceWrite.Buffers = buffers
			err := client.sendWrite(ctx, peer, pieceWrite, piece)
			shard.ReleaseBuffers(buffers...)
			if err != nil {
				return err
			}
		}
		return nil
	})
}
