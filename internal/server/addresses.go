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
	// unjoinedIDs holds those of seedIDs whose directory had never joined the cluster.
	unjoinedIDs sync.Map
}

// listAddresses implements tablet.HostOptions.ListAddresses.
func (resolver *addressResolver) listAddresses(id topology.NodeID) (addresses []string, isReplaced bool) {
	for _, seed := range resolver.seeds {
		if seedID, _ := resolver.seedIDs.Load(seed); seedID == id {
			addresses = append(addresses, seed)
		}
	}
	clusterMap := resolver.cluster.GetMap()
	if address := clusterMap.Nodes[id].Address; address != "" {
		addresses = append(addresses, address)
	}
	if clusterMap.Version == 0 {
		return addresses, resolver.isReplacedRootMember(id)
	}
	return addresses, clusterMap.Nodes[id].State == cluster.NodeReplaced
}

// isReplacedRootMember reports whether the seeds omit the root's member id, and have a server with a new directory for
// each member that they omit. Omission alone is no evidence: such a member may be starting, and hold the latest writes.
func (resolver *addressResolver) isReplacedRootMember(id topology.NodeID) bool {
	omittedIDs, seedIDs := map[topology.NodeID]bool{}, map[topology.NodeID]bool{}
	for _, seed := range resolver.seeds {
		seedID, isIdentified := resolver.seedIDs.Load(seed)
		if !isIdentified {
			return false
		}
		seedIDs[seedID.(topology.NodeID)] = true
	}
	for _, member := range resolver.cluster.GetRootRecord().Membership.Peers {
		omittedIDs[member.ID] = true
	}
	newServerCount := 0
	for seedID := range seedIDs {
		if _, isUnjoined := resolver.unjoinedIDs.Load(seedID); isUnjoined && !omittedIDs[seedID] {
			newServerCount++
		}
		delete(omittedIDs, seedID)
	}
	return omittedIDs[id] && len(omittedIDs) <= newServerCount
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
					if !reply.HasJoined {
						resolver.unjoinedIDs.Store(reply.Info.ID, nil)
					}
					resolver.seedIDs.Store(seed, reply.Info.ID)
				}
			})
		}
		probes.Wait()
		return nil
	})
}
