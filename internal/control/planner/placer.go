package planner

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// placer selects nodes for the slots of one volume. Its options restrict or extend the nodes that it is offered.
type placer struct {
	*volumeView
	// mayUseAnyNode offers the nodes that are draining or in maintenance too.
	mayUseAnyNode bool
	// isPlacingConversion keeps the conversion class out of the space that is left to clients. A drain may use it.
	isPlacingConversion bool
	// placedSlotBytes, if not 0, replaces the size of a parity slot as the free space that a node must have.
	placedSlotBytes int64
	// requiredCohort, unless empty, is the only cohort whose nodes are offered.
	requiredCohort string
	// excludedNodes are not offered.
	excludedNodes []topology.NodeID
}

// newPlacer returns a placer without options.
func newPlacer(view *volumeView) *placer { return &placer{volumeView: view} }

// getOfferedBytes is getFreeBytes under isPlacingConversion.
func (p *placer) getOfferedBytes(id topology.NodeID, class qos.Class) int64 {
	freeBytes := p.getFreeBytes(id, class)
	if p.isPlacingConversion && class != qos.ClassRepair && freeBytes >= 0 {
		return p.Map.Nodes[id].GetFreeBytes(shard.GrowthUse)
	}
	return freeBytes
}

// newPlacementRequest offers the nodes on which class has room for any one slot of profile. An open volume is offered
// only nodes that a new volume may use too, because each of its successors would otherwise be sealed for the same
// reason.
func (p *placer) newPlacementRequest(
	class qos.Class, profile erasure.Profile, slots []placement.Node,
) placement.Request {
	request := placement.Request{
		DataSlots: p.Code.DataSlots, Profile: profile, Current: slots,
		Random: rand.New(rand.NewPCG(uint64(p.ID), p.Version)),
	}
	isCandidate := p.newCandidateFilter(class, profile)
	request.Candidates = make([]placement.Node, 0, len(p.Map.Nodes))
	for id, node := range p.Map.Nodes {
		if isCandidate(uint64(id)) {
			candidate := node.GetPlacementNode()
			candidate.FreeBytes = p.getOfferedBytes(id, class)
			request.Candidates = append(request.Candidates, candidate)
		}
	}
	slices.SortFunc(request.Candidates, func(a, b placement.Node) int { return cmp.Compare(a.ID, b.ID) })
	return request
}

// newCandidateFilter returns whether newPlacementRequest offers a node.
func (p *placer) newCandidateFilter(class qos.Class, profile erasure.Profile) func(id uint64) bool {
	slotBytes := cmp.Or(p.placedSlotBytes, p.getSlotBytes(p.Code.DataSlots, profile))
	return func(candidateID uint64) bool {
		id := topology.NodeID(candidateID)
		switch node := p.Map.Nodes[id]; {
		case !p.IsSealed && !p.Map.HasCapacityForRow(node, profile, shard.ClientUse),
			p.requiredCohort != "" && node.Cohort != p.requiredCohort,
			slices.Contains(p.excludedNodes, id),
			p.isPlacingConversion && p.overridesConversion(id, profile):
			return false
		default:
			return p.getOfferedBytes(id, class) >= slotBytes && (node.IsInService() || p.mayUseAnyNode)
		}
	}
}

// overridesConversion reports whether a slot on a node would give the volume a more durable target profile than target.
// A rebalance would return the slot, and the conversion would move it again. A conversion that only adds tolerance may
// use any node.
func (p *placer) overridesConversion(id topology.NodeID, target erasure.Profile) bool {
	return lowersTolerance(p.Profile, target) &&
		cluster.CombineProfiles(target, p.Map.GetNodeTargetProfile(&p.Volume, id)) != target
}

// replaceSlots returns slots for profile in which other nodes, with room for class, have the vacated ones.
// It prefers the nodes with room for a parity slot, because those can also take a data slot of every stripe,
// but not to the tolerance of a rack or a host, nor to the volume's cohort.
func (p *placer) replaceSlots(class qos.Class, profile erasure.Profile, vacated []int) ([]placement.Node, error) {
	placed, err := p.placeVacatedSlots(class, profile, vacated)
	if len(vacated) == 0 {
		return placed, err
	}
	if err != nil {
		return p.placeOnSmallerNodes(class, profile, vacated, err)
	}
	domain := placement.RankSlots(p.Code.DataSlots, profile, placed)
	if domain < p.Map.RankVolume(&p.Volume) {
		retried, err := p.placeOnSmallerNodes(class, profile, vacated, placement.ErrTooFewNodes)
		if err == nil && placement.RankSlots(p.Code.DataSlots, profile, retried) > domain &&
			p.hasCapacityForMovedSlots(class, profile, retried) {
			placed = retried
		}
	}
	return p.preferOwnCohort(class, profile, vacated, placed), nil
}

// placeOnSmallerNodes is placeVacatedSlots with the nodes that have room only for a data slot. If it must also place a
// parity slot, its error is parityErr.
func (p *placer) placeOnSmallerNodes(
	class qos.Class, profile erasure.Profile, vacated []int, parityErr error,
) ([]placement.Node, error) {
	if slices.Max(vacated) >= p.Code.DataSlots || profile.ParityCount > p.Profile.ParityCount {
		if nodes := p.newDataSlotPlacer(profile); nodes != nil {
			if retried, err := nodes.placeVacatedSlots(class, profile, vacated); err == nil &&
				p.hasCapacityForMovedSlots(class, profile, retried) {
				return retried, nil
			}
		}
		return nil, parityErr
	}
	// Rows fill the data slots in order, so the first is the largest.
	fallback := *p
	fallback.placedSlotBytes = max(1, p.getSlotBytes(slices.Min(vacated), profile))
	return fallback.placeVacatedSlots(class, profile, vacated)
}

func (p *placer) placeVacatedSlots(class qos.Class, profile erasure.Profile, vacated []int) ([]placement.Node, error) {
	if drawn, isDrawn := p.drawVacatedSlots(class, profile, vacated); isDrawn {
		return drawn, nil
	}
	slots := p.resizeSlots(p.listSlots(), profile)
	request := p.newPlacementRequest(class, profile, slots)
	for _, slot := range vacated {
		request.Candidates = slices.DeleteFunc(request.Candidates, func(node placement.Node) bool {
			return node.ID == slots[slot].ID
		})
		slots[slot] = placement.Node{}
	}
	var nodesByAlias map[uint64]placement.Node
	if !placement.Evaluate(p.Code.DataSlots, p.Profile, p.listSlots()).HasDistinctNodes {
		nodesByAlias = aliasRepeatedNodes(&request)
	}
	hasEmptyParity := slices.Contains(slots[p.Code.DataSlots:], placement.Node{})
	if hasEmptyParity && p.placedSlotBytes != 0 {
		if err := placement.FillParitySlots(&request, p.getSlotBytes(p.Code.DataSlots, profile)); err != nil {
			return nil, err
		}
	}
	placed, err := placement.PlaceSlots(request)
	// A parity slot needs a node that holds no data slot, and moving data slots may free one.
	if err != nil && hasEmptyParity {
		if relocated, isPlaced := placement.Relocate(request); isPlaced {
			placed, err = relocated, nil
		}
	}
	for slot, node := range placed {
		placed[slot] = cmp.Or(nodesByAlias[node.ID], node)
	}
	return placed, err
}

// drawVacatedSlots is placeVacatedSlots without a visit to all nodes. It fails unless the volume's cohort has nodes in
// service that violate no placement rule, and that have room for any slot.
func (p *placer) drawVacatedSlots(class qos.Class, profile erasure.Profile, vacated []int) ([]placement.Node, bool) {
	slots, isVacated := p.resizeSlots(p.listSlots(), profile), map[uint64]bool{}
	for _, slot := range vacated {
		isVacated[slots[slot].ID] = true
		slots[slot] = placement.Node{}
	}
	return p.drawEmptySlots(class, profile, slots, func(id uint64) bool { return !isVacated[id] })
}

// drawEmptySlots fills slots with the nodes for which isAllowed holds, in the cohort that has most of the other slots.
// If there are none, it draws a cohort.
func (p *placer) drawEmptySlots(
	class qos.Class, profile erasure.Profile, slots []placement.Node, isAllowed func(id uint64) bool,
) ([]placement.Node, bool) {
	if p.placedSlotBytes != 0 {
		return nil, false
	}
	use := shard.ClientUse
	if class == qos.ClassRepair {
		use = shard.RepairUse
	}
	pool, isCandidate := p.Map.GetPlacementPool(use), p.newCandidateFilter(class, profile)
	draw := placement.Draw{
		DataSlots: p.Code.DataSlots, Profile: profile, Random: rand.New(rand.NewPCG(uint64(p.ID), p.Version)),
		IsCandidate: func(id uint64) bool { return isAllowed(id) && isCandidate(id) },
	}
	var hasCohort bool
	if draw.Cohort, hasCohort = placement.GetMostCommonCohort(slots); !hasCohort {
		draw.Cohort = pool.DrawCohort(draw.IsCandidate, draw.Random)
	}
	return pool.FillSlots(draw, slots)
}

// aliasRepeatedNodes gives each repetition of a node in request.Current an ID of its own, and offers that node no
// further slot. A restore can put several slots of a stripe on one node. A placement would refuse those, and a
// relocation awaits the repair.
func aliasRepeatedNodes(request *placement.Request) (nodesByAlias map[uint64]placement.Node) {
	nodesByAlias = map[uint64]placement.Node{}
	for slot, node := range request.Current {
		if node != (placement.Node{}) && slices.Contains(request.Current[:slot], node) {
			request.Current[slot].ID, nodesByAlias[^uint64(slot)] = ^uint64(slot), node
			request.Candidates = slices.DeleteFunc(request.Candidates, func(candidate placement.Node) bool {
				return candidate.ID == node.ID
			})
		}
	}
	return nodesByAlias
}
