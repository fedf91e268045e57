package membership

import (
	"maps"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
)

// ErrHostInTwoRacks refuses a node whose host is in another rack. A stripe could otherwise have more chunks on that
// host than it has parities.
const ErrHostInTwoRacks errkind.Kind = "host in two racks"

// checkHostRack fails if there are peers, a result of cluster.ListHostPeers, and none is in the rack of info.
func checkHostRack(peers []cluster.Node, info cluster.NodeInfo) error {
	if len(peers) == 0 || slices.ContainsFunc(peers, func(peer cluster.Node) bool { return peer.IsInRack(info.Rack) }) {
		return nil
	}
	return ErrHostInTwoRacks.Errorf("node %s has the rack %s, but node %s of its host %s has the rack %s: "+
		"correct `rack` or `host` in their files", info.Name, info.Rack, peers[0].Name, info.GetHost(), peers[0].Rack)
}

// checkJoinedHost applies checkHostRack to a node that is new to its host. recorded is its record, or zero. A node that
// the cluster has accepted on that host stays, so that an earlier release's contradiction locks out no data.
func checkJoinedHost(holders map[string]cluster.Node, recorded cluster.Node, reply *liveness.ProbeReply) error {
	if recorded.ID == 0 {
		recorded = holders[reply.Info.Name]
	}
	isForgottenByRestore := recorded.ID == 0 && reply.HasJoined
	if isForgottenByRestore || recorded.ID != 0 && recorded.GetHost() == reply.Info.GetHost() {
		return nil
	}
	peers := cluster.ListHostPeers(maps.Values(holders), reply.Info)
	if recorded.ID != 0 {
		// Otherwise two stopped hosts that have exchanged their addresses would refuse each other.
		peers = slices.DeleteFunc(peers, func(peer cluster.Node) bool { return !peer.IsRunning() })
	}
	return checkHostRack(peers, reply.Info)
}

// checkJoinedMachine refuses a node with a new name whose host has another rack under another of its names.
func checkJoinedMachine(editor mapstore.Editor, holders map[string]cluster.Node, info cluster.NodeInfo) error {
	if editor.FormatVersion < release.Level5 || info.Machine == 0 {
		return nil
	}
	hasOtherRack, hasOtherMachine := false, false
	for _, holder := range holders {
		if holder.Machine != info.Machine {
			hasOtherMachine = true
		} else if (holder.Host == "" || info.Host == "") && !holder.IsInRack(info.Rack) {
			hasOtherRack = true
		}
	}
	// The preview copies all nodes, so it is skipped if it cannot have a conflict.
	if !hasOtherRack || !hasOtherMachine {
		return nil
	}
	node := mapstore.ApplyInfo(cluster.Node{}, info, editor.FormatVersion)
	return checkHostConflict(editor.PreviewMap().ApplyDelta(cluster.Delta{Nodes: []cluster.Node{node}}), node.ID)
}

// checkHostConflict fails if the host of the node id, under any of its names, has a rack conflict in next.
func checkHostConflict(next *cluster.Map, id topology.NodeID) error {
	node := next.Nodes[id]
	if next.FormatVersion < release.Level5 || !next.GetRackConflicts().HasOtherRackOnHost(node) {
		return nil
	}
	return ErrHostInTwoRacks.Errorf("node %s would have the rack %s, and other nodes of its host %s have another: "+
		"give all nodes of the host one rack, and confirm a change for all with `--host %[3]s`",
		node.Name, node.Rack, node.GetPlacementNode().Host)
}

// checkSeedRacks applies checkHostRack to each pair of the first nodes of a cluster.
func checkSeedRacks(seeds []cluster.Node) error {
	for _, seed := range seeds {
		for _, peer := range cluster.ListHostPeers(slices.Values(seeds), seed.NodeInfo) {
			if err := checkHostRack([]cluster.Node{peer}, seed.NodeInfo); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkConfirmedRack fails if a running node of the host of confirmed has another rack in next.
func checkConfirmedRack(next *cluster.Map, confirmed cluster.Node) error {
	for _, peer := range cluster.ListHostPeers(maps.Values(next.Nodes), confirmed.NodeInfo) {
		if peer.IsRunning() && !cluster.IsSameRack(peer.Rack, confirmed.Rack) {
			return ErrHostInTwoRacks.Errorf("node %s would have the rack %s, and node %s of its host the rack %s: "+
				"give all nodes of the host one rack, and run `restripe node confirm --host %s`",
				confirmed.Name, confirmed.Rack, peer.Name, peer.Rack, confirmed.GetHost())
		}
	}
	return checkHostConflict(next, confirmed.ID)
}
