package controller

import (
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/control/planner"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// punchForeignBlocks turns the storage.ForeignBlocks of a live extent into erasures, and adds their shards to findings. A
// build knows no extents, and would otherwise copy those blocks or compute parity from them.
func (c *controller) punchForeignBlocks(ctx context.Context, volume *metadata.Volume, extent metadata.Extent, findings planner.Findings) error {
	found, err := c.storage.FindForeignBlocks(qos.WithClass(ctx, qos.ClassScrub), extent, volume.Code.DataSlots, c.cluster.GetMap().LocateSources(volume))
	if err != nil || len(found) == 0 {
		return err
	}
	clusterMap := c.cluster.GetMap()
	if ctx, err = c.lineage.authorizeRemovals(ctx, clusterMap); err != nil {
		return err
	}
	for _, foreign := range found {
		c.logger.Error("shard differs from the digest in an extent", "shard", foreign.Location.Shard, "first_block", foreign.Blocks[0].Start)
		if clusterMap.Restore.IsQuarantined(foreign.Location.Shard) {
			return errkind.Unavailable.Errorf("shard %s differs from an extent, and cannot be corrected while it is quarantined", foreign.Location.Shard)
		}
		if err := c.storage.PunchRanges(ctx, foreign.Location, foreign.Blocks); err != nil {
			return err
		}
		findings[foreign.Location.Shard.Number] = planner.FoundIncomplete
	}
	return nil
}

// verifyRowMembers calls punchForeignBlocks for each member of the row at firstBlock for which isSelected holds. It ignores
// members that cannot be decoded.
func (c *controller) verifyRowMembers(
	ctx context.Context, volume *metadata.Volume, firstBlock int64, isSelected func(metadata.Extent) bool, findings planner.Findings,
) error {
	members, err := c.listRowMembers(ctx, volume.ID, firstBlock)
	for _, member := range members {
		if !isSelected(member.Extent) {
			continue
		}
		if err := c.punchForeignBlocks(ctx, volume, member.Extent, findings); err != nil && errkind.GetKind(err) != errkind.Corrupt {
			return err
		}
	}
	return err
}

// verifyDataShards returns the data shards that differ from the extents in ranges, which violate a parity equation.
func (runner *stepRunner) verifyDataShards(ctx context.Context, ranges shard.Ranges) (planner.Findings, error) {
	firstBlocks, err := tablet.View(ctx, runner.leader, func(reader tablet.Reader) ([]int64, error) {
		return metadata.ListOverlappingRows(reader, runner.state.ID, ranges)
	})
	findings := planner.Findings{}
	for _, block := range firstBlocks {
		if err := runner.verifyRowMembers(ctx, &runner.state.Volume, block, func(metadata.Extent) bool { return true }, findings); err != nil {
			return nil, err
		}
	}
	return findings, err
}
