package storage

import (
	"context"
	"fmt"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/shard"
)

const generationMethod rpc.Method[generationRequest, struct{}] = "storage.AnnounceGeneration"

type generationRequest struct {
	Generation  uint64
	RootLineage *Lineage
}

// staleWriteError refuses a write that would create a file, and whose Location.Generation is below requiredGeneration.
type staleWriteError struct{ requiredGeneration uint64 }

func (e *staleWriteError) Error() string {
	return fmt.Sprintf("a write that precedes generation %d of the node cannot create a shard file", e.requiredGeneration)
}

func (e *staleWriteError) Unwrap() error { return errkind.Conflict }

// AnnounceGeneration precedes the listing of a sweep. A node that has restarted or was down has no fence for the shards that
// have been dropped, and the sweep finds only those that have a file. So no write of an earlier generation may create a file from now on.
func (client *Client) AnnounceGeneration(ctx context.Context, peer topology.Peer, generation uint64) error {
	_, err := generationMethod.Call(ctx, client.rpc, peer, generationRequest{generation, getRootLineage(ctx)})
	return err
}

// adoptGeneration also accepts a lower generation, which a restore of the metadata can cause.
func (service *Service) adoptGeneration(_ context.Context, request generationRequest) (struct{}, error) {
	err := service.lineage.admitCall(request.RootLineage)
	if err == nil {
		service.fence.setGeneration(request.Generation)
	}
	return struct{}{}, err
}

// refuseStaleCreation must run within fence.runWrite.
func (service *Service) refuseStaleCreation(id shard.ID, generation uint64) error {
	requiredGeneration := service.fence.generation.Load()
	if generation == 0 || generation >= requiredGeneration {
		return nil
	}
	if exists, err := service.store.HasShardFile(id); err != nil || exists {
		return err
	}
	return &staleWriteError{requiredGeneration}
}
