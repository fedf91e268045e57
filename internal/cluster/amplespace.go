package cluster

import (
	"slices"

	"restripe/internal/tablet"
)

// newAmpleSpaceFilter returns whether a server has ample space both for its present replicas and for its share of all
// tablets at the full number of voters. The first alone holds for any empty server, which would fill up, leave, and join again.
func (current *Map) newAmpleSpaceFilter() func(Node) bool {
	hasCapacity := current.newCapacityFilter(current.GetFullVoterCount())
	return func(node Node) bool { return node.MetadataSpace == tablet.SpaceAmple && hasCapacity(node) }
}

// newCapacityFilter returns whether a server's capacity is ample for its share of all tablets at voterCount voters.
func (current *Map) newCapacityFilter(voterCount int) func(Node) bool {
	servers := slices.DeleteFunc(current.ListMetadataNodes(), func(node Node) bool { return node.State.IsGone() || node.Intent.IsDraining })
	serverCounts := map[string]int{}
	for _, node := range servers {
		serverCounts[node.Rack]++
	}
	totalBytes := current.estimateTabletBytes()
	return func(node Node) bool {
		// Voters are spread over the racks first, so a server in a small rack gets more replicas.
		share := min(1, float64(voterCount)/float64(min(len(servers), len(serverCounts)*serverCounts[node.Rack])))
		return float64(node.MetadataCapacityBytes) >= tablet.AmpleSpaceFactor*share*totalBytes
	}
}

// estimateTabletBytes returns the total size of one replica of each tablet, from the servers that have reported a size.
func (current *Map) estimateTabletBytes() float64 {
	replicaCounts, replicaCount, byteCount := current.CountReplicas(), 0, int64(0)
	for _, node := range current.ListMetadataNodes() {
		if count := replicaCounts[uint64(node.ID)]; count > 0 && node.MetadataBytes > 0 {
			replicaCount, byteCount = replicaCount+count, byteCount+node.MetadataBytes
		}
	}
	return float64(byteCount) / float64(max(1, replicaCount)) * float64(len(current.Tablets))
}
