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

// storageSampleSize is the number of storage nodes that each check of the readiness probes.
const storageSampleSize = 8

// detectIsolation returns the result of checkReachability for this node, and waits for no call. A gateway without
// requests calls few peers, so it probes those of listIsolationProbes itself.
func (node *process) detectIsolation(clusterMap *cluster.Map) error {
	table, probedAt := node.cluster.RPC.Health, node.agent.probedAt.Load()
	isUnprobed := probedAt != nil && time.Since(*probedAt) > unprobedTimeout
	ctx := qos.WithClass(context.Background(), qos.ClassControl)
	for _, peer := range listIsolationProbes(clusterMap, isUnprobed, table.GetState) {
		table.ReportLate(ctx, peer, 0)
	}
	return checkReachability(clusterMap, table.GetState)
}

// listIsolationProbes returns a sample of the storage nodes, or all of them if half of that sample does not answer.
// It adds the metadata servers if isUnprobed, which means that the coordinator does not probe this node.
func listIsolationProbes(
	clusterMap *cluster.Map, isUnprobed bool, getState func(topology.Peer) health.State,
) (peers []topology.Peer) {
	ids, unreachableCount := clusterMap.ListServingStorage(), 0
	sampleSize := min(len(ids), storageSampleSize)
	for index := range sampleSize {
		peers = append(peers, clusterMap.Nodes[ids[index*len(ids)/sampleSize]].GetPeer())
		if getState(peers[index]) > health.Slow {
			unreachableCount++
		}
	}
	if 2*unreachableCount >= sampleSize {
		peers = nil
		for _, id := range ids {
			peers = append(peers, clusterMap.Nodes[id].GetPeer())
		}
	}
	for _, server := range clusterMap.ListMetadataNodes() {
		if isUnprobed && server.State == cluster.NodeUp {
			peers = append(peers, server.GetPeer())
		}
	}
	return peers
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
