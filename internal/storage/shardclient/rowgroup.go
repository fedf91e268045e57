package shardclient

import (
	"context"
	"maps"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// rowGroup holds the blocks of rows that are built together, by their used slot count. A row's unused slots are
// zeros, so the plan of the widest rows computes the others too. Small objects alternate between used slot counts,
// and would otherwise cost one disk operation per row.
type rowGroup shard.RowSet

// groupRows joins the rows for which the target nodes store the same shards, because a write has one set of ranges.
// Rows start another group if the plan of the group's widest rows would move more bytes than their own.
func groupRows(layout storage.BuildLayout, rows shard.RowSet, builder topology.NodeID) (groups []rowGroup) {
	locations := slices.DeleteFunc(slices.Concat(layout.Targets, layout.Sources), func(location storage.Location) bool {
		return !layout.HasTargetOn(location.Peer.ID)
	})
	var widestSlots int
	var widestPlan *storage.SourcePlan
	for _, usedSlots := range slices.Backward(slices.Sorted(maps.Keys(rows))) {
		plan, err := layout.PlanRows(usedSlots, builder)
		if err != nil {
			// buildRows handles the rows that have no plan.
			plan = nil
		}
		if len(groups) == 0 || slices.ContainsFunc(locations, func(location storage.Location) bool {
			return location.Shard.Role.IsStored(usedSlots) != location.Shard.Role.IsStored(widestSlots)
		}) || plan != nil && widestPlan != nil && exceedsCost(widestPlan, plan.Cost, usedSlots, builder) {
			groups, widestSlots, widestPlan = append(groups, rowGroup{}), usedSlots, plan
		}
		groups[len(groups)-1][usedSlots] = rows[usedSlots]
	}
	return groups
}

// exceedsCost reports whether plan reads or sends more chunks than maxCost for a narrower row with usedSlots, of which
// readMixedRows fetches only the stored terms.
func exceedsCost(plan *storage.SourcePlan, maxCost erasure.Cost, usedSlots int, builder topology.NodeID) bool {
	cost := plan.Cost
	for _, input := range plan.Inputs {
		stored := slices.DeleteFunc(
			plan.NewShardTerms(input.Terms),
			func(term storage.ShardTerm) bool { return !term.Shard.Role.IsStored(usedSlots) },
		)
		cost.DiskRead -= len(input.Terms) - len(stored)
		if len(stored) == 0 && topology.NodeID(input.Node) != builder {
			cost.Network--
		}
	}
	return cost.DiskRead > maxCost.DiskRead || cost.Network > maxCost.Network
}

// selectRanges returns the coalesced blocks of the rows whose used slot count is selected.
func (rows rowGroup) selectRanges(isSelected func(usedSlots int) bool) shard.Ranges {
	selected := shard.RowSet(maps.Clone(rows))
	maps.DeleteFunc(selected, func(usedSlots int, _ shard.Ranges) bool { return !isSelected(usedSlots) })
	return selected.GetRanges()
}

// readMixedRows returns the sum of terms over the attempt's ranges. It fetches only the blocks that are stored,
// with one read for each distinct set of stored terms, and fills in the implicit zeros.
func (current *attempt) readMixedRows(
	ctx context.Context,
	source storage.Location,
	terms []storage.ShardTerm,
) (shard.Buffer, error) {
	// A wider row stores every term of a narrower one, so the number of stored terms identifies their set.
	termsByCount, termCounts := map[int][]storage.ShardTerm{}, map[int]int{}
	for usedSlots := range current.mixedRows {
		stored := slices.DeleteFunc(
			slices.Clone(terms),
			func(term storage.ShardTerm) bool { return !term.Shard.Role.IsStored(usedSlots) },
		)
		termsByCount[len(stored)], termCounts[usedSlots] = stored, len(stored)
	}
	request := storage.ReadRequest{Terms: terms, Ranges: current.ranges, Builder: current.builder, Token: source.Token}
	if len(termsByCount) == 1 {
		return current.client.readCombination(ctx, source.Peer, request)
	}
	sum := shard.AllocateBuffer(current.BlockCount)
	clear(sum)
	for termCount, stored := range termsByCount {
		ranges := current.ranges.IntersectRanges(
			current.mixedRows.selectRanges(func(usedSlots int) bool { return termCounts[usedSlots] == termCount }),
		)
		if termCount == 0 || len(ranges) == 0 {
			continue
		}
		request.Terms, request.Ranges = stored, ranges
		part, err := current.client.readCombination(ctx, source.Peer, request)
		if err != nil {
			shard.ReleaseBuffers(sum)
			return nil, err
		}
		for partPosition, position := range shard.IteratePositions(ranges, current.ranges) {
			shard.CopyBlock(sum, position, part, partPosition)
		}
		shard.ReleaseBuffers(part)
	}
	return sum, nil
}
