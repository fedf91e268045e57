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

var (
	requestFailureKey = []byte("failure")
	packedBytesKey    = finishedRequestTable.NewKey([]byte("packed"))
	compactedBytesKey = finishedRequestTable.NewKey([]byte("compacted"))
)

// maxSealedPassCount is the number of successive passes of a request after which a sealed destination counts as a failure.
const maxSealedPassCount = 32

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

// volumeOwner is the part of a controller that moves need.
type volumeOwner interface {
	useIndex(ctx context.Context, read func(tablet.Reader) error, use func(*volumeIndex)) error
	markChanged(ids ...shard.VolumeID)
	noteChanges(ids ...shard.VolumeID)
	allocateBlocks(ctx context.Context, request allocationRequest) (Reservation, error)
	reportReuse(ctx context.Context, id shard.VolumeID) (metadata.Empty, error)
	reportDamage(ctx context.Context, report DamageReport) (metadata.Empty, error)
	freeGarbage(ctx context.Context, cutoffs metadata.Cutoffs) error
}

// mover packs and compacts for one term of leadership. It runs one pass at a time, and no move outlasts its pass.
type mover struct {
	volumeOwner
	leader      *tablet.Leader
	cluster     *mapclient.Client
	budget      *budget.ControlBudget
	logger      *slog.Logger
	collections *collectionQueue
	announcer   *moveAnnouncer
	shares      *workShares
	openVolumes []openVolumeSet
	// hasDueRepairs belongs to the scheduler.
	hasDueRepairs *atomic.Bool
	// progress belongs to the goroutine of runMoves.
	progress passProgress

	// finishedEpoch is the latest collection epoch whose moves have ended, and whose old copies have been freed.
	finishedEpoch atomic.Uint64
	// movingEpoch is planner.Environment.MovingEpoch.
	movingEpoch atomic.Uint64
	// hasNewDamage is true from reportNewDamage until the next background pass.
	hasNewDamage atomic.Bool
	// reservationMutex keeps the moves from queueing ahead of a gateway's reservation.
	reservationMutex sync.Mutex

	// stateMutex guards the other fields.
	stateMutex sync.Mutex
	// builderLoads counts the running moves of each node that has any. startedCount counts all moves.
	builderLoads map[topology.NodeID]int
	startedCount int
	// destinations counts the running moves into each volume that has any.
	destinations map[shard.VolumeID]int
	// failedNodes and unreadableMembers hold the times until which they are avoided. The key of a member is Member.Key.
	failedNodes       map[topology.NodeID]time.Time
	unreadableMembers map[string]time.Time
	// lastFailure is PackingSummary.Failure.
	lastFailure error
}

func newMover(c *controller) *mover {
	return &mover{
		volumeOwner: c, leader: c.leader, cluster: c.cluster, budget: c.limits.budget, logger: c.logger,
		collections: &c.collections, announcer: &c.announcer, hasDueRepairs: &c.hasDueRepairs,
		shares: &c.shares, openVolumes: c.openVolumes[:],
		progress:     passProgress{leader: c.leader},
		builderLoads: map[topology.NodeID]int{}, failedNodes: map[topology.NodeID]time.Time{},
		unreadableMembers: map[string]time.Time{}, destinations: map[shard.VolumeID]int{},
	}
}

// readSummary fills in the fields that do not follow from the volumes.
func (m *mover) readSummary(reader tablet.Reader, summary *PackingSummary) error {
	packed, _, packedErr := reader.Get(packedBytesKey)
	compacted, _, compactedErr := reader.Get(compactedBytesKey)
	requestFailure, _, failureErr := requestFailureTable.Get(reader, requestFailureKey)
	summary.PackedBytes, summary.CompactedBytes = tablet.DecodeCounter(packed), tablet.DecodeCounter(compacted)
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	summary.MovingCount = 0
	for _, load := range m.builderLoads {
		summary.MovingCount += load
	}
	summary.Failure, summary.RequestFailure = formatFailure(m.lastFailure), requestFailure
	return errors.Join(packedErr, compactedErr, failureErr)
}

// formatFailure returns one line, which is empty for nil.
func formatFailure(err error) string {
	if err == nil {
		return ""
	}
	return strings.ReplaceAll(err.Error(), "\n", "; ")
}

// runMoves serves each collection request once its garbage has been freed, and otherwise runs background passes.
func (m *mover) runMoves(ctx context.Context) {
	passEndedAt := time.Now()
	clock.RunPeriodically(ctx, "pack and compact", collectionCheckInterval, func(ctx context.Context) error {
		hasBacklog, err := m.progress.loadBacklog(ctx)
		if err != nil {
			return err
		}
		interval := packing.GetPassInterval(m.cluster.GetMap().Settings)
		m.collections.changed.WaitUntil(ctx, min(interval-time.Since(passEndedAt), settingsCheckInterval), func() bool {
			return hasBacklog || m.hasNewDamage.Load() || m.getUnfinishedRequest() != nil
		})
		if request := m.getUnfinishedRequest(); request != nil {
			return m.serveRequest(ctx, request)
		}
		if !m.hasNewDamage.Swap(false) && !hasBacklog && time.Since(passEndedAt) < interval {
			return nil
		}
		defer func() { passEndedAt = time.Now() }()
		return m.runBackgroundPass(ctx)
	})
}

// getUnfinishedRequest returns nil unless a request awaits its moves.
func (m *mover) getUnfinishedRequest() *collectionRequest {
	if request := m.collections.collected.Load(); request != nil && request.Epoch > m.finishedEpoch.Load() {
		return request
	}
	return nil
}

// reportNewDamage starts the next background pass without its interval.
func (m *mover) reportNewDamage() {
	m.hasNewDamage.Store(true)
	m.collections.changed.Notify()
}

func (m *mover) runBackgroundPass(ctx context.Context) error {
	clusterMap := m.cluster.GetMap()
	if !hasEnoughServingNodes(clusterMap) {
		return m.progress.storeBacklog(ctx, false)
	}
	policy := packing.NewBackgroundPolicy(clusterMap.Settings, m.leader.GetClock().GetTime())
	// A pass ends in time for the small rows that become due meanwhile, however much there is to compact.
	deadline := time.Now().Add(max(clusterMap.Settings.PackDelay, time.Minute))
	_, err := m.runPass(ctx, policy, m.finishedEpoch.Load(), deadline)
	// Every wave and collection seals the destinations of running moves.
	if isPostponement(err) || errors.Is(err, shard.ErrSealed) {
		err = nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(err, m.progress.storeBacklog(ctx, time.Now().After(deadline)))
}

// serveRequest finishes request even if later requests have arrived, so that a series of them cannot postpone it.
func (m *mover) serveRequest(ctx context.Context, request *collectionRequest) error {
	epoch, packingEpoch := request.Epoch, request.packingEpoch
	storedEpoch, err := tablet.View(ctx, m.leader, func(reader tablet.Reader) (uint64, error) {
		storedEpoch, _, err := finishedRequestTable.Get(reader, nil)
		return storedEpoch, err
	})
	if err != nil {
		return err
	}
	if storedEpoch != packingEpoch {
		m.movingEpoch.Store(epoch)
		defer m.movingEpoch.Store(0)
		failure, err := m.runRequestedPasses(ctx, request.collectionID)
		if err != nil {
			return err
		}
		// The audit that follows a seal punches the blocks of failed moves, which may hold bytes that are deleted later.
		err = m.sealVolumes(ctx, func(volumes []packing.Volume) (open []shard.VolumeID) {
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
		err = metadata.UpdateLocally(ctx, m.leader, "", func(transaction *tablet.Transaction) error {
			finishedRequestTable.Put(transaction, nil, packingEpoch)
			requestFailureTable.Put(transaction, requestFailureKey, failure)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return m.finishRequest(ctx, epoch)
}

// finishRequest separates the steps that the request has made due from those that become due later. After a failure,
// later steps may remove what the request has left, so its command awaits those too.
func (m *mover) finishRequest(ctx context.Context, epoch uint64) error {
	var failure string
	readFailure := func(reader tablet.Reader) (err error) {
		failure, _, err = requestFailureTable.Get(reader, requestFailureKey)
		return err
	}
	return m.useIndex(ctx, readFailure, func(index *volumeIndex) {
		if failure == "" {
			index.scheduledEpoch = epoch
		}
		m.finishedEpoch.Store(epoch)
	})
}

// runRequestedPasses runs passes until one finds no work. Like the deletion of files, it gives up once they have failed
// for a time without any progress, and returns that failure.
func (m *mover) runRequestedPasses(ctx context.Context, request collectionID) (failure string, err error) {
	m.stateMutex.Lock()
	clear(m.unreadableMembers)
	m.stateMutex.Unlock()
	cutoff, err := m.progress.getRequestCutoff(ctx, request)
	if err != nil {
		return "", err
	}
	policy := packing.NewRequestedPolicy(m.cluster.GetMap().Settings, cutoff)
	var streak FailureStreak
	failedPassCount := 0
	for {
		hasProgressed, passErr := m.runPass(ctx, policy, request.Epoch, time.Time{})
		// The old copies may occupy the space that the next pass needs. Even a pass without work can follow some: the last
		// background moves may have committed after the request freed the garbage.
		if err := m.freeGarbage(ctx, metadata.Cutoffs{SelectsOldCopies: true}); err != nil {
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
			m.logger.Warn("garbage collection ends with moves left", "error", passErr)
			return formatFailure(passErr), nil
		}
		if !hasProgressed {
			// Tablets that compete for the last free space must not retry together.
			if err := clock.Sleep(ctx, rand.N(2*deletionCheckInterval)); err != nil {
				return "", err
			}
		}
	}
}

// runPass starts no move after deadline, or once the collection epoch is no longer epoch. A zero deadline disables both.
// hasProgressed ignores the members of partial rows that were copied only because others were.
func (m *mover) runPass(ctx context.Context, policy packing.Policy, epoch uint64, deadline time.Time) (hasProgressed bool, err error) {
	// A tablet that has lost moves would issue the blocks of their rows again.
	if m.cluster.GetMap().Restore.HasLostMoves {
		return false, nil
	}
	pass := newMovePass(m, policy, epoch, deadline)
	err = pass.moveMembers(ctx)
	if !pass.isThrottled && !pass.isPastDeadline() {
		m.shares.setBacklog(m.cluster.GetMap(), moveWork, 0)
	}
	if err == nil && deadline.IsZero() && !pass.hasQuarantine {
		err = pass.checkSkippedVolumes()
	}
	if pass.hasSurplus || pass.startedCount > 0 {
		err = errors.Join(err, m.sealVolumes(ctx, pass.selectSurplus))
	}
	m.recordPassOutcome(err)
	return pass.hasProgressed, err
}

// isPostponement reports whether err only leaves moves to the next pass.
func isPostponement(err error) bool {
	return errors.Is(err, errAwaitsOldCopies) || errors.Is(err, errSourcesFreed) || errors.Is(err, errDestinationOutdated) || errors.Is(err, errSourceShardsChanged)
}

// recordPassOutcome ignores a destination that was sealed during its move. Every wave does that, and the next pass uses another volume.
func (m *mover) recordPassOutcome(err error) {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	if isPostponement(err) {
		m.lastFailure = nil
	} else if !errors.Is(err, shard.ErrSealed) {
		m.lastFailure = err
	}
}

func (m *mover) getLastFailure() error {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	return m.lastFailure
}

// listVolumes describes all volumes from the index.
func (m *mover) listVolumes(ctx context.Context) (volumes []packing.Volume, err error) {
	err = m.useIndex(ctx, nil, func(index *volumeIndex) {
		clusterMap := index.environment.Map
		volumes = make([]packing.Volume, 0, len(index.entries))
		for _, entry := range index.entries {
			state := &entry.state
			volumes = append(volumes, packing.Volume{
				VolumeState: *state, CapacityBlocks: getCapacityBlocks(clusterMap, &state.Volume),
				IsClosed:         state.IsSealed || index.environment.PrecedesCollection(&state.Volume),
				AwaitsConversion: clusterMap.Wave.IsActive() && entry.summary.conversion.VolumeCount > 0,
				IsUnreadable:     entry.layout.faultTolerance < 0, IsAuditing: entry.step.Action == planner.Audit && entry.step.Reason == "",
			})
		}
	})
	return volumes, err
}

func (m *mover) sealVolumes(ctx context.Context, selectVolumes func([]packing.Volume) []shard.VolumeID) error {
	volumes, err := m.listVolumes(ctx)
	if err != nil {
		return err
	}
	for _, id := range selectVolumes(volumes) {
		err := metadata.UpdateLocally(ctx, m.leader, "", func(transaction *tablet.Transaction) error {
			_, err := sealVolume(transaction, id)
			return err
		})
		m.noteChanges(id)
		if err != nil {
			return err
		}
	}
	return nil
}

// trackDestination counts a move into the volume until endMove is called.
func (m *mover) trackDestination(id shard.VolumeID) (endMove func()) {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	m.destinations[id]++
	return func() {
		m.stateMutex.Lock()
		defer m.stateMutex.Unlock()
		m.destinations[id]--
		if m.destinations[id] == 0 {
			delete(m.destinations, id)
		}
	}
}

// listDestinations returns the volumes into which rows are being moved.
func (m *mover) listDestinations() []shard.VolumeID {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	return slices.Collect(maps.Keys(m.destinations))
}

// listFailedNodes returns the nodes that a recent move has failed on.
func (m *mover) listFailedNodes() []topology.NodeID {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	deleteExpired(m.failedNodes)
	return slices.Collect(maps.Keys(m.failedNodes))
}

func deleteExpired[Key comparable](expiries map[Key]time.Time) {
	now := time.Now()
	maps.DeleteFunc(expiries, func(_ Key, expiry time.Time) bool { return now.After(expiry) })
}
