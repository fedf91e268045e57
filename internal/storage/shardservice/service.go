// Package shardservice serves the shards of one storage node, and runs its build jobs.
//
// A write is acknowledged once it is durable. A call that destroys data needs the lineage of the current root, and a
// fence refuses writes that arrive after a seal, the end of a build or a deletion. Each traffic class has its own
// memory budget, so throttled work never holds memory that a client waits for.
package shardservice

import (
	"context"
	"sync"
	"sync/atomic"

	"restripe/internal/base/budget"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
	"restripe/internal/storage/inputcache"
	"restripe/internal/storage/scheduler"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardstore"
)

// Service serves the shards of one node.
type Service struct {
	self           topology.NodeID
	store          *shardstore.Store
	rpc            *rpc.Client
	builder        *shardclient.Builder
	fence          *fence
	lineage        *LineageGuard
	jobs           *build.Queue
	inputs         inputcache.Cache
	disk           diskMonitor
	buildRate      buildRateMeter
	scheduler      *scheduler.Scheduler
	transferMemory [qos.ClassCount]*budget.Pool
	// hasSlowReads is true if the latest read of a repair took at least SlowReadDuration.
	hasSlowReads atomic.Bool
	slowErrors   slowErrorCache
	accessPolicy AccessPolicy
}

func newService(client *rpc.Client, self topology.NodeID, store *shardstore.Store, lineage *LineageGuard) *Service {
	service := &Service{
		self: self, store: store, rpc: client, fence: newFence(), scheduler: scheduler.New(), lineage: lineage,
		disk: diskMonitor{store: store},
	}
	service.builder = shardclient.NewBuilder(client, service, &service.inputs)
	for class := range qos.ClassCount {
		service.transferMemory[class] = budget.NewPool(transferMemoryBytes)
	}
	return service
}

// Register makes server serve the shards of store as the node self.
func Register(
	server *rpc.Server,
	client *rpc.Client,
	self topology.NodeID,
	store *shardstore.Store,
	lineage *LineageGuard,
) *Service {
	service := newService(client, self, store, lineage)
	storage.ReadMethod.HandleStream(server, service.handleRead)
	storage.WriteMethod.HandleStream(server, service.handleWrite)
	storage.SharedReadMethod.HandleStream(server, service.handleSharedRead)
	service.registerJobs(server)
	storage.IsolationMethod.Handle(server, service.checkIsolation)
	storage.ReserveMethod.Handle(server, limitConcurrency(service, service.reserveSpace))
	storage.SampleMethod.Handle(server, limitConcurrency(service, service.verifySamples))
	storage.SignMethod.Handle(server, service.signShard)
	server.SetDiskStatusSource(service.disk.getStatus)
	storage.InspectMethod.Handle(server, limitConcurrency(service, service.inspectShard))
	storage.ListUnwrittenMethod.Handle(server, limitConcurrency(service, service.listUnwrittenRanges))
	storage.PunchMethod.Handle(server, limitConcurrency(service, service.punchRanges))
	storage.DeleteMethod.Handle(server, limitConcurrency(service, service.deleteShard))
	storage.ListMethod.Handle(server, limitConcurrency(service, service.listShards))
	storage.GenerationMethod.Handle(server, limitConcurrency(service, service.adoptGeneration))
	storage.EraseMethod.Handle(server, limitConcurrency(service, service.eraseJournal))
	return service
}

// GetNodeID returns the ID of the node.
func (service *Service) GetNodeID() topology.NodeID { return service.self }

// HasSlowReads reports whether the latest disk read of a repair took at least SlowReadDuration.
func (service *Service) HasSlowReads() bool { return service.hasSlowReads.Load() }

// RequireResponsiveDisk returns an errkind.Unavailable error while the disk hangs. It makes no system call.
func (service *Service) RequireResponsiveDisk(ctx context.Context) error {
	return service.disk.checkDisk(ctx)
}

// CheckDisk returns an error while the node's disk hangs or has failed.
func (service *Service) CheckDisk(ctx context.Context) error {
	if err := service.disk.checkDisk(ctx); err != nil {
		return err
	}
	return service.store.CheckDisk(ctx)
}

// checkIsolation calls only the first of peers if that answers.
func (service *Service) checkIsolation(ctx context.Context, peers []topology.Peer) (bool, error) {
	isUnreachable := func(peer topology.Peer) bool {
		return service.rpc.Health.GetState(peer) > health.Slow || !service.rpc.CanExchangeLargePackets(ctx, peer)
	}
	if len(peers) == 0 || !isUnreachable(peers[0]) {
		return false, nil
	}
	var calls sync.WaitGroup
	var reachedCount atomic.Int64
	for _, peer := range peers[1:] {
		calls.Go(func() {
			if !isUnreachable(peer) {
				reachedCount.Add(1)
			}
		})
	}
	calls.Wait()
	return 2*int(reachedCount.Load()) < len(peers), ctx.Err()
}
