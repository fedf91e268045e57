package placement

import (
	"cmp"
	"slices"
)

// Relocate returns a placement with distinct nodes in each stripe that is strictly better than request.Current,
// or false if the candidates allow none. Distinct nodes outrank a larger RankSlots. The strict
// improvement means that at most four successive calls succeed.
//
// It keeps the parity slots and a maximal valid subset of each stripe, preferring low slots, which hold the most
// bytes. The valid subsets of a stripe form a matroid, so that subset extends to a valid stripe if any does.
func Relocate(request Request) ([]Node, bool) {
	if request.validate() != nil {
		return nil, false
	}
	before := Evaluate(request.DataSlots, request.Profile, request.Current)
	isRackTolerant := before.HasDistinctNodes && before.IsRackTolerant
	if isRackTolerant && !exceedsJoinedRack(request.DataSlots, request.Profile, request.Current) {
		return nil, false
	}
	replaceExcess := func(request Request) ([]Node, error) { return replaceConflicts(request, request.Profile.ParityCount) }
	if slots, isTolerant := placeOverJoinedRacks(request, replaceExcess); isTolerant || isRackTolerant {
		return slots, isTolerant
	}
	slots, err := replaceExcess(request)
	if err == nil && Evaluate(request.DataSlots, request.Profile, slots).IsRackTolerant {
		return slots, true
	}
	if !before.HasDistinctNodes || GetToleratedDomain(request.DataSlots, request.Profile, request.Current) == NodeDomain {
		if slots, isHostTolerant := placeOverHosts(request, replaceExcess); isHostTolerant {
			return slots, true
		}
	}
	if before.HasDistinctNodes {
		return nil, false
	}
	slots, err = replaceConflicts(request, request.Profile.DataCount+request.Profile.ParityCount)
	return slots, err == nil
}

// replaceConflicts places again each slot that repeats a node of its stripe or exceeds rackLimit chunks in a rack.
func replaceConflicts(request Request, rackLimit int) ([]Node, error) {
	current := newVolume(request.DataSlots, request.Profile, request.Current)
	repairParity(current, request.Candidates)
	for stripe := range current.getStripeCount() {
		kept := slices.Clone(current.getParitySlots())
		dataSlots := current.getDataSlots(stripe)
		for index, node := range dataSlots {
			if countOnNode(kept, node.ID) > 0 || countInRack(kept, node.Rack) >= rackLimit {
				dataSlots[index] = Node{}
			} else {
				kept = append(kept, node)
			}
		}
	}
	request.Current = current.slots
	return PlaceSlots(request)
}

// FillParitySlots gives the empty parity slots of request.Current to candidates with at least minFreeBytes, or fails with
// ErrTooFewNodes. Such a node may also hold data slots, which Relocate then moves.
func FillParitySlots(request *Request, minFreeBytes int64) error {
	current := newVolume(request.DataSlots, request.Profile, request.Current)
	repairParity(current, slices.DeleteFunc(slices.Clone(request.Candidates), func(node Node) bool { return node.FreeBytes < minFreeBytes }))
	if emptyCount := countEmpty(current.getParitySlots()); emptyCount > 0 {
		return ErrTooFewNodes.Errorf("%d parity slots have no candidate node with %d free bytes", emptyCount, minFreeBytes)
	}
	request.Current = current.slots
	return nil
}

// repairParity gives each empty or repeated parity slot the candidate that holds the fewest data slots, which may
// displace them. A slot for which there is no candidate becomes empty.
func repairParity(current volume, candidates []Node) {
	parity := current.getParitySlots()
	for index := range parity {
		if !isEmpty(parity[index]) && countOnNode(parity[:index], parity[index].ID) == 0 {
			continue
		}
		parity[index] = Node{}
		eligible := slices.DeleteFunc(slices.Clone(candidates), func(node Node) bool { return countOnNode(parity, node.ID) > 0 })
		if len(eligible) > 0 {
			parity[index] = slices.MinFunc(eligible, func(left, right Node) int {
				return cmp.Or(
					countOnNode(current.slots, left.ID)-countOnNode(current.slots, right.ID),
					countInRack(current.slots, left.Rack)-countInRack(current.slots, right.Rack),
					cmp.Compare(right.FreeBytes, left.FreeBytes))
			})
		}
	}
}
