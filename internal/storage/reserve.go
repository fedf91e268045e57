package storage

import (
	"context"

	"restripe/internal/rpc"
	"restripe/internal/shard"
)

const reserveMethod rpc.Method[reserveRequest, struct{}] = "storage.Reserve"

type reserveRequest struct {
	Shard        shard.ID
	Use          shard.SpaceUse
	PayloadBytes int64
	RootLineage  *Lineage
}

// ReserveSpace takes or renews a lease on the space of a shard that is being built; see shardstore.Store.ReserveSpace.
func (client *Client) ReserveSpace(ctx context.Context, location Location, use shard.SpaceUse, payloadBytes int64) error {
	_, err := reserveMethod.Call(ctx, client.rpc, location.Peer, reserveRequest{location.Shard, use, payloadBytes, getRootLineage(ctx)})
	return err
}

// reserveSpace keeps an obsolete leader from building, because a build takes a lease on each target before its first write.
func (service *Service) reserveSpace(_ context.Context, request reserveRequest) (struct{}, error) {
	if err := service.lineage.admitCall(request.RootLineage); err != nil {
		return struct{}{}, err
	}
	if err := service.store.ReserveSpace(request.Shard, request.Use, request.PayloadBytes); err != nil || request.PayloadBytes == 0 {
		return struct{}{}, err
	}
	// With the file, a job continues after a restart or a return of this node; see AnnounceGeneration.
	return struct{}{}, service.fence.runWrite(request.Shard, holeWrite, nil, func() error { return service.store.CreateShardFile(request.Shard) })
}
