// Package compactor packs small rows and rewrites sparse ones, as package packing selects them.
//
// A storage node builds each new row, and one transaction then swaps the extents of the members that have not
// changed. No move outlasts its pass, and the old copies become garbage for package collector.
package compactor

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/allocator"
	"restripe/internal/control/collector"
	"restripe/internal/control/fencing"
	"restripe/internal/control/packing"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/control/sweeper"
	"restripe/internal/control/verifier"
	"restripe/internal/control/volumeindex"
	"restripe/internal/control/workload"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// finishedRequestTable holds, under the empty key, the Config.PackingEpoch whose moves have ended. That keeps each new
// leader from rewriting every row that has a dead byte. requestFailureTable has the single key requestFailureKey, for
// the PackingSummary.RequestFailure of that epoch. The counters of PackingSummary share their prefix.
const (
	finishedRequestTable table.Table[uint64] = 'i'
	requestFailureTable  table.Table[string] = 'i'
)

var requestFailureKey = []byte("failure")

// maxSealedPassCount is the number of successive passes of a request after which a sealed destination counts as a
// failure.
const maxSealedPassCount = 32

// passCheckInterval is the least time between two passes. A requested pass without progress is repeated within
// maxRetryDelay.
const (
	passCheckInterval = 100 * time.Millisecond
	maxRetryDelay     = 500 * time.Millisecond
)

// settingsCheckInterval bounds the time until an idle compactor follows a shorter pack delay.
const settingsCheckInterval = time.Second

// Compactor packs and compacts for one term of leadership. It runs one pass at a time, and no move outlasts its pass.
type Compactor struct {
	Dependencies
	// progress belongs to the goroutine of Run.
	progress passProgress

	// finishedEpoch is the latest collection epoch whose moves have ended, and whose old copies have been freed.
	finishedEpoch atomic.Uint64
	// hasNewDamage is true from ReportNewDamage until the next background pass.
	hasNewDamage atomic.Bool
	// reservationMutex keeps the moves from queueing ahead of a gateway's reservation.
	reservationMutex sync.Mutex

	// stateMutex guards the other fields.
	stateMutex sync.Mutex
	// builderLoads counts the running moves of each node that has any. startedCount counts all moves.
	builderLoads map[topology.NodeID]int
	startedCount int
	// failedNodes and unreadableMembers hold the times until which they are avoided. The key of a member is Member.Key.
	failedNodes       map[topology.NodeID]time.Time
	unreadableMembers map[string]time.Time
	// lastFailure is PackingSummary.Failure.
	lastFailure error
}

// Dependencies are the components that moves use.
type Dependencies struct {
	Leader    *tablet.Leader
	Cluster   *mapclient.Client
	Budget    *budget.ControlBudget
	Logger    *slog.Logger
	Index     *volumeindex.Index
	Shares    *workload.Shares
	Allocator *allocator.Allocator
	Collector *collector.Collector
	Verifier  *verifier.Verifier
}

// New returns the compactor of one term of leadership.
func New(dependencies Dependencies) *Compactor {
	return &Compactor{
		Dependencies: dependencies, progress: passProgress{leader: dependencies.Leader},
		builderLoads: map[topology.NodeID]int{}, failedNodes: map[topology.NodeID]time.Time{},
		unreadableMembers: map[string]time.Time{},
	}
}

// GetFinishedEpoch returns the latest collection epoch whose moves have ended, and whose old copies have been freed.
func (compactor *Compactor) GetFinishedEpoch() uint64 { return compactor.finishedEpoch.Load() }

// ReadSummary fills in the fields that do not follow from the volumes.
func (compactor *Compactor) ReadSummary(reader tablet.Reader, summary *reporting.PackingSummary) error {
	requestFailure, _, failureErr := requestFailureTable.Get(reader, requestFailureKey)
	var countersErr error
	summary.PackedBytes, summary.CompactedBytes, countersErr = fencing.ReadMovedRows(reader)
	compactor.stateMutex.Lock()
	defer compactor.stateMutex.Unlock()
	summary.MovingCount = 0
	for _, load := range compactor.builderLoads {
		summary.MovingCount += load
	}
	summary.Failure, summary.RequestFailure = formatFailure(compactor.lastFailure), requestFailure
	return errors.Join(countersErr, failureErr)
}

// formatFailure returns one line, which is empty for nil.
func formatFailure(err error) string {
	if err == nil {
		return ""
	}
	return strings.ReplaceAll(err.Error(), "\n", "; ")
}

// Run serves each collection request once its garbage has been freed, and otherwise runs background passes.
func (compactor *Compactor) Run(ctx context.Context) {
	passEndedAt := time.Now()
	clock.RunPeriodically(ctx, "pack and compact", passCheckInterval, func(ctx context.Context) error {
		hasBacklog, err := compactor.progress.loadBacklog(ctx)
		if err != nil {
			return err
		}
		interval := packing.GetPassInterval(compactor.Cluster.GetMap().Settings)
		compactor.Collector.GetRequestSignal().WaitUntil(ctx,
			min(interval-time.Since(passEndedAt), settingsCheckInterval), func() bool {
				return hasBacklog || compactor.hasNewDamage.Load() || compactor.getUnfinishedRequest() != nil
			})
		if request := compactor.getUnfinishedRequest(); request != nil {
			return compactor.serveRequest(ctx, request)
		}
		if !compactor.hasNewDamage.Swap(false) && !hasBacklog && time.Since(passEndedAt) < interval {
			return nil
		}
		defer func() { passEndedAt = time.Now() }()
		return compactor.runBackgroundPass(ctx)
	})
}

// getUnfinishedRequest returns nil unless a request awaits its moves.
func (compactor *Compactor) getUnfinishedRequest() *collector.Request {
	request := compactor.Collector.GetCollectedRequest()
	if request != nil && request.Epoch > compactor.finishedEpoch.Load() {
		return request
	}
	return nil
}

// ReportNewDamage starts the next background pass without its interval.
func (compactor *Compactor) ReportNewDamage() {
	compactor.hasNewDamage.Store(true)
	compactor.Collector.GetRequestSignal().Notify()
}

func (compactor *Compactor) runBackgroundPass(ctx context.Context) error {
	clusterMap := compactor.Cluster.GetMap()
	now := compactor.Leader.GetClock().GetTime()
	policy := packing.NewBackgroundPolicy(clusterMap.Settings, now)
	if !allocator.HasEnoughServingNodes(clusterMap) {
		policy = packing.NewOverduePolicy(clusterMap.Settings, now)
	}
	// A pass ends in time for the small rows that become due meanwhile, however much there is to compact.
	deadline := time.Now().Add(max(clusterMap.Settings.PackDelay, time.Minute))
	_, err := compactor.runPass(ctx, policy, compactor.finishedEpoch.Load(), deadline)
	// Every wave and collection seals the destinations of running moves.
	if isPostponement(err) || errors.Is(err, shard.ErrSealed) {
		err = nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(err, compactor.progress.storeBacklog(ctx, time.Now().After(deadline)))
}

// serveRequest finishes request even if later requests have arrived, so that a series of them cannot postpone it.
func (compactor *Compactor) serveRequest(ctx context.Context, request *collector.Request) error {
	epoch, packingEpoch := request.Epoch, request.PackingEpoch
	storedEpoch, err := tablet.View(ctx, compactor.Leader, func(reader tablet.Reader) (uint64, error) {
		storedEpoch, _, err := finishedRequestTable.Get(reader, nil)
		return storedEpoch, err
	})
	if err != nil {
		return err
	}
	if storedEpoch != packingEpoch {
		compactor.Index.Moves.SetMovingEpoch(epoch)
		defer compactor.Index.Moves.SetMovingEpoch(0)
		failure, err := compactor.runRequestedPasses(ctx, request.RequestID)
		if err != nil {
			return err
		}
		// The audit that follows a seal punches the blocks of failed moves, which may hold bytes that are deleted
		// later.
		err = compactor.sealVolumes(ctx, func(volumes []packing.Volume) (open []shard.VolumeID) {
			for _, volume := range volumes {
				if volume.Kind == volumemeta.PackedVolume && !volume.IsSealed {
					open = append(open, volume.ID)
				}
			}
			return open
		})
		if err != nil {
			return err
		}
		err = tablet.UpdateLocally(ctx, compactor.Leader, "", func(transaction *tablet.Transaction) error {
			finishedRequestTable.Put(transaction, nil, packingEpoch)
			requestFailureTable.Put(transaction, requestFailureKey, failure)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return compactor.finishRequest(ctx, epoch)
}

// finishRequest separates the steps that the request has made due from those that become due later. After a failure,
// later steps may remove what the request has left, so its command awaits those too.
func (compactor *Compactor) finishRequest(ctx context.Context, epoch uint64) error {
	var failure string
	readFailure := func(reader tablet.Reader) (err error) {
		failure, _, err = requestFailureTable.Get(reader, requestFailureKey)
		return err
	}
	return compactor.Index.UseView(ctx, readFailure, func(view *volumeindex.View) {
		if failure == "" {
			view.MarkScheduled(epoch)
		}
		compactor.finishedEpoch.Store(epoch)
	})
}

// runRequestedPasses runs passes until one finds no work. Like the deletion of files, it gives up once they have failed
// for a time without any progress, and returns that failure.
func (compactor *Compactor) runRequestedPasses(
	ctx context.Context, request collector.RequestID,
) (failure string, err error) {
	compactor.stateMutex.Lock()
	clear(compactor.unreadableMembers)
	compactor.stateMutex.Unlock()
	cutoff, err := compactor.progress.getRequestCutoff(ctx, request)
	if err != nil {
		return "", err
	}
	policy := packing.NewRequestedPolicy(compactor.Cluster.GetMap().Settings, cutoff)
	var streak sweeper.FailureStreak
	failedPassCount := 0
	for {
		hasProgressed, passErr := compactor.runPass(ctx, policy, request.Epoch, time.Time{})
		// The old copies may occupy the space that the next pass needs. Even a pass without work can follow some: the
		// last background moves may have committed after the request freed the garbage.
		if err := compactor.Collector.FreeGarbage(ctx, metadata.Cutoffs{SelectsOldCopies: true}); err != nil {
			return "", err
		}
		if !hasProgressed && passErr == nil {
			return "", nil
		}
		failedPassCount++
		if hasProgressed {
			failedPassCount = 0
		}
		isTransient := errors.Is(passErr, errSourcesFreed) || errors.Is(passErr, allocator.ErrDestinationOutdated) ||
			errors.Is(passErr, errAwaitsAudit) ||
			errors.Is(passErr, errSourceShardsChanged) ||
			errors.Is(passErr, shard.ErrSealed) && failedPassCount <= maxSealedPassCount
		streak = streak.AddFailure(hasProgressed || isTransient)
		if streak.IsPersistent() {
			compactor.Logger.Warn("garbage collection ends with moves left", "error", passErr)
			return formatFailure(passErr), nil
		}
		if !hasProgressed {
			// Tablets that compete for the last free space must not retry together.
			if err := clock.Sleep(ctx, rand.N(maxRetryDelay)); err != nil {
				return "", err
			}
		}
	}
}

// RunPass starts no move after deadline, or once the collection epoch is no longer epoch. A zero deadline disables
// both. hasProgressed ignores the members of partial rows that were copied only because others were.
func (compactor *Compactor) runPass(
	ctx context.Context, policy packing.Policy, epoch uint64, deadline time.Time,
) (hasProgressed bool, err error) {
	// A tablet that has lost moves would issue the blocks of their rows again.
	if compactor.Cluster.GetMap().Restore.HasLostMoves {
		return false, nil
	}
	pass := newMovePass(compactor, policy, epoch, deadline)
	err = pass.moveMembers(ctx)
	if !pass.isThrottled && !pass.isPastDeadline() {
		compactor.Shares.SetBacklog(compactor.Cluster.GetMap(), workload.MoveWork, 0)
	}
	if err == nil && deadline.IsZero() && !pass.hasQuarantine {
		err = pass.checkSkippedVolumes()
	}
	if pass.hasSurplus || pass.startedCount > 0 {
		err = errors.Join(err, compactor.sealVolumes(ctx, pass.selectSurplus))
	}
	compactor.recordPassOutcome(err)
	return pass.hasProgressed, err
}

// isPostponement reports whether err only leaves moves to the next pass.
func isPostponement(err error) bool {
	return errors.Is(err, errAwaitsOldCopies) || errors.Is(err, errSourcesFreed) ||
		errors.Is(err, allocator.ErrDestinationOutdated) || errors.Is(err, errSourceShardsChanged)
}

// recordPassOutcome ignores a destination that was sealed during its move. Every wave does that, and the next pass uses
// another volume.
func (compactor *Compactor) recordPassOutcome(err error) {
	compactor.stateMutex.Lock()
	defer compactor.stateMutex.Unlock()
	if isPostponement(err) {
		compactor.lastFailure = nil
	} else if !errors.Is(err, shard.ErrSealed) {
		compactor.lastFailure = err
	}
}

// HasLinkFailure reports whether the latest pass has failed on a link of this leader, which another leader may avoid.
func (compactor *Compactor) HasLinkFailure() bool {
	compactor.stateMutex.Lock()
	defer compactor.stateMutex.Unlock()
	return volumeindex.IsLinkError(compactor.lastFailure)
}

// listVolumes describes all volumes from the index.
func (compactor *Compactor) listVolumes(ctx context.Context) (volumes []packing.Volume, err error) {
	err = compactor.Index.UseView(ctx, nil, func(view *volumeindex.View) {
		clusterMap := view.Environment.Map
		volumes = make([]packing.Volume, 0, len(view.Entries))
		for _, entry := range view.Entries {
			state := &entry.State
			volumes = append(volumes, packing.Volume{
				VolumeState: *state, CapacityBlocks: allocator.GetCapacityBlocks(clusterMap, &state.Volume),
				IsClosed:         state.IsSealed || view.Environment.PrecedesCollection(&state.Volume),
				AwaitsConversion: clusterMap.Wave.IsActive() && entry.AwaitsConversion(),
				IsUnreadable:     entry.GetFaultTolerance() < 0, IsAuditing: entry.Step.Action == planner.Audit &&
					entry.Step.Err == nil,
			})
		}
	})
	return volumes, err
}

func (compactor *Compactor) sealVolumes(
	ctx context.Context, selectVolumes func([]packing.Volume) []shard.VolumeID,
) error {
	volumes, err := compactor.listVolumes(ctx)
	if err != nil {
		return err
	}
	for _, id := range selectVolumes(volumes) {
		err := tablet.UpdateLocally(ctx, compactor.Leader, "", func(transaction *tablet.Transaction) error {
			_, err := allocator.SealVolume(transaction, id)
			return err
		})
		compactor.Index.NoteChanges(id)
		if err != nil {
			return err
		}
	}
	return nil
}

// listFailedNodes returns the nodes that a recent move has failed on.
func (compactor *Compactor) listFailedNodes() []topology.NodeID {
	compactor.stateMutex.Lock()
	defer compactor.stateMutex.Unlock()
	deleteExpired(compactor.failedNodes)
	return slices.Collect(maps.Keys(compactor.failedNodes))
}

func deleteExpired[Key comparable](expiries map[Key]time.Time) {
	now := time.Now()
	maps.DeleteFunc(expiries, func(_ Key, expiry time.Time) bool { return now.After(expiry) })
}
