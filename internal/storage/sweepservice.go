package storage

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/storage/shardstore"
)

// sweepIdleTimeout is the time after its last call at which a SweepService closes its store. An open store locks its directory,
// also after a lazy unmount, so the disk's storage node could not start. Closing it after each call would rescan it for each shard.
const sweepIdleTimeout = time.Second

// SweepService serves only the calls of a sweep, on a node without the storage role. The role may have been removed because the
// disk hangs, so the store is opened by the first call, and neither a cancelled call nor Close waits for the disk.
type SweepService struct {
	openService func() (*Service, error)
	// semaphore admits one call at a time, and guards service, which is nil while the store is closed.
	semaphore chan struct{}
	service   *Service
	idleTimer *time.Timer
}

// RegisterSweepService makes server list and delete the shards of the store that openStore returns.
func RegisterSweepService(server *rpc.Server, client *rpc.Client, self topology.NodeID, openStore func() (*shardstore.Store, *LineageGuard, error)) *SweepService {
	var lineage *LineageGuard
	sharedFence := newFence()
	sweeps := &SweepService{semaphore: make(chan struct{}, 1), openService: func() (*Service, error) {
		store, loadedLineage, err := openStore()
		if err != nil {
			return nil, err
		}
		// The guard outlives a reopened store, because it may have a head that it has failed to save.
		lineage = cmp.Or(lineage, loadedLineage)
		service := newService(client, self, store, lineage)
		service.fence = sharedFence
		return service, nil
	}}
	sweeps.idleTimer = time.AfterFunc(sweepIdleTimeout, sweeps.closeIdleStore)
	sweeps.idleTimer.Stop()
	handleSweepCall(server, sweeps, generationMethod, (*Service).adoptGeneration)
	handleSweepCall(server, sweeps, listMethod, (*Service).listShards)
	handleSweepCall(server, sweeps, deleteMethod, (*Service).deleteShard)
	handleSweepCall(server, sweeps, eraseMethod, (*Service).eraseJournal)
	return sweeps
}

func handleSweepCall[Request, Response any](
	server *rpc.Server, sweeps *SweepService, method rpc.Method[Request, Response], handle func(*Service, context.Context, Request) (Response, error),
) {
	method.Handle(server, func(ctx context.Context, request Request) (Response, error) {
		var zero, response Response
		result := make(chan error, 1)
		select {
		case sweeps.semaphore <- struct{}{}:
		case <-ctx.Done():
			return zero, ctx.Err()
		}
		go func() {
			err := sweeps.openCurrentStore()
			if err == nil {
				response, err = handle(sweeps.service, ctx, request)
			}
			<-sweeps.semaphore
			sweeps.idleTimer.Reset(sweepIdleTimeout)
			result <- err
		}()
		select {
		case err := <-result:
			return response, err
		case <-ctx.Done():
			return zero, ctx.Err()
		}
	})
}

// openCurrentStore requires the semaphore. It replaces a store whose directory is detached, as after a mount on its path.
func (sweeps *SweepService) openCurrentStore() (err error) {
	if sweeps.service != nil && !sweeps.service.store.HasDetachedDirectory() {
		return nil
	}
	sweeps.closeStore()
	sweeps.service, err = sweeps.openService()
	return err
}

// closeIdleStore does nothing during a call, which resets idleTimer when it ends, or after Close.
func (sweeps *SweepService) closeIdleStore() {
	select {
	case sweeps.semaphore <- struct{}{}:
		sweeps.closeStore()
		<-sweeps.semaphore
	default:
	}
}

// closeStore requires the semaphore.
func (sweeps *SweepService) closeStore() {
	if sweeps.service == nil {
		return
	}
	if err := sweeps.service.store.Close(); err != nil {
		slog.Warn("failed to close the shard store of a sweep", "error", err)
	}
	sweeps.service = nil
}

// Close leaves the store open if a call still uses it. Its next Open then recovers as after a crash.
func (sweeps *SweepService) Close() error {
	select {
	case sweeps.semaphore <- struct{}{}:
		if sweeps.service != nil {
			return sweeps.service.store.Close()
		}
	default:
	}
	return nil
}
