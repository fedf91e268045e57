package planner

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// A parity slot serves every stripe and moves as a whole, so it cannot be rebuilt where one stripe is undecodable. The
// other stripes then get their own parity as retiring shards, which serve reads and repairs until the layout is
// complete again.

// listStripeRoles returns the role of the parity in slot for each stripe that holds data, as in the separate basis.
func (view *volumeView) listStripeRoles(slot int) (roles []erasure.Role) {
	for start := 0; slot >= view.Code.DataSlots &&
		start < view.Usage.GetMaxUsedSlots(); start += view.Profile.DataCount {
		roles = append(roles, erasure.NewParityRole(slot-view.Code.DataSlots, start, start+view.Profile.DataCount))
	}
	return roles
}

func (view *volumeView) isStripeParity(entry volumemeta.Shard) bool {
	return int(entry.Role.Index) < view.Profile.ParityCount &&
		slices.Contains(view.listStripeRoles(view.Code.GetSlot(entry.Role)), entry.Role)
}

// listStripeParity returns the healthy retiring parity of single stripes whose role no healthy current shard has.
func (view *volumeView) listStripeParity() []volumemeta.Shard {
	healthy := filterShards(view.Shards, view.Map.IsShardHealthy)
	return filterShards(view.Retiring, func(entry volumemeta.Shard) bool {
		return view.isStripeParity(entry) && !view.isUnhealthy(entry) && !containsRole(healthy, entry)
	})
}

// decideStripeParity begins to build the stripe parity of one slot that decideSlotRepair cannot restore.
func decideStripeParity(view *volumeView) Step {
	for index, entry := range view.ListCommittedShards() {
		if entry.Role.IsData() || int(entry.Role.Index) >= view.Profile.ParityCount ||
			!view.Map.Nodes[entry.Node].GetShardState().NeedsRebuild() {
			continue
		}
		if len(view.UndecodableBlocks) > 0 ||
			index < len(view.Shards) && GetFaultTolerance(view.Map, view.VolumeState) < 0 {
			if step := beginStripeParity(view, view.Code.GetSlot(entry.Role)); step.Action == Begin {
				return step
			}
		}
	}
	return Step{}
}

// listMissingStripeRoles returns those of listStripeRoles that can be built, and that no shard has. A shard on the node
// of another slot does not count, because both would fail together.
func listMissingStripeRoles(view *volumeView, slot int) []erasure.Role {
	nodes, sources := view.ListSlotNodes(), filterShards(listUsableSources(&view.Volume, view.Map), view.isUp)
	existing := filterShards(view.ListCommittedShards(), func(entry volumemeta.Shard) bool {
		return view.mayServeReads(entry) && (entry.Node == nodes[slot] || !slices.Contains(nodes, entry.Node))
	})
	return slices.DeleteFunc(view.listStripeRoles(slot), func(role erasure.Role) bool {
		target := volumemeta.Shard{Role: role, Node: nodes[slot]}
		return containsRole(existing, target) ||
			!canBuildRows(sources, []volumemeta.Shard{target}, view.Usage.GetMaxUsedSlots())
	})
}

// beginStripeParity keeps the current layout. It builds on the node of slot, or on a node without a slot if that one is
// lost.
func beginStripeParity(view *volumeView, slot int) Step {
	roles, node := listMissingStripeRoles(view, slot), view.ListSlotNodes()[slot]
	if len(roles) == 0 {
		return Step{}
	}
	if view.Map.Nodes[node].GetShardState().NeedsRebuild() {
		slots := view.assignSlots(view.listSlots(),
			filterShards(view.listStripeParity(), func(entry volumemeta.Shard) bool {
				return !slices.Contains(view.ListSlotNodes(), entry.Node)
			}))
		slots[slot] = placement.Node{}
		request := newPlacer(view).newPlacementRequest(qos.ClassRepair, view.Profile, slots)
		request.Candidates = slices.DeleteFunc(request.Candidates, func(candidate placement.Node) bool {
			return slices.ContainsFunc(view.Shards, func(entry volumemeta.Shard) bool {
				return uint64(entry.Node) == candidate.ID
			})
		})
		aliasRepeatedNodes(&request)
		placed, err := placement.PlaceSlots(request)
		if err != nil {
			return Step{}
		}
		node = topology.NodeID(placed[slot].ID)
	}
	next := view.CloneVolume()
	next.Operation = &volumemeta.Operation{Class: qos.ClassRepair, Profile: view.Profile}
	for _, entry := range view.Shards {
		next.Operation.Kept = append(next.Operation.Kept, entry.Number)
	}
	for _, role := range roles {
		next.Operation.Pending = append(next.Operation.Pending, newPendingShard(view, &next, role, node))
	}
	replaceLostTargets(view, &next, view.listSlots())
	if err := checkPendingShards(view, next.Operation); err != nil {
		return newWait(err)
	}
	return Step{Action: Begin, Class: qos.ClassRepair, Next: &next}
}
