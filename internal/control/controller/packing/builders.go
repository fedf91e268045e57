package packing

import "restripe/internal/base/topology"

// foreignPenalty is the number of moves that each of a tablet's own builders runs before any other is used.
const foreignPenalty = 2

// SelectBuilder returns the index of the node that builds the next row. nodes is not empty, and has the same order on
// every leader. loads counts this tablet's running moves.
//
// No leader knows the moves of other tablets, and independent draws would give some nodes five times the mean. So each
// tablet prefers a range of the nodes of its own. rotation spreads successive moves over that range.
func SelectBuilder(nodes []topology.NodeID, loads map[topology.NodeID]int, tabletIndex, tabletCount, rotation int) int {
	ownStart := tabletIndex * len(nodes) / tabletCount
	ownCount := max(1, (tabletIndex+1)*len(nodes)/tabletCount-ownStart)
	bestIndex, bestCost := -1, 0
	for position := range nodes {
		offset, cost := position, foreignPenalty
		if position < ownCount {
			offset, cost = (position+rotation)%ownCount, 0
		}
		index := (ownStart + offset) % len(nodes)
		cost += loads[nodes[index]]
		if bestIndex < 0 || cost < bestCost {
			bestIndex, bestCost = index, cost
		}
	}
	return bestIndex
}
