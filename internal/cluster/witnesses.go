package cluster

import (
	"slices"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
)

// ListClockWitnesses returns the nodes that are up. One node of each rack comes first, because the nodes of a rack
// may share a machine, and thereby a clock.
func (current *Map) ListClockWitnesses() []topology.Peer {
	var firstPeers, otherPeers []topology.Peer
	isRackListed := map[string]bool{}
	for _, node := range current.ListNodes(func(node Node) bool { return node.State == NodeUp }) {
		if isRackListed[node.Rack] {
			otherPeers = append(otherPeers, node.GetPeer())
		} else {
			firstPeers = append(firstPeers, node.GetPeer())
		}
		isRackListed[node.Rack] = true
	}
	return slices.Concat(firstPeers, otherPeers)
}

// ListMachineWitnesses returns one node for each known machine, one that is up if possible. The others count only
// with includesAbsent, and not on ownHost, where another machine ID is that of an earlier boot.
func (current *Map) ListMachineWitnesses(includesAbsent bool, ownHost string) map[clock.MachineID]topology.Peer {
	witnesses := map[clock.MachineID]topology.Peer{}
	for _, node := range current.Nodes {
		_, isListed := witnesses[node.Machine]
		mayReturn := includesAbsent && node.State != NodeReplaced && node.GetHost() != ownHost
		if node.Machine != 0 && (node.State == NodeUp || mayReturn && !isListed) {
			witnesses[node.Machine] = node.GetPeer()
		}
	}
	return witnesses
}
