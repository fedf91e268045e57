package server

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/coordinator"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/shardstore"
	"restripe/internal/storage"
)

const (
	registrationCheckInterval = 200 * time.Millisecond
	registrationTimeout       = 10 * time.Second
	// A node that has not been probed for silenceTimeout may be missing from the map, and registers again.
	silenceTimeout = 5 * time.Second
)

// agent is the node's side of membership: it answers probes, applies the caps and registers the node.
type agent struct {
	directory nodeDirectory
	identity  identity
	info      cluster.NodeInfo
	meter     *rpc.Meter
	client    *rpc.Client
	// store and storage are nil without the storage role.
	store        *shardstore.Store
	storage      *storage.Service
	isRegistered atomic.Bool
	probedAt     atomic.Pointer[time.Time]
}

func newAgent(settings config.Server, directory nodeDirectory, self identity, meter *rpc.Meter, client *rpc.Client) *agent {
	node := &agent{directory: directory, identity: self, meter: meter, client: client, info: cluster.NodeInfo{
		ID: self.NodeID, Incarnation: rand.Uint64(), Name: settings.Name, Address: settings.Address, Rack: settings.Rack,
		Cohort: settings.Cohort, Roles: settings.Roles, LinkBandwidth: int64(settings.LinkBandwidth),
	}}
	defaults := metadata.NewDefaultSettings()
	node.applyCaps(coordinator.Caps{Conversion: defaults.ConversionCap, Repair: defaults.RepairCap})
	return node
}

func (node *agent) applyCaps(caps coordinator.Caps) {
	if node.storage != nil {
		node.storage.SetDiskThrottled(caps.Conversion < 1)
	}
	for class, share := range map[rpc.Class]float64{rpc.ClassConversion: caps.Conversion, rpc.ClassRepair: caps.Repair} {
		if share >= 1 {
			node.meter.SetLimit(class, 0)
		} else {
			node.meter.SetLimit(class, max(1, int64(share*float64(node.info.LinkBandwidth))))
		}
	}
}

func (node *agent) answerProbe(ctx context.Context, request coordinator.ProbeRequest) (coordinator.ProbeReply, error) {
	if request.Caps != nil {
		node.applyCaps(*request.Caps)
		node.probedAt.Store(new(time.Now()))
	}
	reply := coordinator.ProbeReply{
		Info: node.info, HasJoined: node.identity.HasJoined || node.isRegistered.Load(), UnansweredPeers: node.client.ListUnansweredPeers(),
	}
	if node.store == nil {
		return reply, nil
	}
	// A node without a working disk fails the detector's probes, so that its shards are rebuilt elsewhere.
	if request.Caps != nil {
		if err := node.storage.CheckDisk(ctx); err != nil {
			return reply, coordinator.ErrDiskFailed.Errorf("%w", err)
		}
	}
	reply.Traffic = coordinator.ClassTraffic{
		Conversion: node.getTraffic(rpc.ClassConversion), Repair: node.getTraffic(rpc.ClassRepair), Scrub: node.getTraffic(rpc.ClassScrub),
	}
	space, err := node.store.GetSpace()
	reply.Info.CapacityBytes, reply.Info.FreeBytes, reply.Info.RepairFreeBytes = space.CapacityBytes, space.FreeBytes, space.RepairFreeBytes
	return reply, err
}

func (node *agent) getTraffic(class rpc.Class) (traffic metadata.Traffic) {
	traffic.NetworkBytes, _ = node.meter.GetByteCounts(class)
	traffic.DiskReadBytes, traffic.DiskWriteBytes = node.store.GetByteCounts(class)
	return traffic
}

func (node *agent) maintainRegistration(ctx context.Context, client *cluster.Client) {
	cluster.RunPeriodically(ctx, "register the node", registrationCheckInterval, func(ctx context.Context) error {
		if node.isRegistered.Load() && time.Since(*node.probedAt.Load()) < silenceTimeout {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
		defer cancel()
		if _, err := coordinator.RegisterNode.Call(ctx, client.Router, metadata.RootTablet, node.info.GetPeer()); errors.Is(err, coordinator.ErrNotInitialized) {
			return nil
		} else if err != nil {
			return err
		}
		if joined := node.identity; !joined.HasJoined && !node.isRegistered.Load() {
			joined.HasJoined = true
			if err := node.directory.saveIdentity(joined); err != nil {
				return err
			}
		}
		node.probedAt.Store(new(time.Now()))
		node.isRegistered.Store(true)
		slog.Info("registered with the cluster", "id", node.info.ID)
		return nil
	})
}
