package shardservice

import (
	"cmp"
	"context"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore"
)

func (service *Service) punchRanges(ctx context.Context, request storage.PunchRequest) (struct{}, error) {
	if err := service.lineage.admitCall(request.RootLineage); err != nil {
		return struct{}{}, err
	}
	if request.IfSignature != nil {
		signature, err := service.signShard(ctx, storage.SignatureRequest{Shard: request.Shard, Ranges: request.Ranges})
		if err != nil || !slices.Equal(signature, request.IfSignature) {
			return struct{}{}, err
		}
	}
	if request.IsBuilt {
		service.fence.raiseFence(request.Shard, shardBuilt)
	}
	if request.IsPending {
		service.fence.addFreedBlocks(request.Shard, request.Ranges)
	}
	for batch := range slices.Chunk(request.Ranges, punchBatchRanges) {
		if err := service.scheduler.RunOperation(
			ctx,
			func() error { return service.store.Punch(ctx, request.Shard, batch) },
		); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}

func (service *Service) deleteShard(ctx context.Context, request storage.DeleteRequest) (struct{}, error) {
	if err := service.lineage.admitCall(request.RootLineage); err != nil {
		return struct{}{}, err
	}
	service.fence.raiseFence(request.Shard, shardDeleted)
	return struct{}{}, service.scheduler.RunOperation(ctx, func() error { return service.store.Delete(request.Shard) })
}

func (service *Service) listShards(_ context.Context, request storage.ListRequest) ([]shard.ID, error) {
	if request.RootLineage != nil {
		if err := service.lineage.admitCall(request.RootLineage); err != nil {
			return nil, err
		}
		if request.TabletID == shardstore.AllTablets {
			return service.store.ListSweepCandidates()
		}
	}
	return service.store.ListShards(request.TabletID)
}

func (service *Service) inspectShard(
	ctx context.Context,
	request storage.InspectRequest,
) (storage.InspectReport, error) {
	if request.IsSealing {
		if err := service.lineage.admitCall(request.RootLineage); err != nil {
			return storage.InspectReport{}, err
		}
		level := volumeSealed
		if request.IsBuilt {
			level = shardBuilt
		}
		service.fence.raiseFence(request.Shard, level)
	}
	var report storage.InspectReport
	err := service.scheduler.RunOperation(ctx, func() (err error) {
		report.Allocated, report.WithoutChecksums, err = service.store.InspectAllocation(request.Shard)
		// No repair rebuilds a missing shard without live rows, so only the caller's punch removes its records from the
		// journal.
		if request.IsSealing && len(report.Allocated) == 0 && report.Allocated.ComputeDigest() == request.ExpectedDigest {
			report.Allocated = service.store.ListRetainedRanges(request.Shard)
			report.WithoutChecksums = report.Allocated
		}
		return err
	})
	if err == nil && len(report.WithoutChecksums) == 0 && report.Allocated.ComputeDigest() == request.ExpectedDigest {
		return storage.InspectReport{IsAsExpected: true}, nil
	}
	return report, err
}

func (service *Service) signShard(ctx context.Context, request storage.SignatureRequest) (shard.Buffer, error) {
	signature := shard.NewSignature()
	for piece := range shard.IteratePieces(request.Ranges, storage.MaxPieceBlocks) {
		err := service.withArena(ctx, piece, 1, func(owner *shard.Arena) error {
			buffer, err := service.readSource(ctx, owner, request.Shard, piece)
			if err == nil {
				shard.AddSignature(signature, buffer, piece, request.Seed)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return signature, nil
}

func (service *Service) verifySamples(ctx context.Context, request storage.SampleRequest) (struct{}, error) {
	owner := &shard.Arena{BlockCount: request.Ranges.CountBlocks()}
	if owner.BlockCount < 1 || owner.BlockCount > storage.MaxSampleBlocks {
		return struct{}{}, errkind.Invalid.Errorf(
			"a sample of %d blocks is outside the range 1 to %d",
			owner.BlockCount,
			storage.MaxSampleBlocks,
		)
	}
	defer owner.ReleaseBuffers()
	_, err := service.readSource(qos.WithClass(ctx, qos.ClassConversion), owner, request.Shard, request.Ranges)
	return struct{}{}, err
}

func (service *Service) listUnwrittenRanges(
	ctx context.Context,
	request storage.ListUnwrittenRequest,
) (unwritten shard.Ranges, err error) {
	err = service.scheduler.RunOperation(ctx, func() (err error) {
		unwritten, err = service.store.ListUnwrittenRanges(ctx, request.Shard, request.Ranges)
		return err
	})
	return unwritten, err
}

// reserveSpace keeps an obsolete leader from building, because a build takes a lease on each target before its first
// write.
func (service *Service) reserveSpace(_ context.Context, request storage.ReserveRequest) (struct{}, error) {
	if err := service.lineage.admitCall(request.RootLineage); err != nil {
		return struct{}{}, err
	}
	if err := service.store.ReserveSpace(
		request.Shard,
		request.Use,
		request.PayloadBytes,
	); err != nil ||
		request.PayloadBytes == 0 {
		return struct{}{}, err
	}
	// With the file, a job continues after a restart or a return of this node; see AnnounceGeneration.
	return struct{}{}, service.fence.runWrite(
		request.Shard,
		holeWrite,
		nil,
		func() error { return service.store.CreateShardFile(request.Shard) },
	)
}

func (service *Service) adoptGeneration(_ context.Context, request storage.GenerationRequest) (struct{}, error) {
	err := service.lineage.admitCall(request.RootLineage)
	if err == nil {
		service.fence.setGeneration(cmp.Or(request.RootLineage, &storage.Lineage{}).RestoreEpoch, request.Generation)
	}
	return struct{}{}, err
}

func (service *Service) eraseJournal(context.Context, struct{}) (struct{}, error) {
	return struct{}{}, service.store.EraseJournal()
}
