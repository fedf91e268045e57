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

// A pause, the policy or a lack of racks or hosts can hold the old parity of a conversion for any time. Nodes must be
// able to leave meanwhile, so their old parity is built on other nodes, and only the retiring shards on the leaving
// nodes are dropped.

// listStayingShards returns the current shards, and the healthy retiring ones on nodes that are not leaving.
func listStayingShards(view *volumeView) []volumemeta.Shard {
	return slices.Concat(view.Shards, filterShards(view.Retiring, func(entry volumemeta.Shard) bool {
		return !view.isLeaving(entry) && !view.isUnhealthy(entry)
	}))
}

// listUnreplacedParity returns the old parity on leaving nodes whose role no staying shard has.
func listUnreplacedParity(view *volumeView) []volumemeta.Shard {
	staying := listStayingShards(view)
	return filterShards(view.Retiring, func(entry volumemeta.Shard) bool {
		return view.isLeaving(entry) && !containsRole(staying, entry)
	})
}

// listHeldShards returns the retiring shards that a RetireLeaving step keeps. It drops old parity without a replacement
// only from a node that is lost and that the administrator has given up.
func listHeldShards(view *volumeView) []volumemeta.Shard {
	displaced, unreplaced := listDisplacedShards(&view.Volume, view.Map), listUnreplacedParity(view)
	return filterShards(view.Retiring, func(entry volumemeta.Shard) bool {
		node := view.Map.Nodes[entry.Node]
		mayServe := node.IsPermanent() || !node.GetShardState().NeedsRebuild()
		return !view.isLeaving(entry) || slices.Contains(displaced, entry) ||
			mayServe && slices.Contains(unreplaced, entry)
	})
}

// decideRetireLeaving returns hold, the Wait that prevents the whole retirement, unless a leaving node has a retiring
// shard.
func decideRetireLeaving(view *volumeView, hold Step) Step {
	if !slices.ContainsFunc(view.Retiring, view.isLeaving) {
		return hold
	}
	move := beginParityMove(view)
	if move.Action != Wait {
		return move
	}
	held := listHeldShards(view)
	if len(held) == len(view.Retiring) {
		if slices.ContainsFunc(listUnreplacedParity(view), view.isDraining) {
			return move
		}
		return hold
	}
	return Step{Action: RetireLeaving, Shards: listStayingShards(view)}
}

// beginParityMove keeps the current layout, and builds listUnreplacedParity on the nodes that have its slots now.
func beginParityMove(view *volumeView) Step {
	unreplaced := listUnreplacedParity(view)
	if len(unreplaced) == 0 {
		return Step{}
	}
	slots, err := newPlacer(view).placeOldParitySlots()
	if err != nil {
		return newWait(view.newPlacementError("the old parity cannot leave its node before the conversion has finished: %w", err))
	}
	next := view.CloneVolume()
	next.Operation = &volumemeta.Operation{
		Class: qos.ClassRepair, Profile: view.Profile, Move: volumemeta.DrainMove, SpaceUse: new(shard.ClientUse),
	}
	for _, entry := range view.Shards {
		next.Operation.Kept = append(next.Operation.Kept, entry.Number)
	}
	for _, entry := range unreplaced {
		if containsRole(next.Operation.Pending, entry) {
			continue
		}
		pending := newPendingShard(view, &next, entry.Role, topology.NodeID(slots[view.Code.GetSlot(entry.Role)].ID))
		if view.isOutOfService(pending) {
			return newWait(fmt.Errorf("node %s is out of service", view.getNodeName(pending.Node)))
		}
		pending.HasMissedScrub = entry.HasMissedScrub
		next.Operation.Pending = append(next.Operation.Pending, pending)
	}
	replaceLostTargets(view, &next, view.listSlots())
	if err := checkPendingShards(view, next.Operation); err != nil {
		return newWait(err)
	}
	return Step{Action: Begin, Class: qos.ClassRepair, IsMove: true, Next: &next}
}

// placeOldParitySlots returns the current slots, followed by the parity slots that only retiring shards have.
func (p *placer) placeOldParitySlots() ([]placement.Node, error) {
	profile, slots := p.Profile, p.listSlots()
	surplus := filterShards(p.Retiring, func(entry volumemeta.Shard) bool {
		return p.Code.GetSlot(entry.Role) >= len(slots)
	})
	if !slices.ContainsFunc(surplus, p.isLeaving) {
		return slots, nil
	}
	for _, entry := range surplus {
		profile.ParityCount = max(profile.ParityCount, int(entry.Role.Index)+1)
	}
	return placement.PlaceSlots(p.newPlacementRequest(qos.ClassConversion, profile,
		p.assignSlots(p.resizeSlots(slots, profile), surplus)))
}
