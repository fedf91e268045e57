package controller

import (
	"context"
	"errors"

	"restripe/internal/errkind"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// ReportReuse seals a volume in which a new row was refused with shard.ErrReused. Its cursor has regressed by an
// unknown distance, so its next blocks would be refused too.
const ReportReuse tablet.Method[shard.VolumeID, metadata.Empty] = "controller.ReportReuse"

func (c *controller) reportReuse(ctx context.Context, id shard.VolumeID) (metadata.Empty, error) {
	c.logger.Error("the blocks of a new row were not unused, so the metadata has regressed; sealing the volume", "volume", id)
	defer c.wakeScheduler()
	defer c.index.markChanged(id)
	// The index must not be marked before the outcome is known, even if the caller gives up.
	err := metadata.UpdateLocally(context.WithoutCancel(ctx), c.leader, allocationLockKey, func(transaction *tablet.Transaction) error {
		return sealVolume(transaction, id)
	})
	if errors.Is(err, errkind.NotFound) {
		err = nil
	}
	return metadata.Empty{}, err
}

// sealVolume leaves a sealed volume unchanged, because a new version of its record would abort its running operation.
func sealVolume(transaction *tablet.Transaction, id shard.VolumeID) error {
	volume, err := metadata.ReadVolume(transaction, id)
	if err != nil || volume.IsSealed {
		return err
	}
	next := volume.CloneVolume()
	next.IsSealed = true
	return metadata.SwapVolume(transaction, volume, &next)
}
