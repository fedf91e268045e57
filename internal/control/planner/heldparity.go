package planner

import (
	"fmt"
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// A pause, the policy or a lack of racks or hosts can hold the old parity of a conversion for any time. Nodes must be able to leave
// meanwhile, so their old parity is built on other nodes, and only the retiring shards on the leaving nodes are dropped.

func (d *decision) isLeaving(entry volumemeta.Shard) bool {
	return d.isDraining(entry) || d.Map.Nodes[entry.Node].GetShardState().NeedsRebuild()
}

func containsRole(shards []volumemeta.Shard, entry volumemeta.Shard) bool {
	return slices.ContainsFunc(shards, func(other volumemeta.Shard) bool { return other.Role == entry.Role })
}

// listStayingShards returns the current shards, and the healthy retiring ones on nodes that are not leaving.
func (d *decision) listStayingShards() []volumemeta.Shard {
	return slices.Concat(d.Shards, filterShards(d.Retiring, func(entry volumemeta.Shard) bool { return !d.isLeaving(entry) && !d.isUnhealthy(entry) }))
}

// listUnreplacedParity returns the old parity on leaving nodes whose role no staying shard has.
func (d *decision) listUnreplacedParity() []volumemeta.Shard {
	staying := d.listStayingShards()
	return filterShards(d.Retiring, func(entry volumemeta.Shard) bool { return d.isLeaving(entry) && !containsRole(staying, entry) })
}

// listHeldShards returns the retiring shards that a RetireLeaving step keeps. It drops old parity without a replacement only
// from a node that is gone and that the administrator has given up.
func (d *decision) listHeldShards() []volumemeta.Shard {
	displaced, unreplaced := listDisplacedShards(&d.Volume, d.Map), d.listUnreplacedParity()
	return filterShards(d.Retiring, func(entry volumemeta.Shard) bool {
		node := d.Map.Nodes[entry.Node]
		mayServe := node.IsPermanent() || !node.GetShardState().NeedsRebuild()
		return !d.isLeaving(entry) || slices.Contains(displaced, entry) || mayServe && slices.Contains(unreplaced, entry)
	})
}

// decideRetireLeaving returns hold, the Wait that prevents the whole retirement, unless a leaving node has a retiring shard.
func (d *decision) decideRetireLeaving(hold Step) Step {
	if !slices.ContainsFunc(d.Retiring, d.isLeaving) {
		return hold
	}
	move := d.beginParityMove()
	if move.Action != Wait {
		return move
	}
	held := d.listHeldShards()
	if len(held) == len(d.Retiring) {
		if slices.ContainsFunc(d.listUnreplacedParity(), d.isDraining) {
			return move
		}
		return hold
	}
	return Step{Action: RetireLeaving, Shards: d.listStayingShards()}
}

// beginParityMove keeps the current layout, and builds listUnreplacedParity on the nodes that have its slots now.
func (d *decision) beginParityMove() Step {
	unreplaced := d.listUnreplacedParity()
	if len(unreplaced) == 0 {
		return Step{}
	}
	slots, err := d.placeOldParitySlots()
	if err != nil {
		return newWait(d.newPlacementError("the old parity cannot leave its node before the conversion has finished: %w", err))
	}
	next := d.CloneVolume()
	next.Operation = &volumemeta.Operation{Class: qos.ClassRepair, Profile: d.Profile, Move: volumemeta.DrainMove, SpaceUse: new(shard.ClientUse)}
	for _, entry := range d.Shards {
		next.Operation.Kept = append(next.Operation.Kept, entry.Number)
	}
	for _, entry := range unreplaced {
		if containsRole(next.Operation.Pending, entry) {
			continue
		}
		pending := d.newPendingShard(&next, entry.Role, topology.NodeID(slots[d.Code.GetSlot(entry.Role)].ID))
		if d.isOutOfService(pending) {
			return newWait(fmt.Errorf("node %s is out of service", d.getNodeName(pending.Node)))
		}
		pending.HasMissedScrub = entry.HasMissedScrub
		next.Operation.Pending = append(next.Operation.Pending, pending)
	}
	d.replaceLostTargets(&next, d.listSlots())
	if err := d.checkPendingShards(next.Operation); err != nil {
		return newWait(err)
	}
	return Step{Action: Begin, Class: qos.ClassRepair, IsMove: true, Next: &next}
}

// placeOldParitySlots returns the current slots, followed by the parity slots that only retiring shards have.
func (d *decision) placeOldParitySlots() ([]placement.Node, error) {
	profile, slots := d.Profile, d.listSlots()
	surplus := filterShards(d.Retiring, func(entry volumemeta.Shard) bool { return d.Code.GetSlot(entry.Role) >= len(slots) })
	if !slices.ContainsFunc(surplus, d.isLeaving) {
		return slots, nil
	}
	for _, entry := range surplus {
		profile.ParityCount = max(profile.ParityCount, int(entry.Role.Index)+1)
	}
	return placement.PlaceSlots(d.newPlacementRequest(qos.ClassConversion, profile, d.assignSlots(d.resizeSlots(slots, profile), surplus)))
}
