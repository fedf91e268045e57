package server

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator"
)

const (
	seedProbeInterval = time.Second
	seedProbeTimeout  = 3 * time.Second
)

// addressResolver finds the metadata servers whose address has changed since a tablet's membership recorded it.
type addressResolver struct {
	cluster *cluster.Client
	seeds   []string
	// seedIDs maps each of seeds that has answered to its topology.NodeID.
	seedIDs sync.Map
}

// listAddresses implements tablet.HostOptions.ListAddresses.
func (resolver *addressResolver) listAddresses(id topology.NodeID) (addresses []string, isUnlisted bool) {
	isUnlisted = true
	for _, seed := range resolver.seeds {
		seedID, isIdentified := resolver.seedIDs.Load(seed)
		if seedID == id {
			addresses = append(addresses, seed)
		}
		isUnlisted = isUnlisted && isIdentified && seedID != id
	}
	if address := resolver.cluster.GetMap().Nodes[id].Address; address != "" {
		addresses = append(addresses, address)
	}
	return addresses, isUnlisted
}

// identifySeeds asks each seed for its ID, until there is a map or ctx ends.
func (resolver *addressResolver) identifySeeds(ctx context.Context) {
	runUntilFirstMap(ctx, resolver.cluster, "identify the seeds", seedProbeInterval, func(ctx context.Context) error {
		ctx, cancel := clock.WithRunningTimeout(qos.WithClass(ctx, qos.ClassControl), seedProbeTimeout)
		defer cancel()
		var probes sync.WaitGroup
		for _, seed := range resolver.seeds {
			if _, isIdentified := resolver.seedIDs.Load(seed); isIdentified {
				continue
			}
			probes.Go(func() {
				if reply, err := coordinator.ProbeNode.Call(ctx, resolver.cluster.RPC, topology.Peer{Address: seed}, coordinator.ProbeRequest{}); err == nil {
					resolver.seedIDs.Store(seed, reply.Info.ID)
				}
			})
		}
		probes.Wait()
		return nil
	})
}
