package cluster

import (
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/tablet"
)

// PlanMembers returns the voters of a tablet's next change of members.
//
// A full server cannot apply the deletions that would free its space, because they follow the entries that do not fit.
// So it is removed first, while its reserve still lets it delete the replica. The next change adds another server, or
// the same one once it has the capacity.
func (current *Map) PlanMembers(members []topology.Peer, learners ...topology.Peer) []topology.Peer {
	if index := current.findRemovableFullMember(members); index >= 0 {
		return slices.Delete(slices.Clone(members), index, index+1)
	}
	placed := current.PlaceMembers(members, learners...)
	if len(placed) <= len(members) || len(members) < current.getMinVoterCount() {
		return placed
	}
	hasCapacity := current.newCapacityFilter(len(placed))
	return current.placeMembers(members, learners, func(node Node) bool {
		isUnknown := node.MetadataCapacityBytes == 0
		return node.AcceptsReplicas() && (isUnknown || hasCapacity(node))
	})
}

// findRemovableFullMember returns an index of members, or -1. Servers tend to fill together, and then all keep their
// replicas: those that are up and have space must exceed a quorum, as for the growth of the tablet.
func (current *Map) findRemovableFullMember(members []topology.Peer) int {
	fullIndex, usableCount := -1, 0
	for index, member := range members {
		switch node := current.Nodes[member.ID]; {
		case node.State != NodeUp:
		case node.MetadataSpace == tablet.SpaceFull:
			fullIndex = index
		case !node.MetadataSpace.IsLow():
			usableCount++
		}
	}
	quorum := len(members)/2 + 1
	if len(members) <= current.getMinVoterCount() || usableCount <= quorum {
		return -1
	}
	return fullIndex
}
