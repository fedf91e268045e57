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
func (verifier *shardVerifier) punchForeignBlocks(ctx context.Context, volume *metadata.Volume, extent metadata.Extent, findings planner.Findings) error {
	found, err := verifier.storage.FindForeignBlocks(qos.WithClass(ctx, qos.ClassScrub), extent, volume.Code.DataSlots, verifier.cluster.GetMap().LocateSources(volume))
	if err != nil || len(found) == 0 {
		return err
	}
	clusterMap := verifier.cluster.GetMap()
	if ctx, err = verifier.lineage.authorizeRemovals(ctx, clusterMap); err != nil {
		return err
	}
	for _, foreign := range found {
		verifier.logger.Error("shard differs from the digest in an extent", "shard", foreign.Location.Shard, "first_block", foreign.Blocks[0].Start)
		if clusterMap.Restore.IsQuarantined(foreign.Location.Shard) {
			return errkind.Unavailable.Errorf("shard %s differs from an extent, and cannot be corrected while it is quarantined", foreign.Location.Shard)
		}
		if err := verifier.storage.PunchRanges(ctx, foreign.Location, foreign.Blocks); err != nil {
			return err
		}
		findings[foreign.Location.Shard.Number] = planner.FoundIncomplete
	}
	return nil
}

// verifyRowMembers calls punchForeignBlocks for each member of the row at firstBlock for which isSelected holds. It ignores
// members that cannot be decoded.
func (verifier *shardVerifier) verifyRowMembers(
	ctx context.Context, volume *metadata.Volume, firstBlock int64, isSelected func(metadata.Extent) bool, findings planner.Findings,
) error {
	members, err := listRowMembers(ctx, verifier.leader, volume.ID, firstBlock)
	for _, member := range members {
		if !isSelected(member.Extent) {
			continue
		}
		if err := verifier.punchForeignBlocks(ctx, volume, member.Extent, findings); err != nil && errkind.GetKind(err) != errkind.Corrupt {
			return err
		}
	}
	return err
}

// verifyDataShards returns the data shards that differ from the extents in ranges, which violate a parity equation.
func (verifier *shardVerifier) verifyDataShards(ctx context.Context, volume *metadata.Volume, ranges shard.Ranges) (planner.Findings, error) {
	firstBlocks, err := tablet.View(ctx, verifier.leader, func(reader tablet.Reader) ([]int64, error) {
		return metadata.ListOverlappingRows(reader, volume.ID, ranges)
	})
	findings := planner.Findings{}
	for _, block := range firstBlocks {
		if err := verifier.verifyRowMembers(ctx, volume, block, func(metadata.Extent) bool { return true }, findings); err != nil {
			return nil, err
		}
	}
	return findings, err
}
