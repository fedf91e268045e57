package packing

import (
	"cmp"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// avoidedPenalty exceeds every load, so an avoided node builds only if all nodes are avoided.
const avoidedPenalty = 1 << 30

// foreignPenalty is the number of moves that each of a tablet's own builders runs before any other is used.
const foreignPenalty = 2

// ListBuilders returns the storage nodes that are up and in service, with the nodes of each host spread evenly over
// the list. A tablet's range of it therefore has the caps of many hosts. Nobody may modify the result.
func ListBuilders(clusterMap *cluster.Map) []topology.NodeID {
	type key struct{}
	return cluster.DeriveFromMembership(clusterMap, key{}, func() []topology.NodeID {
		nodes := slices.Clone(clusterMap.ListServingStorage())
		nodesByHost := map[string][]topology.NodeID{}
		for _, id := range nodes {
			host := clusterMap.Nodes[id].GetHost()
			nodesByHost[host] = append(nodesByHost[host], id)
		}
		positions := make(map[topology.NodeID]float64, len(nodes))
		for _, ids := range nodesByHost {
			for index, id := range ids {
				positions[id] = (float64(index) + 0.5) / float64(len(ids))
			}
		}
		slices.SortStableFunc(nodes, func(a, b topology.NodeID) int { return cmp.Compare(positions[a], positions[b]) })
		return nodes
	})
}

// SelectBuilder returns the index of the node that builds the next row. nodes is ListBuilders, and not empty.
// loads counts this tablet's running moves.
//
// No leader knows the moves of other tablets, and independent draws would give some nodes five times the mean. So each
// tablet prefers a range of the nodes of its own. rotation spreads successive moves over that range.
func SelectBuilder(
	nodes []topology.NodeID, loads map[topology.NodeID]int, tabletIndex, tabletCount, rotation int,
	avoided ...topology.NodeID,
) int {
	ownStart := tabletIndex * len(nodes) / tabletCount
	ownCount := max(1, (tabletIndex+1)*len(nodes)/tabletCount-ownStart)
	bestIndex, bestCost := -1, 0
	for position := range nodes {
		offset, cost := position, foreignPenalty
		if position < ownCount {
			offset, cost = (position+rotation)%ownCount, 0
		}
		if bestIndex >= 0 && bestCost <= cost {
			// No later position costs less, so the search visits little more than the busy nodes.
			break
		}
		index := (ownStart + offset) % len(nodes)
		cost += loads[nodes[index]]
		if slices.Contains(avoided, nodes[index]) {
			cost += avoidedPenalty
		}
		if bestIndex < 0 || cost < bestCost {
			bestIndex, bestCost = index, cost
		}
	}
	return bestIndex
}
