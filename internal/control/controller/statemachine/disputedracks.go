package statemachine

import (
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// checkReportedRacks refuses slots on which profile has a lower tolerance than the volume has now, if the disputed racks are real.
func (d *decision) checkReportedRacks(profile erasure.Profile, slots []placement.Node) Step {
	if d.Map.Restore.Epoch == 0 {
		return Step{}
	}
	current := d.listSlots()
	nodes := slices.Concat(slots, current)
	index := slices.IndexFunc(nodes, func(node placement.Node) bool { return d.Map.HasDisputedRack(d.Map.Nodes[topology.NodeID(node.ID)]) })
	if index < 0 {
		return Step{}
	}
	if domain := d.Map.GetReportedTolerance(d.Code.DataSlots, d.Profile, current); d.Map.GetReportedTolerance(d.Code.DataSlots, profile, slots) < domain {
		return newBlocked("node %s has an unconfirmed rack, with which %s would not survive the loss of a %s", d.getNodeName(topology.NodeID(nodes[index].ID)), profile, domain)
	}
	return Step{}
}

// isExposedByDisputedRack reports whether the current layout of volume has a lower tolerance by the reported racks than by the
// recorded ones. Its retiring shards may then be the relocation or the split that followed a confirmation which a restore has undone.
func isExposedByDisputedRack(volume *metadata.Volume, clusterMap *cluster.Map) bool {
	return clusterMap.Restore.Epoch > 0 &&
		clusterMap.GetReportedTolerance(volume.Code.DataSlots, volume.Profile, clusterMap.ListSlots(volume)) < clusterMap.GetToleratedDomain(volume)
}

func hasShardInDisputedRack(volume *metadata.Volume, clusterMap *cluster.Map) bool {
	return volume.ContainsShard(func(entry metadata.Shard) bool { return clusterMap.HasDisputedRack(clusterMap.Nodes[entry.Node]) })
}
