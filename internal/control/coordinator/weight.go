package coordinator

import (
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// nodesPerLeaderWeight nodes cost the root's leader about as much as a further object tablet would. On 3,960 nodes its
// process used twice the CPU time of one with four object tablets, which delayed the lookups of its own.
const nodesPerLeaderWeight = 700

// GetExtraWeight implements tablet.HostOptions.GetExtraWeight.
func GetExtraWeight(clusterMap *cluster.Map, id tablet.ID) int {
	if id != metadata.RootTablet {
		return 0
	}
	return len(clusterMap.Nodes) / nodesPerLeaderWeight
}
