package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

const (
	// A piece is pieceDuration at the cap, within these limits per shard. It is the unit of load balancing and of lost work.
	minPieceBlocks = 64
	pieceDuration  = 50 * time.Millisecond
	// decisionInterval is how often a build is decided again. It also commits its progress and renews its leases then,
	// unless its tablet would make more than one such checkpoint per checkpointSpacing.
	decisionInterval  = time.Second
	checkpointSpacing = 100 * time.Millisecond
)

// volumeBuild is one Build step. It streams pieces for as long as the state machine keeps deciding on Build.
// It never meets the hole of a freed row: this worker alone punches the volume, between its steps.
type volumeBuild struct {
	*stepRunner
	dispatcher *storage.Dispatcher
	// started holds the pieces that follow the first recordedCount ones, whose progress has been taken.
	started       []metadata.RowBatch
	recordedCount int
	nextBlock     int64
	// startedBlocks counts the blocks per shard of all started pieces, including those of earlier steps.
	startedBlocks int64
	// remainder holds the blocks of a partly started row.
	remainder metadata.RowBatch
	// next, if not nil, is the piece before remainder, which no node has admitted yet.
	next *metadata.RowBatch
}

func (runner *stepRunner) buildShards(ctx context.Context) stepResult {
	ctx, err := runner.lineage.authorizeCalls(ctx)
	if err != nil {
		return stepResult{err: err}
	}
	if fullNode, err := runner.reserveSpace(ctx); err != nil {
		return runner.failBuild(new(runner.state.CloneVolume()), fullNode, err)
	}
	build := &volumeBuild{stepRunner: runner, dispatcher: runner.storage.NewDispatcher(ctx), nextBlock: runner.state.Operation.NextBlock}
	build.startedBlocks = sumBlocks(runner.state.Operation.BuiltBlocks)
	var dispatchErr error
	for more, checkpointTime := true, time.Now(); more; {
		more, dispatchErr = build.startPieces(ctx)
		isDue := time.Since(checkpointTime) >= checkpointSpacing*time.Duration(build.countWorkers(build.step.Class))
		if more && (isDue || !build.decideAgain()) {
			more, dispatchErr = build.commitCheckpoint(ctx)
			checkpointTime = time.Now()
		}
	}
	report, err := build.dispatcher.WaitForPieces()
	findings := statemachine.Findings{}
	for _, id := range report.CorruptSources {
		findings[id.Number] = statemachine.FoundIncomplete
	}
	next := statemachine.ApplyBuild(&runner.state.Volume, findings, build.takeProgress())
	if err = cmp.Or(err, dispatchErr); err != nil {
		return runner.failBuild(next, report.FailedTarget, err)
	}
	return stepResult{next: next}
}

// startPieces starts pieces for decisionInterval. It returns false after the last one.
func (build *volumeBuild) startPieces(ctx context.Context) (more bool, err error) {
	waitCtx, cancel := context.WithTimeout(ctx, decisionInterval)
	defer cancel()
	volume, clusterMap := &build.state.Volume, build.environment.Map
	operation := volume.Operation
	request := storage.BuildRequest{Class: operation.Class, Sources: clusterMap.LocateSources(volume), Reencode: operation.Reencode}
	for _, entry := range operation.Pending {
		request.Targets = append(request.Targets, clusterMap.LocateShard(volume, entry))
	}
	for waitCtx.Err() == nil {
		piece, err := build.findNextPiece(ctx, getPieceBlocks(clusterMap, operation))
		if err != nil {
			return false, err
		}
		request.Rows = piece.Rows
		if isStarted, err := build.dispatcher.StartPiece(waitCtx, request, build.getPriority()); !isStarted {
			return err == nil, err
		}
		for _, ranges := range piece.Rows {
			build.startedBlocks += ranges.CountBlocks()
		}
		if build.started, build.nextBlock, build.next = append(build.started, piece), piece.EndBlock, nil; piece.IsLast {
			return false, nil
		}
	}
	return true, nil
}

// getPriority makes the last volumes of a conversion end together: one that is left over could use only its own nodes.
// While more volumes wait for a worker, and in a repair, all have the same priority, so started work finishes first.
func (build *volumeBuild) getPriority() float64 {
	class := build.state.Operation.Class
	if class == qos.ClassRepair || build.countWorkers(class) >= getWorkerLimit(build.environment.Map, class) {
		return 1
	}
	return max(0, 1-float64(build.startedBlocks)/float64(max(1, sumBlocks(build.state.Usage.BlocksByUsedSlots))))
}

func sumBlocks(blocksByUsedSlots map[int]int64) (blockCount int64) {
	for _, count := range blocksByUsedSlots {
		blockCount += count
	}
	return blockCount
}

// findNextPiece returns the same piece until it has been started.
func (build *volumeBuild) findNextPiece(ctx context.Context, maxBlocks int64) (piece metadata.RowBatch, err error) {
	if build.next != nil {
		return *build.next, nil
	}
	batch := build.remainder
	if batch.Rows == nil {
		if batch, err = build.listLiveRows(ctx, build.nextBlock, maxBlocks); err != nil {
			return piece, err
		}
	}
	piece, build.remainder = cutBatch(batch, build.nextBlock, maxBlocks)
	build.next = &piece
	return piece, nil
}

// cutBatch cuts a batch of more than maxBlocks, which is always a single row. Progress is recorded in whole rows,
// so it stays at startBlock until the last piece of that row.
func cutBatch(batch metadata.RowBatch, startBlock, maxBlocks int64) (piece, remainder metadata.RowBatch) {
	for usedSlots, ranges := range batch.Rows {
		if blockCount := ranges.CountBlocks(); blockCount > maxBlocks {
			pieceCount := (blockCount + maxBlocks - 1) / maxBlocks
			head, tail := ranges.SplitAt(blockCount / pieceCount)
			batch.Rows = metadata.RowSet{usedSlots: tail}
			return metadata.RowBatch{Rows: metadata.RowSet{usedSlots: head}, EndBlock: startBlock}, batch
		}
	}
	return batch, metadata.RowBatch{}
}

// takeProgress returns the whole rows that have become durable, as one batch, or nil if there are none.
func (build *volumeBuild) takeProgress() *metadata.RowBatch {
	progress, newCount := joinPieces(build.started[:build.dispatcher.CountBuiltPieces()-build.recordedCount], build.state.Operation.NextBlock)
	if newCount == 0 {
		return nil
	}
	build.started, build.recordedCount = build.started[newCount:], build.recordedCount+newCount
	for _, entry := range build.state.Operation.Pending {
		build.recordWriteSuccess(entry.Node)
	}
	return &progress
}

// joinPieces joins the consecutive pieces that follow startBlock, except for those of a last row that is incomplete.
func joinPieces(pieces []metadata.RowBatch, startBlock int64) (joined metadata.RowBatch, pieceCount int) {
	joined = metadata.RowBatch{Rows: metadata.RowSet{}, EndBlock: startBlock}
	for index, piece := range pieces {
		if piece.EndBlock > joined.EndBlock || piece.IsLast {
			joined.EndBlock, joined.IsLast, pieceCount = piece.EndBlock, piece.IsLast, index+1
		}
	}
	for _, piece := range pieces[:pieceCount] {
		for usedSlots, ranges := range piece.Rows {
			joined.Rows[usedSlots] = append(joined.Rows[usedSlots], ranges...)
		}
	}
	return joined, pieceCount
}

// decideAgain reports whether the build is still the next step in the current cluster map.
func (build *volumeBuild) decideAgain() bool {
	build.environment = build.getEnvironment(build.cluster.GetMap())
	return statemachine.Decide(build.state, build.environment).Action == statemachine.Build &&
		!build.dispatcher.HasCorruptSources() && (!build.delaysHandover() || !build.leader.IsHandoverPending()) && !build.mustYield(build.step)
}

// commitCheckpoint records the progress while later pieces run, and reports whether the build is still the next step.
func (build *volumeBuild) commitCheckpoint(ctx context.Context) (more bool, err error) {
	if piece := build.takeProgress(); piece != nil {
		// The outcome must be known even if the step is interrupted, because the step ends with another swap.
		err = metadata.UpdateLocally(context.WithoutCancel(ctx), build.leader, "", func(transaction *tablet.Transaction) error {
			return metadata.SwapVolume(transaction, build.state.VersionedVolume, statemachine.ApplyBuild(&build.state.Volume, nil, piece))
		})
		if err != nil {
			return false, err
		}
	}
	state, err := build.readVolumeState(context.WithoutCancel(ctx), build.state.ID)
	if err != nil {
		return false, err
	}
	// The started pieces count only for the operation that they were started for.
	if state.Operation == nil || state.ShardCount != build.state.ShardCount {
		return false, errkind.Conflict.Errorf("the operation of volume %s has been replaced", state.ID)
	}
	if build.state = state; !build.decideAgain() {
		return false, nil
	}
	// The next step repeats a lease that fails, and handles its error.
	_, err = build.reserveSpace(ctx)
	return err == nil, nil
}

// reserveSpace leases the whole size of each pending shard on its node, which is the only place where the builds
// of all tablets meet. All take their leases in the order of node IDs, so one of two competing builds gets them all.
func (runner *stepRunner) reserveSpace(ctx context.Context) (failedNode topology.NodeID, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	volume := &runner.state.Volume
	for _, entry := range slices.SortedFunc(slices.Values(volume.Operation.Pending), func(a, b metadata.Shard) int { return cmp.Compare(a.Node, b.Node) }) {
		location := runner.environment.Map.LocateShard(volume, entry)
		use := statemachine.GetSpaceUse(&runner.state, volume.Operation, entry.Node)
		if err := runner.storage.ReserveSpace(ctx, location, use, runner.state.Usage.GetStoredBytes(entry.Role)); err != nil {
			return entry.Node, err
		}
	}
	return 0, nil
}

// failBuild aborts the operation if failedNode, which may be 0, has no space, so that its other targets get theirs back.
func (runner *stepRunner) failBuild(next *metadata.Volume, failedNode topology.NodeID, cause error) stepResult {
	switch {
	case failedNode == 0 || errors.Is(cause, context.Canceled) || errors.Is(cause, storage.ErrObsoleteLeader):
	case errors.Is(cause, errkind.NoSpace):
		cause = fmt.Errorf("no space: node %s: %w", runner.environment.Map.Nodes[failedNode].Name, cause)
		// A node that is full for conversion still has the reserve for repair.
		if next.Operation.Class == qos.ClassRepair {
			runner.recordWriteFailure(failedNode, writeFailureLimit, cause)
		}
		next.Operation = nil
	default:
		runner.recordWriteFailure(failedNode, 1, cause)
	}
	return stepResult{next: next, err: cause}
}

func getPieceBlocks(clusterMap *cluster.Map, operation *metadata.Operation) int64 {
	share := clusterMap.Settings.ConversionCap
	if operation.Class == qos.ClassRepair {
		share = clusterMap.Settings.RepairCap
	}
	bytesPerSecond := share * float64(clusterMap.Nodes[operation.Pending[0].Node].LinkBandwidth)
	return min(max(int64(bytesPerSecond*pieceDuration.Seconds())/shard.BlockSize, minPieceBlocks), storage.MaxPieceBlocks)
}
