package shardclient

import (
	"context"

	"restripe/internal/base/topology"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// PunchRanges frees blocks of a shard.
func (client *Client) PunchRanges(ctx context.Context, location storage.Location, ranges shard.Ranges) error {
	return client.PunchSignedRanges(ctx, location, ranges, nil)
}

// PunchSignedRanges is PunchRanges for live blocks, which a repair will fill again. It has no effect unless they still
// have signature, a result of SignRanges with seed 0. A nil signature sets no condition.
func (client *Client) PunchSignedRanges(
	ctx context.Context, location storage.Location, ranges shard.Ranges, signature shard.Buffer,
) error {
	_, err := storage.PunchMethod.Call(ctx, client.rpc, location.Peer, storage.PunchRequest{
		Shard: location.Shard, Ranges: ranges, RootLineage: storage.GetRootLineage(ctx), IfSignature: signature,
	})
	return err
}

// PunchBuiltShard is PunchRanges for a committed shard of a sealed volume. No late job can write the blocks again.
func (client *Client) PunchBuiltShard(ctx context.Context, location storage.Location, ranges shard.Ranges) error {
	_, err := storage.PunchMethod.Call(
		ctx,
		client.rpc,
		location.Peer,
		storage.PunchRequest{IsBuilt: true, Shard: location.Shard, Ranges: ranges, RootLineage: storage.GetRootLineage(ctx)},
	)
	return err
}

// PunchPendingShard is PunchRanges for blocks of no live row in a pending shard. Jobs can then write only its other
// blocks.
func (client *Client) PunchPendingShard(ctx context.Context, location storage.Location, ranges shard.Ranges) error {
	_, err := storage.PunchMethod.Call(
		ctx,
		client.rpc,
		location.Peer,
		storage.PunchRequest{
			IsPending:   true,
			Shard:       location.Shard,
			Ranges:      ranges,
			RootLineage: storage.GetRootLineage(ctx),
		},
	)
	return err
}

// PunchRewritableShard is PunchBuiltShard for a target of RebuildBlocks or RewriteRow, which can then write only its
// other blocks.
func (client *Client) PunchRewritableShard(ctx context.Context, location storage.Location, ranges shard.Ranges) error {
	_, err := storage.PunchMethod.Call(
		ctx,
		client.rpc,
		location.Peer,
		storage.PunchRequest{
			IsBuilt:     true,
			IsPending:   true,
			Shard:       location.Shard,
			Ranges:      ranges,
			RootLineage: storage.GetRootLineage(ctx),
		},
	)
	return err
}

// DeleteShard removes a shard file. The caller has seen that committed metadata no longer lists it.
func (client *Client) DeleteShard(ctx context.Context, location storage.Location) error {
	_, err := storage.DeleteMethod.Call(
		ctx,
		client.rpc,
		location.Peer,
		storage.DeleteRequest{Shard: location.Shard, RootLineage: storage.GetRootLineage(ctx)},
	)
	return err
}

// ListShards returns the shard files that a node holds for the volumes of one tablet, or of shardstore.AllTablets.
// For a sweep, which passes shardstore.AllTablets and a ctx of WithRootLineage, it adds the shards that exist only in
// the journal.
func (client *Client) ListShards(ctx context.Context, peer topology.Peer, tabletID uint32) ([]shard.ID, error) {
	return storage.ListMethod.Call(
		ctx,
		client.rpc,
		peer,
		storage.ListRequest{TabletID: tabletID, RootLineage: storage.GetRootLineage(ctx)},
	)
}

// EraseJournal removes the copies of earlier writes from a node's journal. It changes no shard, so it needs no lineage.
func (client *Client) EraseJournal(ctx context.Context, peer topology.Peer) error {
	_, err := storage.EraseMethod.Call(ctx, client.rpc, peer, struct{}{})
	return err
}

// AnnounceGeneration precedes the listing of a sweep. A node that has restarted or was down has no fence for the shards
// that have been dropped, and the sweep finds only those that have a file. So no write of an earlier generation may
// create a file from now on.
func (client *Client) AnnounceGeneration(ctx context.Context, peer topology.Peer, generation uint64) error {
	_, err := storage.GenerationMethod.Call(
		ctx,
		client.rpc,
		peer,
		storage.GenerationRequest{Generation: generation, RootLineage: storage.GetRootLineage(ctx)},
	)
	return err
}

// ReserveSpace takes or renews a lease on the space of a shard that is being built; see shardstore.Store.ReserveSpace.
func (client *Client) ReserveSpace(
	ctx context.Context,
	location storage.Location,
	use shard.SpaceUse,
	payloadBytes int64,
) error {
	_, err := storage.ReserveMethod.Call(
		ctx,
		client.rpc,
		location.Peer,
		storage.ReserveRequest{
			Shard:        location.Shard,
			Use:          use,
			PayloadBytes: payloadBytes,
			RootLineage:  storage.GetRootLineage(ctx),
		},
	)
	return err
}
