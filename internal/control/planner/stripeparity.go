package planner

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// A parity slot serves every stripe and moves as a whole, so it cannot be rebuilt where one stripe is undecodable. The other
// stripes then get their own parity as retiring shards, which serve reads and repairs until the layout is complete again.

// listStripeRoles returns the role of the parity in slot for each stripe that holds data, as in the separate basis.
func (d *decision) listStripeRoles(slot int) (roles []erasure.Role) {
	for start := 0; slot >= d.Code.DataSlots && start < d.Usage.GetMaxUsedSlots(); start += d.Profile.DataCount {
		roles = append(roles, erasure.NewParityRole(slot-d.Code.DataSlots, start, start+d.Profile.DataCount))
	}
	return roles
}

func (d *decision) isStripeParity(entry volumemeta.Shard) bool {
	return int(entry.Role.Index) < d.Profile.ParityCount && slices.Contains(d.listStripeRoles(d.Code.GetSlot(entry.Role)), entry.Role)
}

// listStripeParity returns the healthy retiring parity of single stripes whose role no healthy current shard has.
func (d *decision) listStripeParity() []volumemeta.Shard {
	healthy := filterShards(d.Shards, d.Map.IsShardHealthy)
	return filterShards(d.Retiring, func(entry volumemeta.Shard) bool {
		return d.isStripeParity(entry) && !d.isUnhealthy(entry) && !containsRole(healthy, entry)
	})
}

// decideStripeParity begins to build the stripe parity of one slot that decideSlotRepair cannot restore.
func (d *decision) decideStripeParity() Step {
	for index, entry := range d.ListCommittedShards() {
		if entry.Role.IsData() || int(entry.Role.Index) >= d.Profile.ParityCount || !d.Map.Nodes[entry.Node].GetShardState().NeedsRebuild() {
			continue
		}
		if len(d.UndecodableBlocks) > 0 || index < len(d.Shards) && GetFaultTolerance(d.Map, d.VolumeState) < 0 {
			if step := d.beginStripeParity(d.Code.GetSlot(entry.Role)); step.Action == Begin {
				return step
			}
		}
	}
	return Step{}
}

// listMissingStripeRoles returns those of listStripeRoles that can be built, and that no shard has. A shard on the node of
// another slot does not count, because both would fail together.
func (d *decision) listMissingStripeRoles(slot int) []erasure.Role {
	nodes, sources := d.ListSlotNodes(), filterShards(listUsableSources(&d.Volume, d.Map), d.isUp)
	existing := filterShards(d.ListCommittedShards(), func(entry volumemeta.Shard) bool {
		return d.mayServeReads(entry) && (entry.Node == nodes[slot] || !slices.Contains(nodes, entry.Node))
	})
	return slices.DeleteFunc(d.listStripeRoles(slot), func(role erasure.Role) bool {
		target := volumemeta.Shard{Role: role, Node: nodes[slot]}
		return containsRole(existing, target) || !canBuildRows(sources, []volumemeta.Shard{target}, d.Usage.GetMaxUsedSlots())
	})
}

// beginStripeParity keeps the current layout. It builds on the node of slot, or on a node without a slot if that one is gone.
func (d *decision) beginStripeParity(slot int) Step {
	roles, node := d.listMissingStripeRoles(slot), d.ListSlotNodes()[slot]
	if len(roles) == 0 {
		return Step{}
	}
	if d.Map.Nodes[node].GetShardState().NeedsRebuild() {
		slots := d.assignSlots(d.listSlots(), filterShards(d.listStripeParity(), func(entry volumemeta.Shard) bool {
			return !slices.Contains(d.ListSlotNodes(), entry.Node)
		}))
		slots[slot] = placement.Node{}
		request := d.newPlacementRequest(qos.ClassRepair, d.Profile, slots)
		request.Candidates = slices.DeleteFunc(request.Candidates, func(candidate placement.Node) bool {
			return slices.ContainsFunc(d.Shards, func(entry volumemeta.Shard) bool { return uint64(entry.Node) == candidate.ID })
		})
		aliasRepeatedNodes(&request)
		placed, err := placement.PlaceSlots(request)
		if err != nil {
			return Step{}
		}
		node = topology.NodeID(placed[slot].ID)
	}
	next := d.CloneVolume()
	next.Operation = &volumemeta.Operation{Class: qos.ClassRepair, Profile: d.Profile}
	for _, entry := range d.Shards {
		next.Operation.Kept = append(next.Operation.Kept, entry.Number)
	}
	for _, role := range roles {
		next.Operation.Pending = append(next.Operation.Pending, d.newPendingShard(&next, role, node))
	}
	d.replaceLostTargets(&next, d.listSlots())
	if err := d.checkPendingShards(next.Operation); err != nil {
		return newWait(err)
	}
	return Step{Action: Begin, Class: qos.ClassRepair, Next: &next}
}

func (d *decision) mayServeReads(entry volumemeta.Shard) bool {
	return entry.Damage == volumemeta.Intact && !d.Map.Nodes[entry.Node].GetShardState().NeedsRebuild()
}
