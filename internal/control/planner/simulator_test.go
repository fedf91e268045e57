package planner_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

const (
	defaultSeedCount = 100
	eventCount       = 250
	maxRowCount      = 10
	maxStaleWorkers  = 3
)

var (
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of simulations")
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first simulation")
)

// simulator injects random events into a model.
type simulator struct {
	*model
	profiles []erasure.Profile
	// maxFaultCount is the smallest parity count among profiles.
	maxFaultCount int
	current       *worker
	staleWorkers  []*worker
	simulationOptions
}

type simulationOptions struct {
	// hasMoves adds drains, maintenance and rebalances to the events.
	hasMoves bool
	// hasOtherCohort adds a second cohort, and drains that may move the volume there.
	hasOtherCohort bool
	// hasSilentDamage adds verified waves, and more corruption of whole shards and of single rows.
	hasSilentDamage bool
	// isAtLevel5 activates release.Level5.
	isAtLevel5 bool
}

func TestSimulation(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runSimulations(t, simulationOptions{})
}

func TestSimulationWithMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runSimulations(t, simulationOptions{hasMoves: true}, "move begin", "move build", "move commit", "rebalance",
		"drained node")
}

func TestSimulationWithMovesAtLevel5(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runSimulations(t, simulationOptions{hasMoves: true, isAtLevel5: true}, "move commit", "rebalance")
}

func TestSimulationWithCohorts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runSimulations(t, simulationOptions{hasMoves: true, hasOtherCohort: true}, "shared volume",
		"volume in the other cohort", "rebalance of a shared volume")
}

func runSimulations(t *testing.T, options simulationOptions, expectedEvents ...string) {
	expectedEvents = append([]string{
		"seal", "begin", "abort", "commit", "build", "audit", "retire", "punch", "scrub", "delete", "fenced build",
		"fenced commit",
		"fenced retire", "crash before swap", "crash before deletion", "node crash", "partition", "rollback",
		"empty disk", "corruption",
	}, expectedEvents...)
	runSeeds(t, expectedEvents, func(t *testing.T, seed uint64) map[string]int {
		s := newSimulator(t, seed)
		if options.isAtLevel5 {
			s.changeConfig(func(next *cluster.Config) { next.FormatVersion = release.Level5 })
		}
		if s.simulationOptions = options; options.hasOtherCohort {
			s.addOtherCohortNodes(pickElement(s.random, []int{5, 16, 20}), 8)
		}
		s.runEvents()
		s.recoverCluster()
		return s.eventCounts
	})
}

// runSeeds requires each of expectedEvents to occur in the event counts of some simulation.
func runSeeds(t *testing.T, expectedEvents []string, simulate func(t *testing.T, seed uint64) map[string]int) {
	var mutex sync.Mutex
	totals := map[string]int{}
	t.Run("seeds", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				eventCounts := simulate(t, seed)
				mutex.Lock()
				defer mutex.Unlock()
				for name, count := range eventCounts {
					totals[name] += count
				}
			})
		}
	})
	t.Log(totals)
	if *seedCount >= defaultSeedCount {
		for _, name := range expectedEvents {
			require.Positive(t, totals[name], "no simulation reached the event %q", name)
		}
	}
}

func newSimulator(t *testing.T, seed uint64) *simulator {
	random := rand.New(rand.NewPCG(seed, 1))
	s := &simulator{profiles: []erasure.Profile{narrowProfile, wideProfile}, maxFaultCount: 3}
	if random.IntN(2) == 0 {
		s.profiles = append(s.profiles, erasure.Profile{DataCount: 4, ParityCount: 3})
		if random.IntN(2) == 0 {
			s.profiles = append(s.profiles, erasure.Profile{DataCount: 6, ParityCount: 2},
				erasure.Profile{DataCount: 12, ParityCount: 2})
			s.maxFaultCount = 2
		}
	}
	options := modelOptions{
		basis: pickElement(random, allBases), profile: pickElement(random, s.profiles), seed: seed,
		nodeCount: pickElement(random, []int{9, 12, 15, 15, 16, 18, 22}),
		rackCount: pickElement(random, []int{1, 3, 5, 6, 8, 30}),
	}
	if options.profile.DataCount == dataSlotCount {
		options.nodeCount = max(options.nodeCount, 15)
	}
	s.model = newModel(t, options)
	return s
}

func pickElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

type weightedEvent struct {
	weight int
	run    func()
}

// repeatEvents lists each event as often as its weight says.
func repeatEvents(events []weightedEvent) (repeated []func()) {
	for _, event := range events {
		repeated = append(repeated, slices.Repeat([]func(){event.run}, event.weight)...)
	}
	return repeated
}

// listEvents takes the event that adds and frees rows.
func (s *simulator) listEvents(changeRows func()) []func() {
	weighted := repeatEvents([]weightedEvent{
		{8, s.interruptWorker},
		{8, s.resumeStaleWorker},
		{20, func() { s.probeNodes(pickElement(s.random, []cluster.NodeState{cluster.NodeDown, cluster.NodeLost})) }},
		{30, func() { s.cachedMap = s.rootMap }},
		{8, s.changePolicy},
		{8, s.injectFault},
		{10, s.recoverNode},
		{4, changeRows},
		{2, s.limitNode},
		{3, s.snapshotDisks},
		{3, s.sweepNodes},
		{1, s.growCluster},
		{3, func() { s.now = s.now.Add(time.Duration(s.random.Int64N(int64(scrubInterval)))) }},
	})
	if s.hasMoves {
		weighted = append(weighted, slices.Repeat([]func(){s.changeIntent, s.advanceRebalance}, 6)...)
	}
	if s.hasSilentDamage {
		weighted = append(weighted, slices.Repeat([]func(){s.corruptShard, s.startVerifiedWave}, 6)...)
	}
	return weighted
}

func (s *simulator) runEvents() {
	events := s.listEvents(s.changeRows)
	for range s.random.IntN(4) {
		s.writeRow(1 + s.random.IntN(dataSlotCount))
	}
	for index := 0; index < eventCount && !s.isDeleted; index++ {
		s.runEvent(events)
	}
}

// runEvent runs one of events, and then some phases of the volume's steps.
func (s *simulator) runEvent(events []func()) {
	s.now = s.now.Add(time.Second)
	pickElement(s.random, events)()
	s.checkRows()
	if slotCounts := s.countCohortSlots(); len(slotCounts) > 1 {
		s.eventCounts["shared volume"]++
	} else if slotCounts[otherCohortName] > 0 {
		s.eventCounts["volume in the other cohort"]++
	}
	for isRunnable := true; isRunnable && !s.isDeleted && s.random.IntN(4) != 0; {
		isRunnable = s.advanceWorker()
	}
}

// advanceWorker runs one phase of the current step, or decides the next. It returns false if the volume waits.
func (s *simulator) advanceWorker() bool {
	if s.current != nil && s.current.phase != phaseDone {
		s.current.runPhase()
		return true
	}
	next := s.startWorker()
	if next.step.Action == planner.Wait {
		return false
	}
	s.current, next.failurePercent = next, pickElement(s.random, []int{0, 0, 0, 10})
	return true
}

// interruptWorker crashes the controller, or pauses it while another takes over.
func (s *simulator) interruptWorker() {
	switch interrupted := s.current; {
	case interrupted == nil || interrupted.phase == phaseDone:
	case len(s.staleWorkers) < maxStaleWorkers && s.random.IntN(2) == 0:
		s.staleWorkers = append(s.staleWorkers, interrupted)
	default:
		s.eventCounts["crash before "+[]string{"I/O", "swap", "deletion"}[interrupted.phase]]++
	}
	s.current = nil
}

func (s *simulator) resumeStaleWorker() {
	if len(s.staleWorkers) > 0 {
		pickElement(s.random, s.staleWorkers).runPhase()
		s.staleWorkers = slices.DeleteFunc(s.staleWorkers, func(stale *worker) bool { return stale.phase == phaseDone })
	}
}

// changePolicy ignores refusals, which leave the configuration as it was.
func (s *simulator) changePolicy() {
	if s.random.IntN(4) == 0 {
		_ = s.setWaveState(pickElement(s.random,
			[]cluster.WaveState{cluster.WavePaused, cluster.WaveRunning, cluster.WaveCancelled}))
	} else {
		_ = s.startWave(cluster.WaveRequest{
			Profile: pickElement(s.random, s.profiles), Reencode: s.random.IntN(10) == 0,
		})
	}
}

func (s *simulator) changeIntent() {
	node := pickElement(s.random, s.nodes)
	intent := pickElement(s.random, []cluster.NodeIntent{{}, drainIntent, drainIntent, maintenanceIntent})
	if s.hasOtherCohort && intent == drainIntent && s.random.IntN(2) == 0 {
		intent = crossCohortDrainIntent
	}
	if node.intent = intent; intent == (cluster.NodeIntent{}) {
		for _, other := range s.nodes {
			other.intent = intent
		}
	}
}

// advanceRebalance begins a move beside the current worker, with which it then races.
func (s *simulator) advanceRebalance() {
	s.setRebalance(s.random.IntN(4) != 0)
	if w := s.startRebalanceWorker(); w.step.Action == planner.Begin {
		if s.eventCounts["rebalance"]++; len(s.countCohortSlots()) > 1 {
			s.eventCounts["rebalance of a shared volume"]++
		}
		w.runRemainingPhases()
	}
}

func (s *simulator) changeRows() {
	switch {
	case s.random.IntN(100) == 0:
		s.deleteRows(s.liveRows)
	case s.random.IntN(2) == 0 && len(s.usedSlots) < maxRowCount:
		s.writeRow(1 + s.random.IntN(dataSlotCount))
	case s.liveRows&(s.liveRows-1) != 0:
		s.deleteRows(1 << s.random.IntN(len(s.usedSlots)))
	}
}

// injectFault keeps the number of nodes that are down, or lack a listed chunk, within maxFaultCount.
func (s *simulator) injectFault() {
	entry := pickElement(s.random, s.record.ListAllShards())
	if !s.canInjectFault(entry) {
		return
	}
	node := s.getNode(entry.Node)
	name := pickElement(s.random, []string{
		"node crash", "node crash", "partition", "partition", "rollback", "empty disk", "corruption",
	})
	switch s.eventCounts[name]++; name {
	case "node crash":
		s.crashNode(node)
	case "partition":
		s.cutOffNode(node)
	case "rollback":
		s.restoreDisk(node, node.snapshot)
		s.restartNode(node)
	case "empty disk":
		s.replaceDisk(node)
	case "corruption":
		s.corruptChunks(entry, rowSet(s.random.Uint64()))
	}
}

// canInjectFault reports whether the node of entry may be faulty besides those that are.
func (s *simulator) canInjectFault(entry volumemeta.Shard) bool {
	faultyNodes := map[topology.NodeID]bool{entry.Node: true}
	for _, other := range s.nodes {
		if !other.isUp && !other.isReplaced {
			faultyNodes[other.ID] = true
		}
	}
	for _, other := range s.record.ListAllShards() {
		if s.getNode(other.Node).isReplaced || s.destroyedRows[other.Number]&(s.liveRows|s.uncommittedRows) != 0 {
			faultyNodes[other.Node] = true
		}
	}
	return len(faultyNodes) <= s.maxFaultCount && !s.getNode(entry.Node).isReplaced
}

// limitNode fills a disk, or makes it refuse writes.
func (s *simulator) limitNode() {
	if node := pickElement(s.random, s.nodes); s.random.IntN(2) == 0 {
		node.setFreeBytes(0)
	} else {
		s.writeFailures[node.ID] = "input/output error"
	}
}

func (s *simulator) isRecoverable(node *modelNode) bool {
	return !node.isReplaced && (!node.isUp || node.FreeBytes == 0 || s.writeFailures[node.ID] != "")
}

func (s *simulator) recoverNode() {
	candidates := slices.DeleteFunc(slices.Clone(s.nodes), func(node *modelNode) bool { return !s.isRecoverable(node) })
	if len(candidates) > 0 {
		node := pickElement(s.random, candidates)
		s.reconnectNode(node)
		node.setFreeBytes(diskBytes)
		delete(s.writeFailures, node.ID)
	}
}

func (s *simulator) snapshotDisks() {
	for _, node := range s.nodes {
		node.snapshot = maps.Clone(node.files)
	}
}

func (s *simulator) growCluster() {
	for range 1 + s.random.IntN(3) {
		s.addNode(pickElement(s.random, s.nodes).Rack)
	}
}

// recoverCluster ends the faults in two stages. With the faults that remain, the volume must come to wait,
// with a reason if it has work left. With enough nodes and racks it must reach the policy.
func (s *simulator) recoverCluster() {
	for _, stale := range s.staleWorkers {
		stale.runRemainingPhases()
	}
	s.syncMaps(pickElement(s.random, []cluster.NodeState{cluster.NodeDown, cluster.NodeLost}))
	step := s.runUntil(planner.Wait)
	if !s.isDeleted && (s.record.Profile != s.cachedMap.GetTargetProfile(&s.record.Volume) ||
		len(s.record.Retiring) > 0) {
		require.Error(s.t, step.Err, "the volume has work left and gives no reason")
	}
	for slices.ContainsFunc(s.nodes, s.isRecoverable) {
		s.recoverNode()
	}
	for _, node := range s.nodes {
		node.intent.MaintenanceExpiry = 0
	}
	if s.addNodes(16, 30); s.hasOtherCohort {
		s.addOtherCohortNodes(16, 30)
	}
	target := pickElement(s.random, s.profiles)
	s.convertTo(target)
	s.now = s.now.Add(scrubInterval + time.Second)
	s.checkConvergence(target)
	s.sweepNodes()
	for _, node := range s.nodes {
		if node.intent.IsDraining && !s.isDeleted {
			s.eventCounts["drained node"]++
			s.requireNoShardOn(node)
		}
		for number := range node.files {
			isCurrent := slices.ContainsFunc(s.record.Shards, func(entry volumemeta.Shard) bool {
				return entry.Number == number && entry.Node == node.ID
			})
			require.True(s.t, isCurrent, "node %s keeps shard %d", node.Name, number)
		}
	}
	require.True(s.t, s.isDeleted || planner.IsRackTolerant(s.cachedMap, &s.record.Volume))
}
