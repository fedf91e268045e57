package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// volumeView is the input of a decision: one volume in its environment. Its methods only describe them.
type volumeView struct {
	Environment
	volumemeta.VolumeState
}

func (view *volumeView) getNodeName(id topology.NodeID) string {
	return cmp.Or(view.Map.Nodes[id].Name, id.String())
}

func (view *volumeView) isUp(entry volumemeta.Shard) bool {
	return view.Map.Nodes[entry.Node].GetShardState() == cluster.NodeUp
}

func (view *volumeView) isUnhealthy(entry volumemeta.Shard) bool {
	return !view.Map.IsShardHealthy(entry)
}

func (view *volumeView) isDraining(entry volumemeta.Shard) bool {
	return view.Map.Nodes[entry.Node].Intent.IsDraining
}

func (view *volumeView) isInMaintenance(entry volumemeta.Shard) bool {
	return view.Map.Nodes[entry.Node].IsInMaintenance()
}

func (view *volumeView) isOutOfService(entry volumemeta.Shard) bool {
	return !view.Map.Nodes[entry.Node].IsInService()
}

func (view *volumeView) isLeaving(entry volumemeta.Shard) bool {
	return view.isDraining(entry) || view.Map.Nodes[entry.Node].GetShardState().NeedsRebuild()
}

func (view *volumeView) needsRebuild(entry volumemeta.Shard) bool {
	return entry.Damage != volumemeta.Intact || view.Map.Nodes[entry.Node].GetShardState().NeedsRebuild()
}

func (view *volumeView) mayServeReads(entry volumemeta.Shard) bool {
	return entry.Damage == volumemeta.Intact && !view.Map.Nodes[entry.Node].GetShardState().NeedsRebuild()
}

func (view *volumeView) needsTrim(entry volumemeta.Shard) bool {
	return (!entry.IsTrimmed && !entry.HasAllPunches || view.hasLostFence(entry)) && view.isUp(entry) &&
		!view.IsQuarantined(&view.Volume, entry)
}

// hasLostFence reports whether a late write can reach a shard whose node has restarted, and so forgotten its freed
// blocks. It omits the shards that are audited after a restart.
func (view *volumeView) hasLostFence(entry volumemeta.Shard) bool {
	if max(entry.AuditedEpoch, entry.TrimmedEpoch) >= view.Map.Nodes[entry.Node].Epoch {
		return false
	}
	return entry.Damage != volumemeta.Intact && view.MayBeRewritten() ||
		entry.HasAllPunches && !slices.Contains(view.ListCommittedShards(), entry)
}

func (view *volumeView) isScrubDue() bool {
	delay := getScrubDelay(view.ID, view.Verified.Time, view.Map.Settings.ScrubInterval)
	return view.Verified.Epoch < view.Map.ScrubEpoch || !view.isVerifiedWithin(delay)
}

// isVerifiedWithin distrusts a time in the future, which only a wrong clock can have stored.
func (view *volumeView) isVerifiedWithin(maxAge time.Duration) bool {
	age := view.Now.Sub(view.Verified.Time)
	return age >= -clock.MaxSkew && age <= maxAge
}

// isPaused reports whether operation, which may be nil, is a conversion that checkConversionHold stops.
func (view *volumeView) isPaused(operation *volumemeta.Operation) bool {
	return operation != nil && operation.Class == qos.ClassConversion && view.checkConversionHold() != nil
}

func (view *volumeView) listSlots() []placement.Node { return view.Map.ListSlots(&view.Volume) }

// newVolumeOnSlots returns a copy of the volume whose current shards are on slots.
func (view *volumeView) newVolumeOnSlots(slots []placement.Node) *volumemeta.Volume {
	moved := view.CloneVolume()
	for index, entry := range moved.Shards {
		moved.Shards[index].Node = topology.NodeID(slots[view.Code.GetSlot(entry.Role)].ID)
	}
	return &moved
}

// resizeSlots drops the parity slots that profile lacks, and leaves those that it adds empty.
func (view *volumeView) resizeSlots(slots []placement.Node, profile erasure.Profile) []placement.Node {
	resized := make([]placement.Node, view.Code.DataSlots+profile.ParityCount)
	copy(resized, slots)
	return resized
}

// assignSlots gives the slot of each of shards to its node, if that is up and in service.
func (view *volumeView) assignSlots(slots []placement.Node, shards []volumemeta.Shard) []placement.Node {
	for _, entry := range shards {
		if view.isUp(entry) && !view.isOutOfService(entry) {
			slots[view.Code.GetSlot(entry.Role)] = view.Map.Nodes[entry.Node].GetPlacementNode()
		}
	}
	return slots
}

// listAddedSlotNodes returns the nodes on which the volume's conversion builds a shard, and that have no slot yet. The
// conversion loses its progress if a move gives one of them another slot.
func (view *volumeView) listAddedSlotNodes() (ids []topology.NodeID) {
	conversion := view.GetConversion()
	if conversion == nil {
		return nil
	}
	slotNodes := view.ListSlotNodes()
	for _, entry := range conversion.Pending {
		if !slices.Contains(slotNodes, entry.Node) {
			ids = append(ids, entry.Node)
		}
	}
	return ids
}

// listSlotIndexes returns the slots that have a current shard for which isSelected holds.
func (view *volumeView) listSlotIndexes(isSelected func(volumemeta.Shard) bool) (indexes []int) {
	for _, entry := range view.Shards {
		if isSelected(entry) {
			indexes = append(indexes, view.Code.GetSlot(entry.Role))
		}
	}
	return slices.Compact(indexes)
}

// getSlotBytes returns the size of the shards that a slot has under any of profiles.
func (view *volumeView) getSlotBytes(slot int, profiles ...erasure.Profile) int64 {
	var roles []erasure.Role
	for _, profile := range profiles {
		for _, role := range view.Code.ListRoles(profile) {
			if view.Code.GetSlot(role) == slot && !slices.Contains(roles, role) {
				roles = append(roles, role)
			}
		}
	}
	return view.Usage.GetStoredBytes(roles...)
}

// getFreeBytes returns the space that a new build of class may take on a node, or -1 if it accepts none.
func (view *volumeView) getFreeBytes(id topology.NodeID, class qos.Class) int64 {
	node := view.Map.Nodes[id]
	switch {
	case !node.IsUpStorage() || view.hasWriteFailure(id):
		return -1
	case class == qos.ClassRepair:
		return node.RepairFreeBytes
	default:
		return node.FreeBytes
	}
}

// hasCapacityForSlot reports whether the node of entry can take a second copy of the damaged shards that it holds.
func (view *volumeView) hasCapacityForSlot(entry volumemeta.Shard) bool {
	var requiredBytes int64
	for _, other := range view.Shards {
		if other.Node == entry.Node && other.Damage != volumemeta.Intact {
			requiredBytes += view.Usage.GetStoredBytes(other.Role)
		}
	}
	return view.getFreeBytes(entry.Node, qos.ClassRepair) >= requiredBytes
}

func (view *volumeView) getWidestProfile() erasure.Profile {
	return erasure.Profile{DataCount: view.Code.DataSlots, ParityCount: view.Profile.ParityCount}
}

// hasShardsToRetire is false if all retiring shards are displaced ones.
func (view *volumeView) hasShardsToRetire() bool {
	return view.RetiringProfile != nil || len(view.Retiring) > len(listDisplacedShards(&view.Volume, view.Map))
}

// checkLayoutHealth returns an error that names an unhealthy shard of the current layout, if there is one.
func (view *volumeView) checkLayoutHealth() error {
	index := slices.IndexFunc(view.Shards, view.isUnhealthy)
	if index < 0 {
		return nil
	}
	return fmt.Errorf("shard %s on node %s is not healthy", view.Shards[index].Role,
		view.getNodeName(view.Shards[index].Node))
}

// checkNoMaintenance returns an error that names the node of one of shards that is in maintenance, if there is one.
func (view *volumeView) checkNoMaintenance(shards []volumemeta.Shard) error {
	if index := slices.IndexFunc(shards, view.isInMaintenance); index >= 0 {
		return fmt.Errorf("node %s is in maintenance", view.getNodeName(shards[index].Node))
	}
	return nil
}

// checkDecodableBlocks fails if the volume has an undecodable block.
func (view *volumeView) checkDecodableBlocks() error {
	if len(view.UndecodableBlocks) == 0 {
		return nil
	}
	return newBlockedError("%s cannot be decoded: see `restripe object damaged --unreadable`",
		english.Plural(int(view.UndecodableBlocks.CountBlocks()), "block", ""))
}

// checkConversionHold fails if a pause or the conversion window keeps the volume's conversion from progressing.
// Only a pause also holds the old parity of one that has committed.
func (view *volumeView) checkConversionHold() error {
	switch {
	case view.Map.IsVolumePaused(&view.Volume) && len(view.Map.ListPausableCohorts(&view.Volume)) > 0:
		return errConversionPaused
	case view.Map.IsVolumeAwaitingWindow(&view.Volume):
		return errors.New("the conversion window is closed")
	}
	return nil
}

func filterShards(shards []volumemeta.Shard, isSelected func(volumemeta.Shard) bool) []volumemeta.Shard {
	return slices.DeleteFunc(slices.Clone(shards), func(entry volumemeta.Shard) bool { return !isSelected(entry) })
}

func containsRole(shards []volumemeta.Shard, entry volumemeta.Shard) bool {
	return slices.ContainsFunc(shards, func(other volumemeta.Shard) bool { return other.Role == entry.Role })
}
