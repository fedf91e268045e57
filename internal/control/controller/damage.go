package controller

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/planner"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
)

// ReportDamage tells a volume's controller that a shard failed a read, so that it is rebuilt.
const ReportDamage tablet.Method[DamageReport, metadata.Empty] = "controller.ReportDamage"

// DamageReport names a shard of the extent's volume that failed its checksums within the extent, or differs from its digest.
type DamageReport struct {
	Extent      metadata.Extent
	ShardNumber uint32
}

// verificationTimeout bounds the delay of a reported shard's repair.
const verificationTimeout = 10 * time.Second

// verifierDependencies are what a verifier reads and notifies.
type verifierDependencies struct {
	leader  *tablet.Leader
	cluster *mapclient.Client
	storage *shardclient.Client
	lineage *lineageKeeper
	logger  *slog.Logger
	// onDamage follows each attempt to record the damage of a volume.
	onDamage func(shard.VolumeID)
}

// shardVerifier compares the shards of one tablet with its extents.
type shardVerifier struct{ verifierDependencies }

// newShardVerifier returns the verifier of one term of leadership.
func newShardVerifier(dependencies verifierDependencies) *shardVerifier {
	return &shardVerifier{dependencies}
}

// verifyReport returns the shards that report shows to be newly damaged. If the reported blocks pass their checksums, it
// compares them with the tablet's own copy of the extent.
func (verifier *shardVerifier) verifyReport(ctx context.Context, report DamageReport) (planner.Findings, error) {
	ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	volume, err := tablet.View(ctx, verifier.leader, func(reader tablet.Reader) (metadata.VersionedVolume, error) {
		if isLive, err := metadata.IsExtentLive(reader, report.Extent); err != nil || !isLive {
			return metadata.VersionedVolume{}, err
		}
		return metadata.ReadVolume(reader, report.Extent.Volume)
	})
	shards := volume.ListAllShards()
	index := slices.IndexFunc(shards, func(entry metadata.Shard) bool {
		return entry.Number == report.ShardNumber && entry.Damage == metadata.Intact
	})
	// No repair can fill the holes at undecodable blocks. A scrub finds any other damage within the extent.
	if err != nil || index < 0 || volume.HasUndecodableBlock(report.Extent) {
		return nil, err
	}
	blocks := shard.NewRanges(report.Extent.Block, report.Extent.GetShape(volume.Code.DataSlots).ChunkBlocks)
	if _, err := verifier.storage.SignRanges(ctx, verifier.cluster.GetMap().LocateShard(&volume.Volume, shards[index]), blocks, 0); err == nil {
		findings, isReported := planner.Findings{}, func(extent metadata.Extent) bool { return extent.Offset == report.Extent.Offset }
		return findings, verifier.verifyRowMembers(ctx, &volume.Volume, report.Extent.Block, isReported, findings)
	}
	return planner.Findings{report.ShardNumber: planner.FoundIncomplete}, nil
}

// reportDamage ignores a report whose extent has been freed. An extent that is still live was live during
// the read too, so its blocks cannot have been punched and the damage is real.
func (verifier *shardVerifier) reportDamage(ctx context.Context, report DamageReport) (metadata.Empty, error) {
	// The index must not be marked before the outcome is known, even if the caller gives up.
	ctx = context.WithoutCancel(ctx)
	findings, err := verifier.verifyReport(ctx, report)
	if err != nil {
		verifier.logger.Warn("failed to verify a report of damage", "volume", report.Extent.Volume, "block", report.Extent.Block, "error", err)
	}
	if len(findings) == 0 {
		return metadata.Empty{}, nil
	}
	defer verifier.onDamage(report.Extent.Volume)
	return metadata.Empty{}, metadata.UpdateLocally(ctx, verifier.leader, "", func(transaction *tablet.Transaction) error {
		if isLive, err := metadata.IsExtentLive(transaction, report.Extent); err != nil || !isLive {
			return err
		}
		volume, err := metadata.ReadVolume(transaction, report.Extent.Volume)
		if err != nil {
			return err
		}
		next := volume.CloneVolume()
		for number := range findings {
			next.MarkDamage(number, metadata.Incomplete)
		}
		if countDamagedShards(&next) == countDamagedShards(&volume.Volume) {
			return nil
		}
		return metadata.SwapVolume(transaction, volume, &next)
	})
}
