package writepath

import (
	"fmt"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/rpc/health"
)

// outageTimeout is how long a row may look for a volume although it has met more unreachable nodes than the tolerance.
const outageTimeout = 7 * time.Second

// checkOutage ends the search of a row in a large cluster, where every volume may have other unreachable nodes.
func (writer *rowWriter) checkOutage(slowNodes []topology.NodeID) error {
	if time.Since(writer.startedAt) < outageTimeout {
		return nil
	}
	unreachable := slices.DeleteFunc(
		writer.store.cluster.RPC.Health.ListPeers(health.Unreachable),
		func(node topology.NodeID) bool {
			return !slices.Contains(slowNodes, node)
		},
	)
	if !exceedsTolerance(writer.store.cluster.GetMap(), unreachable) {
		return nil
	}
	return errkind.Unavailable.Errorf("no volume accepted the row: %s", describeUnreachable(unreachable))
}

func exceedsTolerance(clusterMap *cluster.Map, nodes []topology.NodeID) bool {
	isInOtherRack := func(node topology.NodeID) bool {
		return clusterMap.Nodes[node].GetRack() != clusterMap.Nodes[nodes[0]].GetRack()
	}
	return len(nodes) > clusterMap.Settings.Code.ParitySlots && slices.ContainsFunc(nodes, isInOtherRack)
}

func describeUnreachable(nodes []topology.NodeID) string {
	return fmt.Sprintf("%d storage nodes have not answered for %s", len(nodes), health.UnreachableTimeout)
}

// listUnreachable asks about each of peers, which keeps the probers of the unhealthy ones running.
func (store *RowStore) listUnreachable(peers []topology.Peer) (nodes []topology.NodeID) {
	for _, peer := range peers {
		if store.cluster.RPC.Health.GetState(peer) == health.Unreachable {
			nodes = append(nodes, peer.ID)
		}
	}
	return nodes
}

// selectUpStorage drops the nodes on which no volume is opened anyway, and the former addresses of nodes.
func (store *RowStore) selectUpStorage(peers []topology.Peer) []topology.Peer {
	clusterMap := store.cluster.GetMap()
	return slices.DeleteFunc(peers, func(peer topology.Peer) bool {
		node := clusterMap.Nodes[peer.ID]
		return !node.IsUpStorage() || node.GetPeer() != peer
	})
}

// listRackPeers returns the storage nodes that are up in the rack of the node id.
func listRackPeers(clusterMap *cluster.Map, id topology.NodeID) (peers []topology.Peer) {
	rack := clusterMap.Nodes[id].GetRack()
	for _, node := range clusterMap.Nodes {
		if node.GetRack() == rack && node.IsUpStorage() {
			peers = append(peers, node.GetPeer())
		}
	}
	return peers
}
