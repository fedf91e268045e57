package storagetest

import (
	"context"
	"math"
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
	"restripe/internal/storage/shardclient"
)

// BuildRequest describes a whole build.
type BuildRequest struct {
	Class                     qos.Class
	Sources, Targets          []storage.Location
	Rows                      shard.RowSet
	Reencode, WaitsForSources bool
}

// BuildReport merges the reports of a build.
type BuildReport = build.Report

// BuildShards runs drivers, as a leader does, until all rows of request are built or a job has failed. Only targets
// build.
func BuildShards(
	ctx context.Context,
	client *shardclient.Client,
	request BuildRequest,
) (merged BuildReport, err error) {
	if len(request.Targets) == 0 {
		return merged, nil
	}
	layout := storage.BuildLayout{
		Sources:         request.Sources,
		Targets:         request.Targets,
		Reencode:        request.Reencode,
		WaitsForSources: request.WaitsForSources,
	}
	builders, err := layout.ListBuilders(request.Rows)
	if err != nil {
		return merged, err
	}
	for !layout.HasTargetOn(builders[0]) {
		builders = builders[1:]
	}
	span := shard.Range{Count: math.MaxInt32}
	plan := build.Plan{
		Key: build.Key{ShardNumber: request.Targets[0].Shard.Number},
		Job: build.Job{Class: request.Class, Span: span, Rows: request.Rows, BatchBlocks: storage.MaxPieceBlocks},
	}
	for !slices.Equal(plan.Built, shard.Ranges{span}) && err == nil {
		driver := build.NewDriver(ctx, client.NewJobNodes(1, func() storage.BuildLayout { return layout }), plan)
		driver.SetPolicy(build.Policy{Builders: builders[:1], GetPriority: func(float64) float64 { return 0 }})
		for !driver.IsFinished() && err == nil {
			select {
			case event := <-driver.GetEvents():
				driver.HandleEvent(event)
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		driver.Close()
		plan.Built = driver.GetBuiltSpans()
		for _, report := range driver.GetReports() {
			merged.AddCorruptSources(report.CorruptSources...)
			if err == nil {
				merged.FailedTarget, err = report.FailedTarget, report.Failure.DecodeError()
			}
		}
	}
	return merged, err
}
