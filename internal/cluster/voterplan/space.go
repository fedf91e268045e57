package voterplan

import (
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/tablet"
)

// newAmpleSpaceFilter returns whether a server has ample space both for its present replicas and for its share of all
// tablets at the full number of voters. The first alone holds for any empty server, which would fill up, leave, and
// join again.
func newAmpleSpaceFilter(current *cluster.Map) func(cluster.Node) bool {
	hasCapacity := newCapacityFilter(current, current.GetFullVoterCount())
	return func(node cluster.Node) bool { return node.MetadataSpace == tablet.SpaceAmple && hasCapacity(node) }
}

// newCapacityFilter returns whether a server's capacity is ample for its share of all tablets at voterCount voters.
func newCapacityFilter(current *cluster.Map, voterCount int) func(cluster.Node) bool {
	servers := slices.DeleteFunc(current.ListMetadataNodes(), func(node cluster.Node) bool {
		return node.State.NeedsRebuild() || node.Intent.IsDraining
	})
	serverCounts, racks := map[string]int{}, current.GetVoterRacks()
	for _, node := range servers {
		serverCounts[racks.GetRack(node)]++
	}
	totalBytes := estimateTabletBytes(current)
	return func(node cluster.Node) bool {
		// Voters are spread over the racks first, so a server in a small rack gets more replicas.
		share := min(1, float64(voterCount)/float64(min(len(servers), len(serverCounts)*serverCounts[racks.GetRack(node)])))
		return float64(node.MetadataCapacityBytes) >= tablet.AmpleSpaceFactor*share*totalBytes
	}
}

// estimateTabletBytes returns the total size of one replica of each tablet, from the servers that have reported a size.
func estimateTabletBytes(current *cluster.Map) float64 {
	replicaCounts, replicaCount, byteCount := current.CountReplicas(), 0, int64(0)
	for _, node := range current.ListMetadataNodes() {
		if count := replicaCounts[uint64(node.ID)]; count > 0 && node.MetadataBytes > 0 {
			replicaCount, byteCount = replicaCount+count, byteCount+node.MetadataBytes
		}
	}
	return float64(byteCount) / float64(max(1, replicaCount)) * float64(len(current.Tablets))
}

// PlanMembers returns the voters of a tablet's next change of members.
//
// A full server cannot apply the deletions that would free its space, because they follow the entries that do not fit.
// So it is removed first, while its reserve still lets it delete the replica. The next change adds another server, or
// the same one once it has the capacity.
func PlanMembers(current *cluster.Map, members []topology.Peer, learners ...topology.Peer) []topology.Peer {
	if index := findRemovableFullMember(current, members); index >= 0 {
		return slices.Delete(slices.Clone(members), index, index+1)
	}
	placed := PlaceMembers(current, members, learners...)
	if len(placed) <= len(members) || len(members) < current.GetMinVoterCount() {
		return placed
	}
	hasCapacity := newCapacityFilter(current, len(placed))
	return placeMembers(current, members, learners, func(node cluster.Node) bool {
		isUnknown := node.MetadataCapacityBytes == 0
		return node.AcceptsReplicas() && (isUnknown || hasCapacity(node))
	})
}

// findRemovableFullMember returns an index of members, or -1. Servers tend to fill together, and then all keep their
// replicas: those that are up and have space must exceed a quorum, as for the growth of the tablet.
func findRemovableFullMember(current *cluster.Map, members []topology.Peer) int {
	fullIndex, usableCount := -1, 0
	for index, member := range members {
		switch node := current.Nodes[member.ID]; {
		case node.State != cluster.NodeUp:
		case node.MetadataSpace == tablet.SpaceFull:
			fullIndex = index
		case !node.MetadataSpace.IsLow():
			usableCount++
		}
	}
	quorum := len(members)/2 + 1
	if len(members) <= current.GetMinVoterCount() || usableCount <= quorum {
		return -1
	}
	return fullIndex
}
