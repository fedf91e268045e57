package storage

import (
	"context"

	"restripe/internal/rpc"
	"restripe/internal/shard"
)

const reserveMethod rpc.Method[reserveRequest, struct{}] = "storage.Reserve"

type reserveRequest struct {
	Shard        shard.ID
	Class        rpc.Class
	PayloadBytes int64
}

// ReserveSpace takes or renews a lease on the space of a shard that class is building; see shardstore.Store.ReserveSpace.
func (client *Client) ReserveSpace(ctx context.Context, location Location, class rpc.Class, payloadBytes int64) error {
	_, err := reserveMethod.Call(ctx, client.rpc, location.Peer, reserveRequest{location.Shard, class, payloadBytes})
	return err
}

func (service *Service) reserveSpace(_ context.Context, request reserveRequest) (struct{}, error) {
	return struct{}{}, service.store.ReserveSpace(request.Shard, request.Class, request.PayloadBytes)
}
