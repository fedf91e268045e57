package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"restripe/internal/cluster"
	"restripe/internal/controller/statemachine"
	"restripe/internal/errkind"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// buildBatch never meets the hole of a freed row: this worker alone punches the volume, between its steps.
func (runner *stepRunner) buildBatch(ctx context.Context) stepResult {
	volume, clusterMap := &runner.state.Volume, runner.environment.Map
	operation := volume.Operation
	batch, err := runner.listLiveRows(ctx, operation.NextBlock, getBatchBlocks(clusterMap, operation))
	if err != nil {
		return stepResult{err: err}
	}
	if fullNode, err := runner.reserveSpace(ctx); err != nil {
		return runner.failBuild(nil, fullNode, err)
	}
	request := storage.BuildRequest{Class: operation.Class, Sources: clusterMap.LocateSources(volume), Rows: batch.Rows, Reencode: operation.Reencode}
	for _, entry := range operation.Pending {
		request.Targets = append(request.Targets, clusterMap.LocateShard(volume, entry))
	}
	report, err := runner.storage.BuildShards(ctx, request)
	findings := statemachine.Findings{}
	for _, id := range report.CorruptSources {
		findings[id.Number] = statemachine.FoundIncomplete
	}
	if err != nil {
		return runner.failBuild(findings, report.FailedTarget, err)
	}
	for _, entry := range operation.Pending {
		runner.recordWriteSuccess(entry.Node)
	}
	return stepResult{next: statemachine.ApplyBuild(volume, findings, &batch)}
}

// reserveSpace leases the whole size of each pending shard on its node, which is the only place where the builds
// of all tablets meet. All take their leases in the order of node IDs, so one of two competing builds gets them all.
func (runner *stepRunner) reserveSpace(ctx context.Context) (failedNode rpc.NodeID, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	volume := &runner.state.Volume
	for _, entry := range slices.SortedFunc(slices.Values(volume.Operation.Pending), func(a, b metadata.Shard) int { return cmp.Compare(a.Node, b.Node) }) {
		location := runner.environment.Map.LocateShard(volume, entry)
		if err := runner.storage.ReserveSpace(ctx, location, volume.Operation.Class, runner.state.Usage.GetStoredBytes(entry.Role)); err != nil {
			return entry.Node, err
		}
	}
	return 0, nil
}

// failBuild aborts the operation if failedNode, which may be 0, has no space, so that its other targets get theirs back.
func (runner *stepRunner) failBuild(findings statemachine.Findings, failedNode rpc.NodeID, cause error) stepResult {
	next := statemachine.ApplyBuild(&runner.state.Volume, findings, nil)
	switch {
	case failedNode == 0 || errors.Is(cause, context.Canceled):
	case errors.Is(cause, errkind.NoSpace):
		cause = fmt.Errorf("no space: node %s: %w", runner.environment.Map.Nodes[failedNode].Name, cause)
		// A node that is full for conversion still has the reserve for repair.
		if next.Operation.Class == rpc.ClassRepair {
			runner.recordWriteFailure(failedNode, writeFailureLimit, cause)
		}
		next.Operation = nil
	default:
		runner.recordWriteFailure(failedNode, 1, cause)
	}
	return stepResult{next: next, err: cause}
}

func getBatchBlocks(clusterMap *cluster.Map, operation *metadata.Operation) int64 {
	share := clusterMap.Settings.ConversionCap
	if operation.Class == rpc.ClassRepair {
		share = clusterMap.Settings.RepairCap
	}
	bytesPerSecond := share * float64(clusterMap.Nodes[operation.Pending[0].Node].LinkBandwidth)
	return min(max(int64(bytesPerSecond*batchDuration.Seconds())/shard.BlockSize, minBatchBlocks), maxBatchBlocks)
}
