package controller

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
	"restripe/internal/control/packing"
	"restripe/internal/control/planner"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// finishedRequestTable holds, under the empty key, the Config.PackingEpoch whose moves have ended. That keeps each new leader
// from rewriting every row that has a dead byte. requestFailureTable has the single key requestFailureKey, for the
// PackingSummary.RequestFailure of that epoch. The counters of PackingSummary share their prefix.
const (
	finishedRequestTable table.Table[uint64] = 'i'
	requestFailureTable  table.Table[string] = 'i'
)

var requestFailureKey = []byte("failure")

// maxSealedPassCount is the number of successive passes of a request after which a sealed destination counts as a failure.
const maxSealedPassCount = 32

// passCheckInterval is the least time between two passes. A requested pass without progress is repeated within
// maxRetryDelay.
const (
	passCheckInterval = 100 * time.Millisecond
	maxRetryDelay     = 500 * time.Millisecond
)

// settingsCheckInterval bounds the time until an idle mover follows a shorter pack delay.
const settingsCheckInterval = time.Second

// PackingSummary describes the moves of one or more tablets. No part of it belongs to a wave.
type PackingSummary struct {
	// UnpackedBytes are in small rows. DeadBytes were deleted from packed rows that are still stored.
	UnpackedBytes, DeadBytes int64
	// PackedBytes have been moved out of small rows, and CompactedBytes out of other rows, since the cluster was created.
	PackedBytes, CompactedBytes int64
	// MovingCount is the number of rows that are being built.
	MovingCount int
	// Failure is the error of a tablet's latest pass, if there is one.
	Failure string
	// RequestFailure is the error with which a tablet has given up the moves of the latest `gc`. No background pass changes it.
	RequestFailure string
}

func (summary *PackingSummary) addSummary(other PackingSummary) {
	summary.UnpackedBytes += other.UnpackedBytes
	summary.DeadBytes += other.DeadBytes
	summary.PackedBytes += other.PackedBytes
	summary.CompactedBytes += other.CompactedBytes
	summary.MovingCount += other.MovingCount
	summary.Failure = max(summary.Failure, other.Failure)
	summary.RequestFailure = max(summary.RequestFailure, other.RequestFailure)
}

// mover packs and compacts for one term of leadership. It runs one pass at a time, and no move outlasts its pass.
type mover struct {
	moverDependencies
	// progress belongs to the goroutine of runMoves.
	progress passProgress

	// finishedEpoch is the latest collection epoch whose moves have ended, and whose old copies have been freed.
	finishedEpoch atomic.Uint64
	// hasNewDamage is true from reportNewDamage until the next background pass.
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

// moverDependencies are the components that moves use.
type moverDependencies struct {
	leader    *tablet.Leader
	cluster   *mapclient.Client
	budget    *budget.ControlBudget
	logger    *slog.Logger
	index     *volumeIndex
	shares    *workShares
	allocator *blockAllocator
	collector *garbageCollector
	verifier  *shardVerifier
}

// newMover returns the compactor of one term of leadership.
func newMover(dependencies moverDependencies) *mover {
	return &mover{
		moverDependencies: dependencies, progress: passProgress{leader: dependencies.leader},
		builderLoads: map[topology.NodeID]int{}, failedNodes: map[topology.NodeID]time.Time{},
		unreadableMembers: map[string]time.Time{},
	}
}

// getFinishedEpoch returns the latest collection epoch whose moves have ended, and whose old copies have been freed.
func (compactor *mover) getFinishedEpoch() uint64 { return compactor.finishedEpoch.Load() }

// readSummary fills in the fields that do not follow from the volumes.
func (compactor *mover) readSummary(reader tablet.Reader, summary *PackingSummary) error {
	requestFailure, _, failureErr := requestFailureTable.Get(reader, requestFailureKey)
	var countersErr error
	summary.PackedBytes, summary.CompactedBytes, countersErr = readMovedRows(reader)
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

// runMoves serves each collection request once its garbage has been freed, and otherwise runs background passes.
func (compactor *mover) runMoves(ctx context.Context) {
	passEndedAt := time.Now()
	clock.RunPeriodically(ctx, "pack and compact", passCheckInterval, func(ctx context.Context) error {
		hasBacklog, err := compactor.progress.loadBacklog(ctx)
		if err != nil {
			return err
		}
		interval := packing.GetPassInterval(compactor.cluster.GetMap().Settings)
		compactor.collector.getRequestSignal().WaitUntil(ctx, min(interval-time.Since(passEndedAt), settingsCheckInterval), func() bool {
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
func (compactor *mover) getUnfinishedRequest() *collectionRequest {
	if request := compactor.collector.getCollectedRequest(); request != nil && request.Epoch > compactor.finishedEpoch.Load() {
		return request
	}
	return nil
}

// reportNewDamage starts the next background pass without its interval.
func (compactor *mover) reportNewDamage() {
	compactor.hasNewDamage.Store(true)
	compactor.collector.getRequestSignal().Notify()
}

func (compactor *mover) runBackgroundPass(ctx context.Context) error {
	clusterMap := compactor.cluster.GetMap()
	if !hasEnoughServingNodes(clusterMap) {
		return compactor.progress.storeBacklog(ctx, false)
	}
	policy := packing.NewBackgroundPolicy(clusterMap.Settings, compactor.leader.GetClock().GetTime())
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
func (compactor *mover) serveRequest(ctx context.Context, request *collectionRequest) error {
	epoch, packingEpoch := request.Epoch, request.packingEpoch
	storedEpoch, err := tablet.View(ctx, compactor.leader, func(reader tablet.Reader) (uint64, error) {
		storedEpoch, _, err := finishedRequestTable.Get(reader, nil)
		return storedEpoch, err
	})
	if err != nil {
		return err
	}
	if storedEpoch != packingEpoch {
		compactor.index.moves.setMovingEpoch(epoch)
		defer compactor.index.moves.setMovingEpoch(0)
		failure, err := compactor.runRequestedPasses(ctx, request.collectionID)
		if err != nil {
			return err
		}
		// The audit that follows a seal punches the blocks of failed moves, which may hold bytes that are deleted later.
		err = compactor.sealVolumes(ctx, func(volumes []packing.Volume) (open []shard.VolumeID) {
			for _, volume := range volumes {
				if volume.Kind == metadata.PackedVolume && !volume.IsSealed {
					open = append(open, volume.ID)
				}
			}
			return open
		})
		if err != nil {
			return err
		}
		err = metadata.UpdateLocally(ctx, compactor.leader, "", func(transaction *tablet.Transaction) error {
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
func (compactor *mover) finishRequest(ctx context.Context, epoch uint64) error {
	var failure string
	readFailure := func(reader tablet.Reader) (err error) {
		failure, _, err = requestFailureTable.Get(reader, requestFailureKey)
		return err
	}
	return compactor.index.useView(ctx, readFailure, func(view *indexView) {
		if failure == "" {
			view.markScheduled(epoch)
		}
		compactor.finishedEpoch.Store(epoch)
	})
}

// runRequestedPasses runs passes until one finds no work. Like the deletion of files, it gives up once they have failed
// for a time without any progress, and returns that failure.
func (compactor *mover) runRequestedPasses(ctx context.Context, request collectionID) (failure string, err error) {
	compactor.stateMutex.Lock()
	clear(compactor.unreadableMembers)
	compactor.stateMutex.Unlock()
	cutoff, err := compactor.progress.getRequestCutoff(ctx, request)
	if err != nil {
		return "", err
	}
	policy := packing.NewRequestedPolicy(compactor.cluster.GetMap().Settings, cutoff)
	var streak FailureStreak
	failedPassCount := 0
	for {
		hasProgressed, passErr := compactor.runPass(ctx, policy, request.Epoch, time.Time{})
		// The old copies may occupy the space that the next pass needs. Even a pass without work can follow some: the last
		// background moves may have committed after the request freed the garbage.
		if err := compactor.collector.freeGarbage(ctx, metadata.Cutoffs{SelectsOldCopies: true}); err != nil {
			return "", err
		}
		if !hasProgressed && passErr == nil {
			return "", nil
		}
		failedPassCount++
		if hasProgressed {
			failedPassCount = 0
		}
		isTransient := errors.Is(passErr, errSourcesFreed) || errors.Is(passErr, errDestinationOutdated) || errors.Is(passErr, errAwaitsAudit) ||
			errors.Is(passErr, errSourceShardsChanged) || errors.Is(passErr, shard.ErrSealed) && failedPassCount <= maxSealedPassCount
		streak = streak.AddFailure(hasProgressed || isTransient)
		if streak.IsPersistent() {
			compactor.logger.Warn("garbage collection ends with moves left", "error", passErr)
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

// runPass starts no move after deadline, or once the collection epoch is no longer epoch. A zero deadline disables both.
// hasProgressed ignores the members of partial rows that were copied only because others were.
func (compactor *mover) runPass(ctx context.Context, policy packing.Policy, epoch uint64, deadline time.Time) (hasProgressed bool, err error) {
	// A tablet that has lost moves would issue the blocks of their rows again.
	if compactor.cluster.GetMap().Restore.HasLostMoves {
		return false, nil
	}
	pass := newMovePass(compactor, policy, epoch, deadline)
	err = pass.moveMembers(ctx)
	if !pass.isThrottled && !pass.isPastDeadline() {
		compactor.shares.setBacklog(compactor.cluster.GetMap(), moveWork, 0)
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
	return errors.Is(err, errAwaitsOldCopies) || errors.Is(err, errSourcesFreed) || errors.Is(err, errDestinationOutdated) || errors.Is(err, errSourceShardsChanged)
}

// recordPassOutcome ignores a destination that was sealed during its move. Every wave does that, and the next pass uses another volume.
func (compactor *mover) recordPassOutcome(err error) {
	compactor.stateMutex.Lock()
	defer compactor.stateMutex.Unlock()
	if isPostponement(err) {
		compactor.lastFailure = nil
	} else if !errors.Is(err, shard.ErrSealed) {
		compactor.lastFailure = err
	}
}

// getLastFailure returns the error behind PackingSummary.Failure.
func (compactor *mover) getLastFailure() error {
	compactor.stateMutex.Lock()
	defer compactor.stateMutex.Unlock()
	return compactor.lastFailure
}

// listVolumes describes all volumes from the index.
func (compactor *mover) listVolumes(ctx context.Context) (volumes []packing.Volume, err error) {
	err = compactor.index.useView(ctx, nil, func(view *indexView) {
		clusterMap := view.environment.Map
		volumes = make([]packing.Volume, 0, len(view.entries))
		for _, entry := range view.entries {
			state := &entry.state
			volumes = append(volumes, packing.Volume{
				VolumeState: *state, CapacityBlocks: getCapacityBlocks(clusterMap, &state.Volume),
				IsClosed:         state.IsSealed || view.environment.PrecedesCollection(&state.Volume),
				AwaitsConversion: clusterMap.Wave.IsActive() && entry.awaitsConversion(),
				IsUnreadable:     entry.getFaultTolerance() < 0, IsAuditing: entry.step.Action == planner.Audit && entry.step.Reason == "",
			})
		}
	})
	return volumes, err
}

func (compactor *mover) sealVolumes(ctx context.Context, selectVolumes func([]packing.Volume) []shard.VolumeID) error {
	volumes, err := compactor.listVolumes(ctx)
	if err != nil {
		return err
	}
	for _, id := range selectVolumes(volumes) {
		err := metadata.UpdateLocally(ctx, compactor.leader, "", func(transaction *tablet.Transaction) error {
			_, err := sealVolume(transaction, id)
			return err
		})
		compactor.index.noteChanges(id)
		if err != nil {
			return err
		}
	}
	return nil
}

// listFailedNodes returns the nodes that a recent move has failed on.
func (compactor *mover) listFailedNodes() []topology.NodeID {
	compactor.stateMutex.Lock()
	defer compactor.stateMutex.Unlock()
	deleteExpired(compactor.failedNodes)
	return slices.Collect(maps.Keys(compactor.failedNodes))
}

func deleteExpired[Key comparable](expiries map[Key]time.Time) {
	now := time.Now()
	maps.DeleteFunc(expiries, func(_ Key, expiry time.Time) bool { return now.After(expiry) })
}
