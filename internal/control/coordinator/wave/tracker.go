// Package wave starts, previews, measures and finishes conversion waves. The tablets convert the volumes.
//
// A wave finishes only when no volume awaits its conversion or cleanup, and no sweep is pending.
package wave

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/timewindow"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/sweep"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/leaderterm"
	"restripe/internal/tablet/table"
)

// Preview returns the progress that a wave would have at its start, and changes nothing. Its Measured.Scrub is an
// estimate. It runs on the root for the same reason as GetReport.
const Preview tablet.Method[cluster.WaveRequest, Progress] = "coordinator.PreviewWave"

const (
	waveCheckInterval = 10 * time.Millisecond
	// A wave is checked less often as it gets older, up to maxWaveCheckInterval.
	waveAgeFraction      = 50
	maxWaveCheckInterval = 2 * time.Second
	// cappedWaveCheckInterval keeps the checks of a young wave that uses the network within the headroom of the cap.
	cappedWaveCheckInterval = 250 * time.Millisecond
	// A check of a cluster with delegates costs the root time for each node and tablet, and each tablet a quorum read.
	// These intervals keep its cost per second independent of both counts.
	waveCheckIntervalPerNode   = 250 * time.Microsecond
	waveCheckIntervalPerTablet = 5 * time.Millisecond
	summaryTimeout             = 10 * time.Second
	maxCatchUpPassCount        = 2
	// unchangedProgressInterval is how often the progress is stored if only its ObservedAt has changed.
	unchangedProgressInterval = time.Second
)

// Methods of the root tablet that concern waves.
const (
	Start    tablet.Method[cluster.WaveRequest, cluster.Wave] = "coordinator.StartWave"
	SetState tablet.Method[StateRequest, metadata.Empty]      = "coordinator.SetWaveState"
	// GetProgress fails with errkind.NotFound if there has been no wave.
	GetProgress tablet.Method[metadata.Empty, Progress] = "coordinator.GetWaveProgress"
)

// StateRequest holds the parameters of SetState.
type StateRequest struct {
	State   cluster.WaveState
	Cohorts []string
}

// Progress is the latest wave as the coordinator last saw it.
type Progress struct {
	Wave      cluster.Wave                `cbor:"1,keyasint"`
	Converted volumemeta.ConversionTotals `cbor:"2,keyasint"`
	Remaining volumemeta.ConversionTotals `cbor:"3,keyasint"`
	Backlog   reporting.Backlog           `cbor:"4,keyasint"`
	Measured  liveness.ClassTraffic       `cbor:"5,keyasint"`
	// EndedAt is zero while the wave is active.
	EndedAt  time.Time `cbor:"6,keyasint,omitzero"`
	NodeLoad NodeLoad  `cbor:"7,keyasint"`
	// CohortBacklogs holds the part of Backlog that has a shard in each cohort. Records format 2 has a field with the
	// key 8.
	CohortBacklogs map[string]reporting.Backlog `cbor:"11,keyasint,omitempty"`
	// FinishedCohorts holds the cohorts that have finished while others kept the wave active. A cohort leaves it
	// when it has volumes to wait for again, as after nodes have entered it, or when a request joins the wave.
	FinishedCohorts []string `cbor:"9,keyasint,omitempty"`
	// PausedCohorts holds the paused cohorts of an active wave. Like Wave, it is taken from the map and not stored.
	PausedCohorts []string `cbor:"10,keyasint,omitempty"`
	// ForcedMoveBytes is 0 except in a preview.
	ForcedMoveBytes int64 `cbor:"20,keyasint,omitempty"`
	// Shortfalls is empty except in a preview.
	Shortfalls []reporting.SpaceShortfall `cbor:"21,keyasint,omitempty"`
	// Window and IsWindowClosed are taken from the map and not stored. They are zero once the wave has ended.
	Window         timewindow.Window `cbor:"240,keyasint,omitzero"`
	IsWindowClosed bool              `cbor:"241,keyasint,omitempty"`
	// PlannedDuration and MinDuration are 0 except in a preview.
	PlannedDuration time.Duration `cbor:"230,keyasint,omitempty"`
	MinDuration     time.Duration `cbor:"231,keyasint,omitempty"`
	// RetiringBytes is the part of Converted that still has its old parity.
	RetiringBytes int64 `cbor:"232,keyasint,omitempty"`
	// ObservedAt is when all tablets last answered for this wave. It is zero before their first answers.
	ObservedAt time.Time `cbor:"150,keyasint,omitzero"`
}

// Tables of the root tablet, each with a single record.
const (
	progressTable table.Table[Progress]     = 'W'
	counterTable  table.Table[waveCounters] = 'M'
)

// Tracker starts waves, and measures and finishes them, during one term.
type Tracker struct {
	root    mapstore.Root
	monitor *liveness.Monitor
	sweeper *sweep.Scheduler

	// The remaining fields belong to trackWave, which collects fresh counters when finishedCohortCount grows.
	finishedCohortCount int
	counters            waveCounters
	wavePass            wavePass
	cohortPasses        map[string]wavePass
}

// NewTracker returns the tracker of root's term.
func NewTracker(root mapstore.Root, monitor *liveness.Monitor, sweeps *sweep.Scheduler) *Tracker {
	return &Tracker{root: root, monitor: monitor, sweeper: sweeps}
}

// RegisterHandlers makes host serve the package's methods of the root tablet.
func RegisterHandlers(host *tablet.Host, store *mapstore.Store, lookup leaderterm.Lookup[Tracker]) {
	GetProgress.HandleView(host, func(reader tablet.Reader, _ metadata.Empty) (Progress, error) {
		return ReadProgress(reader, store)
	})
	List.HandleView(host, func(reader tablet.Reader, limit int) ([]Progress, error) {
		return listWaves(reader, store, limit)
	})
	mapstore.HandleUpdate(store, host, SetState, ApplyState)
	leaderterm.Handle(lookup, host, Preview, (*Tracker).PreviewWave)
	Start.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request cluster.WaveRequest,
	) (cluster.Wave, error) {
		tracker, err := lookup(ctx, leader)
		if err != nil {
			return cluster.Wave{}, err
		}
		return tracker.StartWave(ctx, id, request)
	})
}

// ListTasks returns the periodic work of the tracker.
func (tracker *Tracker) ListTasks() []mapstore.Task {
	return []mapstore.Task{
		{
			Description: "follow the conversion window", Interval: windowCheckInterval,
			Run: tracker.followConversionWindow,
		},
		{Description: "track the wave", Interval: waveCheckInterval, Run: tracker.trackWave},
	}
}

// StartWave starts or joins a wave, once for each request id.
func (tracker *Tracker) StartWave(
	ctx context.Context, id tablet.RequestID, request cluster.WaveRequest,
) (cluster.Wave, error) {
	clusterMap, err := tracker.root.ViewMap(ctx)
	if err != nil {
		return cluster.Wave{}, err
	}
	counters := newWaveCounters(clusterMap, tracker.monitor.CollectRecentReplies(ctx, clusterMap))
	// The new map wakes trackWave, whose summaries bring it to every tablet.
	defer tracker.root.Client.TrySyncMap(ctx)
	return mapstore.UpdateMap(ctx, tracker.root.Store, tracker.root.Leader, id, func(
		editor mapstore.Editor,
	) (cluster.Wave, error) {
		next, err := reconfig.PlanWave(editor.Map, request, editor.Transaction.GetTime())
		if err != nil {
			return cluster.Wave{}, err
		}
		editor.PutConfig(next)
		counters.WaveID = next.Wave.ID
		if next.Wave.ID != editor.Wave.ID {
			err := archiveWave(editor)
			progressTable.Put(editor.Transaction, nil, Progress{})
			counterTable.Put(editor.Transaction, nil, counters)
			return next.Wave, err
		}
		// A request that joins the wave also waits for the volumes that were created after its cohorts had finished.
		record, _, err := progressTable.Get(editor.Transaction, nil)
		record.FinishedCohorts = nil
		progressTable.Put(editor.Transaction, nil, record)
		return next.Wave, err
	})
}

// ApplyState pauses, resumes or cancels conversions, and records the end of a cancelled wave.
func ApplyState(editor mapstore.Editor, request StateRequest) error {
	next := *editor.Map
	if err := reconfig.SetWaveState(&next, request.State, request.Cohorts...); err != nil {
		return err
	}
	editor.PutConfig(next.Config)
	record, _, err := progressTable.Get(editor.Transaction, nil)
	if editor.Wave.IsActive() && !next.Wave.IsActive() {
		record.EndedAt = editor.Transaction.GetTime()
		progressTable.Put(editor.Transaction, nil, record)
	}
	return err
}

// ReadProgress fails with errkind.NotFound if there has been no wave.
func ReadProgress(reader tablet.Reader, store *mapstore.Store) (Progress, error) {
	loaded, err := store.LoadMap(reader)
	if err != nil {
		return Progress{}, err
	}
	if loaded.Wave.ID == 0 {
		return Progress{}, errkind.NotFound.Errorf("no conversion has been started")
	}
	record, _, err := progressTable.Get(reader, nil)
	record.Wave = loaded.Wave
	if loaded.Wave.IsActive() {
		record.PausedCohorts, _ = loaded.PartitionWaveCohorts()
		record.Window, record.IsWindowClosed = loaded.Settings.ConversionWindow, loaded.IsWindowClosed
	}
	return record, err
}

// wavePass selects the volumes that a wave waits for. The first pass has those that precede the wave. A gateway that
// can use too few nodes adds narrow volumes for as long as it writes, so only maxCatchUpPassCount more passes follow,
// each with the volumes created before it. The policy converts later volumes after the wave has finished.
type wavePass struct {
	waveID       uint64
	joinCount    int
	catchUpCount int
	// startedAt is zero in the first pass.
	startedAt time.Time
	// isComplete is the latest result of advancePass.
	isComplete bool
}

// advancePass reports whether the wave has no volume left to wait for. A request that joins it restarts the passes.
func (pass *wavePass) advancePass(wave cluster.Wave, summary reporting.Summary, now time.Time) (isComplete bool) {
	if pass.waveID != wave.ID || pass.joinCount != wave.JoinCount {
		*pass = wavePass{waveID: wave.ID, joinCount: wave.JoinCount}
	}
	isPassComplete := summary.OldestUnconverted.After(pass.startedAt)
	if isPassComplete && pass.catchUpCount < maxCatchUpPassCount {
		pass.catchUpCount, pass.startedAt, pass.isComplete = pass.catchUpCount+1, now, false
		return false
	}
	pass.isComplete = isPassComplete || summary.Conversion.VolumeCount == 0
	return pass.isComplete
}

// trackWave records the progress of the active wave, and finishes it after its last pass. It reads
// the nodes' counters after the tablets' summaries, so a finished wave's measurement is complete.
func (tracker *Tracker) trackWave(ctx context.Context, clusterMap *cluster.Map) error {
	if !clusterMap.Wave.IsActive() {
		return tracker.waitForNextCheck(ctx, clusterMap)
	}
	summaryCtx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	if _, err := tracker.root.Client.SyncMapToVersion(summaryCtx, clusterMap.Version); err != nil {
		return err
	}
	summary, err := reporting.CollectSummaries(summaryCtx, tracker.root.Client, clusterMap, nil)
	if err != nil {
		return err
	}
	observedAt := tracker.root.GetTime()
	isClean := summary.CleanupCount == 0 && tracker.sweeper.CountPendingSweeps(clusterMap) == 0
	isFinished := tracker.wavePass.advancePass(clusterMap.Wave, summary, observedAt) && isClean
	cohortBacklogs, finishedCohorts := tracker.advanceCohortPasses(clusterMap, summary, observedAt)
	if isFinished || !isClean {
		finishedCohorts = nil
	}
	if err := tracker.updateCounters(ctx, clusterMap,
		isFinished || len(finishedCohorts) > tracker.finishedCohortCount); err != nil {
		return err
	}
	tracker.finishedCohortCount = len(finishedCohorts)
	progress := Progress{
		CohortBacklogs: cohortBacklogs, FinishedCohorts: finishedCohorts, ObservedAt: observedAt,
		Converted: summary.Converted, Remaining: summary.Remaining, Backlog: summary.Conversion,
		RetiringBytes: summary.RetiringBytes,
		Measured:      tracker.counters.Measured, NodeLoad: tracker.counters.getNodeLoad(clusterMap),
	}
	if isFinished {
		progress.EndedAt = observedAt
	}
	if err := tracker.recordProgress(ctx, clusterMap, progress); err != nil {
		return err
	}
	return tracker.waitForNextCheck(ctx, clusterMap)
}

// advanceCohortPasses returns the backlog of each cohort of the wave, and the unpaused cohorts that have no volume left
// to wait for. A tablet may have answered under a later map than clusterMap, so the backlogs must not depend on the
// pause.
func (tracker *Tracker) advanceCohortPasses(
	clusterMap *cluster.Map, summary reporting.Summary, now time.Time,
) (backlogs map[string]reporting.Backlog, finished []string) {
	backlogs, passes := map[string]reporting.Backlog{}, map[string]wavePass{}
	for cohort := range clusterMap.Wave.Targets {
		part, pass := summary.ConversionByCohort[cohort], tracker.cohortPasses[cohort]
		isComplete := pass.advancePass(clusterMap.Wave,
			reporting.Summary{Conversion: part.Backlog, OldestUnconverted: part.OldestCreatedAt}, now)
		if isComplete && !clusterMap.IsCohortPaused(cohort) {
			finished = append(finished, cohort)
		}
		backlogs[cohort], passes[cohort] = part.Backlog, pass
	}
	tracker.cohortPasses = passes
	return backlogs, finished
}

// recordProgress finishes the wave of clusterMap if progress has an end. The counters grow with the cluster, so they
// are stored less often.
func (tracker *Tracker) recordProgress(ctx context.Context, clusterMap *cluster.Map, progress Progress) error {
	isCheckpointDue, hasStored := time.Since(tracker.counters.storedAt) > time.Duration(len(clusterMap.Nodes))*checkpointIntervalPerNode, false
	err := tracker.root.EditMap(ctx, func(editor mapstore.Editor) error {
		previous, _, err := progressTable.Get(editor.Transaction, nil)
		if err != nil || editor.Wave.ID != clusterMap.Wave.ID || editor.Wave.JoinCount != clusterMap.Wave.JoinCount ||
			!editor.Wave.IsActive() {
			return err
		}
		finishedCohorts := slices.DeleteFunc(slices.Concat(previous.FinishedCohorts, progress.FinishedCohorts),
			func(cohort string) bool { return !tracker.cohortPasses[cohort].isComplete })
		progress.FinishedCohorts = slices.Compact(slices.Sorted(slices.Values(finishedCohorts)))
		if !progress.EndedAt.IsZero() {
			next := *editor.Map
			err = reconfig.SetWaveState(&next, cluster.WaveFinished)
			editor.PutConfig(next.Config)
		} else {
			keepFinishedPolicies(editor, progress.FinishedCohorts)
		}
		if progress.ObservedAt.Sub(previous.ObservedAt).Abs() < unchangedProgressInterval {
			previous.ObservedAt = progress.ObservedAt
		}
		if reflect.DeepEqual(previous, progress) {
			return err
		}
		progressTable.Put(editor.Transaction, nil, progress)
		hasStored = isCheckpointDue
		if hasStored {
			counterTable.Put(editor.Transaction, nil, tracker.counters)
		}
		return err
	})
	if err == nil && hasStored {
		tracker.counters.storedAt = time.Now()
	}
	return err
}

// keepFinishedPolicies keeps a later cancellation of the wave from reverting a request whose unpaused cohorts have all
// finished.
func keepFinishedPolicies(editor mapstore.Editor, finishedCohorts []string) {
	next := editor.Config
	next.Wave.Previous = maps.Clone(next.Wave.Previous)
	_, unpaused := next.PartitionWaveCohorts()
	for _, cohort := range finishedCohorts {
		isAwaited := func(other string) bool {
			originID, isKnown := next.Wave.OriginIDs[other]
			return isKnown && originID == next.Wave.OriginIDs[cohort] && !slices.Contains(finishedCohorts, other)
		}
		if next.Wave.HasActiveCohort(cohort) && !slices.ContainsFunc(unpaused, isAwaited) {
			next.Wave.Previous[cohort] = next.Wave.Targets[cohort]
		}
	}
	if !maps.Equal(next.Wave.Previous, editor.Wave.Previous) {
		editor.PutConfig(next)
	}
}

// waitForNextCheck ends early if the map changes, so that a new wave is picked up at once.
func (tracker *Tracker) waitForNextCheck(ctx context.Context, clusterMap *cluster.Map) error {
	current, changed := tracker.root.Client.WatchMap()
	if current.Version > clusterMap.Version {
		return nil
	}
	interval := getWaveCheckInterval(clusterMap, tracker.root.GetTime().Sub(clusterMap.Wave.StartedAt))
	if clusterMap.Settings.ConversionCap < 1 && tracker.counters.Measured.Conversion.NetworkBytes > 0 {
		interval = max(interval, cappedWaveCheckInterval)
	}
	select {
	case <-changed:
	case <-time.After(interval):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func getWaveCheckInterval(clusterMap *cluster.Map, waveAge time.Duration) time.Duration {
	interval := waveAge / waveAgeFraction
	if liveness.HasDelegates(clusterMap) {
		interval = max(interval, time.Duration(len(clusterMap.Nodes))*waveCheckIntervalPerNode,
			time.Duration(len(clusterMap.Tablets))*waveCheckIntervalPerTablet)
	}
	return min(interval, maxWaveCheckInterval)
}
