// Package verifier checks reported damage and violated parity equations against the digests in a tablet's extents.
//
// Damage is recorded only for an extent that is still live, because the holes of a freed one prove nothing.
package verifier

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/release"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fencing"
	"restripe/internal/control/planner"
	"restripe/internal/control/volumeapi"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
)

// verificationTimeout bounds the delay of a reported shard's repair.
const verificationTimeout = 10 * time.Second

// Dependencies are what a verifier reads and notifies.
type Dependencies struct {
	Leader  *tablet.Leader
	Cluster *mapclient.Client
	Storage *shardclient.Client
	Lineage *fencing.Keeper
	Logger  *slog.Logger
	// OnDamage follows each attempt to record the damage of a volume.
	OnDamage func(shard.VolumeID)
}

// Verifier compares the shards of one tablet with its extents.
type Verifier struct{ Dependencies }

// New returns the verifier of one term of leadership.
func New(dependencies Dependencies) *Verifier {
	return &Verifier{dependencies}
}

// verifyReport returns the shards that report shows to be newly damaged. If the reported blocks pass their checksums,
// it compares them with the tablet's own copy of the extent.
func (verifier *Verifier) verifyReport(ctx context.Context, report volumeapi.DamageReport) (planner.Findings, error) {
	ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	volume, err := tablet.View(ctx, verifier.Leader, func(reader tablet.Reader) (volumemeta.VersionedVolume, error) {
		if isLive, err := volumemeta.IsExtentLive(reader, report.Extent); err != nil || !isLive {
			return volumemeta.VersionedVolume{}, err
		}
		return volumemeta.ReadVolume(reader, report.Extent.Volume)
	})
	shards := volume.ListAllShards()
	index := slices.IndexFunc(shards, func(entry volumemeta.Shard) bool {
		return entry.Number == report.ShardNumber && entry.Damage == volumemeta.Intact
	})
	// No repair can fill the holes at undecodable blocks. A scrub finds any other damage within the extent.
	if err != nil || index < 0 || volume.HasUndecodableBlock(report.Extent) {
		return nil, err
	}
	blocks := shard.NewRanges(report.Extent.Block, report.Extent.GetShape(volume.Code.DataSlots).ChunkBlocks)
	if _, err := verifier.Storage.SignRanges(ctx, verifier.Cluster.GetMap().LocateShard(&volume.Volume, shards[index]),
		blocks, 0); err == nil {
		findings := planner.Findings{}
		isReported := func(extent shard.Extent) bool { return extent.Offset == report.Extent.Offset }
		return findings, verifier.verifyRowMembers(ctx, &volume.Volume, report.Extent.Block, isReported, findings)
	}
	return planner.Findings{report.ShardNumber: planner.FoundIncomplete}, nil
}

// ReportDamage ignores a report whose extent has been freed. An extent that is still live was live during
// the read too, so its blocks cannot have been punched and the damage is real.
func (verifier *Verifier) ReportDamage(ctx context.Context, report volumeapi.DamageReport) (metadata.Empty, error) {
	// The index must not be marked before the outcome is known, even if the caller gives up.
	ctx = context.WithoutCancel(ctx)
	findings, err := verifier.verifyReport(ctx, report)
	if err != nil {
		verifier.Logger.Warn("failed to verify a report of damage", "volume", report.Extent.Volume, "block",
			report.Extent.Block, "error", err)
	}
	if len(findings) == 0 {
		return metadata.Empty{}, nil
	}
	defer verifier.OnDamage(report.Extent.Volume)
	return metadata.Empty{}, tablet.UpdateLocally(ctx, verifier.Leader, "",
		func(transaction *tablet.Transaction) error {
			if isLive, err := volumemeta.IsExtentLive(transaction, report.Extent); err != nil || !isLive {
				return err
			}
			volume, err := volumemeta.ReadVolume(transaction, report.Extent.Volume)
			if err != nil {
				return err
			}
			next := volume.CloneVolume()
			for number := range findings {
				next.MarkDamage(number, volumemeta.Incomplete)
			}
			if planner.CountDamagedShards(&next) == planner.CountDamagedShards(&volume.Volume) {
				return nil
			}
			return volumemeta.SwapVolume(transaction, volume, &next)
		})
}

// ListRowMembers is a linearizable volumemeta.ListRowMembers.
func ListRowMembers(
	ctx context.Context, leader *tablet.Leader, id shard.VolumeID, firstBlock int64,
) ([]volumemeta.Member, error) {
	return tablet.View(ctx, leader, func(reader tablet.Reader) ([]volumemeta.Member, error) {
		return volumemeta.ListRowMembers(reader, id, firstBlock)
	})
}

// punchForeignBlocks turns the foreign blocks of a live extent into erasures, and adds their shards to findings.
// A build knows no extents, and would otherwise copy those blocks or compute parity from them.
func (verifier *Verifier) punchForeignBlocks(
	ctx context.Context, volume *volumemeta.Volume, extent shard.Extent, findings planner.Findings,
) error {
	found, err := verifier.Storage.FindForeignBlocks(qos.WithClass(ctx, qos.ClassScrub), extent, volume.Code.DataSlots,
		verifier.Cluster.GetMap().LocateSources(volume))
	if err != nil || len(found) == 0 {
		return err
	}
	// A punch can arrive after a repair has filled these blocks, so it is conditional on their present content.
	signatures := make([]shard.Buffer, len(found))
	if verifier.Cluster.RPC.GetCredentials().GetLevels().Active >= release.Level5 {
		for index, foreign := range found {
			if signatures[index], err = verifier.Storage.SignRanges(ctx, foreign.Location, foreign.Blocks, 0); err != nil {
				return err
			}
		}
	}
	clusterMap := verifier.Cluster.GetMap()
	if ctx, err = verifier.Lineage.AuthorizeRemovals(ctx, clusterMap); err != nil {
		return err
	}
	for index, foreign := range found {
		verifier.Logger.Error("shard differs from the digest in an extent", "shard", foreign.Location.Shard,
			"first_block", foreign.Blocks[0].Start)
		if clusterMap.Restore.IsQuarantined(foreign.Location.Shard) {
			return errkind.Unavailable.Errorf("shard %s differs from an extent, and cannot be corrected while it is quarantined", foreign.Location.Shard)
		}
		if err := verifier.Storage.PunchSignedRanges(ctx, foreign.Location, foreign.Blocks, signatures[index]); err != nil {
			return err
		}
		findings[foreign.Location.Shard.Number] = planner.FoundIncomplete
	}
	return nil
}

// verifyRowMembers calls punchForeignBlocks for each member of the row at firstBlock for which isSelected holds. It
// ignores members that cannot be decoded.
func (verifier *Verifier) verifyRowMembers(
	ctx context.Context, volume *volumemeta.Volume, firstBlock int64, isSelected func(shard.Extent) bool,
	findings planner.Findings,
) error {
	members, err := ListRowMembers(ctx, verifier.Leader, volume.ID, firstBlock)
	for _, member := range members {
		if !isSelected(member.Extent) {
			continue
		}
		if err := verifier.punchForeignBlocks(ctx, volume, member.Extent, findings); err != nil &&
			errkind.GetKind(err) != errkind.Corrupt {
			return err
		}
	}
	return err
}

// VerifyDataShards returns the data shards that differ from the extents in ranges, which violate a parity equation.
func (verifier *Verifier) VerifyDataShards(
	ctx context.Context, volume *volumemeta.Volume, ranges shard.Ranges,
) (planner.Findings, error) {
	firstBlocks, err := tablet.View(ctx, verifier.Leader, func(reader tablet.Reader) ([]int64, error) {
		return volumemeta.ListOverlappingRows(reader, volume.ID, ranges)
	})
	findings := planner.Findings{}
	for _, block := range firstBlocks {
		if err := verifier.verifyRowMembers(ctx, volume, block, func(shard.Extent) bool { return true },
			findings); err != nil {
			return nil, err
		}
	}
	return findings, err
}
