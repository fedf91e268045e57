package controller

import (
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// exposure is what the nodes that are down now mean for a volume. Unlike its fault tolerance, it trusts the shards that await an audit.
type exposure struct {
	// isUnreachable means that the nodes that are up cannot decode the widest rows.
	isUnreachable bool
	// isRackVulnerable means that their intact shards could not after the loss of some rack.
	isRackVulnerable bool
}

func getExposure(clusterMap *cluster.Map, state *metadata.VolumeState, layout *layoutSummary) exposure {
	if layout.faultTolerance >= state.Profile.ParityCount && len(state.Retiring) == 0 {
		return exposure{isRackVulnerable: !layout.isRackTolerant}
	}
	var reachable []erasure.Shard
	var intact []metadata.Shard
	for _, entry := range state.ListCommittedShards() {
		if clusterMap.Nodes[entry.Node].GetShardState() != cluster.NodeUp || entry.Damage == metadata.Inconsistent {
			continue
		}
		if reachable = append(reachable, erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)}); entry.Damage == metadata.Intact {
			intact = append(intact, entry)
		}
	}
	return exposure{
		isUnreachable:    layout.faultTolerance < 0 && erasure.GetFaultTolerance(reachable, max(1, state.Usage.GetMaxUsedSlots())) < 0,
		isRackVulnerable: !planner.CanDecodeWithoutAnyRack(clusterMap, state, intact),
	}
}
