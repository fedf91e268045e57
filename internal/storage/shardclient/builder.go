package shardclient

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/rpc"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
	"restripe/internal/storage/inputcache"
)

// buildMemoryBytes holds two of the largest batches of a 12+3 repair or of a split. Each class has a budget of its own.
// Builds wait for the transfer budgets of nodes and never the reverse, so the two cannot deadlock.
const buildMemoryBytes = 114 << 20

// Builder computes rows on a storage node: it reads their inputs from the sources, and writes to the targets.
type Builder struct {
	client         *Client
	inputs         *inputcache.Cache
	finishedWrites finishedWrites
	memory         [qos.ClassCount]*budget.Pool
}

// NewBuilder returns the builder of the node local. It keeps the inputs of interrupted batches in inputs.
func NewBuilder(rpcClient *rpc.Client, local LocalNode, inputs *inputcache.Cache) *Builder {
	builder := &Builder{client: New(rpcClient), inputs: inputs}
	builder.client.local = local
	for class := range qos.ClassCount {
		builder.memory[class] = budget.NewPool(buildMemoryBytes)
	}
	return builder
}

// BuildBatch builds one batch of a job, and counts its transfers in progress.
func (builder *Builder) BuildBatch(
	ctx context.Context,
	request storage.BatchRequest,
	progress *build.Progress,
) build.Report {
	batch, err := builder.newExecutor(request.BuildLayout, request.Class)
	if err != nil {
		return build.Report{Failure: errkind.EncodeError(err)}
	}
	batch.progress = progress
	return batch.finishBatch(batch.buildBatch(rpc.WithTotalFrameCount(ctx, &progress.FrameCount), request.Rows))
}

// DeriveBatch computes all rows of request on this node.
func (builder *Builder) DeriveBatch(ctx context.Context, request storage.BatchRequest) (build.Report, error) {
	batch, err := builder.newExecutor(request.BuildLayout, request.Class)
	if err != nil {
		return build.Report{}, err
	}
	return batch.finishBatch(batch.computeRows(ctx, request.Rows)), nil
}

// finishedWrites remembers the writes that targets have synced for a batch that was then interrupted, as when another
// target is lost. The repeated batch omits them. That is as safe as recorded progress: a shard number is never reused,
// and a target that has restarted is audited before the commit. The zero value is empty.
type finishedWrites struct{ keys sync.Map }

// newWriteKey includes the target's generation, so a target that has restarted or was down gets the write again.
func newWriteKey(request storage.WriteRequest) string {
	key := string(codec.Encode(request.Generation)) + string(codec.Encode(request.Ranges))
	for _, written := range request.Outputs {
		key += string(codec.Encode(written.Shard))
	}
	return key
}

func (writes *finishedWrites) addWrite(request storage.WriteRequest) {
	key := newWriteKey(request)
	writes.keys.Store(key, struct{}{})
	time.AfterFunc(build.RetentionDuration, func() { writes.keys.Delete(key) })
}

// takeWrite reports whether request has been added, and removes it.
func (writes *finishedWrites) takeWrite(request storage.WriteRequest) bool {
	_, exists := writes.keys.LoadAndDelete(newWriteKey(request))
	return exists
}
