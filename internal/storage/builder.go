package storage

import (
	"context"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/rpc"
	"restripe/internal/storage/build"
)

// buildMemoryBytes holds two of the largest batches of a 12+3 repair or of a split. Each class has a budget of its own.
// Builds wait for the transfer budgets of nodes and never the reverse, so the two cannot deadlock.
const buildMemoryBytes = 114 << 20

// Builder computes rows on a storage node: it reads their inputs from the sources, and writes to the targets.
type Builder struct {
	client         *Client
	inputs         *inputCache
	finishedWrites finishedWrites
	memory         [qos.ClassCount]*budget.Pool
}

// NewBuilder returns the builder of the node local. It keeps the inputs of interrupted batches in inputs.
func NewBuilder(rpcClient *rpc.Client, local LocalNode, inputs *inputCache) *Builder {
	builder := &Builder{client: NewClient(rpcClient), inputs: inputs}
	builder.client.local = local
	for class := range qos.ClassCount {
		builder.memory[class] = budget.NewPool(buildMemoryBytes)
	}
	return builder
}

// BuildBatch builds one batch of a job, and counts its transfers in progress.
func (builder *Builder) BuildBatch(ctx context.Context, request batchRequest, progress *build.Progress) build.Report {
	batch, err := builder.newExecutor(request.BuildLayout, request.Class)
	if err != nil {
		return build.Report{Failure: errkind.EncodeError(err)}
	}
	batch.progress = progress
	return batch.finishBatch(batch.buildBatch(rpc.WithTotalFrameCount(ctx, &progress.FrameCount), request.Rows))
}
