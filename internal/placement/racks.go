package placement

import "slices"

// rack holds the candidates of one rack that a placement can use.
type rack struct {
	name string
	// unusedNodes hold no slot yet. They are sorted by key, and there are no more of them than empty slots.
	unusedNodes []candidate
	// keptNodes already hold a slot, and can hold a data slot of another stripe.
	keptNodes []candidate
}

func groupByRack(current volume, candidates []candidate) []rack {
	var racks []rack
	rackIndexes := map[string]int{}
	emptyCount := countEmpty(current.slots)
	for _, node := range candidates {
		index, found := rackIndexes[node.Rack]
		if !found {
			index = len(racks)
			rackIndexes[node.Rack] = index
			racks = append(racks, rack{name: node.Rack})
		}
		if countOnNode(current.slots, node.ID) > 0 {
			racks[index].keptNodes = append(racks[index].keptNodes, node)
		} else {
			racks[index].addUnusedNode(node, emptyCount)
		}
	}
	return racks
}

// addUnusedNode keeps the maxCount nodes with the smallest keys.
func (r *rack) addUnusedNode(node candidate, maxCount int) {
	index := len(r.unusedNodes)
	for index > 0 && node.key < r.unusedNodes[index-1].key {
		index--
	}
	if index < maxCount {
		r.unusedNodes = slices.Insert(r.unusedNodes[:min(len(r.unusedNodes), maxCount-1)], index, node)
	}
}

// fillVolume applies every rule of PlaceSlots but the cohort rule.
func fillVolume(current volume, candidates []candidate) (placed volume, found bool) {
	racks := groupByRack(current, candidates)
	if placed, found = fillGreedily(current, racks); found {
		return placed, true
	}
	placed, found = searchPlacement(current, racks, stripeExcessCost)
	if found && !placed.isRackTolerant() {
		// Sharing nodes is justified only if it achieves rack tolerance.
		return searchPlacement(current, racks, unavoidableStripeExcessCost)
	}
	return placed, found
}

// fillGreedily gives each empty slot an unused node in a rack with the fewest slots. It fails if that rack has
// ParityCount slots already. If it succeeds, no new slot violates a rule, so the result is optimal.
func fillGreedily(current volume, racks []rack) (placed volume, found bool) {
	placed = current.clone()
	racks = slices.Clone(racks)
	slotCounts := make([]int, len(racks))
	for index := range racks {
		slotCounts[index] = countInRack(current.slots, racks[index].name)
	}
	for range countEmpty(current.slots) {
		best := -1
		for index, r := range racks {
			if len(r.unusedNodes) == 0 || slotCounts[index] >= current.profile.ParityCount {
				continue
			}
			if best < 0 || slotCounts[index] < slotCounts[best] ||
				slotCounts[index] == slotCounts[best] && r.unusedNodes[0].key < racks[best].unusedNodes[0].key {
				best = index
			}
		}
		if best < 0 {
			return volume{}, false
		}
		fillFirstEmpty(placed.slots, *racks[best].unusedNodes[0].Node)
		racks[best].unusedNodes = racks[best].unusedNodes[1:]
		slotCounts[best]++
	}
	return placed, true
}
