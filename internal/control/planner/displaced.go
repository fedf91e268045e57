package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// listDisplacedByRepair returns the retiring shards on permanent nodes whose role a current shard has in another
// domain. A repair never waits for the failure domain. The shards that it replaces restore that tolerance without a
// copy, from the moment that their nodes return.
func listDisplacedByRepair(volume *volumemeta.Volume, clusterMap *cluster.Map) []volumemeta.Shard {
	if len(volume.Retiring) == 0 || clusterMap.SurvivesFailureDomain(volume) {
		return nil
	}
	getDomain := func(entry volumemeta.Shard) domainID {
		return getDomainID(clusterMap, entry, clusterMap.FailureDomain)
	}
	return filterShards(filterRecoverableShards(clusterMap, volume.Retiring), func(entry volumemeta.Shard) bool {
		isCopyInOtherDomain := func(current volumemeta.Shard) bool {
			return current.Role == entry.Role && getDomain(current) != getDomain(entry)
		}
		return clusterMap.Nodes[entry.Node].IsPermanent() && slices.ContainsFunc(volume.Shards, isCopyInOtherDomain)
	})
}

// survivesWithDisplacedShards reports whether the current shards on slots, with displaced, survive any domain's loss.
func survivesWithDisplacedShards(view *volumeView, slots []placement.Node, displaced []volumemeta.Shard) bool {
	shards := slices.Concat(view.newVolumeOnSlots(slots).Shards, displaced)
	return len(listFatalDomains(view.Map, view.Code.DataSlots, shards, view.Map.FailureDomain)) == 0
}

// needsDisplacedParity reports whether the displaced shards include old parity, which only RetiringProfile can keep.
func needsDisplacedParity(view *volumeView) bool {
	return slices.ContainsFunc(listDisplacedShards(&view.Volume, view.Map), func(entry volumemeta.Shard) bool {
		return !containsRole(view.Shards, entry)
	})
}

// awaitRelocation returns the step of a volume whose displaced shards hold back its retirement.
func awaitRelocation(view *volumeView) Step {
	if step := decideWithUnscrubbedShards(view, decideRelocation); step.Action == Begin {
		return step
	}
	displaced := listDisplacedShards(&view.Volume, view.Map)
	index := slices.IndexFunc(displaced, func(entry volumemeta.Shard) bool { return !view.isUp(entry) })
	if index >= 0 {
		return newWait(fmt.Errorf("the replaced shards stay until the volume has been relocated: node %s is down",
			view.getNodeName(displaced[index].Node)))
	}
	// No conversion fits a profile to the joined racks, so this wait would not end.
	if slices.ContainsFunc(displaced, view.isDraining) && view.Map.SurvivesFailureDomain(&view.Volume) &&
		!slices.ContainsFunc(view.Shards, view.isUnhealthy) {
		return newWait(view.newPlacementError("it needs a draining node to survive the loss of an unconfirmed rack: " +
			"correct the nodes' files, or run `restripe node confirm`"))
	}
	return newWait(errors.New("the replaced shards stay until the volume has been relocated"))
}

// findOriginalSlots returns the slots from before a repair, if they restore the volume's tolerance. That needs no copy.
func findOriginalSlots(view *volumeView) (slots []placement.Node, isBetter bool) {
	displaced := listDisplacedByRepair(&view.Volume, view.Map)
	if len(displaced) == 0 {
		return nil, false
	}
	slots = view.assignSlots(view.listSlots(), filterShards(displaced, view.Map.IsShardHealthy))
	return slots, placement.Evaluate(view.Code.DataSlots, view.Profile, slots).HasDistinctNodes &&
		placement.GetToleratedDomain(view.Code.DataSlots, view.Profile,
			slots) > view.Map.GetToleratedDomain(&view.Volume)
}

// decideMoveToOriginalDomains moves a slot that a repair had to place against preferOriginalDomains, once a suitable
// node has joined. The shard that it replaces is displaced too, so the volume survives from then on, and the move is
// not repeated.
func decideMoveToOriginalDomains(view *volumeView) Step {
	displaced, slots := listDisplacedByRepair(&view.Volume, view.Map), view.listSlots()
	if len(displaced) == 0 || survivesWithDisplacedShards(view, slots, displaced) {
		return Step{}
	}
	for slot := range slots {
		preferred := newPlacer(view).preferOriginalDomains(qos.ClassConversion, []int{slot}, slots)
		if slices.Equal(preferred, slots) || checkMovedSlots(view, preferred, view.Profile) != nil {
			continue
		}
		if step := beginRelocation(view, shard.ClientUse, preferred); step.Action == Begin {
			return step
		}
	}
	return Step{}
}

// preferOriginalDomains returns placed, unless only other nodes for the vacated slots let the volume survive the loss
// of any failure domain once the nodes of its displaced shards return.
func (p *placer) preferOriginalDomains(class qos.Class, vacated []int, placed []placement.Node) []placement.Node {
	displaced := listDisplacedByRepair(&p.Volume, p.Map)
	if len(vacated) == 0 || len(displaced) == 0 || survivesWithDisplacedShards(p.volumeView, placed, displaced) {
		return placed
	}
	// The shard with the lowest number is the original one of its slot, and is assigned last.
	slices.SortFunc(displaced, func(left, right volumemeta.Shard) int { return cmp.Compare(right.Number, left.Number) })
	originals := map[int]placement.Node{}
	for _, entry := range displaced {
		originals[p.Code.GetSlot(entry.Role)] = p.Map.Nodes[entry.Node].GetPlacementNode()
	}
	request, current := p.newPlacementRequest(class, p.Profile, placed), p.listSlots()
	for _, slot := range vacated {
		request.Candidates = omitNode(request.Candidates, current[slot])
	}
	minDomain := placement.GetToleratedDomain(p.Code.DataSlots, p.Profile, placed)
	for _, mayMoveCopies := range []bool{false, true} {
		slots, err := placeBesideOriginals(request, vacated, originals, mayMoveCopies)
		if err == nil && placement.Evaluate(p.Code.DataSlots, p.Profile, slots).HasDistinctNodes &&
			placement.GetToleratedDomain(p.Code.DataSlots, p.Profile, slots) >= minDomain &&
			survivesWithDisplacedShards(p.volumeView, slots, displaced) {
			return slots
		}
	}
	return placed
}

// placeBesideOriginals places the vacated slots of request.Current again, as if each slot of originals were back on
// that node. The copies of those slots may be in any domain, so with mayMoveCopies they yield their nodes.
func placeBesideOriginals(
	request placement.Request, vacated []int, originals map[int]placement.Node, mayMoveCopies bool,
) ([]placement.Node, error) {
	slots := slices.Clone(request.Current)
	request.Current = slices.Clone(slots)
	for _, slot := range vacated {
		request.Current[slot] = placement.Node{}
	}
	for slot, node := range originals {
		request.Current[slot] = node
		if !mayMoveCopies {
			request.Candidates = omitNode(request.Candidates, slots[slot])
		}
	}
	placed, err := placement.PlaceSlots(request)
	if err != nil {
		return nil, err
	}
	for _, slot := range vacated {
		if _, hasOriginal := originals[slot]; hasOriginal {
			continue
		}
		for copySlot := range originals {
			if slots[copySlot].ID == placed[slot].ID {
				slots[copySlot] = slots[slot]
			}
		}
		slots[slot] = placed[slot]
	}
	return slots, nil
}

func omitNode(nodes []placement.Node, omitted placement.Node) []placement.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node placement.Node) bool { return node.ID == omitted.ID })
}
