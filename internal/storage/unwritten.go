package storage

import (
	"context"

	"restripe/internal/rpc"
	"restripe/internal/shard"
)

const listUnwrittenMethod rpc.Method[listUnwrittenRequest, shard.Ranges] = "storage.ListUnwritten"

type listUnwrittenRequest struct {
	Shard  shard.ID
	Ranges shard.Ranges
}

// ListUnwrittenRanges returns the blocks of ranges that have no checksum, whether or not they are allocated.
func (client *Client) ListUnwrittenRanges(ctx context.Context, location Location, ranges shard.Ranges) (shard.Ranges, error) {
	return listUnwrittenMethod.Call(ctx, client.rpc, location.Peer, listUnwrittenRequest{Shard: location.Shard, Ranges: ranges})
}

func (service *Service) listUnwrittenRanges(ctx context.Context, request listUnwrittenRequest) (unwritten shard.Ranges, err error) {
	err = service.scheduler.RunOperation(ctx, func() (err error) {
		unwritten, err = service.store.ListUnwrittenRanges(ctx, request.Shard, request.Ranges)
		return err
	})
	return unwritten, err
}
