package controller

import (
	"context"

	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// ReportDamage tells a volume's controller that a shard failed a read, so that it is rebuilt.
const ReportDamage tablet.Method[DamageReport, metadata.Empty] = "controller.ReportDamage"

// DamageReport names a shard of the extent's volume that failed its checksums within the extent.
type DamageReport struct {
	Extent      metadata.Extent
	ShardNumber uint32
}

// reportDamage ignores a report whose extent has been freed. An extent that is still live was live during
// the read too, so its blocks cannot have been punched and the damage is real.
func (c *controller) reportDamage(ctx context.Context, report DamageReport) (metadata.Empty, error) {
	defer c.wakeScheduler()
	isNew := false
	defer func() {
		c.index.markChanged(report.Extent.Volume)
		if isNew {
			c.publisher.recordDamage()
		}
	}()
	// The index must not be marked before the outcome is known, even if the caller gives up.
	return metadata.Empty{}, metadata.UpdateLocally(context.WithoutCancel(ctx), c.leader, "", func(transaction *tablet.Transaction) error {
		if isLive, err := metadata.IsExtentLive(transaction, report.Extent); err != nil || !isLive {
			return err
		}
		volume, err := metadata.ReadVolume(transaction, report.Extent.Volume)
		// No repair can fill the holes at undecodable blocks. A scrub finds any other damage within the extent.
		if err != nil || volume.HasUndecodableBlock(report.Extent) {
			return err
		}
		next := volume.CloneVolume()
		next.UpdateShard(report.ShardNumber, func(entry *metadata.Shard) { isNew = entry.Damage == metadata.Intact })
		if !isNew {
			return nil
		}
		next.MarkDamage(report.ShardNumber, metadata.Incomplete)
		return metadata.SwapVolume(transaction, volume, &next)
	})
}
