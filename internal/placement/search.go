package placement

import (
	"math"
	"slices"
)

// Costs of adding one slot. Each exceeds the largest possible sum of all smaller ones, so the total orders
// placements lexicographically. The smallest cost is the index of the node in key order.
const (
	stripeExcessCost            int64 = 1 << 52
	sharedNodeCost              int64 = 1 << 44
	unavoidableStripeExcessCost int64 = 1 << 36
	volumeExcessCost            int64 = 1 << 30
	imbalanceCost               int64 = 1 << 17
)

// placementSearch finds the cheapest placement when racks or nodes are scarce. A parity slot belongs to every
// stripe, so the racks of the parity slots are enumerated. For each choice, the data slots are a minimum-cost flow.
type placementSearch struct {
	racks []rack
	// excessCost is charged for each chunk of a stripe beyond ParityCount in a rack.
	excessCost int64
	// sortedKeys has the keys of all nodes in racks.
	sortedKeys []float64
	// equivalentRacks has, for each rack, the nearest earlier rack that is interchangeable with it, or -1.
	equivalentRacks []int
	// parityCounts has the number of new parity slots in each rack. They take its first unused nodes.
	parityCounts []int
	network      flowNetwork
	best         volume
	bestCost     int64
}

func searchPlacement(current volume, racks []rack, excessCost int64) (placed volume, found bool) {
	search := &placementSearch{
		racks:        sortRacksByKey(racks),
		excessCost:   excessCost,
		parityCounts: make([]int, len(racks)),
		bestCost:     math.MaxInt64,
	}
	lastRackBySize := map[int]int{}
	for index, r := range search.racks {
		for _, node := range slices.Concat(r.unusedNodes, r.keptNodes) {
			search.sortedKeys = append(search.sortedKeys, node.key)
		}
		search.equivalentRacks = append(search.equivalentRacks, -1)
		if countInRack(current.slots, r.name) == 0 {
			if earlier, exists := lastRackBySize[len(r.unusedNodes)]; exists {
				search.equivalentRacks[index] = earlier
			}
			lastRackBySize[len(r.unusedNodes)] = index
		}
	}
	slices.Sort(search.sortedKeys)
	search.placeParity(current, 0, 0)
	return search.best, search.best.slots != nil
}

// sortRacksByKey makes the choice among interchangeable racks a weighted draw.
func sortRacksByKey(racks []rack) []rack {
	return slices.SortedFunc(slices.Values(racks), func(left, right rack) int {
		return slices.CompareFunc(left.unusedNodes, right.unusedNodes, compareKeys)
	})
}

// placeParity tries each distribution of the empty parity slots over the racks from firstRack onward.
func (search *placementSearch) placeParity(current volume, firstRack int, cost int64) {
	if countEmpty(current.getParitySlots()) == 0 {
		search.placeData(current.clone(), cost)
		return
	}
	for index := firstRack; index < len(search.racks); index++ {
		r, count, equivalent := search.racks[index], search.parityCounts[index], search.equivalentRacks[index]
		if count == len(r.unusedNodes) || equivalent >= 0 && count == search.parityCounts[equivalent] {
			continue
		}
		node := r.unusedNodes[count]
		addedCost := search.getNodeCost(node, 0) + getRackCost(current, countInRack(current.slots, r.name))
		for stripe := range current.getStripeCount() {
			if countInRack(current.listStripeNodes(stripe), r.name) >= current.profile.ParityCount {
				addedCost += search.excessCost
			}
		}
		next := current.clone()
		fillFirstEmpty(next.getParitySlots(), *node.Node)
		search.parityCounts[index]++
		search.placeParity(next, index, cost+addedCost)
		search.parityCounts[index]--
	}
}

// getNodeCost returns the cost of one more slot on a node that has slotCount slots.
func (search *placementSearch) getNodeCost(node candidate, slotCount int) int64 {
	keyIndex, _ := slices.BinarySearch(search.sortedKeys, node.key)
	return int64(keyIndex) + int64(slotCount)*imbalanceCost + int64(min(slotCount, 1))*sharedNodeCost
}

// getRackCost returns the cost of one more slot in a rack that has slotCount slots.
func getRackCost(current volume, slotCount int) int64 {
	cost := int64(slotCount) * imbalanceCost
	if slotCount >= current.profile.ParityCount {
		cost += volumeExcessCost
	}
	return cost
}

// assignment is the edge whose flow gives a data slot of a stripe to a node.
type assignment struct {
	edge, stripe int
	node         *Node
}

// placeData fills the data slots of current in place, and records the result if it is the cheapest so far.
// Each slot is one unit of flow: stripe -> (stripe, rack) -> node -> rack -> sink. Vertex s is stripe s.
func (search *placementSearch) placeData(current volume, cost int64) {
	sink := current.getStripeCount()
	search.network.reset(sink + 1)
	var assignments []assignment
	for _, r := range search.racks {
		assignments = search.addRackEdges(assignments, current, r, sink)
	}
	for stripe := range current.getStripeCount() {
		for range countEmpty(current.getDataSlots(stripe)) {
			pathCost, found := search.network.augmentFlow(stripe, sink)
			if cost += pathCost; !found || cost >= search.bestCost {
				return
			}
		}
	}
	if cost >= search.bestCost {
		return
	}
	for _, a := range assignments {
		if search.network.isSaturated(a.edge) {
			fillFirstEmpty(current.getDataSlots(a.stripe), *a.node)
		}
	}
	search.best, search.bestCost = current, cost
}

func (search *placementSearch) addRackEdges(assignments []assignment, current volume, r rack, sink int) []assignment {
	network := &search.network
	stripeVertices := make([]int, current.getStripeCount())
	for stripe := range stripeVertices {
		stripeVertices[stripe] = network.addVertex()
		spareCount := current.profile.ParityCount - countInRack(current.listStripeNodes(stripe), r.name)
		network.addEdge(stripe, stripeVertices[stripe], max(spareCount, 0), 0)
		network.addEdge(stripe, stripeVertices[stripe], current.profile.DataCount, search.excessCost)
	}
	rackVertex := network.addVertex()
	for _, node := range slices.Concat(r.unusedNodes, r.keptNodes) {
		if countOnNode(current.getParitySlots(), node.ID) > 0 {
			continue
		}
		nodeVertex, slotCount := network.addVertex(), countOnNode(current.slots, node.ID)
		for stripe, stripeVertex := range stripeVertices {
			if countOnNode(current.getDataSlots(stripe), node.ID) == 0 {
				assignments = append(assignments, assignment{network.addEdge(stripeVertex, nodeVertex, 1, 0), stripe, node.Node})
				network.addEdge(nodeVertex, rackVertex, 1, search.getNodeCost(node, slotCount))
				slotCount++
			}
		}
	}
	slotCount := countInRack(current.slots, r.name)
	for addedCount := range countEmpty(current.slots) {
		network.addEdge(rackVertex, sink, 1, getRackCost(current, slotCount+addedCount))
	}
	return assignments
}
