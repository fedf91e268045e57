package planner

import (
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// GetFaultTolerance returns how many further node losses every live row of a volume survives. It counts
// healthy shards only, and is negative if they do not suffice.
func GetFaultTolerance(clusterMap *cluster.Map, state volumemeta.VolumeState) int {
	healthy := filterShards(state.ListCommittedShards(), clusterMap.IsShardHealthy)
	return erasure.GetFaultTolerance(newPlanShards(healthy), max(1, state.Usage.GetMaxUsedSlots()))
}

// GetToleranceWithout is GetFaultTolerance once the nodes for which isStopped holds have stopped. It does not count
// on retiring shards, which may be deleted at any moment.
func GetToleranceWithout(
	clusterMap *cluster.Map, state volumemeta.VolumeState, isStopped func(topology.NodeID) bool,
) int {
	state.Shards, state.Retiring = filterShards(state.Shards, func(entry volumemeta.Shard) bool {
		return !isStopped(entry.Node)
	}), nil
	return GetFaultTolerance(clusterMap, state)
}

// IsRackTolerant reports whether each stripe of a volume survives the loss of any joined rack.
func IsRackTolerant(clusterMap *cluster.Map, volume *volumemeta.Volume) bool {
	return clusterMap.RankVolume(volume) == placement.JoinedRackDomain
}

func newPlanShards(shards []volumemeta.Shard) []erasure.Shard {
	converted := make([]erasure.Shard, len(shards))
	for index, entry := range shards {
		converted[index] = erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)}
	}
	return converted
}
