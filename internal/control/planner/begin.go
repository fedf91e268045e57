package planner

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

func beginOperation(view *volumeView, class qos.Class, profile erasure.Profile, slots []placement.Node) Step {
	return recordOperation(view, &volumemeta.Operation{Class: class, Profile: profile,
		Reencode: class == qos.ClassConversion && view.Map.ShouldReencode(&view.Volume)}, slots)
}

// recordOperation records the intent to store the operation's profile on slots. It keeps the shards that already fit,
// reinstates healthy retiring ones, and lists the others as pending under new numbers. A repair does not rebuild
// the damaged shards in keptShards.
func recordOperation(
	view *volumeView, operation *volumemeta.Operation, slots []placement.Node, keptShards ...volumemeta.Shard,
) Step {
	next, class, profile := view.CloneVolume(), operation.Class, operation.Profile
	// The volume may precede a rise of the cluster's parity slot count.
	next.Code.ParitySlots = max(next.Code.ParitySlots, profile.ParityCount)
	isUnchanged := profile == view.Profile
	for _, role := range view.Code.ListRoles(profile) {
		node := topology.NodeID(slots[view.Code.GetSlot(role)].ID)
		kept, exists := findReusableShard(view, role, node, class, keptShards)
		if exists && (role.IsData() || !operation.Reencode) {
			operation.Kept = append(operation.Kept, kept.Number)
			isUnchanged = isUnchanged && slices.Contains(view.Shards, kept)
			continue
		}
		operation.Pending, isUnchanged = append(operation.Pending, newPendingShard(view, &next, role, node)), false
	}
	if isUnchanged {
		return Step{}
	}
	operation.IsBuilt, next.Operation = len(operation.Pending) == 0, operation
	resolveReplacements(&next)
	if class == qos.ClassConversion {
		resumeConversion(&next)
	} else {
		replaceLostTargets(view, &next, slots)
	}
	if err := checkPendingShards(view, operation); err != nil {
		return newWait(err)
	}
	return Step{Action: Begin, Class: class, Next: &next}
}

// regressedShardNumberBit is the highest bit below the restore epoch. It keeps new shard numbers apart from those that
// regressed metadata has lost, because a restore can list only one file for each number.
const regressedShardNumberBit = 1 << 23

// newPendingShard issues the next shard number of next.
func newPendingShard(
	view *volumeView, next *volumemeta.Volume, role erasure.Role, node topology.NodeID,
) volumemeta.Shard {
	if view.Map.Restore.HasLostMoves {
		next.ShardCount |= regressedShardNumberBit
	}
	next.ShardCount++
	return volumemeta.Shard{
		Number: next.ShardCount - 1, Role: role, Node: node, AuditedEpoch: view.Map.Nodes[node].Epoch, IsTrimmed: true,
	}
}

// findReusableShard keeps a damaged shard only if this operation is not the one to rebuild it.
func findReusableShard(
	view *volumeView, role erasure.Role, node topology.NodeID, class qos.Class, keptShards []volumemeta.Shard,
) (volumemeta.Shard, bool) {
	for index, entry := range view.ListCommittedShards() {
		if entry.Role != role || entry.Node != node {
			continue
		}
		isCurrent := index < len(view.Shards)
		needsRebuild := entry.Damage != volumemeta.Intact && class == qos.ClassRepair &&
			view.hasCapacityForSlot(entry) && !slices.Contains(keptShards, entry)
		if isCurrent && !needsRebuild || view.Map.IsShardHealthy(entry) && !entry.HasMissedScrub {
			return entry, true
		}
	}
	return volumemeta.Shard{}, false
}
