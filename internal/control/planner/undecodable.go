package planner

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// A repair skips a block that has lost more chunks than it has parities, and lists it in Volume.UndecodableBlocks. The
// remaining chunks of that block may be in any committed shard, also on a lost node that returns. So no shard retires
// until the block has been decoded or its row has been freed.

// maxDecodeBlocks is the size of a Decode step.
const maxDecodeBlocks = 256

// MaySkipBlocks reports whether the operation of volume may skip undecodable blocks. It first waits for a node that is
// only down, because that node soon returns or is lost.
func MaySkipBlocks(volume *volumemeta.Volume, clusterMap *cluster.Map) bool {
	return volume.Operation.IsRepair() && !volume.ContainsShard(func(entry volumemeta.Shard) bool {
		node := clusterMap.Nodes[entry.Node]
		return node.GetShardState() == cluster.NodeDown && !node.IsInMaintenance()
	})
}

func canBuildRows(sources, targets []volumemeta.Shard, usedSlots int) bool {
	_, err := erasure.NewPlan(erasure.Request{
		Sources: newPlanShards(sources), Targets: newPlanShards(targets), UsedSlots: usedSlots,
	})
	return err == nil
}

// listUnbuildableShards returns the damaged current shards whose widest rows do not follow from the usable sources.
func listUnbuildableShards(view *volumeView) []volumemeta.Shard {
	sources := listUsableSources(&view.Volume, view.Map)
	return filterShards(view.Shards, func(entry volumemeta.Shard) bool {
		return entry.Damage != volumemeta.Intact &&
			!canBuildRows(sources, []volumemeta.Shard{entry}, view.Usage.GetMaxUsedSlots())
	})
}

// mayRepairNarrowRows reports whether a repair that cannot build the widest rows from sources restores a chunk of a
// narrower one. Later repairs leave those wide rows to the slower Decode steps, so a lost slot that can be built in all
// rows, as in another stripe, goes first.
func mayRepairNarrowRows(view *volumeView, operation *volumemeta.Operation, sources []volumemeta.Shard) bool {
	if canBeginCompleteRepair(view, sources) {
		return false
	}
	for usedSlots := range view.Usage.BlocksByUsedSlots {
		isStored := func(entry volumemeta.Shard) bool { return entry.Role.IsStored(usedSlots) }
		if operation.Profile == view.Profile && slices.ContainsFunc(operation.Pending, isStored) &&
			canBuildRows(sources, operation.Pending, usedSlots) {
			return true
		}
	}
	return false
}

// canBeginCompleteRepair reports whether the volume has no operation, and a slot outside sources follows from them in
// all rows.
func canBeginCompleteRepair(view *volumeView, sources []volumemeta.Shard) bool {
	for _, slot := range view.listSlotIndexes(func(entry volumemeta.Shard) bool {
		return !slices.Contains(sources,
			entry)
	}) {
		targets := filterShards(view.Shards, func(entry volumemeta.Shard) bool {
			return view.Code.GetSlot(entry.Role) == slot
		})
		if view.Operation == nil && canBuildRows(sources, targets, view.Usage.GetMaxUsedSlots()) {
			return true
		}
	}
	return false
}

// SelectSkippedRows returns the blocks of those rows that the repair of volume cannot build, because too many whole
// shards are lost. They must be committed as undecodable before a job omits them, since any leader may adopt that job's
// progress.
func SelectSkippedRows(volume *volumemeta.Volume, clusterMap *cluster.Map, rows shard.RowSet) (skipped shard.Ranges) {
	sources := listUsableSources(volume, clusterMap)
	if !MaySkipBlocks(volume, clusterMap) || len(volume.ListCommittedShards())-len(sources) <= volume.Profile.ParityCount {
		return nil
	}
	for usedSlots, ranges := range rows {
		if !canBuildRows(sources, volume.Operation.Pending, usedSlots) {
			skipped = skipped.AddRanges(ranges)
		}
	}
	return skipped
}

// SelectDecodeBlocks returns the blocks of the next Decode step, and none if the present sources have failed on all.
func SelectDecodeBlocks(volume *volumemeta.Volume, clusterMap *cluster.Map) shard.Ranges {
	blocks, _ := redundancy.ListUntriedBlocks(clusterMap, volume).SplitAt(maxDecodeBlocks)
	return blocks
}

// decideDecode must not run during an operation, whose pending shards would lack the decoded blocks. It also runs while
// one stripe lacks too many shards, because no other step repairs these blocks in the other stripes.
func decideDecode(view *volumeView) Step {
	if len(SelectDecodeBlocks(&view.Volume, view.Map)) == 0 {
		return Step{}
	}
	return Step{
		Action: Decode, Class: qos.ClassRepair,
		Shards: append(filterShards(view.Shards, view.Map.IsShardHealthy), view.listStripeParity()...),
	}
}

// ApplyDecode records that the shards of the step now hold all of SelectDecodeBlocks but undecodable. The other shards
// may lack those blocks, so they need another audit.
func ApplyDecode(
	volume *volumemeta.Volume, clusterMap *cluster.Map, shards []volumemeta.Shard, undecodable shard.Ranges,
) *volumemeta.Volume {
	next, blocks := volume.CloneVolume(), SelectDecodeBlocks(volume, clusterMap)
	next.Decoding = volumemeta.DecodeProgress{
		SourceDigest: redundancy.ComputeSourceDigest(clusterMap, volume), NextBlock: blocks[len(blocks)-1].GetEnd(),
	}
	decoded := blocks.SubtractRanges(undecodable)
	next.SetUndecodableBlocks(volume.UndecodableBlocks.SubtractRanges(decoded))
	for _, entry := range volume.ListCommittedShards() {
		if len(decoded) > 0 && !slices.Contains(shards, entry) {
			next.UpdateShard(entry.Number, func(omitted *volumemeta.Shard) { omitted.AuditedEpoch = 0 })
		}
	}
	return &next
}
