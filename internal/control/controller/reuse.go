package controller

import (
	"context"
	"errors"
	"log/slog"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// ReportReuse seals a volume in which a new row was refused with shard.ErrReused, or by a node with shard.ErrSealed.
// If the volume is open, its records have regressed by an unknown distance, so its next blocks would be refused too.
const ReportReuse tablet.Method[shard.VolumeID, metadata.Empty] = "controller.ReportReuse"

func (allocator *blockAllocator) reportReuse(ctx context.Context, id shard.VolumeID) (metadata.Empty, error) {
	defer allocator.onSeal(id)
	// The index must not be marked before the outcome is known, even if the caller gives up.
	wasOpen, err := tablet.Update(context.WithoutCancel(ctx), allocator.leader, tablet.RequestID{}, "", func(transaction *tablet.Transaction) (bool, error) {
		return sealVolume(transaction, id)
	})
	if wasOpen {
		slog.Error("sealed a volume whose blocks were issued before, which means that the metadata has regressed", "tablet", allocator.leader.GetID(), "volume", id)
	}
	return metadata.Empty{}, err
}

// sealVolume changes only an open volume, because a new version of its record would abort a running operation.
func sealVolume(transaction *tablet.Transaction, id shard.VolumeID) (wasOpen bool, err error) {
	volume, err := metadata.ReadVolume(transaction, id)
	if errors.Is(err, errkind.NotFound) || err == nil && volume.IsSealed {
		return false, nil
	} else if err != nil {
		return false, err
	}
	next := volume.CloneVolume()
	next.IsSealed = true
	return true, metadata.SwapVolume(transaction, volume, &next)
}
