package server

import (
	"context"
	"fmt"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/rpc/health"
)

// detectIsolation returns the result of checkReachability for this node, and waits for no call. A gateway without
// requests calls few peers, so it probes the metadata servers itself while the coordinator does not probe it.
func (node *process) detectIsolation(clusterMap *cluster.Map) error {
	table := node.cluster.RPC.Health
	if probedAt := node.agent.probedAt.Load(); probedAt != nil && time.Since(*probedAt) > unprobedTimeout {
		ctx := qos.WithClass(context.Background(), qos.ClassControl)
		for _, server := range clusterMap.ListMetadataNodes() {
			if server.State == cluster.NodeUp {
				table.ReportLate(ctx, server.GetPeer(), 0)
			}
		}
	}
	return checkReachability(clusterMap, table.GetState)
}

// checkReachability fails if at least half of the metadata servers, or of the storage nodes, that are up in
// clusterMap do not answer. Smaller failures, such as that of a rack or of one tablet, leave the gateway useful.
func checkReachability(clusterMap *cluster.Map, getState func(topology.Peer) health.State) error {
	for _, role := range []config.Role{config.RoleMetadata, config.RoleStorage} {
		var upCount, unreachableCount int
		for _, peer := range clusterMap.Nodes {
			if peer.State != cluster.NodeUp || !peer.HasRole(role) {
				continue
			}
			upCount++
			if getState(peer.GetPeer()) > health.Slow {
				unreachableCount++
			}
		}
		if unreachableCount > 0 && 2*unreachableCount >= upCount {
			return fmt.Errorf("cut off: %d of %d %s nodes do not answer", unreachableCount, upCount, role)
		}
	}
	return nil
}
