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

// ListMachineWitnesses returns one node that is up for each known machine.
func (current *Map) ListMachineWitnesses() map[clock.MachineID]topology.Peer {
	witnesses := map[clock.MachineID]topology.Peer{}
	for _, node := range current.Nodes {
		if node.State == NodeUp && node.Machine != 0 {
			witnesses[node.Machine] = node.GetPeer()
		}
	}
	return witnesses
}
