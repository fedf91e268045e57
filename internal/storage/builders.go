package storage

import (
	"maps"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// A node is a builder although it needs a further transfer for up to 1/excessRowDivisor of the blocks, as a source does for
// the short rows that have no chunk on it. That adds less than 1% to a split.
const excessRowDivisor = 16

// A repair may send 1/extraRepairCostDivisor more than the minimum in order to use more builders.
const extraRepairCostDivisor = 10

func isUp(source Location) bool { return !source.IsDown }

func (layout BuildLayout) newPlanRequest(usedSlots int, computeNode topology.NodeID) erasure.Request {
	return erasure.Request{
		Targets: newPlanShards(layout.Targets), UsedSlots: usedSlots, ComputeNode: uint64(computeNode), Reencode: layout.Reencode,
	}
}

func (layout BuildLayout) planRows(usedSlots int, computeNode topology.NodeID) (*sourcePlan, error) {
	plan, err := newSourcePlan(layout.newPlanRequest(usedSlots, computeNode), layout.Sources, isUp)
	if err != nil {
		return nil, errkind.Unavailable.Errorf("plan the build: %w", err)
	}
	return &plan, nil
}

func (layout BuildLayout) findPeer(node topology.NodeID) (peer topology.Peer, isListed bool) {
	for _, location := range slices.Concat(layout.Targets, layout.Sources) {
		if location.Peer.ID == node {
			return location.Peer, true
		}
	}
	return peer, false
}

func (layout BuildLayout) hasTargetOn(node topology.NodeID) bool {
	return slices.ContainsFunc(layout.Targets, func(target Location) bool { return target.Peer.ID == node })
}

// selectTargets returns the layout with only the targets on node.
func (layout BuildLayout) selectTargets(node topology.NodeID) BuildLayout {
	layout.Targets = slices.DeleteFunc(slices.Clone(layout.Targets), func(target Location) bool { return target.Peer.ID != node })
	return layout
}

// ListBuilders returns the nodes that compute rows at the minimum cost, or in a repair near it, in ascending order. The layout must
// have a target, and then has a builder.
func (layout BuildLayout) ListBuilders(rows shard.RowSet) ([]topology.NodeID, error) {
	// cheapBlocks holds the number of blocks for which each node is among the cheapest.
	cheapBlocks := map[topology.NodeID]int64{}
	for _, target := range layout.Targets {
		cheapBlocks[target.Peer.ID] = 0
	}
	for usedSlots, ranges := range rows {
		plan, err := layout.planRows(usedSlots, 0)
		if err != nil {
			return nil, err
		}
		for _, node := range layout.listComputeNodes(plan.Plan) {
			cheapBlocks[node] += ranges.CountBlocks()
		}
	}
	maxBlocks := slices.Max(slices.Collect(maps.Values(cheapBlocks)))
	maps.DeleteFunc(cheapBlocks, func(_ topology.NodeID, blockCount int64) bool {
		return blockCount < maxBlocks-maxBlocks/excessRowDivisor
	})
	return slices.Sorted(maps.Keys(cheapBlocks)), nil
}

// listComputeNodes adds the source nodes to the planner's target nodes if each of those saves only one transfer.
// A source saves one too: its own input. A repair also accepts sources that cost slightly more, because a target that
// built two shards alone would receive all inputs through its own cap, and take a dozen times as long.
func (layout BuildLayout) listComputeNodes(plan *erasure.Plan) (nodes []topology.NodeID) {
	extraTransferCount := len(plan.Inputs) + len(plan.Matrix) - 1 - plan.Cost.Network
	areSourcesCheap := extraTransferCount == 0 || !layout.WaitsForSources && extraTransferCount*extraRepairCostDivisor <= plan.Cost.Network
	for _, node := range plan.ComputeNodes {
		nodes = append(nodes, topology.NodeID(node))
	}
	for _, input := range plan.Inputs {
		if node := topology.NodeID(input.Node); areSourcesCheap && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListUpNodes returns every node that can be a builder at some cost, in ascending order.
func (layout BuildLayout) ListUpNodes() (nodes []topology.NodeID) {
	for _, location := range slices.Concat(layout.Targets, layout.Sources) {
		if !location.IsDown {
			nodes = append(nodes, location.Peer.ID)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
