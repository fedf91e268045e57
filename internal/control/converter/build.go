package converter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/control/volumeindex"
	"restripe/internal/control/workload"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
	"restripe/internal/tablet"
)

const (
	// decisionInterval is how often a build is decided again without a new map. That needs no call.
	decisionInterval = time.Second
	// recordInterval is how often a build reads its record again, and commits its progress. The builders keep the
	// progress too, so only the loss of both a builder and the leader repeats work.
	recordInterval = 5 * time.Second
	// The builds of a cluster commit their progress at most maxProgressCommitRate times a second in all, but each at
	// least once in maxProgressInterval. 2,400 builds otherwise made four times as many commits as the clients.
	maxProgressCommitRate = 50
	maxProgressInterval   = time.Minute
	// leaseInterval is a third of the duration of a lease on space.
	leaseInterval = 20 * time.Second
	// stopTimeout is how long the batches of a stopped build may wait for a node that is down. They hold back their
	// builders' other jobs meanwhile.
	stopTimeout = 10 * time.Second
)

// volumeBuild is one Build step. It drives the volume's jobs for as long as the state machine keeps deciding on Build.
//
// What a job reports was synced by every target in some epoch since the operation began. A target that restarts has a
// later epoch than its pending shard, which is therefore audited before the commit, whoever has recorded the progress.
type volumeBuild struct {
	*stepRunner
	// rows holds the rows that were live when the step began, without their undecodable blocks, and span covers them.
	rows   shard.RowSet
	span   shard.Range
	driver *build.Driver
	// layout is read by the driver's calls. builders is derived from it.
	layout   atomic.Pointer[storage.BuildLayout]
	builders []topology.NodeID
	// hasBrokenLinks means that none of the cheapest builders could reach its sources and targets in the step that has
	// just failed. Any node then builds, and decodes around the sources that it cannot reach.
	hasBrokenLinks bool
	// replacement is nil unless the step ends with this record, whose repair omits an isolated target.
	replacement *volumemeta.Volume
	// reportedSpans is the uncommitted progress that has last counted as a success of the targets.
	reportedSpans shard.Ranges
	// committedAt is the start of the jobs, or the last commit of their progress.
	committedAt time.Time
	// stoppedAt is zero unless the driver is stopping while a node is down.
	stoppedAt time.Time
}

// buildShards leaves the jobs running if termCtx ends, and cancels them if only ctx does.
func (runner *stepRunner) buildShards(termCtx, ctx context.Context) stepResult {
	ctx, err := runner.Lineage.AuthorizeCalls(ctx)
	if err != nil {
		return stepResult{err: err}
	}
	// A collection must not wait for a target, and needs no builders.
	if !isCollection(runner.step) {
		replacement, failedNode, err := runner.reserveOrReplaceTargets(ctx)
		if err != nil {
			return runner.failBuild(new(runner.state.CloneVolume()), failedNode, err)
		}
		if replacement != nil {
			return stepResult{next: replacement}
		}
	}
	live, err := runner.listLiveRows(ctx, 0, math.MaxInt64)
	if err != nil {
		return stepResult{err: err}
	}
	current := &volumeBuild{
		stepRunner: runner, rows: live.Rows.SubtractRanges(runner.state.UndecodableBlocks),
		span: shard.Range{Count: live.EndBlock},
	}
	if skipped := current.selectSkippedRows(ctx); len(skipped) > 0 && !isCollection(runner.step) {
		return stepResult{next: planner.ApplyBuild(&runner.state.Volume, nil,
			volumemeta.BuildProgress{UndecodableBlocks: skipped})}
	}
	if failure := runner.Index.Backoffs.GetFailure(runner.state.ID); failure.ListYieldingActions() != nil {
		current.hasBrokenLinks = errors.Is(failure.Cause, build.ErrBrokenLink)
	}
	if err := current.updateLayout(); err != nil && !isCollection(runner.step) {
		return stepResult{err: err}
	}
	nodes := runner.Storage.NewJobNodes(runner.Leader.GetFirstTerm(), func() storage.BuildLayout {
		return *current.layout.Load()
	})
	current.driver = build.NewDriver(termCtx, nodes, current.newPlan())
	defer current.driver.Close()
	if err := current.runJobs(termCtx, ctx); err != nil {
		return stepResult{err: err}
	}
	if current.replacement != nil {
		return stepResult{next: current.replacement}
	}
	return current.finishBuild(termCtx)
}

func (current *volumeBuild) newPlan() build.Plan {
	operation := current.state.Operation
	plan := build.Plan{
		Key:   build.Key{Volume: current.state.ID, ShardNumber: operation.GetBuildNumber()},
		Built: operation.ListBuiltSpans(),
		Job: build.Job{
			Class: operation.Class, Span: current.span, Rows: current.rows, MaxBatchBlocks: storage.MaxPieceBlocks,
		},
	}
	plan.BatchBlocks, plan.BatchCount = workload.SizeOperationBatches(current.environment.Map, operation)
	if !current.followsBegin || operation.BuildNumber != 0 {
		for _, entry := range current.state.ListAllShards() {
			if !slices.Contains(plan.FormerBuilders, entry.Node) {
				plan.FormerBuilders = append(plan.FormerBuilders, entry.Node)
			}
		}
	}
	return plan
}

// updateLayout plans again only if a source, target or cohort has changed.
func (current *volumeBuild) updateLayout() (err error) {
	volume, clusterMap := &current.state.Volume, current.environment.Map
	layout := storage.BuildLayout{Sources: clusterMap.LocateSources(volume), Reencode: volume.Operation.Reencode}
	layout.WaitsForSources = !volume.Operation.IsRepair() && !current.hasBrokenLinks
	layout.SkipsUndecodableBlocks = planner.MaySkipBlocks(volume, clusterMap)
	for _, entry := range volume.ListBuildTargets() {
		layout.Targets = append(layout.Targets, clusterMap.LocateShard(volume, entry))
	}
	if volume.Operation.Class == qos.ClassConversion {
		layout.Cohorts = clusterMap.ListPausableCohorts(volume)
	}
	upNodes, excluded := layout.ListUpNodes(), current.listExcludedSources()
	layout.Sources = markSourcesUp(layout.Sources, excluded)
	previous := current.layout.Load()
	if previous != nil && slices.Equal(previous.Sources, layout.Sources) &&
		slices.Equal(previous.Targets, layout.Targets) && slices.Equal(previous.Cohorts, layout.Cohorts) {
		return nil
	}
	current.layout.Store(&layout)
	current.builders, err = layout.ListBuilders(current.rows)
	if current.hasBrokenLinks || len(excluded) > 0 {
		current.builders = upNodes
	}
	// A small volume has jobs only for its first builders, which must not always be the nodes with the lowest IDs.
	rand.Shuffle(len(current.builders), func(a, b int) {
		current.builders[a], current.builders[b] = current.builders[b], current.builders[a]
	})
	return err
}

// runJobs returns once the step is over. It fails if the leadership or the operation has ended.
func (current *volumeBuild) runJobs(termCtx, ctx context.Context) error {
	var renewals sync.WaitGroup
	defer renewals.Wait()
	renewalCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	isolatedTargets := current.watchTargets(renewalCtx, &renewals)
	decisionTicks, leaseTicks := time.Tick(decisionInterval), time.Tick(leaseInterval)
	// A tablet's builds start together. If they also committed together, its leader would exceed a low cap.
	recordTicker := time.NewTicker(recordInterval - rand.N(recordInterval/2))
	defer recordTicker.Stop()
	current.committedAt = time.Now()
	_, mapChanged := current.Cluster.WatchMap()
	for outcome := current.decideAgain(); outcome != cancelJobs; {
		if outcome == leaveJobs {
			return nil
		}
		if current.driver.IsFinished() {
			current.workers.recordStoppedBuild(current.state.ID)
			return nil
		}
		select {
		case event := <-current.driver.GetEvents():
			current.driver.HandleEvent(event)
		case <-mapChanged:
			_, mapChanged = current.Cluster.WatchMap()
			outcome = current.decideAgain()
		case <-decisionTicks:
			outcome = current.decideAgain()
		case <-recordTicker.C:
			recordTicker.Reset(recordInterval)
			if err := current.commitProgress(termCtx); err != nil {
				return err
			}
			outcome = current.decideAgain()
		case fault := <-isolatedTargets:
			if current.replacement = current.replaceTarget(fault); current.replacement != nil {
				outcome = cancelJobs
			}
		case <-leaseTicks:
			// A shard that loses its lease competes for free space, and its write fails if there is none.
			state, clusterMap := current.state, current.environment.Map
			renewals.Go(func() { _, _ = current.reserveSpace(renewalCtx, state, clusterMap, CallTimeout) })
		case <-ctx.Done():
			outcome = cancelJobs
		}
	}
	if err := termCtx.Err(); err != nil {
		return err
	}
	current.driver.CancelJobs()
	current.workers.recordStoppedBuild(current.state.ID)
	return nil
}

// jobOutcome is what a decision means for the jobs of a build.
type jobOutcome uint8

const (
	driveJobs jobOutcome = iota
	// leaveJobs ends the step. The next Build step adopts the jobs, as a new leader would.
	leaveJobs
	cancelJobs
)

// decideAgain gives the driver the policy for the current map. Unless the operation is aborted, it lets the running
// batches finish, because their bytes would move twice, or count for no row.
func (current *volumeBuild) decideAgain() jobOutcome {
	current.environment = current.Index.GetVolumeEnvironment(current.state.ID)
	step := current.workers.decideWorkerStep(current.state, current.environment)
	switch {
	case step.Action == planner.Abort && !step.NeedsStoppedJobs:
		return cancelJobs
	case step.Action != planner.Build && !requiresStoppedJobs(&current.state, step):
		return leaveJobs
	}
	policy := build.Policy{GetPriority: current.newPriorityFunc()}
	if step.Action == planner.Build && !isCollection(current.step) && !current.workers.mustYield(step) &&
		current.updateLayout() == nil {
		policy.Builders = current.builders
	}
	var downNodes []topology.NodeID
	for _, entry := range current.state.ListAllShards() {
		if current.environment.Map.Nodes[entry.Node].GetShardState() != cluster.NodeUp {
			downNodes = append(downNodes, entry.Node)
		}
	}
	if step.Action != planner.Wait || isCollection(current.step) {
		policy.DownNodes = downNodes
	}
	current.driver.SetPolicy(policy)
	switch {
	case !current.driver.IsStopping() || len(downNodes) == 0:
		current.stoppedAt = time.Time{}
	case current.stoppedAt.IsZero():
		current.stoppedAt = time.Now()
	case time.Since(current.stoppedAt) >= stopTimeout:
		return cancelJobs
	}
	return driveJobs
}

// newPriorityFunc puts the most endangered repair first, and moves last. The last volumes of a conversion end together,
// because one that is left over could use only its own nodes. While more wait for a worker, all have the same priority.
func (current *volumeBuild) newPriorityFunc() func(unassignedShare float64) float64 {
	priority, operation, clusterMap := 1.0, current.state.Operation, current.environment.Map
	switch {
	case operation.IsMove():
		priority = -math.MaxFloat32
	case operation.IsRepair():
		priority = -float64(planner.GetFaultTolerance(clusterMap, current.state))
	case current.workers.countWorkers(operation.Class) < current.Shares.GetClassLimit(clusterMap, operation.Class):
		return func(unassignedShare float64) float64 { return unassignedShare }
	}
	return func(float64) float64 { return priority }
}

// refreshState fails if another writer has ended the operation, to which alone the jobs' progress belongs.
func (current *volumeBuild) refreshState() error {
	state, err := readVolumeState(current.Leader, current.state.ID)
	if err != nil {
		return err
	}
	if state.Operation == nil || state.ShardCount != current.state.ShardCount {
		return errkind.Conflict.Errorf("the operation of volume %s has been replaced", state.ID)
	}
	current.state = state
	return nil
}

// getProgress returns what the jobs have built and the record lacks.
func (current *volumeBuild) getProgress() volumemeta.BuildProgress {
	built := current.driver.GetBuiltSpans()
	progress := volumemeta.BuildProgress{
		Spans: built.SubtractRanges(current.state.Operation.ListBuiltSpans()), Rows: shard.RowSet{},
		UndecodableBlocks: current.driver.GetUndecodableBlocks(),
		IsComplete:        len(shard.Ranges{}.AppendRange(current.span).SubtractRanges(built)) == 0,
	}
	for usedSlots, ranges := range current.driver.GetBuiltRows() {
		if unrecorded := ranges.IntersectRanges(progress.Spans); len(unrecorded) > 0 {
			progress.Rows[usedSlots] = unrecorded
		}
	}
	return progress
}

// commitProgress leaves the completion to finishBuild, so that it is recorded together with the damage that the jobs
// have met.
func (current *volumeBuild) commitProgress(ctx context.Context) error {
	progress := current.getProgress()
	hasProgress := len(progress.Spans) > 0 && !progress.IsComplete
	if hasProgress && !slices.Equal(progress.Spans, current.reportedSpans) {
		current.reportedSpans = progress.Spans
		current.recordWriteSuccesses()
		current.Index.RecordProgress(current.state.ID, planner.Build)
	}
	buildCount := current.workers.countWorkers(current.state.Operation.Class) * current.environment.Map.Settings.TabletCount
	if hasProgress && isProgressCommitDue(buildCount, time.Since(current.committedAt)) {
		current.committedAt = time.Now()
		err := tablet.UpdateLocally(ctx, current.Leader, "", func(transaction *tablet.Transaction) error {
			return volumemeta.SwapVolume(transaction, current.state.VersionedVolume,
				planner.ApplyBuild(&current.state.Volume, nil, progress))
		})
		// After a conflict with a report of damage, the next commit includes this progress.
		if err != nil && !errors.Is(err, errkind.Conflict) {
			return err
		}
	}
	return current.refreshState()
}

// isProgressCommitDue is asked every recordInterval. buildCount estimates the running builds of all tablets.
func isProgressCommitDue(buildCount int, sinceCommit time.Duration) bool {
	interval := min(time.Duration(buildCount)*time.Second/maxProgressCommitRate, maxProgressInterval)
	return interval <= recordInterval || sinceCommit >= interval
}

func (current *volumeBuild) recordWriteSuccesses() {
	for _, entry := range current.state.Operation.Pending {
		current.Index.WriteFailures.RecordWriteSuccess(entry.Node)
	}
}

func (current *volumeBuild) finishBuild(ctx context.Context) stepResult {
	reports := current.driver.GetReports()
	if len(reports) > 0 {
		live, err := current.listLiveRows(ctx, 0, math.MaxInt64)
		if err != nil {
			return stepResult{err: err}
		}
		reports = selectValidReports(reports, live.Rows.GetRanges())
	}
	findings, progress := planner.Findings{}, current.getProgress()
	var failed build.Report
	for _, report := range reports {
		for _, id := range report.CorruptSources {
			findings[id.Number] = planner.FoundIncomplete
		}
		if failed.Failure == nil {
			failed = report
		}
	}
	next := planner.ApplyBuild(&current.state.Volume, findings, progress)
	if failed.Failure != nil && !progress.IsComplete {
		return current.failBuild(next, failed.FailedTarget, failed.Failure.DecodeError())
	}
	if len(progress.Spans) > 0 {
		current.recordWriteSuccesses()
	}
	return stepResult{next: next}
}

// selectValidReports takes the blocks that are live after the reports were made. Those were live during the batch too,
// so no leader can have punched them, and their damage is real. Other batches are built again, without the freed rows.
func selectValidReports(reports []build.Report, live shard.Ranges) []build.Report {
	return slices.DeleteFunc(slices.Clone(reports), func(report build.Report) bool {
		return len(report.Blocks.SubtractRanges(live)) > 0
	})
}

// reserveSpace leases the whole size of each target on its node, which is the only place where the builds
// of all tablets meet. All take their leases in the order of node IDs, so one of two competing builds gets them all.
// leaseTimeout applies to each target.
func (runner *stepRunner) reserveSpace(
	ctx context.Context, state volumemeta.VolumeState, clusterMap *cluster.Map, leaseTimeout time.Duration,
) (failedNode topology.NodeID, err error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	for _, entry := range slices.SortedStableFunc(slices.Values(state.ListBuildTargets()),
		func(a, b volumemeta.Shard) int { return cmp.Compare(a.Node, b.Node) }) {
		use := planner.GetSpaceUse(&state, state.Operation, entry.Node)
		leaseCtx, cancelLease := context.WithTimeout(ctx, leaseTimeout)
		err := runner.Storage.ReserveSpace(leaseCtx, clusterMap.LocateShard(&state.Volume, entry), use,
			state.Usage.GetStoredBytes(entry.Role))
		cancelLease()
		if err != nil {
			return entry.Node, err
		}
	}
	return 0, nil
}

// failBuild aborts the operation if failedNode, which may be 0, has no space, so that its other targets get theirs
// back. A node that has not answered has not refused anything, so a repair replaces it only after
// PersistentFailureDuration.
func (runner *stepRunner) failBuild(next *volumemeta.Volume, failedNode topology.NodeID, cause error) stepResult {
	switch {
	case errors.Is(cause, context.Canceled) || errors.Is(cause, storage.ErrObsoleteLeader):
	case volumeindex.IsLinkError(cause):
		failure := runner.Index.Backoffs.GetFailure(next.ID)
		if failure != nil && volumeindex.IsLinkError(failure.Cause) &&
			time.Since(failure.Since) >= volumeindex.PersistentFailureDuration {
			state := runner.state
			state.Volume = *next
			next = cmp.Or(planner.ReplaceRepairTarget(state, runner.environment, failedNode), next)
		}
	case failedNode == 0:
	case errors.Is(cause, shard.ErrAwaitsRetirement):
		next.Operation = nil
	case errors.Is(cause, errkind.NoSpace):
		cause = fmt.Errorf("no space: node %s: %w", runner.environment.Map.Nodes[failedNode].Name, cause)
		if next.ContainsShard(func(entry volumemeta.Shard) bool { return entry.Replacement == volumemeta.UnbuiltReplacement }) {
			// The repair may fit without the shards of the suspended conversion.
			next.Suspended = nil
		} else if next.Operation.Class == qos.ClassRepair && next.Operation.SpaceUse == nil {
			// A node that is full for a conversion or a relocation still has the reserve for repair.
			runner.Index.WriteFailures.RecordWriteFailure(runner.Cluster.GetMap().Nodes[failedNode],
				volumeindex.WriteFailureLimit, cause)
		}
		next.Operation = nil
	default:
		runner.Index.WriteFailures.RecordWriteFailure(runner.Cluster.GetMap().Nodes[failedNode], 1, cause)
	}
	return stepResult{next: next, err: volumeindex.MarkStorageError(cause)}
}
