package server

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"restripe/internal/clock"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/coordinator"
	"restripe/internal/errkind"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/shardstore"
	"restripe/internal/storage"
)

const (
	registrationCheckInterval = 200 * time.Millisecond
	// A node moves to the next seed if its relay does not answer, or after this many other failures.
	maxRelayFailureCount = 5
	relayTimeout         = 5 * time.Second
	// A node that has not been probed for silenceTimeout may be missing from the map, and registers again.
	silenceTimeout = 5 * time.Second
)

// agent is the node's side of membership: it answers probes, applies the caps and registers the node.
type agent struct {
	directory nodeDirectory
	identity  identity
	info      cluster.NodeInfo
	meter     *rpc.Meter
	cluster   *cluster.Client
	// relays are the seeds in order of preference. relayFailureCount selects the one in use.
	relays            []string
	relayFailureCount int
	// store and storage are nil without the storage role.
	store        *shardstore.Store
	storage      *storage.Service
	isRegistered atomic.Bool
	probedAt     atomic.Pointer[time.Time]
}

func newAgent(settings config.Server, directory nodeDirectory, self identity, meter *rpc.Meter, client *cluster.Client) *agent {
	node := &agent{directory: directory, identity: self, meter: meter, cluster: client, info: cluster.NodeInfo{
		ID: self.NodeID, Incarnation: rand.Uint64(), Name: settings.Name, Address: settings.Address, Rack: settings.Rack,
		Cohort: settings.Cohort, Roles: settings.Roles, LinkBandwidth: int64(settings.LinkBandwidth),
	}}
	node.relays = coordinator.RankSeeds(settings.Address, settings.Seeds)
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
	if request.MapVersion != 0 {
		node.cluster.AnnounceVersion(request.MapVersion)
	}
	reply := coordinator.ProbeReply{
		Info: node.info, HasJoined: node.identity.HasJoined || node.isRegistered.Load(), UnansweredPeers: node.cluster.RPC.ListUnansweredPeers(),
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
	_, reply.Traffic.ConversionReceivedBytes = node.meter.GetByteCounts(rpc.ClassConversion)
	space, err := node.store.GetSpace()
	reply.Info.CapacityBytes, reply.Info.FreeBytes, reply.Info.RepairFreeBytes = space.CapacityBytes, space.FreeBytes, space.RepairFreeBytes
	return reply, err
}

func (node *agent) getTraffic(class rpc.Class) (traffic metadata.Traffic) {
	traffic.NetworkBytes, _ = node.meter.GetByteCounts(class)
	traffic.DiskReadBytes, traffic.DiskWriteBytes = node.store.GetByteCounts(class)
	return traffic
}

// registerNode uses a relay unless the node's roles make it a client of the root anyway.
func (node *agent) registerNode(ctx context.Context) error {
	if node.info.HasRole(config.RoleMetadata) || node.info.HasRole(config.RoleGateway) {
		ctx, cancel := context.WithTimeout(ctx, coordinator.RegistrationTimeout)
		defer cancel()
		return coordinator.RegisterNode(ctx, node.cluster, node.info.GetPeer())
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	relayIndex := node.relayFailureCount / maxRelayFailureCount
	_, err := coordinator.RelayRegistration.Call(ctx, node.cluster.RPC, rpc.Peer{Address: node.relays[relayIndex%len(node.relays)]}, node.info.GetPeer())
	if errors.Is(err, rpc.ErrTransport) {
		node.relayFailureCount = (relayIndex + 1) * maxRelayFailureCount
	} else if errors.Is(err, errkind.Unavailable) {
		node.relayFailureCount++
	}
	return err
}

func (node *agent) maintainRegistration(ctx context.Context) {
	cluster.RunPeriodically(ctx, "register the node", registrationCheckInterval, func(ctx context.Context) error {
		for node.isRegistered.Load() && time.Since(*node.probedAt.Load()) < silenceTimeout {
			if err := clock.Sleep(ctx, silenceTimeout-time.Since(*node.probedAt.Load())); err != nil {
				return err
			}
		}
		if err := node.registerNode(ctx); errors.Is(err, coordinator.ErrNotInitialized) {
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
