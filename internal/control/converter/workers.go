package converter

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/control/volumeindex"
	"restripe/internal/control/workload"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// workerTable holds the running workers of one tablet, and decides which volumes get one. It performs no I/O.
type workerTable struct {
	shares   *workload.Shares
	backoffs *volumeindex.BackoffTable

	mutex   sync.Mutex
	running map[shard.VolumeID]*worker
	// stoppedBuilds holds the volumes with an unfinished build whose jobs this leader has stopped, and has submitted
	// none since.
	stoppedBuilds map[shard.VolumeID]bool
	// deferredPunches holds the volumes whose worker has ended since the latest pass, with a punch as its last step.
	deferredPunches map[shard.VolumeID]bool
	// vacancies holds the pools that the latest pass has left full, with volumes waiting.
	vacancies map[workerPool]*poolVacancies
}

// A pass visits every volume of the tablet. In a backlog it therefore follows only the end of one worker per
// volumesPerVacancy volumes, or of one in maxVacancyFraction of a pool. See journal/wave-of-millions.md.
const (
	volumesPerVacancy  = 256
	maxVacancyFraction = 4
)

// poolVacancies counts the workers that have ended since the latest pass. The first maxCount of them request none.
type poolVacancies struct{ count, maxCount int }

func newWorkerTable(shares *workload.Shares, backoffs *volumeindex.BackoffTable) *workerTable {
	return &workerTable{
		shares: shares, backoffs: backoffs,
		running: map[shard.VolumeID]*worker{}, stoppedBuilds: map[shard.VolumeID]bool{},
		deferredPunches: map[shard.VolumeID]bool{},
	}
}

// beginStep records the step that a worker is about to run, which cancel interrupts. followsBegin is that of
// stepRunner.
func (workers *workerTable) beginStep(
	running *worker, state volumemeta.VolumeState, step planner.Step, decidedIn *cluster.Map, cancel context.CancelFunc,
) (followsBegin bool) {
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	followsBegin = running.step.Action == planner.Begin && running.state.ShardCount < state.ShardCount
	running.cancelStep, running.state, running.step, running.decidedIn = cancel, state, step, decidedIn
	running.checkedIn = decidedIn
	return followsBegin
}

// removeWorker reports whether a pass is due. Otherwise one follows within volumeindex.MaxPassInterval.
func (workers *workerTable) removeWorker(id shard.VolumeID) (isPassDue bool) {
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	ended := workers.running[id]
	if ended.defersPunch && ended.step.Action == planner.Punch {
		workers.deferredPunches[id] = true
	}
	vacancies := workers.vacancies[ended.workerPool]
	delete(workers.running, id)
	if vacancies == nil {
		return true
	}
	vacancies.count++
	return vacancies.count > vacancies.maxCount
}

// cancelSteps interrupts the running steps of the volumes that have a shard for which isSelected holds.
func (workers *workerTable) cancelSteps(isSelected func(volumemeta.Shard) bool) {
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	for _, running := range workers.running {
		if running.cancelStep != nil && running.state.ContainsShard(isSelected) {
			running.cancelStep()
		}
	}
}

func (workers *workerTable) hasWorkers() bool {
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	return len(workers.running) > 0
}

func (workers *workerTable) recordStoppedBuild(id shard.VolumeID) {
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	workers.stoppedBuilds[id] = true
}

// workerPool is a set of workers with one limit. Steps that can hold a worker for long have pools of their own, so that
// the seals, audits and retirements of a repair never wait for them.
type workerPool struct {
	class            qos.Class
	isPunch, isPaced bool
}

// selectPool returns the zero pool for a short step, which any worker may run.
func selectPool(step planner.Step, clusterMap *cluster.Map) workerPool {
	return workerPool{class: step.Class, isPunch: step.Action == planner.Punch, isPaced: isPaced(step, clusterMap)}
}

// worker runs the steps of one volume, one at a time.
type worker struct {
	workerPool
	startedAt time.Time
	// requiredTurn precedes the next decision. It belongs to the worker's goroutine.
	requiredTurn turnSize
	// defersPunch means that the volume's latest step has punched all its freed rows; see deferPunch. It belongs to the
	// worker's goroutine too.
	defersPunch bool
	// isSalvaging means that the worker began to repair a volume that may have undecodable blocks. Finding those takes
	// long.
	isSalvaging bool
	// cancelStep, if not nil, interrupts the step that is running, which was decided for state in decidedIn.
	cancelStep context.CancelFunc
	state      volumemeta.VolumeState
	step       planner.Step
	decidedIn  *cluster.Map
	// checkedIn is the latest map for which interruptStaleSteps has examined the step.
	checkedIn *cluster.Map
}

// acceptsPool reports whether the worker may run a step of pool.
func (running *worker) acceptsPool(pool workerPool) bool {
	return pool == running.workerPool || pool == workerPool{}
}

// selectState returns the state from which the worker decides its next step.
func (running *worker) selectState(state volumemeta.VolumeState, environment planner.Environment) volumemeta.VolumeState {
	if running.defersPunch {
		return deferPunch(state, environment)
	}
	return state
}

// interruptStaleSteps cancels the steps that may be waiting for a node that has gone down. A build follows the map
// itself once it has its leases, and is cancelled only if its operation ends. It also cancels the paced steps that are
// no longer due, which would each wait for a turn to find that out.
func (workers *workerTable) interruptStaleSteps(environment planner.Environment) {
	clusterMap := environment.Map
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	for _, running := range workers.running {
		if running.cancelStep == nil || running.checkedIn == clusterMap {
			continue
		}
		running.checkedIn = clusterMap
		hasPacer := isPaced(running.step, running.decidedIn) || beginsCappedBuild(running.step, running.decidedIn)
		if hasPacer && planner.Decide(running.state, environment).Action != running.step.Action {
			running.cancelStep()
			continue
		}
		hasNodeFailed := slices.ContainsFunc(running.state.ListAllShards(), func(entry volumemeta.Shard) bool {
			return running.decidedIn.Nodes[entry.Node].GetShardState() == cluster.NodeUp &&
				clusterMap.Nodes[entry.Node].GetShardState() != cluster.NodeUp
		})
		if hasNodeFailed && (running.step.Action != planner.Build ||
			planner.Decide(running.state, environment).Action == planner.Abort) {
			running.cancelStep()
		}
	}
}

// deferPunch hides the freed rows of state, as if they had been freed just after it was read, if the volume then has
// another step. A punch outranks most steps, so rows that are freed faster than turns arrive would otherwise starve those.
// It applies to one step after each punch, and only if the next pass has a worker for that, so no punch starves either.
func deferPunch(state volumemeta.VolumeState, environment planner.Environment) volumemeta.VolumeState {
	if !state.HasFreedRows {
		return state
	}
	state.HasFreedRows = false
	step := planner.Decide(state, environment)
	state.HasFreedRows = step.Action == planner.Wait || step.IsPeriodic
	return state
}

// decideWorkerStep is planner.Decide for a volume that has a worker.
func (workers *workerTable) decideWorkerStep(
	state volumemeta.VolumeState, environment planner.Environment,
) planner.Step {
	step := planner.Decide(state, environment)
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	running := workers.running[state.ID]
	if running != nil && running.class == qos.ClassScrub ||
		canStartScrub(workers.countPoolWorkersLocked(), environment.Map) {
		return planner.PreferRequestedScrub(state, environment, step)
	}
	return step
}

func (workers *workerTable) countPoolWorkersLocked() map[workerPool]int {
	workerCounts := map[workerPool]int{}
	for _, running := range workers.running {
		workerCounts[running.workerPool]++
	}
	return workerCounts
}

func canStartScrub(workerCounts map[workerPool]int, clusterMap *cluster.Map) bool {
	return workerCounts[workerPool{class: qos.ClassRepair}] == 0 &&
		workerCounts[workerPool{class: qos.ClassScrub}] < workload.GetEqualWorkerLimit(clusterMap, qos.ClassScrub)
}

// countWorkers returns the number of volumes on which class is working, or will be after the next pass.
func (workers *workerTable) countWorkers(class qos.Class) (workerCount int) {
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	for _, running := range workers.running {
		if running.class == class {
			workerCount++
		}
	}
	for pool, vacancies := range workers.vacancies {
		if pool.class == class {
			workerCount += vacancies.count
		}
	}
	return workerCount
}

// CountConvertingVolumes returns, by cohort, the number of volumes with a conversion step in flight that a pause stops.
func (workers *workerTable) countConvertingVolumes(view *volumeindex.View, clusterMap *cluster.Map) map[string]int {
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	volumeCounts := map[string]int{}
	for id, running := range workers.running {
		entry := view.Entries[id]
		if running.class != qos.ClassConversion || entry == nil {
			continue
		}
		for _, cohort := range clusterMap.ListPausableCohorts(&entry.State.Volume) {
			volumeCounts[cohort]++
		}
	}
	return volumeCounts
}

// listRunnable returns the volumes that have a step to run, or may have jobs to stop: by class, the most endangered
// first, and then those with an operation in progress, so that started work finishes first.
func listRunnable(view *volumeindex.View) (runnable []*volumeindex.Entry) {
	for _, entry := range view.Entries {
		if entry.Step.Action != planner.Wait || hasUnfinishedBuild(&entry.State) {
			runnable = append(runnable, entry)
		}
	}
	getStartRank := func(entry *volumeindex.Entry) int {
		if entry.State.Operation == nil && entry.State.Suspended == nil {
			return 1
		}
		return 0
	}
	slices.SortFunc(runnable, func(a, b *volumeindex.Entry) int {
		return cmp.Or(cmp.Compare(a.Step.Class, b.Step.Class),
			cmp.Compare(a.GetFaultTolerance(), b.GetFaultTolerance()),
			cmp.Compare(getStartRank(a), getStartRank(b)), cmp.Compare(a.State.ID, b.State.ID))
	})
	return runnable
}

// addWorkers starts no move during a repair, and only overdue scrubs. Conversions yield to repair on the nodes instead.
func (workers *workerTable) addWorkers(view *volumeindex.View, startWorker func(shard.VolumeID, *worker)) {
	runnable, clusterMap := listRunnable(view), view.Environment.Map
	workers.recordBacklogs(runnable, clusterMap)
	workers.shares.SetDueRepairs(slices.ContainsFunc(runnable, (*volumeindex.Entry).IsRepairDue))
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	workerCounts, salvagingCount := workers.countPoolWorkersLocked(), 0
	for _, running := range workers.running {
		if running.isSalvaging {
			salvagingCount++
		}
	}
	congestions := map[workerPool]congestion{}
	for pool := range workerCounts {
		congestions[pool] = workers.findCongestionLocked(pool, clusterMap)
	}
	workers.vacancies = map[workerPool]*poolVacancies{}
	var classLimits [qos.ClassCount]int
	for class := range classLimits {
		classLimits[class] = workers.shares.GetClassLimit(clusterMap, qos.Class(class))
	}
	for _, entry := range runnable {
		step, pool := workers.selectEntryStepLocked(entry, view.Environment, workerCounts)
		if step.Action == planner.Wait {
			continue
		}
		id, class := entry.State.ID, step.Class
		canScrubWait := class == qos.ClassScrub && !planner.IsScrubOverdue(&entry.State.Volume, view.Environment)
		yieldsToRepair := canScrubWait && workerCounts[workerPool{class: qos.ClassRepair}] > 0 ||
			workers.mustYield(step)
		workerLimit := congestions[pool].extendLimit(classLimits[class], &entry.State.Volume)
		if yieldsToRepair || workers.running[id] != nil {
			continue
		}
		if workerCounts[pool] >= workerLimit {
			// The volume of any worker may be awaiting its repair.
			if workers.vacancies[pool] == nil && !workers.shares.HasDueRepairs() {
				workers.vacancies[pool] = &poolVacancies{
					maxCount: min(len(view.Entries)/volumesPerVacancy, workerLimit/maxVacancyFraction),
				}
			}
			continue
		}
		if !workers.backoffs.IsDue(id, clusterMap, class) {
			continue
		}
		started := &worker{
			workerPool: pool, startedAt: time.Now(), requiredTurn: getTurnSize(step.Action),
			defersPunch: workers.deferredPunches[id],
		}
		started.isSalvaging = pool == workerPool{class: qos.ClassRepair} &&
			(entry.GetFaultTolerance() < 0 || step.Action == planner.Decode)
		if started.isSalvaging {
			// Half of the workers remain for the volumes that a repair is certain to save.
			salvagingCount++
			if salvagingCount > classLimits[class]/2 {
				continue
			}
		}
		workers.running[id], entry.HasTriedRepair = started, entry.HasTriedRepair || class == qos.ClassRepair
		workerCounts[pool]++
		startWorker(id, started)
	}
	clear(workers.deferredPunches)
}

// selectEntryStepLocked returns the first step of a worker for entry, and its pool.
func (workers *workerTable) selectEntryStepLocked(
	entry *volumeindex.Entry, environment planner.Environment, workerCounts map[workerPool]int,
) (planner.Step, workerPool) {
	state, step := &entry.State, entry.Step
	defersPunch := step.Action == planner.Punch && workers.deferredPunches[state.ID]
	prefersScrub := entry.AwaitsScrub() && canStartScrub(workerCounts, environment.Map)
	if defersPunch || prefersScrub {
		environment.FailedActions = workers.backoffs.GetFailure(state.ID).ListYieldingActions()
	}
	if defersPunch {
		state = new(deferPunch(*state, environment))
		step = planner.Decide(*state, environment)
	}
	if prefersScrub {
		step = planner.PreferRequestedScrub(*state, environment, step)
	}
	return workers.selectStepLocked(state, step, environment.Map)
}

func (workers *workerTable) recordBacklogs(runnable []*volumeindex.Entry, clusterMap *cluster.Map) {
	var counts workload.Backlogs
	for _, entry := range runnable {
		if entry.Step.Action != planner.Wait {
			counts[entry.Step.Class]++
		}
	}
	for kind := range workload.MoveWork {
		workers.shares.SetBacklog(clusterMap, kind, counts[kind])
	}
}

func (workers *workerTable) mustYield(step planner.Step) bool {
	return step.IsMove && workers.shares.HasDueRepairs()
}

// mayHaveJobsLocked is true unless this leader knows that no job of the volume is running.
func (workers *workerTable) mayHaveJobsLocked(state *volumemeta.VolumeState) bool {
	return hasUnfinishedBuild(state) && !workers.stoppedBuilds[state.ID]
}

// selectStepLocked returns step, or the collection that has to precede it, and its pool. A collection waits for no
// build's worker.
func (workers *workerTable) selectStepLocked(
	state *volumemeta.VolumeState, step planner.Step, clusterMap *cluster.Map,
) (planner.Step, workerPool) {
	if workers.mayHaveJobsLocked(state) && requiresStoppedJobs(state, step) {
		class := state.Operation.Class
		return planner.Step{Action: planner.Build, Class: class}, workerPool{class: class, isPunch: true}
	}
	return step, selectPool(step, clusterMap)
}

// decideStep returns the next step of a worker, its pool, and whether jobs may be running meanwhile.
func (workers *workerTable) decideStep(
	state *volumemeta.VolumeState, environment planner.Environment,
) (step planner.Step, pool workerPool, mayHaveJobs bool) {
	step = workers.decideWorkerStep(*state, environment)
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	step, pool = workers.selectStepLocked(state, step, environment.Map)
	mayHaveJobs = workers.mayHaveJobsLocked(state)
	if !hasUnfinishedBuild(state) || step.Action == planner.Build || step.Action == planner.Delete {
		delete(workers.stoppedBuilds, state.ID)
	}
	return step, pool, mayHaveJobs
}

const (
	// minCongestedAge is the age from which a worker may be waiting for a slow node.
	minCongestedAge = 5 * time.Second
	// maxOverflowFactor bounds the workers of a pool, in multiples of GetEqualWorkerLimit.
	maxOverflowFactor = 4
)

// congestion describes the workers of one pool that a slow node may be holding. Workers on such a node outlast the
// others, so they accumulate until they fill the pool. They therefore count only against the volumes that share their
// nodes.
type congestion struct {
	// nodes holds the nodes that are up, and whose workers of minCongestedAge take more than half of the pool.
	nodes map[topology.NodeID]bool
	// workerCount is the number of the pool's workers whose volume uses one of nodes.
	workerCount int
}

// findCongestionLocked ignores scrubs, whose limit bounds their load.
func (workers *workerTable) findCongestionLocked(pool workerPool, clusterMap *cluster.Map) congestion {
	found, workerCounts := congestion{nodes: map[topology.NodeID]bool{}}, map[topology.NodeID]int{}
	for _, running := range workers.running {
		if running.workerPool != pool || pool.class == qos.ClassScrub ||
			time.Since(running.startedAt) < minCongestedAge {
			continue
		}
		var counted []topology.NodeID
		for _, entry := range running.state.ListAllShards() {
			if !slices.Contains(counted, entry.Node) && clusterMap.Nodes[entry.Node].GetShardState() == cluster.NodeUp {
				counted = append(counted, entry.Node)
				workerCounts[entry.Node]++
			}
		}
	}
	for node, workerCount := range workerCounts {
		if 2*workerCount > workers.shares.GetClassLimit(clusterMap, pool.class) {
			found.nodes[node] = true
		}
	}
	for _, running := range workers.running {
		if running.workerPool == pool && found.affectsVolume(&running.state.Volume) {
			found.workerCount++
		}
	}
	return found
}

func (found congestion) affectsVolume(volume *volumemeta.Volume) bool {
	return len(found.nodes) > 0 && volume.ContainsShard(func(entry volumemeta.Shard) bool {
		return found.nodes[entry.Node]
	})
}

// extendLimit returns the number of running workers below which the pool takes volume.
func (found congestion) extendLimit(workerLimit int, volume *volumemeta.Volume) int {
	if found.affectsVolume(volume) {
		return workerLimit
	}
	return min(workerLimit+found.workerCount, maxOverflowFactor*workerLimit)
}
