// Package volumeindex caches the record, the next step and the summary of each volume of a tablet, with the recent
// failures and running moves on which decisions depend.
//
// Every commit that changes a sealed volume must be followed by MarkChanged or NoteChanges. The index is only a
// cache: a stale entry can delay a step, and a new leader rebuilds it from the records.
package volumeindex

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/allocator"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// maxDecisionAge bounds the delay of a periodic scrub.
const maxDecisionAge = time.Minute

// Index caches the state, the next step and the summary of each volume of a tablet. A sealed volume changes
// only through this leader, which marks it. Open volumes and new ones are read at every refresh. Workers read
// the record itself, so a stale entry could delay a step but never cause a wrong one.
type Index struct {
	// Backoffs, WriteFailures and Moves are the inputs of decisions that neither the records nor the map hold.
	Backoffs      BackoffTable
	WriteFailures writeFailureTable
	Moves         moveTracker

	leader    *tablet.Leader
	cluster   *mapclient.Client
	limiter   bulkLimiter
	publisher summaryPublisher
	// passRequests has an element while a pass of the scheduler is due.
	passRequests chan struct{}

	// mutex guards view, and is held throughout a refresh.
	mutex sync.Mutex
	view  *View

	changedMutex sync.Mutex
	changed      map[shard.VolumeID]bool
}

// View is the content of the index after a refresh. It is valid only during the callback that receives it.
type View struct {
	Entries map[shard.VolumeID]*Entry
	// Environment is that of the last refresh.
	Environment planner.Environment

	limiter bulkLimiter
	// nextID is above the ID of every volume that has been read.
	nextID shard.VolumeID
	// scheduledEpoch is the latest collection whose remaining work is all in the states of entries.
	scheduledEpoch uint64
}

// Entry is the cached state of one volume.
type Entry struct {
	State volumemeta.VolumeState
	// HasTriedRepair means that a worker has tested the assumption of planner.Classify since a node of the volume
	// changed.
	HasTriedRepair bool
	// layout is nil if state or one of its nodes has changed since the last decision.
	layout    *layoutSummary
	decidedAt time.Time
	Step      planner.Step
	summary   volumeSummary
	// reclaimedEpoch is the scheduledEpoch at which the volume last had nothing to reclaim. No collection up to that
	// one awaits the volume.
	reclaimedEpoch uint64
}

// updateReclaimedEpoch precedes every change of the entry's state or step.
func (entry *Entry) updateReclaimedEpoch(scheduledEpoch uint64) {
	// The backlog omits a shard that has missed a punch while its node is down.
	hasMissedPunch := func(file volumemeta.Shard) bool { return !file.IsTrimmed && !file.HasAllPunches }
	mayHaveGarbage := entry.decidedAt.IsZero() || entry.summary.collection.VolumeCount > 0 ||
		entry.State.IsSealed && entry.State.ContainsShard(hasMissedPunch)
	if !mayHaveGarbage {
		entry.reclaimedEpoch = scheduledEpoch
	}
}

// New returns an empty index for the term of leader, which lasts until term ends.
func New(
	term context.Context, leader *tablet.Leader, client *mapclient.Client, controlBudget *budget.ControlBudget,
) *Index {
	return &Index{
		leader: leader, cluster: client, limiter: bulkLimiter{term, controlBudget},
		passRequests: make(chan struct{}, 1),
		view:         NewView(term, controlBudget), changed: map[shard.VolumeID]bool{},
	}
}

// NewView returns a view without volumes, whose decisions count against controlBudget.
func NewView(term context.Context, controlBudget *budget.ControlBudget) *View {
	return &View{
		limiter: bulkLimiter{term, controlBudget}, Entries: map[shard.VolumeID]*Entry{},
		Environment: planner.Environment{Map: &cluster.Map{}},
	}
}

// GetEnvironment returns the present environment of all volumes under clusterMap.
func (index *Index) GetEnvironment(clusterMap *cluster.Map) planner.Environment {
	return planner.Environment{
		Map: clusterMap, Now: index.leader.GetClock().GetTime(),
		WriteFailures:    index.WriteFailures.listExcludedNodes(clusterMap),
		MoveDestinations: index.Moves.listDestinations(), MovingEpoch: index.Moves.GetMovingEpoch(),
	}
}

// GetVolumeEnvironment returns the present environment of one volume.
func (index *Index) GetVolumeEnvironment(id shard.VolumeID) planner.Environment {
	environment := index.GetEnvironment(index.cluster.GetMap())
	environment.FailedActions = index.Backoffs.GetFailure(id).ListYieldingActions()
	return environment
}

// RequestPass asks the scheduler for a pass.
func (index *Index) RequestPass() {
	select {
	case index.passRequests <- struct{}{}:
	default:
	}
}

// GetPassRequests returns the channel on which the scheduler receives RequestPass.
func (index *Index) GetPassRequests() <-chan struct{} { return index.passRequests }

// NoteChanges is MarkChanged for a commit that may have made a step of the volumes due.
func (index *Index) NoteChanges(ids ...shard.VolumeID) {
	if len(ids) > 0 {
		index.MarkChanged(ids...)
		index.RequestPass()
	}
}

// NoteDamage is NoteChanges for a commit that may have recorded damage. It outdates the published summary.
func (index *Index) NoteDamage(id shard.VolumeID) {
	index.MarkChanged(id)
	index.publisher.recordDamage()
	index.RequestPass()
}

// RecordProgress discards the failure of a volume once an action that had failed has advanced.
func (index *Index) RecordProgress(id shard.VolumeID, action planner.Action) {
	if index.Backoffs.discardFailure(id, action) {
		index.MarkChanged(id)
	}
}

// RunPass refreshes the index without messages to a quorum, publishes its summary, and calls use.
func (index *Index) RunPass(use func(*View)) error {
	basis := index.publisher.getBasis(index.cluster.GetMap())
	return index.pollView(nil, func(view *View) {
		index.publisher.publishSummary(view, basis)
		use(view)
	})
}

// VisitEntries calls visit for copies of entries, as a plan of the budget, and so holds back no pass. It stops early and
// fails if ctx or the term ends.
func (index *Index) VisitEntries(ctx context.Context, entries []*Entry, visit func(*Entry)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(index.limiter.term, cancel)()
	return index.limiter.budget.RunPlan(ctx, len(entries), func(position int) { visit(entries[position]) })
}

// MarkScheduled records that the entries hold all remaining work of the collection epoch.
func (view *View) MarkScheduled(epoch uint64) { view.scheduledEpoch = epoch }

// GetCollectionBacklog returns the volumes that the collection epoch awaits, or with 0 those that any collection would.
func (view *View) GetCollectionBacklog(epoch uint64) (backlog reporting.Backlog) {
	for _, entry := range view.Entries {
		if epoch == 0 || entry.reclaimedEpoch < epoch {
			backlog.AddBacklog(entry.summary.collection)
		}
	}
	return backlog
}

// GetFaultTolerance returns planner.GetFaultTolerance as of the last decision.
func (entry *Entry) GetFaultTolerance() int { return entry.layout.faultTolerance }

// AwaitsConversion reports whether the volume is in Summary.Conversion.
func (entry *Entry) AwaitsConversion() bool { return entry.summary.conversion.VolumeCount > 0 }

// AwaitsRepair reports whether the volume is in Summary.Repair.
func (entry *Entry) AwaitsRepair() bool { return entry.summary.repair.VolumeCount > 0 }

// AwaitsScrub reports whether the volume is in Summary.Scrub.
func (entry *Entry) AwaitsScrub() bool { return entry.summary.scrub.VolumeCount > 0 }

// MarkChanged must follow every commit that changes a sealed volume's state.
func (index *Index) MarkChanged(ids ...shard.VolumeID) {
	index.changedMutex.Lock()
	defer index.changedMutex.Unlock()
	for _, id := range ids {
		index.changed[id] = true
	}
}

func (index *Index) takeChanged() []shard.VolumeID {
	index.changedMutex.Lock()
	defer index.changedMutex.Unlock()
	defer clear(index.changed)
	return slices.Collect(maps.Keys(index.changed))
}

// loadStates reads the volumes of ids, the open ones and the new ones.
func (view *View) loadStates(reader tablet.Reader, ids []shard.VolumeID) (err error) {
	for id, entry := range view.Entries {
		if !entry.State.IsSealed {
			ids = append(ids, id)
		}
	}
	var states []volumemeta.VolumeState
	listNewStates := func() { states, err = volumemeta.ListVolumeStates(reader, view.nextID) }
	if view.Environment.Map.Version == 0 {
		view.limiter.runBulkWork(listNewStates)
	} else {
		listNewStates()
	}
	if err != nil {
		return err
	}
	for _, id := range ids {
		if state, err := volumemeta.ReadVolumeState(reader, id); err == nil {
			states = append(states, state)
		} else if errors.Is(err, errkind.NotFound) {
			delete(view.Entries, id)
		} else {
			return err
		}
	}
	for _, state := range states {
		entry := &Entry{State: state, reclaimedEpoch: view.scheduledEpoch}
		if previous := view.Entries[state.ID]; previous != nil {
			previous.updateReclaimedEpoch(view.scheduledEpoch)
			entry.HasTriedRepair, entry.reclaimedEpoch = previous.HasTriedRepair, previous.reclaimedEpoch
		}
		view.Entries[state.ID] = entry
		view.nextID = max(view.nextID, state.ID.ClearPackedFlag()+1)
	}
	return nil
}

// listChangedNodes ignores free space, which only waiting volumes depend on.
func listChangedNodes(previous, current *cluster.Map) map[topology.NodeID]bool {
	changed := map[topology.NodeID]bool{}
	if previous.HasSameMembership(current) {
		return changed
	}
	for id, node := range current.Nodes {
		old := previous.Nodes[id]
		if old.State != node.State || old.Epoch != node.Epoch || old.GetRack() != node.GetRack() ||
			old.Rack != node.Rack || old.Cohort != node.Cohort || old.Intent != node.Intent ||
			old.GetPlacementNode().Host != node.GetPlacementNode().Host {
			changed[id] = true
		}
	}
	return changed
}

// newConfigFilter returns whether the change from previous to the configuration of current can affect an entry. A wave,
// a pause, the window or a collection cannot affect a sealed volume that awaits nothing, unless the policy of one of
// its cohorts changes.
func newConfigFilter(previous cluster.Config, current *cluster.Map) func(*Entry) bool {
	remainder := previous
	remainder.Wave, remainder.Policies, remainder.Pause = current.Wave, current.Policies, current.Pause
	remainder.CollectionEpoch, remainder.PackingEpoch = current.CollectionEpoch, current.PackingEpoch
	remainder.CollectionRequestedAt, remainder.IsWindowClosed = current.CollectionRequestedAt, current.IsWindowClosed
	isEqual := reflect.DeepEqual(previous, current.Config)
	if isEqual || !reflect.DeepEqual(remainder, current.Config) {
		return func(*Entry) bool { return !isEqual }
	}
	changedCohorts := map[string]bool{}
	// Every cohort that a wave has selected has a policy.
	for cohort := range current.Policies {
		if previous.GetPolicy(cohort) != current.GetPolicy(cohort) ||
			previous.Wave.Targets[cohort] != current.Wave.Targets[cohort] {
			changedCohorts[cohort] = true
		}
	}
	isInChangedCohort := func(entry volumemeta.Shard) bool { return changedCohorts[current.Nodes[entry.Node].Cohort] }
	return func(entry *Entry) bool {
		isSettled := entry.State.IsSealed && entry.Step.IsIdle() && entry.summary.conversion.VolumeCount == 0
		return !isSettled || len(changedCohorts) > 0 && entry.State.ContainsShard(isInChangedCohort)
	}
}

// UpdateDecisions decides again the volumes whose step may differ in environment.
func (view *View) UpdateDecisions(environment planner.Environment, failures map[shard.VolumeID]*StepFailure) {
	previous := view.Environment
	view.Environment = environment
	changedNodes := listChangedNodes(previous.Map, environment.Map)
	isAffectedByConfig := newConfigFilter(previous.Map.Config, environment.Map)
	hasCapacityChanged := !previous.Map.HasSameNodes(environment.Map) ||
		!maps.Equal(previous.WriteFailures, environment.WriteFailures)
	hasFitChanged := !previous.Map.HasSameFittedProfiles(environment.Map)
	maxAge := min(maxDecisionAge, environment.Map.Settings.ScrubInterval/100)
	isOnChangedNode := func(entry volumemeta.Shard) bool { return changedNodes[entry.Node] }
	// Free space decides on a relocation only if the cluster has enough racks.
	hasEnoughRacks := map[erasure.Profile]bool{}
	mayRelocate := func(profile erasure.Profile) bool {
		if _, isKnown := hasEnoughRacks[profile]; !isKnown {
			hasEnoughRacks[profile] = environment.Map.CanPlaceProfile(profile)
		}
		return hasEnoughRacks[profile]
	}
	var staleEntries []*Entry
	for _, entry := range view.Entries {
		if len(changedNodes) > 0 && entry.State.ContainsShard(isOnChangedNode) {
			entry.HasTriedRepair, entry.layout = false, nil
		}
		if entry.layout == nil || hasFitChanged || isAffectedByConfig(entry) ||
			environment.Now.Sub(entry.decidedAt) > maxAge ||
			hasCapacityChanged && entry.Step.Err != nil ||
			!entry.layout.isRackTolerant && (len(changedNodes) > 0 ||
				hasCapacityChanged && mayRelocate(entry.State.Profile)) {
			entry.updateReclaimedEpoch(view.scheduledEpoch)
			staleEntries = append(staleEntries, entry)
		}
	}
	view.limiter.runBulkVisit(staleEntries, func(entry *Entry) {
		entry.decideStep(environment, failures[entry.State.ID])
	})
}

// decideStep makes failure, if not nil, the error of a step that is not a Wait.
func (entry *Entry) decideStep(environment planner.Environment, failure *StepFailure) {
	decide := planner.Classify
	if entry.HasTriedRepair {
		decide = planner.Decide
	}
	environment.FailedActions = failure.ListYieldingActions()
	step := decide(entry.State, environment)
	if failure != nil && step.Action != planner.Wait {
		step.Err, step.IsBlocked = failure.Cause, failure.blocksAction(step.Action, environment.Map)
	}
	// A conversion whose lease is refused aborts, and so holds back as little as one that cannot begin.
	isRefused := step.Class == qos.ClassConversion && failure != nil && errors.Is(failure.Cause, errkind.NoSpace)
	mayConvert := step.IsBlocked && entry.State.IsSealed &&
		environment.Map.GetTargetProfile(&entry.State.Volume) != entry.State.Profile
	if mayConvert && (isRefused || step.Action == planner.Wait && entry.State.Operation == nil) {
		step.WithoutConversion = planner.DecideWithoutConversion(entry.State, environment)
	}
	step.Next, step.Shards = nil, nil
	if entry.layout == nil {
		entry.layout = summarizeLayout(environment.Map, entry.State)
	}
	entry.decidedAt = environment.Now
	entry.Step = step
	entry.summary = summarizeVolume(environment.Map, entry.State, entry.layout, step)
}

// UseView refreshes the index from one linearizable snapshot, in which read also runs if it is not nil, and then
// calls use.
func (index *Index) UseView(ctx context.Context, read func(tablet.Reader) error, use func(*View)) error {
	if err := index.leader.ConfirmRead(ctx); err != nil {
		return err
	}
	return index.pollView(read, use)
}

// pollView is UseView without messages to a quorum, so a former leader may find stale states.
func (index *Index) pollView(read func(tablet.Reader) error, use func(*View)) error {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	changed := index.takeChanged()
	_, err := tablet.ViewUnconfirmed(index.leader, func(reader tablet.Reader) (_ metadata.Empty, err error) {
		if err = index.view.loadStates(reader, changed); err == nil && read != nil {
			err = read(reader)
		}
		return metadata.Empty{}, err
	})
	if err != nil {
		index.MarkChanged(changed...)
		return err
	}
	index.view.UpdateDecisions(index.GetEnvironment(index.cluster.GetMap()), index.Backoffs.listFailures())
	if index.limiter.term.Err() == nil {
		use(index.view)
	}
	return index.limiter.term.Err()
}

// VisitVolumes calls visit for each volume, under a map of at least mapVersion. visit may keep a copy of the entry.
func (index *Index) VisitVolumes(
	ctx context.Context, mapVersion uint64, visit func(*Entry, planner.Environment),
) error {
	if _, err := index.cluster.SyncMapToVersion(ctx, mapVersion); err != nil {
		return err
	}
	if err := allocator.WaitForAllocations(ctx, index.leader); err != nil {
		return err
	}
	return index.UseView(ctx, nil, func(view *View) {
		for _, entry := range view.Entries {
			visit(entry, view.Environment)
		}
	})
}

// ExplainWait adds to a move that cannot begin the reason why the volume's other work stands still, if it does.
func (entry *Entry) ExplainWait(move planner.Step) planner.Step {
	if move.Action == planner.Wait && !move.IsBlocked && move.Err != nil && entry.Step.Err != nil {
		// The move may wait for the same reason, which is then not repeated.
		if move.Err.Error() != entry.Step.Err.Error() {
			move.Err, move.IsBlocked = fmt.Errorf("%w: %w", move.Err, entry.Step.Err), entry.Step.IsBlocked
		}
	}
	return move
}

// IsRepairDue is true for a repair that has not failed. Moves stand still while their tablet has one.
func (entry *Entry) IsRepairDue() bool {
	return entry.Step.Class == qos.ClassRepair && !entry.Step.IsMove && entry.Step.Err == nil
}
