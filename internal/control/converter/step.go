package converter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/control/fencing"
	"restripe/internal/control/planner"
	"restripe/internal/control/sweeper"
	"restripe/internal/control/volumeindex"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

const (
	scrubBatchBlocks = 24 * storage.MaxPieceBlocks
	punchBatchRows   = 1024
	// These timeouts end steps of bounded size that wait for a hung disk on a node that is still up. A build has none.
	scrubBatchTimeout = 30 * time.Minute
	CallTimeout       = time.Minute
	// pendingDeletionTimeout applies to the shards of an operation that has ended early. A repair may be next, and the
	// cause may be a slow node. The other nodes free their space in time for that repair.
	pendingDeletionTimeout = 2 * time.Second
)

// stepRunner performs the I/O of one step.
type stepRunner struct {
	*Dependencies
	workers     *workerTable
	state       volumemeta.VolumeState
	environment planner.Environment
	step        planner.Step
	// followsBegin is true if the worker's previous step began the operation, so that no other leader has submitted
	// jobs.
	followsBegin bool
	// mayHaveJobs is true if jobs of the volume may be running when the step begins.
	mayHaveJobs bool
	// hasPunchedAllRows is set by a Punch step whose batch had all rows that were freed at its start.
	hasPunchedAllRows bool
}

// stepResult is what a step leaves to be committed. A step that has failed may still have learned something.
type stepResult struct {
	next        *volumemeta.Volume
	punchedRows []shard.Range
	// freedCosts are those of the rows that a conversion has built, and that next no longer counts because they are freed.
	freedCosts volumemeta.ConversionTotals
	err        error
}

// runStep does the step's I/O under stepCtx, then swaps the record, and only then deletes the files that
// the new record no longer lists.
func (runner *stepRunner) runStep(ctx, stepCtx context.Context) error {
	volume := &runner.state.Volume
	startedAt := time.Now()
	result := runner.performIO(ctx, stepCtx)
	if runner.step.Action == planner.Audit || runner.step.Action == planner.Retire {
		runner.Limits.waveFanOuts.recordAudit(time.Since(startedAt))
	}
	if result.next == nil && runner.step.Action != planner.Delete {
		return result.err
	}
	hasChanged := !reflect.DeepEqual(result.next, volume)
	if !hasChanged && len(result.punchedRows) == 0 {
		return result.err
	}
	// The failure domain, a rack or a host may have changed during the step.
	if err := planner.CheckRelease(runner.Cluster.GetMap(), volume, result.next); err != nil {
		return err
	}
	// After the commit, no later leader could find the jobs.
	runner.cancelAbandonedJobs(ctx, result.next)
	dropped := planner.ListDroppedShards(volume, result.next)
	if len(dropped) > 0 {
		defer runner.Deletions.TrackStep()()
	}
	err := tablet.UpdateLocally(ctx, runner.Leader, "", func(transaction *tablet.Transaction) error {
		volumemeta.RemoveFreedRows(transaction, volume.ID, result.punchedRows)
		if !hasChanged {
			return nil
		}
		if err := runner.recordConversion(transaction, result); err != nil {
			return err
		}
		fencing.RecordReplacedDataShards(transaction, &runner.state, result.next)
		sweeper.RecordDroppedShards(transaction, volume, dropped)
		return volumemeta.SwapVolume(transaction, runner.state.VersionedVolume, result.next)
	})
	runner.Index.MarkChanged(volume.ID)
	if planner.CountDamagedShards(result.next) > planner.CountDamagedShards(volume) {
		runner.Index.NoteDamage(volume.ID)
	}
	if err != nil {
		return err
	}
	if hasChanged && runner.step.Action != planner.Build {
		runner.Logger.Info("volume step done", "volume", volume.ID, "action", runner.step.Action, "class",
			runner.step.Class)
	}
	runner.deleteShards(stepCtx, dropped)
	// A collection ends with this step and must leave no records. Other steps save the commit.
	if runner.step.Action == planner.Delete {
		return errors.Join(result.err, runner.Deletions.RemoveDroppedRecords(ctx))
	}
	return result.err
}

func (runner *stepRunner) recordConversion(transaction *tablet.Transaction, result stepResult) error {
	state, next := &runner.state, result.next
	if result.freedCosts != (volumemeta.ConversionTotals{}) {
		return volumemeta.RecordConversion(transaction, runner.environment.Map.Wave.ID, result.freedCosts)
	}
	if state.Operation == nil || state.Operation.Profile == state.Profile ||
		next != nil && next.Profile == state.Profile {
		return nil
	}
	return volumemeta.RecordConversion(transaction, runner.environment.Map.Wave.ID, state.GetOperationTotals())
}

func (runner *stepRunner) performIO(termCtx, ctx context.Context) stepResult {
	switch runner.step.Action {
	case planner.Build:
		return runner.buildShards(termCtx, ctx)
	case planner.Audit:
		findings, err := runner.auditShards(ctx)
		return stepResult{next: planner.ApplyAudit(&runner.state.Volume, runner.environment, findings), err: err}
	case planner.Retire:
		findings, err := runner.auditShards(ctx)
		// The policy may have been reversed during the audit.
		environment := runner.Index.GetEnvironment(runner.Cluster.GetMap())
		environment.FailedActions = runner.environment.FailedActions
		if planner.Decide(runner.state, environment).Action != planner.Retire {
			return stepResult{}
		}
		return stepResult{next: planner.ApplyRetire(&runner.state.Volume, runner.environment, findings), err: err}
	case planner.RetireLeaving:
		findings, err := runner.auditShards(ctx)
		return stepResult{next: planner.ApplyRetireLeaving(runner.state, runner.environment, findings), err: err}
	case planner.Punch:
		return runner.punchFreedRows(ctx)
	case planner.Scrub:
		return runner.scrubBatch(ctx)
	case planner.Trim:
		findings, err := runner.trimShards(ctx)
		return stepResult{next: planner.ApplyTrim(&runner.state.Volume, runner.environment, findings), err: err}
	case planner.Decode:
		return runner.decodeBlocks(ctx)
	default:
		return stepResult{next: runner.step.Next}
	}
}

// callShards calls each of shards concurrently. An answer that reports a failure of the shard's file is
// a finding. Any other failure leaves the shard unreached, and is returned.
func (runner *stepRunner) callShards(
	shards []volumemeta.Shard, call func(index int, location storage.Location) error,
) (planner.Findings, error) {
	failures := make([]error, len(shards))
	var calls sync.WaitGroup
	for index, entry := range shards {
		calls.Go(func() {
			failures[index] = call(index, runner.environment.Map.LocateShard(&runner.state.Volume, entry))
		})
	}
	calls.Wait()
	findings := planner.Findings{}
	for index, failure := range failures {
		switch {
		case failure == nil:
			findings[shards[index].Number] = planner.Confirmed
		case errors.Is(failure, errkind.Corrupt):
			runner.Logger.Warn("shard is damaged", "shard", runner.state.GetShardID(shards[index]), "error", failure)
			findings[shards[index].Number], failures[index] = planner.FoundIncomplete, nil
		default:
			failures[index] = volumeindex.MarkStorageError(fmt.Errorf("node %s: %w",
				runner.environment.Map.Nodes[shards[index].Node].Name, failure))
		}
	}
	return findings, errors.Join(failures...)
}

// auditShards also reads the samples of a retirement. In a Trim step it only punches.
func (runner *stepRunner) auditShards(ctx context.Context) (planner.Findings, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	expected, err := tablet.View(ctx, runner.Leader, func(reader tablet.Reader) ([]shard.Ranges, error) {
		if runner.mayHaveJobs {
			if freed, err := volumemeta.ListFreedRows(reader, runner.state.ID, 1); err != nil || len(freed) > 0 {
				return nil, cmp.Or(err, errkind.Conflict.Errorf("volume %s has freed a row that its jobs may read",
					runner.state.ID))
			}
		}
		return volumemeta.ListExpectedRanges(reader, runner.state.ID, runner.step.Shards)
	})
	if err != nil {
		return nil, err
	}
	ctx, err = runner.Lineage.AuthorizeRemovals(ctx, runner.environment.Map)
	if err != nil {
		return nil, err
	}
	required := make([]shard.Ranges, len(expected))
	for index, ranges := range expected {
		required[index] = ranges.SubtractRanges(runner.state.UndecodableBlocks)
	}
	samples := planner.SelectSamples(&runner.state.Volume, required)
	return runner.callShards(runner.step.Shards, func(index int, location storage.Location) (err error) {
		isQuarantined := runner.environment.Map.Restore.IsQuarantined(location.Shard)
		isPending := runner.isPendingShard(runner.step.Shards[index])
		if runner.state.MayBeRewritten() && !isQuarantined && !isPending {
			if err := runner.Storage.PunchRewritableShard(ctx, location,
				shard.NewRanges(0, math.MaxInt64).SubtractRanges(expected[index])); err != nil {
				return err
			}
		}
		switch {
		case isQuarantined:
			err = runner.Storage.VerifyShard(ctx, location, required[index])
		case runner.step.Action == planner.Trim && isPending:
			err = runner.trimPendingShard(ctx, location, expected[index])
		case runner.step.Action == planner.Trim:
			err = runner.Storage.TrimShard(ctx, location, expected[index])
		default:
			err = runner.Storage.AuditShard(ctx, location, expected[index], runner.state.UndecodableBlocks...)
		}
		if err != nil || runner.step.Action != planner.Retire && runner.step.Action != planner.RetireLeaving {
			return err
		}
		return runner.Storage.VerifySamples(ctx, location, samples[index])
	})
}

func (runner *stepRunner) isPendingShard(entry volumemeta.Shard) bool {
	return !slices.Contains(runner.state.ListCommittedShards(), entry)
}

// trimPendingShard also fences the blocks of the punches that the shard has missed, which a late job may not have
// written yet.
func (runner *stepRunner) trimPendingShard(
	ctx context.Context, location storage.Location, expected shard.Ranges,
) error {
	live, err := runner.listLiveRows(ctx, 0, math.MaxInt64)
	if err != nil {
		return err
	}
	if err := runner.Storage.PunchPendingShard(ctx, location,
		shard.NewRanges(0, math.MaxInt64).SubtractRanges(live.Rows.GetRanges())); err != nil {
		return err
	}
	return runner.Storage.TrimShard(ctx, location, expected)
}

// trimShards also fails for a file that is too damaged to be punched, because that shard stays due.
func (runner *stepRunner) trimShards(ctx context.Context) (planner.Findings, error) {
	findings, err := runner.auditShards(ctx)
	for _, entry := range runner.step.Shards {
		if findings[entry.Number] == planner.FoundIncomplete {
			err = errors.Join(err, errkind.Corrupt.Errorf("the damaged shard %s cannot be punched",
				runner.state.GetShardID(entry)))
		}
	}
	return findings, err
}

func (runner *stepRunner) punchFreedRows(ctx context.Context) stepResult {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	rows, err := tablet.View(ctx, runner.Leader, func(reader tablet.Reader) ([]shard.Range, error) {
		return volumemeta.ListFreedRows(reader, runner.state.ID, punchBatchRows)
	})
	if err != nil {
		return stepResult{err: err}
	}
	ctx, err = runner.Lineage.AuthorizeRemovals(ctx, runner.environment.Map)
	if err != nil {
		return stepResult{err: err}
	}
	var ranges shard.Ranges
	for _, row := range rows {
		ranges = ranges.AppendRange(row)
	}
	findings, err := runner.callShards(runner.step.Shards, func(index int, location storage.Location) error {
		if runner.isPendingShard(runner.step.Shards[index]) {
			return runner.Storage.PunchPendingShard(ctx, location, ranges)
		}
		if runner.state.MayBeRewritten() {
			return runner.Storage.PunchRewritableShard(ctx, location, ranges)
		}
		if runner.state.IsSealed {
			return runner.Storage.PunchBuiltShard(ctx, location, ranges)
		}
		return runner.Storage.PunchRanges(ctx, location, ranges)
	})
	result := stepResult{next: planner.ApplyPunch(&runner.state.Volume, findings), punchedRows: rows, err: err}
	runner.hasPunchedAllRows = len(rows) < punchBatchRows
	// The wave has measured the bytes of the freed rows that it had built, so its minimum has to include them.
	if conversion := result.next.GetConversion(); runner.hasPunchedAllRows && conversion != nil &&
		len(conversion.BuiltBlocks) > 0 {
		live, err := runner.listLiveRows(ctx, 0, math.MaxInt64)
		if err != nil {
			result.err = errors.Join(result.err, err)
			return result
		}
		result.freedCosts = result.next.RemoveFreedBuiltBlocks(live.Rows)
	}
	return result
}

// deleteShards leaves the files that it cannot delete to FinishDeletions. That includes the quarantined ones, because
// the sweeps of a release may have passed since the step was decided.
func (runner *stepRunner) deleteShards(ctx context.Context, shards []volumemeta.Shard) {
	if len(shards) == 0 {
		return
	}
	timeout := CallTimeout
	if action := runner.step.Action; action == planner.Begin || action == planner.Build || action == planner.Abort {
		timeout = pendingDeletionTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, err := runner.Lineage.AuthorizeRemovals(ctx, runner.environment.Map)
	_, _ = runner.callShards(shards, func(_ int, location storage.Location) error {
		mayDelete := err == nil && !location.IsDown && !runner.environment.Map.Restore.IsQuarantined(location.Shard)
		runner.Deletions.NoteDeletion(location.Shard, mayDelete && runner.Storage.DeleteShard(ctx, location) == nil)
		return nil
	})
}

func (runner *stepRunner) listLiveRows(ctx context.Context, startBlock, maxBlocks int64) (volumemeta.RowBatch, error) {
	return tablet.View(ctx, runner.Leader, func(reader tablet.Reader) (volumemeta.RowBatch, error) {
		return volumemeta.ListLiveRows(reader, runner.state.ID, startBlock, maxBlocks)
	})
}
