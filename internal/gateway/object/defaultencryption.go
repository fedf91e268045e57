package object

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/datakey"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

// EvictBucket makes a gateway drop its cached record of the named bucket.
const EvictBucket rpc.Method[string, metadata.Empty] = "gateway.EvictBucket"

const evictionTimeout = 3 * time.Second

// RegisterHandlers makes server answer EvictBucket.
func (store *Store) RegisterHandlers(server *rpc.Server) {
	EvictBucket.Handle(server, func(_ context.Context, name string) (metadata.Empty, error) {
		store.buckets.Remove(name)
		return metadata.Empty{}, nil
	})
}

// GetDefaultEncryption may return an outdated policy. A write passes it as IfDefaultEncryption.
func (store *Store) GetDefaultEncryption(ctx context.Context, name string) (datakey.Policy, error) {
	bucket, err := store.getBucket(ctx, name)
	return bucket.Configuration.Encryption, err
}

// evictBucketEverywhere spares each gateway the write that would store its rows by an outdated default, and then fail.
// IfDefaultEncryption covers the gateways that it does not reach.
func (store *Store) evictBucketEverywhere(ctx context.Context, name string) {
	store.buckets.Remove(name)
	ctx, cancel := context.WithTimeout(ctx, evictionTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range store.cluster.GetMap().Nodes {
		if node.State == cluster.NodeUp && node.HasRole(config.RoleGateway) {
			calls.Go(func() { _, _ = EvictBucket.Call(ctx, store.cluster.RPC, node.GetPeer(), name) })
		}
	}
	calls.Wait()
}
