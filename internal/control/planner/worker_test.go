package planner_test

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

const (
	batchRowCount = 2
	// maxStepCount bounds the steps of a volume in an environment that does not change. More is a livelock.
	maxStepCount = 200
)

type workerPhase int

const (
	phaseIO workerPhase = iota
	phaseSwap
	phaseDelete
	phaseDone
)

// worker runs one step as the controller's stepRunner does, in phases between which anything may happen.
type worker struct {
	*model
	phase       workerPhase
	state       volumemeta.VolumeState
	environment planner.Environment
	step        planner.Step
	// listedRows and listedFreedRows are the live and freed rows when the step was decided.
	listedRows, listedFreedRows rowSet
	// failurePercent is the probability that a call to a node that is up fails.
	failurePercent int
	ioTime         time.Time
	scrubbedRows   rowSet
	next           *volumemeta.Volume
}

func (m *model) getEnvironment() planner.Environment {
	return planner.Environment{Map: m.cachedMap, Now: m.now, WriteFailures: maps.Clone(m.writeFailures)}
}

func (m *model) decideStep() planner.Step {
	return planner.Decide(m.readVolumeState(), m.getEnvironment())
}

func (m *model) startWorker() *worker {
	return &worker{
		model: m, state: m.readVolumeState(), environment: m.getEnvironment(), step: m.decideStep(),
		listedRows: m.liveRows, listedFreedRows: m.freedRows,
	}
}

// runPhase runs the next phase, and then the checker.
func (w *worker) runPhase() {
	w.now = w.now.Add(time.Second)
	switch w.phase++; w.phase - 1 {
	case phaseIO:
		if w.ioTime, w.next = w.now, w.performIO(); w.next == nil && w.step.Action != planner.Delete {
			w.phase = phaseDone
		}
	case phaseSwap:
		w.swapRecord()
	case phaseDelete:
		for _, entry := range planner.ListDroppedShards(&w.state.Volume, w.next) {
			if w.isReached(entry) {
				delete(w.getNode(entry.Node).files, entry.Number)
			}
		}
	}
	w.checkRows()
}

func (w *worker) runRemainingPhases() {
	for w.phase != phaseDone {
		w.runPhase()
	}
}

// runUntil runs steps up to, and not including, the first whose action is expected. It returns that step.
func (m *model) runUntil(expected planner.Action) planner.Step {
	m.t.Helper()
	for range maxStepCount {
		w := m.startWorker()
		if w.step.Action == expected || m.isDeleted {
			return w.step
		}
		require.NotEqual(m.t, planner.Wait, w.step.Action, "expected %s, but the volume waits: %v", expected,
			w.step.Err)
		w.runRemainingPhases()
	}
	m.t.Fatalf("livelock: no %s within %d steps; the next is %s", expected, maxStepCount, m.decideStep().Action)
	return planner.Step{}
}

// runThrough runs steps up to and including the first whose action is expected.
func (m *model) runThrough(expected planner.Action) {
	m.t.Helper()
	m.runUntil(expected)
	m.startWorker().runRemainingPhases()
}

func (w *worker) swapRecord() {
	if w.isDeleted || w.record.Version != w.state.Version {
		w.eventCounts["fenced "+w.step.Action.String()]++
		w.phase = phaseDone
		return
	}
	require.NoError(w.t, planner.CheckRelease(w.environment.Map, &w.record.Volume, w.next))
	w.eventCounts[w.step.Action.String()]++
	if w.step.IsMove {
		w.eventCounts["move "+w.step.Action.String()]++
	}
	if w.step.Action == planner.Punch {
		w.freedRows &^= w.listedFreedRows
	}
	if w.isDeleted = w.next == nil; !w.isDeleted {
		w.record = volumemeta.VersionedVolume{Volume: *w.next, Version: w.record.Version + 1}
		w.checkScrubCoverage()
		w.checkRetirement()
	}
}

func (w *worker) isReached(entry volumemeta.Shard) bool {
	return w.getNode(entry.Node).isUp && w.random.IntN(100) >= w.failurePercent
}

func (w *worker) performIO() *volumemeta.Volume {
	volume := &w.state.Volume
	switch w.step.Action {
	case planner.Build:
		return w.buildBatch()
	case planner.Audit:
		return planner.ApplyAudit(volume, w.environment, w.auditShards())
	case planner.Retire:
		findings := w.auditShards()
		w.sampleShards(findings)
		if planner.Decide(w.state, w.getEnvironment()).Action != planner.Retire {
			return nil
		}
		return planner.ApplyRetire(volume, w.environment, findings)
	case planner.RetireLeaving:
		findings := w.auditShards()
		w.sampleShards(findings)
		return planner.ApplyRetireLeaving(w.state, w.environment, findings)
	case planner.Punch:
		return planner.ApplyPunch(volume, w.callShards(0, w.listedFreedRows, shardFile.getValidRows))
	case planner.Trim:
		return planner.ApplyTrim(volume, w.environment,
			w.callShards(0, ^(w.listedRows|w.listedFreedRows), shardFile.getValidRows))
	case planner.Scrub:
		rows, batch := w.listBatch(planner.GetScrubProgress(volume, w.environment).NextBlock)
		w.scrubbedRows = rows
		findings := w.callShards(rows, 0, shardFile.getValidRows)
		w.scrubTargets(rows, findings)
		return planner.ApplyScrub(volume, w.environment, findings, batch)
	default:
		return w.step.Next
	}
}

// scrubTargets adds the damage of the shards outside the current layout to findings.
func (w *worker) scrubTargets(rows rowSet, findings planner.Findings) {
	for _, target := range planner.ListScrubTargets(w.state, w.environment) {
		node := w.getNode(target.Node)
		for row := range (w.selectStoredRows(target.Role,
			rows) &^ node.files[target.Number].getValidRows()).iterateRows() {
			if node.isUp && len(target.Spans.IntersectRanges(shard.NewRanges(int64(row), 1))) > 0 {
				findings[target.Number] = planner.FoundIncomplete
			}
		}
	}
}

func (w *worker) auditShards() planner.Findings {
	return w.callShards(w.listedRows, ^(w.listedRows | w.listedFreedRows), func(file shardFile) rowSet {
		return file.rows
	})
}

// callShards punches punchedRows in each of the step's shards, and checks that it holds expectedRows.
func (w *worker) callShards(expectedRows, punchedRows rowSet, getHeldRows func(shardFile) rowSet) planner.Findings {
	findings := planner.Findings{}
	for _, entry := range w.step.Shards {
		if !w.isReached(entry) {
			continue
		}
		files := w.getNode(entry.Node).files
		file, exists := files[entry.Number]
		if exists {
			files[entry.Number] = shardFile{file.rows &^ punchedRows, file.corruptRows &^ punchedRows}
		}
		if findings[entry.Number] = planner.Confirmed; w.selectStoredRows(entry.Role,
			expectedRows)&^getHeldRows(file) != 0 {
			findings[entry.Number] = planner.FoundIncomplete
		}
	}
	return findings
}

func (w *worker) listBatch(startBlock int64) (rows rowSet, batch volumemeta.RowBatch) {
	remaining := w.listedRows >> startBlock << startBlock
	for row := range remaining.iterateRows() {
		if bits.OnesCount64(uint64(rows)) < batchRowCount {
			rows, batch.EndBlock = rows|1<<row, int64(row+1)
		}
	}
	batch.IsLast = rows == remaining
	return rows, batch
}

// buildBatch writes the chunks that the planner can derive from the sources. Some of its writes may fail.
func (w *worker) buildBatch() *volumemeta.Volume {
	volume, findings, isBuilt := &w.state.Volume, planner.Findings{}, true
	rows, batch := w.listBatch(volume.Operation.NextBlock)
	for row := range rows.iterateRows() {
		request := erasure.Request{UsedSlots: w.usedSlots[row]}
		for _, source := range w.environment.Map.LocateSources(volume) {
			node, number := w.getNode(source.Peer.ID), source.Shard.Number
			switch {
			case !node.isUp || !source.Shard.Role.IsStored(request.UsedSlots):
			case node.files[number].getValidRows()&(1<<row) != 0:
				request.Sources = append(request.Sources, erasure.Shard{Role: source.Shard.Role, Node: uint64(node.ID)})
			case w.random.IntN(2) == 0: // A plan reads only some of the sources.
				findings[number] = planner.FoundIncomplete
			}
		}
		for _, entry := range w.step.Shards {
			request.Targets = append(request.Targets, erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)})
		}
		_, err := erasure.NewPlan(request)
		for _, entry := range w.step.Shards {
			isWritten := err == nil && w.isReached(entry) && w.writeChunks(entry, 1<<row)
			isBuilt = isBuilt && isWritten
		}
	}
	span := shard.Range{Start: volume.Operation.NextBlock, Count: batch.EndBlock - volume.Operation.NextBlock}
	if !isBuilt {
		return planner.ApplyBuild(volume, findings, volumemeta.BuildProgress{})
	}
	return planner.ApplyBuild(volume, findings,
		volumemeta.BuildProgress{Spans: shard.Ranges{}.AppendRange(span), IsComplete: batch.IsLast})
}

// sweepNodes deletes the files that the record has issued and dropped.
func (m *model) sweepNodes() {
	listed := m.record.ListAllShards()
	for _, node := range m.nodes {
		maps.DeleteFunc(node.files, func(number uint32, _ shardFile) bool {
			return node.isUp && (m.isDeleted || !slices.ContainsFunc(listed, func(entry volumemeta.Shard) bool {
				return entry.Number == number
			}))
		})
	}
}
