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

// ListMachineWitnesses returns one node that is up for each known machine. includesAbsent adds one node of each further
// host but ownHost. An absent node has the machine ID of an earlier boot, so only its host shows whether it is further.
func (current *Map) ListMachineWitnesses(includesAbsent bool, ownHost string) map[clock.MachineID]topology.Peer {
	witnesses, isHostListed := map[clock.MachineID]topology.Peer{}, map[string]bool{ownHost: true}
	for _, node := range current.Nodes {
		if node.State == NodeUp && node.Machine != 0 {
			witnesses[node.Machine], isHostListed[node.GetHost()] = node.GetPeer(), true
		}
	}
	if !includesAbsent {
		return witnesses
	}
	for _, node := range current.ListNodes(func(node Node) bool { return node.State != NodeReplaced }) {
		if _, isListed := witnesses[node.Machine]; !isListed && node.Machine != 0 && !isHostListed[node.GetHost()] {
			witnesses[node.Machine], isHostListed[node.GetHost()] = node.GetPeer(), true
		}
	}
	return witnesses
}
