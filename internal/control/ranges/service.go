// Package ranges moves the key ranges of buckets between tablets. The leader of each object tablet decides what to give
// away, and the root's leader drives the transfers and converts hashed buckets. Package metadata has the transactions.
package ranges

import (
	"context"
	"sync"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/leaderterm"
)

// Methods of object tablets.
const (
	sendBatchMethod   tablet.Method[sendRequest, bucketmeta.SentBatch] = "ranges.SendBatch"
	importChunkMethod tablet.Method[metadata.Chunk, metadata.Empty]    = "ranges.ImportChunk"
	getLoadMethod     tablet.Method[bucketmeta.BucketID, tabletLoad]   = "ranges.GetLoad"
)

// GetReport is a method of the root.
const GetReport tablet.Method[metadata.Empty, Report] = "ranges.GetReport"

// LineageCheck fails unless the group of leader is the real one of its tablet. Former members can form a quorum, which
// would send old records, or accept records and lose them.
type LineageCheck func(ctx context.Context, leader *tablet.Leader) error

// Service does the work of this package for the tablets that a process leads.
type Service struct {
	cluster        *mapclient.Client
	confirmLineage LineageCheck
	planners       leaderterm.Registry[planner]
	drivers        leaderterm.Registry[driver]
}

// NewService returns the service of a process.
func NewService(client *mapclient.Client, confirmLineage LineageCheck) *Service {
	return &Service{cluster: client, confirmLineage: confirmLineage}
}

// RegisterHandlers makes host serve the methods of this package.
func (service *Service) RegisterHandlers(host *tablet.Host) {
	sendBatchMethod.Handle(host, service.sendBatch)
	// The keys of a batch have no owner until its chunks arrive, however slow the link is.
	importChunkMethod.HandleWithoutDeadline(host, service.importChunk)
	leaderterm.HandleWithState(&service.planners, host, getLoadMethod, (*planner).getLoad)
	leaderterm.HandleWithState(&service.drivers, host, GetReport, (*driver).getReport)
}

// ObserveWrite is a metadata.WriteObserver.
func (service *Service) ObserveWrite(leader *tablet.Leader, address metadata.ObjectAddress) {
	if planner := service.planners.GetState(leader); planner != nil {
		planner.writes.recordWrite(address)
	}
}

// RunLeader returns when ctx ends.
func (service *Service) RunLeader(ctx context.Context, leader *tablet.Leader) {
	if leader.GetID() != metadata.RootTablet {
		planner := newPlanner(service.cluster, leader)
		defer service.planners.Register(leader, planner)()
		planner.runPasses(ctx)
		return
	}
	driver := newDriver(service.cluster, leader)
	defer service.drivers.Register(leader, driver)()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		clock.RunPeriodically(ctx, "convert hashed buckets", conversionInterval, driver.converter.convertBuckets)
	})
	driver.runTransfers(ctx)
}

type sendRequest struct {
	metadata.BatchRequest
	Destination tablet.ID
}

func (service *Service) sendBatch(
	ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, request sendRequest,
) (bucketmeta.SentBatch, error) {
	// One confirmation after the exclusion covers all chunks, whose records no longer change.
	confirmOnce := sync.OnceValue(func() error { return service.confirmLineage(ctx, leader) })
	return metadata.SendBatch(ctx, leader, request.BatchRequest, func(chunk metadata.Chunk) error {
		if err := confirmOnce(); err != nil {
			return err
		}
		_, err := importChunkMethod.Call(ctx, service.cluster.Router, request.Destination, chunk)
		return err
	})
}

func (service *Service) importChunk(
	ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, chunk metadata.Chunk,
) (metadata.Empty, error) {
	if err := admitChunk(service.cluster.GetMap(), leader.ListMembers(), chunk); err != nil {
		return metadata.Empty{}, err
	}
	if err := metadata.ImportChunk(ctx, leader, chunk); err != nil {
		return metadata.Empty{}, err
	}
	return metadata.Empty{}, service.confirmLineage(ctx, leader)
}

// admitChunk delays a batch of several chunks while too many of members have full disks. It tolerates disks that are
// only low on space, and admits every last chunk, because the keys have no owner until then.
func admitChunk(clusterMap *cluster.Map, members []tablet.Member, chunk metadata.Chunk) error {
	if chunk.IsLast {
		return nil
	}
	return tablet.CheckVoterSpace(members, func(id topology.NodeID) bool {
		return clusterMap.Nodes[id].MetadataSpace == tablet.SpaceFull
	})
}
