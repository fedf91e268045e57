package storage

import (
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// BuildLayout says how Targets are computed.
type BuildLayout struct {
	Sources, Targets []Location
	Reencode         bool
	// WaitsForSources forbids decoding around a source that does not answer, which would move more bytes.
	WaitsForSources bool
	// SkipsUndecodableBlocks continues after a block that lacks too many sources, if each of those is corrupt or has
	// IsDown.
	SkipsUndecodableBlocks bool `cbor:",omitempty"`
	// FillsHoles means that the targets are committed shards.
	FillsHoles bool `cbor:",omitempty"`
	// Cohorts is build.Job.Cohorts, and is sent only there.
	Cohorts []string `cbor:"-"`
}

// ComputeDigest ignores which nodes are down if the job waits for them. Any other job is replaced, because it may be
// reading from a node that is down although it answers probes.
func (layout BuildLayout) ComputeDigest() uint64 {
	locations := slices.Concat(layout.Sources, layout.Targets)
	for index := range locations {
		locations[index].IsDown = locations[index].IsDown && !layout.WaitsForSources
		locations[index].Generation = 0
	}
	return xxh3.Hash(append(codec.Encode(locations), strings.Join(layout.Cohorts, "\x00")...))
}

// A node is a builder although it needs a further transfer for up to 1/excessRowDivisor of the blocks, as a source does
// for the short rows that have no chunk on it. That adds less than 1% to a split.
const excessRowDivisor = 16

// A repair may send 1/extraRepairCostDivisor more than the minimum in order to use more builders.
const extraRepairCostDivisor = 10

// IsUp selects the sources whose nodes are not down.
func IsUp(source Location) bool { return !source.IsDown }

// NewPlanRequest returns the request for rows of usedSlots, without its Sources.
func (layout BuildLayout) NewPlanRequest(usedSlots int, computeNode topology.NodeID) erasure.Request {
	return erasure.Request{
		Targets: newPlanShards(
			layout.Targets,
		),
		UsedSlots:   usedSlots,
		ComputeNode: uint64(computeNode),
		Reencode:    layout.Reencode,
	}
}

// PlanRows plans rows of usedSlots from the sources that are up.
func (layout BuildLayout) PlanRows(usedSlots int, computeNode topology.NodeID) (*SourcePlan, error) {
	plan, err := NewSourcePlan(layout.NewPlanRequest(usedSlots, computeNode), layout.Sources, IsUp)
	if err != nil {
		return nil, errkind.Unavailable.Errorf("plan the build: %w", err)
	}
	return &plan, nil
}

// FindPeer returns the address of a node that holds a source or a target.
func (layout BuildLayout) FindPeer(node topology.NodeID) (peer topology.Peer, isListed bool) {
	for _, location := range slices.Concat(layout.Targets, layout.Sources) {
		if location.Peer.ID == node {
			return location.Peer, true
		}
	}
	return peer, false
}

// HasTargetOn reports whether node holds a target.
func (layout BuildLayout) HasTargetOn(node topology.NodeID) bool {
	return slices.ContainsFunc(layout.Targets, func(target Location) bool { return target.Peer.ID == node })
}

// SelectTargets returns the layout with only the targets on node.
func (layout BuildLayout) SelectTargets(node topology.NodeID) BuildLayout {
	layout.Targets = slices.DeleteFunc(
		slices.Clone(layout.Targets),
		func(target Location) bool { return target.Peer.ID != node },
	)
	return layout
}

// ListBuilders returns the nodes that compute rows at the minimum cost, or in a repair near it, in ascending order. The
// layout must have a target, and then has a builder.
func (layout BuildLayout) ListBuilders(rows shard.RowSet) ([]topology.NodeID, error) {
	// cheapBlocks holds the number of blocks for which each node is among the cheapest.
	cheapBlocks := map[topology.NodeID]int64{}
	for _, target := range layout.Targets {
		cheapBlocks[target.Peer.ID] = 0
	}
	for usedSlots, ranges := range rows {
		plan, err := layout.PlanRows(usedSlots, 0)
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
	areSourcesCheap := extraTransferCount == 0 ||
		!layout.WaitsForSources && extraTransferCount*extraRepairCostDivisor <= plan.Cost.Network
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
