package shardservice

import (
	"context"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
)

func (service *Service) registerJobs(server *rpc.Server) {
	service.jobs = build.NewQueue()
	server.AddCloser(service.jobs.Close)
	storage.PollJobMethod.Handle(server, service.pollJob)
	storage.ShortenJobMethod.Handle(
		server,
		func(_ context.Context, request storage.ShortenJobRequest) (build.Status, error) {
			return service.jobs.ShortenJob(request.ID, request.Command)
		},
	)
	storage.ListJobsMethod.Handle(
		server,
		func(_ context.Context, request storage.ListJobsRequest) ([]build.ListedJob, error) {
			service.jobs.RefuseEarlierTerms(request.Key, request.Term)
			return service.jobs.ListJobs(request.Key), nil
		},
	)
	storage.DeriveMethod.Handle(server, service.handleDerive)
	storage.RebuildMethod.Handle(server, service.builder.DeriveBatch)
	storage.RewriteRowMethod.Handle(server, service.builder.RewriteRow)
}

func (service *Service) pollJob(ctx context.Context, request storage.PollJobRequest) (build.Status, error) {
	if job := request.Job; job != nil {
		if request.Layout == nil || max(job.BatchBlocks, job.MaxBatchBlocks) > storage.MaxPieceBlocks {
			return build.Status{}, errkind.Invalid.Errorf(
				"a job needs a layout, and batches of at most %d blocks; it has batches of %d to %d",
				storage.MaxPieceBlocks,
				job.BatchBlocks,
				job.MaxBatchBlocks,
			)
		}
		layout, class := *request.Layout, job.Class
		err := service.jobs.SubmitJob(
			request.ID,
			*job,
			func(ctx context.Context, rows shard.RowSet, progress *build.Progress) build.Report {
				return service.builder.BuildBatch(
					ctx,
					storage.BatchRequest{BuildLayout: layout, Class: class, Rows: rows},
					progress,
				)
			},
		)
		if err != nil {
			return build.Status{}, err
		}
	}
	return service.jobs.PollJob(ctx, request.ID, request.LayoutDigest)
}

// SetConversionPaused holds the conversion jobs of paused cohorts, so that a pause does not depend on the leaders that
// submitted them.
func (service *Service) SetConversionPaused(isCohortPaused func(cohort string) bool) {
	service.jobs.SetPaused(
		qos.ClassConversion,
		func(job *build.Job) bool { return slices.ContainsFunc(job.Cohorts, isCohortPaused) },
	)
}
