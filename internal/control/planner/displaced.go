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

// listDisplacedByRepair returns the retiring shards on permanent nodes whose role a current shard has in another domain.
// A repair never waits for the failure domain. The shards that it replaces restore that tolerance without a copy, from
// the moment that their nodes return.
func listDisplacedByRepair(volume *volumemeta.Volume, clusterMap *cluster.Map) []volumemeta.Shard {
	if len(volume.Retiring) == 0 || clusterMap.SurvivesFailureDomain(volume) {
		return nil
	}
	getDomain := func(entry volumemeta.Shard) domainID { return getDomainID(clusterMap, entry, clusterMap.FailureDomain) }
	return filterShards(filterRecoverableShards(clusterMap, volume.Retiring), func(entry volumemeta.Shard) bool {
		isCopyInOtherDomain := func(current volumemeta.Shard) bool {
			return current.Role == entry.Role && getDomain(current) != getDomain(entry)
		}
		return clusterMap.Nodes[entry.Node].IsPermanent() && slices.ContainsFunc(volume.Shards, isCopyInOtherDomain)
	})
}

// survivesWithDisplacedShards reports whether the current shards on slots, with displaced, survive any domain's loss.
func (d *decision) survivesWithDisplacedShards(slots []placement.Node, displaced []volumemeta.Shard) bool {
	shards := slices.Concat(d.newVolumeOnSlots(slots).Shards, displaced)
	return len(listFatalDomains(d.Map, d.Code.DataSlots, shards, d.Map.FailureDomain)) == 0
}

// hasShardsToRetire is false if all retiring shards are displaced ones.
func (d *decision) hasShardsToRetire() bool {
	return d.RetiringProfile != nil || len(d.Retiring) > len(listDisplacedShards(&d.Volume, d.Map))
}

// needsDisplacedParity reports whether the displaced shards include old parity, which only RetiringProfile can keep.
func (d *decision) needsDisplacedParity() bool {
	return slices.ContainsFunc(listDisplacedShards(&d.Volume, d.Map), func(entry volumemeta.Shard) bool { return !containsRole(d.Shards, entry) })
}

// awaitRelocation returns the step of a volume whose displaced shards hold back its retirement.
func (d *decision) awaitRelocation() Step {
	if step := d.decideWithUnscrubbedShards((*decision).decideRelocation); step.Action == Begin {
		return step
	}
	displaced := listDisplacedShards(&d.Volume, d.Map)
	if index := slices.IndexFunc(displaced, func(entry volumemeta.Shard) bool { return !d.isUp(entry) }); index >= 0 {
		return newWait(fmt.Errorf("the replaced shards stay until the volume has been relocated: node %s is down", d.getNodeName(displaced[index].Node)))
	}
	return newWait(errors.New("the replaced shards stay until the volume has been relocated"))
}

// assignSlots gives the slot of each of shards to its node, if that is up and in service.
func (d *decision) assignSlots(slots []placement.Node, shards []volumemeta.Shard) []placement.Node {
	for _, entry := range shards {
		if d.isUp(entry) && !d.isOutOfService(entry) {
			slots[d.Code.GetSlot(entry.Role)] = d.Map.Nodes[entry.Node].GetPlacementNode()
		}
	}
	return slots
}

// findOriginalSlots returns the slots from before a repair, if they restore the volume's tolerance. That needs no copy.
func (d *decision) findOriginalSlots() (slots []placement.Node, isBetter bool) {
	displaced := listDisplacedByRepair(&d.Volume, d.Map)
	if len(displaced) == 0 {
		return nil, false
	}
	slots = d.assignSlots(d.listSlots(), filterShards(displaced, d.Map.IsShardHealthy))
	return slots, placement.Evaluate(d.Code.DataSlots, d.Profile, slots).HasDistinctNodes &&
		placement.GetToleratedDomain(d.Code.DataSlots, d.Profile, slots) > d.Map.GetToleratedDomain(&d.Volume)
}

// decideMoveToOriginalDomains moves a slot that a repair had to place against preferOriginalDomains, once a suitable node has joined.
// The shard that it replaces is displaced too, so the volume survives from then on, and the move is not repeated.
func (d *decision) decideMoveToOriginalDomains() Step {
	displaced, slots := listDisplacedByRepair(&d.Volume, d.Map), d.listSlots()
	if len(displaced) == 0 || d.survivesWithDisplacedShards(slots, displaced) {
		return Step{}
	}
	for slot := range slots {
		preferred := d.preferOriginalDomains(qos.ClassConversion, []int{slot}, slots)
		if slices.Equal(preferred, slots) || d.checkMovedSlots(preferred, d.Profile) != nil {
			continue
		}
		if step := d.beginRelocation(shard.ClientUse, preferred); step.Action == Begin {
			return step
		}
	}
	return Step{}
}

// preferOriginalDomains returns placed, unless only other nodes for the vacated slots let the volume survive the loss
// of any failure domain once the nodes of its displaced shards return.
func (d *decision) preferOriginalDomains(class qos.Class, vacated []int, placed []placement.Node) []placement.Node {
	displaced := listDisplacedByRepair(&d.Volume, d.Map)
	if len(vacated) == 0 || len(displaced) == 0 || d.survivesWithDisplacedShards(placed, displaced) {
		return placed
	}
	// The shard with the lowest number is the original one of its slot, and is assigned last.
	slices.SortFunc(displaced, func(left, right volumemeta.Shard) int { return cmp.Compare(right.Number, left.Number) })
	originals := map[int]placement.Node{}
	for _, entry := range displaced {
		originals[d.Code.GetSlot(entry.Role)] = d.Map.Nodes[entry.Node].GetPlacementNode()
	}
	request, current := d.newPlacementRequest(class, d.Profile, placed), d.listSlots()
	for _, slot := range vacated {
		request.Candidates = omitNode(request.Candidates, current[slot])
	}
	minDomain := placement.GetToleratedDomain(d.Code.DataSlots, d.Profile, placed)
	for _, mayMoveCopies := range []bool{false, true} {
		slots, err := placeBesideOriginals(request, vacated, originals, mayMoveCopies)
		if err == nil && placement.Evaluate(d.Code.DataSlots, d.Profile, slots).HasDistinctNodes &&
			placement.GetToleratedDomain(d.Code.DataSlots, d.Profile, slots) >= minDomain &&
			d.survivesWithDisplacedShards(slots, displaced) {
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
