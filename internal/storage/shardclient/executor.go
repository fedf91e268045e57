package shardclient

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
)

const (
	// resendInterval separates the calls of a batch to a node whose connection has failed.
	resendInterval = 500 * time.Millisecond
	// A link is broken if its peer is unreachable at two consecutive checks. If the peer itself had failed, it would be
	// down by then, and the leader would have cancelled the job.
	linkCheckInterval = 15 * time.Second
)

// executor runs one batch of a job on the node that computes its rows.
type executor struct {
	builder *Builder
	layout  storage.BuildLayout
	class   qos.Class
	self    topology.Peer
	// progress is nil unless the batch belongs to a job.
	progress *build.Progress

	mutex  sync.Mutex
	report build.Report
}

func (builder *Builder) newExecutor(layout storage.BuildLayout, class qos.Class) (*executor, error) {
	if len(layout.Sources) == 0 || class >= qos.ClassCount {
		return nil, errkind.Invalid.Errorf("the build has %d sources and class %d", len(layout.Sources), class)
	}
	node := builder.client.local.GetNodeID()
	self, isListed := layout.FindPeer(node)
	if !isListed {
		return nil, errkind.Invalid.Errorf("node %s holds no source or target of the build", node)
	}
	return &executor{builder: builder, layout: layout, class: class, self: self}, nil
}

func (batch *executor) finishBatch(err error) build.Report {
	if errors.Is(err, health.ErrUnreachable) {
		err = build.ErrBrokenLink.Errorf("builder at %s: %w", batch.self.Address, err)
	}
	batch.report.Failure = errkind.EncodeError(err)
	return batch.report
}

// buildBatch computes the rows that need the shards of several nodes, and leaves the others to their targets.
func (batch *executor) buildBatch(ctx context.Context, rows shard.RowSet) error {
	sharedRows, localRows := shard.RowSet{}, map[topology.Peer]shard.RowSet{}
	for usedSlots, ranges := range rows {
		plan, err := batch.layout.PlanRows(usedSlots, batch.self.ID)
		if err != nil {
			return err
		}
		if len(plan.Inputs) > 0 {
			sharedRows[usedSlots] = ranges
			continue
		}
		for _, output := range plan.Outputs {
			peer := batch.layout.Targets[output.Target].Peer
			if localRows[peer] == nil {
				localRows[peer] = shard.RowSet{}
			}
			localRows[peer][usedSlots] = ranges
		}
	}
	if len(sharedRows) == 0 {
		batch.progress.FinishTransfers(build.TransfersPerBatch)
	}
	parts, ctx := errgroup.WithContext(ctx)
	for peer, rows := range localRows {
		parts.Go(func() error { return batch.deriveRows(ctx, peer, rows) })
	}
	parts.Go(func() error { return batch.computeRows(ctx, sharedRows) })
	return parts.Wait()
}

func (batch *executor) deriveRows(ctx context.Context, peer topology.Peer, rows shard.RowSet) error {
	var report build.Report
	request := storage.BatchRequest{BuildLayout: batch.layout.SelectTargets(peer.ID), Class: batch.class, Rows: rows}
	err := batch.builder.client.callUntilAnswered(ctx, peer, func(ctx context.Context) (err error) {
		if peer == batch.self {
			// The reads that replace a damaged local source thus count as progress of the batch.
			report, err = batch.builder.DeriveBatch(ctx, request)
		} else {
			report, err = storage.DeriveMethod.Call(ctx, batch.builder.client.rpc, peer, request)
		}
		return err
	})
	if err != nil {
		return err
	}
	batch.reportUndecodable(report.UndecodableBlocks)
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	batch.report.AddCorruptSources(report.CorruptSources...)
	batch.report.FailedTarget = max(batch.report.FailedTarget, report.FailedTarget)
	return report.Failure.DecodeError()
}

// callUntilAnswered waits for a node that is paused or restarting, so that the batch keeps the inputs that it has
// fetched. The leader cancels the job of a node that stays down. A broken link ends the wait with
// health.ErrUnreachable.
func (client *Client) callUntilAnswered(
	ctx context.Context,
	peer topology.Peer,
	call func(context.Context) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	wasUnreachable := false
	defer clock.StartRepeating(ctx, linkCheckInterval, func(context.Context) bool {
		isUnreachable := client.rpc.Health.GetState(peer) > health.Slow
		if wasUnreachable && isUnreachable {
			cancel(errkind.Unavailable.Errorf("%w: the node at %s does not answer", health.ErrUnreachable, peer.Address))
		}
		wasUnreachable = isUnreachable
		return true
	})()
	for {
		err := call(ctx)
		if errors.Is(err, rpc.ErrTransport) && clock.Sleep(ctx, resendInterval) == nil {
			continue
		}
		if cause := context.Cause(ctx); err != nil && errors.Is(cause, health.ErrUnreachable) {
			return cause
		}
		return err
	}
}

// computeRows builds rows on this node, in several parts if they need different plans.
func (batch *executor) computeRows(ctx context.Context, rows shard.RowSet) error {
	if blockCount := rows.CountBlocks(); blockCount > storage.MaxPieceBlocks {
		return storage.ValidateBlockCount(blockCount)
	}
	parts, ctx := errgroup.WithContext(qos.WithClass(ctx, batch.class))
	for _, group := range groupRows(batch.layout, rows, batch.self.ID) {
		parts.Go(func() error { return batch.buildRows(ctx, group, shard.RowSet(group).GetRanges()) })
	}
	return parts.Wait()
}

// buildRows takes the union of rows as blocks. If the plan of the widest rows does not decode all of them, narrower
// rows may still be decodable by their own.
func (batch *executor) buildRows(ctx context.Context, rows rowGroup, blocks shard.Ranges) error {
	err := batch.reconstructRows(ctx, rows, blocks)
	if len(rows) == 1 || !errors.Is(err, errMismatch) && !errors.Is(err, erasure.ErrUndecodable) {
		return err
	}
	for usedSlots, ranges := range rows {
		if part := blocks.IntersectRanges(ranges); len(part) > 0 {
			if err := batch.reconstructRows(ctx, rowGroup{usedSlots: part}, part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (batch *executor) reconstructRows(ctx context.Context, rows rowGroup, blocks shard.Ranges) error {
	usedSlots := slices.Max(slices.Collect(maps.Keys(rows)))
	job := &reconstruction{
		client:        batch.builder.client,
		sources:       batch.layout.Sources,
		deliver:       batch.writeTargets,
		reportCorrupt: batch.reportCorrupt,
		request: batch.layout.NewPlanRequest(
			usedSlots,
			batch.self.ID,
		),
		builder:         &batch.self,
		waitsForSources: batch.layout.WaitsForSources,
		newSharedRead:   batch.newSharedRead,
		progress:        batch.progress,
		inputs:          batch.builder.inputs,
	}
	if batch.layout.SkipsUndecodableBlocks {
		job.skipBlocks = batch.reportUndecodable
	}
	inputCount, outputCount := usedSlots, len(batch.layout.Targets)
	if plan, err := newPlan(job.request, job.sources, storage.IsUp); err == nil {
		inputCount, outputCount = len(plan.Inputs), len(plan.Outputs)
	}
	grant, err := batch.builder.memory[qos.GetClass(ctx)].AcquireBytes(
		ctx,
		int64(inputCount+outputCount+1)*shard.GetBufferSize(blocks.CountBlocks()),
	)
	if err != nil {
		return err
	}
	defer grant.ReleaseBytes()
	if len(rows) > 1 {
		job.mixedRows = rows
		return job.runAttempt(ctx, blocks, 0, exclusions{})
	}
	return job.run(ctx, blocks, 0, nil)
}

func (batch *executor) reportCorrupt(id shard.ID) {
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	batch.report.AddCorruptSources(id)
}

func (batch *executor) reportUndecodable(blocks shard.Ranges) {
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	batch.report.UndecodableBlocks = batch.report.UndecodableBlocks.AddRanges(blocks)
}

// writeTargets sends each target node the values that its outputs need, once each.
func (batch *executor) writeTargets(
	ctx context.Context,
	current *attempt,
	plan *candidatePlan,
	inputs []shard.Buffer,
) error {
	// The node of a data target checks its tags when it stores it.
	if slices.ContainsFunc(
		batch.layout.Targets,
		func(target storage.Location) bool { return !target.Shard.Role.IsData() },
	) {
		if err := verifyParityInputs(current, plan, inputs); err != nil {
			return err
		}
	}
	values := current.MultiplyBuffers(plan.Matrix, inputs)
	if err := shard.VerifyProducts(plan.Matrix, inputs, values, current.ranges); err != nil {
		return err
	}
	outputsByPeer := map[topology.Peer][]erasure.Output{}
	for _, output := range plan.Outputs {
		if target := batch.layout.Targets[output.Target]; !current.hasStoredTarget(target.Shard) {
			outputsByPeer[target.Peer] = append(outputsByPeer[target.Peer], output)
		}
	}
	var writes errgroup.Group
	finished := make(chan storage.WriteRequest, len(outputsByPeer))
	for peer, outputs := range outputsByPeer {
		writes.Go(func() error {
			request, payload := batch.newWriteRequest(plan, outputs, values)
			request.Ranges, request.Builder, request.IsJob = current.ranges, &batch.self, !batch.layout.FillsHoles
			target := batch.layout.Targets[outputs[0].Target]
			request.Generation, request.Token = target.Generation, target.Token
			err := batch.writeTarget(ctx, peer, request, payload)
			if err == nil {
				batch.progress.FinishTransfers(1)
				finished <- request
			}
			return batch.classifyWriteError(ctx, peer.ID, err)
		})
	}
	err := writes.Wait()
	close(finished)
	if ctx.Err() != nil && batch.layout.WaitsForSources {
		for request := range finished {
			batch.builder.finishedWrites.addWrite(request)
		}
	}
	return err
}

func (batch *executor) writeTarget(
	ctx context.Context,
	peer topology.Peer,
	request storage.WriteRequest,
	payload []shard.Buffer,
) error {
	if batch.layout.WaitsForSources && batch.builder.finishedWrites.takeWrite(request) {
		return nil
	}
	client := batch.builder.client
	return client.callUntilAnswered(
		ctx,
		peer,
		func(ctx context.Context) error { return client.writeOutputs(ctx, peer, request, payload) },
	)
}

func (batch *executor) newWriteRequest(
	plan *candidatePlan,
	outputs []erasure.Output,
	values []shard.Buffer,
) (request storage.WriteRequest, payload []shard.Buffer) {
	columns := map[int]int{}
	for _, planned := range outputs {
		for _, term := range planned.ValueTerms {
			if _, isSent := columns[term.Index]; !isSent {
				columns[term.Index], payload = len(payload), append(payload, values[term.Index])
			}
		}
	}
	for _, planned := range outputs {
		coefficients := make([]byte, len(payload))
		for _, term := range planned.ValueTerms {
			coefficients[columns[term.Index]] = term.Coefficient
		}
		request.Outputs = append(request.Outputs, storage.Output{
			Shard:        batch.layout.Targets[planned.Target].Shard,
			Coefficients: coefficients,
			LocalTerms:   plan.NewShardTerms(planned.SourceTerms),
		})
	}
	return request, payload
}

func (batch *executor) classifyWriteError(ctx context.Context, node topology.NodeID, err error) error {
	_, isCorruptSource := errors.AsType[*storage.CorruptSourceError](err)
	switch {
	case err == nil || isCorruptSource || ctx.Err() != nil || errors.Is(err, errkind.Conflict):
	case errors.Is(err, errkind.Corrupt):
		// The target has refused a data block that does not match its tag.
		return errMismatch.Errorf("%w", err)
	default:
		batch.mutex.Lock()
		defer batch.mutex.Unlock()
		batch.report.FailedTarget = node
	}
	return err
}
