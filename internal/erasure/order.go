package erasure

import (
	"cmp"
	"math/bits"
	"slices"
)

// fourthParityDataSlots are data slots with which 5 of the 6 nested parities of 6+3 determine the fourth parity of the
// row. Most others need all 6. TestAddedParityCostMatchesExhaustiveSearch shows that no fewer reads suffice.
var fourthParityDataSlots = []uint8{0, 1, 5, 6, 8, 9}

// listSourceOrders returns permutations of the stored sources. A target is solved in the shortest prefix that
// spans it, so every order finds a solution if one exists, and each is cheapest for one kind of request.
func (p *planner) listSourceOrders() [][]int {
	isData := func(role Role) bool { return role.IsData() }
	data := p.filterSources(p.storedSources, isData)
	if p.Reencode {
		return [][]int{mergeOrders(data, p.storedSources)}
	}
	var orders [][]int
	addOrder := func(parts ...[]int) {
		order := mergeOrders(append(parts, p.storedSources)...)
		if !slices.ContainsFunc(orders, func(other []int) bool { return slices.Equal(other, order) }) {
			orders = append(orders, order)
		}
	}
	parity := p.listParityByNode()
	copies := p.filterSources(p.storedSources, func(role Role) bool {
		return p.hasTarget(func(target Role) bool { return target == role })
	})
	if p.hasTarget(func(target Role) bool { return !target.IsData() }) {
		// Conversion: fill the gaps between stored parity ranges with the fewest data slots.
		segmentData := p.sortDataBySegment(data)
		addOrder(copies, segmentData, parity)
		// Relocation of a parity slot, with or without conversion: use the parity of the same index.
		addOrder(copies, p.filterSources(parity, func(role Role) bool {
			return p.hasTarget(func(target Role) bool { return !target.IsData() && target.Index == role.Index })
		}), segmentData, parity)
	}
	if p.addsParityAcrossStripes() {
		// A parity node sends one combination of its stripes, and so replaces one data chunk in each of them.
		addOrder(copies, parity, p.filterSources(data, func(role Role) bool {
			return slices.Contains(fourthParityDataSlots, role.Index)
		}))
	}
	// Repair and degraded reads: stay within the stripes of the targets, data first or in the caller's order.
	for _, width := range p.listStripeWidths() {
		stripes := p.getTargetStripes(width)
		isInStripes := func(role Role) bool { return !role.IsData() || role.getSlotMask(p.UsedSlots)&stripes != 0 }
		addOrder(copies, p.filterSources(data, isInStripes), parity)
		addOrder(p.filterSources(p.storedSources, isInStripes))
	}
	return orders
}

// addsParityAcrossStripes reports whether a parity target spans several stripes of the sources, and no source has its
// index.
func (p *planner) addsParityAcrossStripes() bool {
	return p.hasTarget(func(target Role) bool {
		if target.IsData() {
			return false
		}
		hasNarrowerParity := false
		for _, source := range p.Sources {
			if role := source.Role; !role.IsData() && role.Index == target.Index {
				return false
			} else if !role.IsData() && role.End-role.Start < target.End-target.Start {
				hasNarrowerParity = true
			}
		}
		return hasNarrowerParity
	})
}

// mergeOrders concatenates parts and keeps the first occurrence of each source.
func mergeOrders(parts ...[]int) []int {
	order := make([]int, 0, len(parts[len(parts)-1]))
	for _, part := range parts {
		for _, source := range part {
			order = appendUnique(order, source)
		}
	}
	return order
}

func (p *planner) filterSources(sources []int, matches func(Role) bool) []int {
	return slices.DeleteFunc(slices.Clone(sources), func(source int) bool { return !matches(p.Sources[source].Role) })
}

func (p *planner) hasTarget(matches func(Role) bool) bool {
	return slices.ContainsFunc(p.Targets, func(target Shard) bool {
		return target.Role.IsStored(p.UsedSlots) && matches(target.Role)
	})
}

// listParityByNode keeps the parity of a node adjacent, because the node can combine it into one input.
// Within a node, narrow ranges come first.
func (p *planner) listParityByNode() []int {
	parity := p.filterSources(p.storedSources, func(role Role) bool { return !role.IsData() })
	slices.SortStableFunc(parity, func(leftSource, rightSource int) int {
		left, right := p.Sources[leftSource], p.Sources[rightSource]
		return cmp.Or(
			cmp.Compare(findGroup(p.sourceGroups, left.Node), findGroup(p.sourceGroups, right.Node)),
			cmp.Compare(left.Role.End-left.Role.Start, right.Role.End-right.Role.Start))
	})
	return parity
}

// listStripeWidths returns the widths of the parity ranges among the sources, or the whole row if there are none.
func (p *planner) listStripeWidths() []int {
	var widths []int
	for _, source := range p.storedSources {
		if role := p.Sources[source].Role; !role.IsData() {
			widths = appendUnique(widths, int(role.End-role.Start))
		}
	}
	if len(widths) == 0 {
		return []int{p.UsedSlots}
	}
	return widths
}

// getTargetStripes returns the data slots of all stripes of the given width on which a target depends.
func (p *planner) getTargetStripes(width int) slotMask {
	var stripes slotMask
	for _, target := range p.Targets {
		if start, end := target.Role.getUsedRange(p.UsedSlots); start < end {
			stripes |= newSlotMask(start/width*width, min((end+width-1)/width*width, p.UsedSlots))
		}
	}
	return stripes
}

// sortDataBySegment cuts the row at the ends of all parity ranges, and orders data by segment: complete segments
// first, then short ones, then those within a target's range. With the cuts as vertices, and parity ranges and
// segments as edges, elimination in this order is Kruskal's algorithm for a minimum spanning tree.
func (p *planner) sortDataBySegment(data []int) []int {
	var availableSlots slotMask
	for _, source := range data {
		availableSlots |= p.Sources[source].Role.getSlotMask(p.UsedSlots)
	}
	targetSlots := p.getTargetStripes(1)
	shards := slices.Concat(p.Sources, p.Targets)
	sortKeys := make([][4]int, len(p.Sources))
	for _, source := range data {
		segment := getSegment(p.Sources[source].Role.getSlotMask(p.UsedSlots), shards, p.UsedSlots)
		sortKeys[source] = [...]int{
			(segment &^ availableSlots).countSlots(), segment.countSlots(), (segment &^ targetSlots).countSlots(), int(segment),
		}
	}
	return slices.SortedStableFunc(slices.Values(data), func(left, right int) int {
		return slices.Compare(sortKeys[left][:], sortKeys[right][:])
	})
}

// getSegment returns the slots that no parity range of shards separates from slot.
func getSegment(slot slotMask, shards []Shard, usedSlots int) slotMask {
	segment := newSlotMask(0, usedSlots)
	for _, shard := range shards {
		switch parityRange := shard.Role.getSlotMask(usedSlots); {
		case shard.Role.IsData():
		case parityRange&slot != 0:
			segment &= parityRange
		default:
			segment &^= parityRange
		}
	}
	return segment
}

func (mask slotMask) countSlots() int {
	return bits.OnesCount64(uint64(mask))
}
