package planner_test

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

func TestSimulationWithSilentDamage(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runSimulations(t, simulationOptions{hasSilentDamage: true}, "failed sample", "verified retire")
}

// corruptShard damages a whole shard or one of its rows, and tells nobody.
func (s *simulator) corruptShard() {
	if entry := pickElement(s.random, s.record.Shards); s.canInjectFault(entry) {
		s.corruptChunks(entry, pickElement(s.random, []rowSet{s.liveRows, 1 << s.random.IntN(len(s.usedSlots))}))
	}
}

// startVerifiedWave ignores a refusal, which leaves the configuration as it was.
func (s *simulator) startVerifiedWave() {
	_ = s.startWave(cluster.WaveRequest{Profile: pickElement(s.random, s.profiles), Verify: s.random.IntN(2) == 0})
}

// sampleShards reads the samples of the shards that have passed their audit.
func (w *worker) sampleShards(findings planner.Findings) {
	expected := make([]shard.Ranges, len(w.step.Shards))
	for index, entry := range w.step.Shards {
		for row := range w.selectStoredRows(entry.Role, w.listedRows).iterateRows() {
			expected[index] = expected[index].AppendRange(shard.Range{Start: int64(row), Count: 1})
		}
	}
	for index, samples := range planner.SelectSamples(&w.state.Volume, expected) {
		entry := w.step.Shards[index]
		for _, row := range samples.IterateBlocks {
			if findings[entry.Number] == planner.Confirmed &&
				w.getNode(entry.Node).files[entry.Number].getValidRows()&(1<<row) == 0 {
				findings[entry.Number] = planner.FoundIncomplete
				w.eventCounts["failed sample"]++
			}
		}
	}
}

// checkScrubCoverage runs after each swap. If the swap retired the parity of a conversion, each live row must have been
// scrubbed since the last discovery of damage, and within a verified wave.
func (w *worker) checkScrubCoverage() {
	for row := range w.scrubbedRows.iterateRows() {
		w.rowScrubs[row] = volumemeta.ScrubMark{Time: w.ioTime, WaveID: w.environment.Map.Wave.ID}
	}
	isNewlyDamaged := func(entry volumemeta.Shard) bool {
		return entry.Damage != volumemeta.Intact && w.state.ContainsShard(func(earlier volumemeta.Shard) bool {
			return earlier.Number == entry.Number && earlier.Damage == volumemeta.Intact
		})
	}
	if w.step.Action != planner.Scrub && w.record.ContainsShard(isNewlyDamaged) {
		w.discoveryTime = w.now
	}
	if w.step.Action != planner.Retire || w.state.RetiringProfile == nil || len(w.record.Retiring) > 0 {
		return
	}
	if w.getVerificationWaveID() > 0 {
		w.eventCounts["verified retire"]++
	}
	for row := range w.liveRows.iterateRows() {
		require.False(w.t, w.rowScrubs[row].Time.Before(w.discoveryTime),
			"unsafe retirement: row %d has had no scrub since damage was found", row)
		require.GreaterOrEqual(w.t, w.rowScrubs[row].WaveID, w.getVerificationWaveID(),
			"unsafe retirement: row %d has had no scrub in the wave", row)
	}
}

func (w *worker) getVerificationWaveID() uint64 {
	return w.environment.Map.Policies[cohortName].VerificationWaveID
}

// mustFindCorruption states what the retirement of a conversion guarantees. It finds corruption of a shard's first live
// row, and all that precedes either the discovery of other damage or a verified wave.
func (w *worker) mustFindCorruption(entry volumemeta.Shard) bool {
	if w.state.RetiringProfile == nil {
		return false
	}
	firstRow := bits.TrailingZeros64(uint64(w.selectStoredRows(entry.Role, w.listedRows)))
	return w.getNode(entry.Node).files[entry.Number].corruptRows&(1<<firstRow) != 0 ||
		w.corruptionTimes[entry.Number].Before(w.discoveryTime) ||
		w.corruptionWaves[entry.Number] < w.getVerificationWaveID()
}

// Each case damages two data shards of each narrow stripe, which only the retiring parity can decode.
func TestMergeRepairsDamageThatTheWideCodeCannotDecode(t *testing.T) {
	const firstRow, unsampledRow, allRows = rowSet(1), rowSet(1 << 3), ^rowSet(0)
	for name, test := range map[string]struct {
		rows       [4]rowSet
		isVerified bool
	}{
		"whole shards": {rows: [4]rowSet{allRows, allRows, allRows, allRows}},
		"one sampled and three unknown": {rows: [4]rowSet{
			firstRow | unsampledRow, unsampledRow, unsampledRow, unsampledRow,
		}},
		"single blocks, verified": {rows: [4]rowSet{unsampledRow, unsampledRow, unsampledRow, unsampledRow},
			isVerified: true},
	} {
		for _, basis := range allBases {
			for _, isCommitted := range []bool{false, true} {
				t.Run(name, func(t *testing.T) {
					m := newModel(t, modelOptions{basis: basis, profile: narrowProfile, nodeCount: 15, rackCount: 5})
					m.writeRow(dataSlotCount)
					if isCommitted {
						m.convertTo(wideProfile)
						m.runUntil(planner.Retire)
					}
					for index, slot := range []int{0, 1, 6, 7} {
						m.corruptChunks(m.record.Shards[slot], test.rows[index])
					}
					require.NoError(t, m.startWave(cluster.WaveRequest{Profile: wideProfile, Verify: test.isVerified}))
					m.cachedMap = m.rootMap
					m.checkConvergence(wideProfile)
				})
			}
		}
	}
}

func TestVerifiedWaveRestartsAnEarlierScrub(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 15, rackCount: 5})
	m.now = m.now.Add(scrubInterval)
	m.runThrough(planner.Scrub)
	require.Positive(t, m.record.Scrub.NextBlock)
	require.NoError(t, m.startWave(cluster.WaveRequest{Profile: wideProfile, Verify: true}))
	m.cachedMap = m.rootMap
	m.checkConvergence(wideProfile)
	require.Equal(t, 3, m.eventCounts["scrub"], "3 rows take 2 batches")
}

func TestPausedWaveReadsNoSamplesUnlessADrainWaits(t *testing.T) {
	m := newMergedModel(t)
	require.NoError(t, m.setWaveState(cluster.WavePaused))
	m.syncMaps(cluster.NodeDown)
	m.requireWait("paused", false)
	node := m.getSlotNode(dataSlotCount)
	node.intent = drainIntent
	m.addNodes(5, 5)
	m.requireWait("paused", false)
	m.requireNoShardOn(node)
	m.requireCompleteCode(narrowProfile)
	m.publishWaveState(cluster.WaveRunning)
	m.checkConvergence(wideProfile)
}

func TestSamplesCoverEveryShardWithinTheBound(t *testing.T) {
	volume := &volumemeta.Volume{RetiringProfile: &narrowProfile}
	blocks := shard.Ranges{{Start: 10, Count: 3}, {Start: 1000, Count: 7}}
	for _, shardCount := range []int{14, 15, 18, 24} {
		samples := planner.SelectSamples(volume, slices.Repeat([]shard.Ranges{blocks}, shardCount))
		require.Equal(t, shard.Ranges{{Start: 10, Count: 1}, {Start: 1002, Count: 1}}, samples[0])
		var readBytes int64
		for _, ranges := range samples {
			require.EqualValues(t, 10, ranges[0].Start)
			readBytes += 2 * shard.BlockSize * ranges.CountBlocks()
		}
		require.LessOrEqual(t, readBytes, int64(256<<10))
	}
}

func TestOnlyConversionsThatFreeSpaceMayTakeThatOfClients(t *testing.T) {
	const reservedBytes = 1 << 20
	limitNodes := func(m *model, freeBytes int64) {
		for _, node := range m.nodes {
			node.FreeBytes = freeBytes
			node.RepairFreeBytes = freeBytes + reservedBytes/2
			node.ReservedBytes = reservedBytes
		}
		m.syncMaps(cluster.NodeDown)
	}
	for _, basis := range allBases {
		m := newModel(t, modelOptions{basis: basis, profile: narrowProfile, nodeCount: 15, rackCount: 5})
		limitNodes(m, 0)
		m.convertTo(wideProfile)
		m.checkConvergence(wideProfile)

		limitNodes(m, reservedBytes)
		m.convertTo(narrowProfile)
		m.requireWait("no space", true)
		limitNodes(m, 2*reservedBytes)
		m.checkConvergence(narrowProfile)
	}
}

func TestRepairThatLostItsSourcesYieldsToAnotherStripe(t *testing.T) {
	for _, basis := range allBases {
		m := newModel(t, modelOptions{basis: basis, profile: narrowProfile, nodeCount: 24, rackCount: 24})
		loseSlots := func(slots ...int) {
			for _, slot := range slots {
				m.crashNode(m.getSlotNode(slot))
			}
			m.syncMaps(cluster.NodeLost)
		}
		m.record.IsSealed = true
		m.runUntil(planner.Wait)
		loseSlots(6)
		m.runUntil(planner.Build)
		loseSlots(7, 8, 9)
		require.True(t, m.decideStep().IsBlocked, "the repair keeps its progress while no other is possible")

		loseSlots(0)
		// A worker would require every row to be decodable.
		for _, expected := range []planner.Action{planner.Abort, planner.Begin} {
			step := m.decideStep()
			require.Equal(t, expected, step.Action)
			m.record.Volume = *step.Next
		}
		step := m.decideStep()
		require.Equal(t, planner.Build, step.Action)
		require.Len(t, step.Shards, 1)
		require.Equal(t, erasure.NewDataRole(0), step.Shards[0].Role)
	}
}

func TestUnbuildableInconsistentParityDoesNotBlockAnotherStripe(t *testing.T) {
	for _, basis := range allBases {
		m := newModel(t, modelOptions{basis: basis, profile: narrowProfile, nodeCount: 24, rackCount: 24})
		m.record.IsSealed = true
		m.runUntil(planner.Wait)
		m.record.Shards[dataSlotCount].Damage = volumemeta.Inconsistent
		for _, slot := range []int{3, 4, 5, 6} {
			m.crashNode(m.getSlotNode(slot))
		}
		m.syncMaps(cluster.NodeLost)
		step := m.decideStep()
		require.Equal(t, planner.Begin, step.Action, step.Err)
		require.Len(t, step.Next.Operation.Pending, 1)
		require.Equal(t, erasure.NewDataRole(6), step.Next.Operation.Pending[0].Role)
	}
}

func TestShardThatADrainReinstatesIsScrubbedBeforeItsCopyRetires(t *testing.T) {
	m := newConvertingModel(t, wideProfile, wideProfile, 16, 16)
	original, node := m.record.Shards[0], m.getSlotNode(0)
	m.crashNode(node)
	m.syncMaps(cluster.NodeLost)
	m.runThrough(planner.Commit)
	m.corruptChunks(original, 1)
	m.restartNode(node)
	m.getSlotNode(0).intent.IsDraining = true
	m.syncMaps(cluster.NodeDown)
	m.runThrough(planner.Commit)
	require.Equal(t, original.Number, m.record.Shards[0].Number)
	m.runUntil(planner.Retire)
	require.NotEqual(t, original.Number, m.record.Shards[0].Number)
}

// shareNode moves the data shards of slots to the node of slot 0, as only a restore can.
func (m *model) shareNode(slots ...int) {
	target := m.getSlotNode(0)
	for _, slot := range slots {
		entry, source := &m.record.Shards[slot], m.getSlotNode(slot)
		target.files[entry.Number], entry.Node = source.files[entry.Number], target.ID
		delete(source.files, entry.Number)
	}
}

func TestRepairProceedsBesideSlotsThatShareANode(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 16, rackCount: 16})
	m.shareNode(1)
	m.crashNode(m.getSlotNode(2))
	m.syncMaps(cluster.NodeLost)
	m.checkConvergence(wideProfile)
	require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
}

func TestSlotsOfOneLostNodeAreRepairedAsFarAsNodesAreFree(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 15})
	emptiedNode := m.getSlotNode(1)
	m.shareNode(1, 2)
	m.crashNode(m.getSlotNode(0))
	m.crashNode(emptiedNode)
	m.syncMaps(cluster.NodeLost)
	m.runUntil(planner.Wait)
	require.Equal(t, 1, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
}

func TestDataSlotMovesToANodeWithoutRoomForAParitySlot(t *testing.T) {
	for _, isDrain := range []bool{false, true} {
		m := newConvertingModel(t, narrowProfile, narrowProfile, 16, 8)
		for _, node := range m.nodes {
			node.setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
		}
		leaving := m.getSlotNode(0)
		if leaving.intent.IsDraining = isDrain; !isDrain {
			m.crashNode(leaving)
		}
		m.syncMaps(cluster.NodeLost)
		m.runThrough(planner.Commit)
		require.NotEqual(t, leaving.ID, m.getSlotNode(0).ID)
	}
}

func TestRelocationUsesANodeWithoutRoomForAParitySlot(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, narrowProfile, 16, 16)
	m.record.IsSealed = true
	for _, node := range m.nodes {
		node.setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
	}
	for slot := range 4 {
		m.getSlotNode(slot).Rack = "shared"
	}
	m.syncMaps(cluster.NodeLost)
	m.runUntil(planner.Wait)
	require.True(t, planner.IsRackTolerant(m.rootMap, &m.record.Volume))
}

// Slots 0 to 3 are in one rack, so the merge has to move one of them to keep the rack tolerance.
func TestConversionUsesNodesWithoutRoomForAParitySlot(t *testing.T) {
	m := newConvertingModel(t, erasure.Profile{DataCount: 3, ParityCount: 3}, narrowProfile, 16, 16)
	m.record.IsSealed = true
	for _, node := range m.nodes {
		if node.ID != m.getSlotNode(dataSlotCount).ID && node.ID != m.getSlotNode(dataSlotCount+1).ID &&
			node.ID != m.getSlotNode(dataSlotCount+2).ID {
			node.setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
		}
	}
	for slot := range 4 {
		m.getSlotNode(slot).Rack = "shared"
	}
	m.syncMaps(cluster.NodeLost)
	step := m.runUntil(planner.Wait)
	require.Equal(t, narrowProfile, m.record.Profile, step.Err)
	require.True(t, planner.IsRackTolerant(m.rootMap, &m.record.Volume))
}

func TestMoveToAnotherCohortNeedsRoomForAParitySlotOnlyOnItsParityNodes(t *testing.T) {
	for largeNodeCount, expected := range map[int]map[string]int{
		3: {otherCohortName: 15}, 2: {cohortName: 14, otherCohortName: 1},
	} {
		for firstIndex := range 15 {
			m := newMoveModel(t, narrowProfile, 15, 5)
			m.addOtherCohortNodes(15, 5)
			for index := largeNodeCount; index < 15; index++ {
				m.nodes[15+(firstIndex+index)%15].setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
			}
			for _, node := range m.nodes[:15] {
				node.setFreeBytes(0)
			}
			m.getSlotNode(0).intent = crossCohortDrainIntent
			m.syncMaps(cluster.NodeDown)
			m.runThrough(planner.Commit)
			require.Equal(t, expected, m.countCohortSlots(), "%d nodes from index %d have room for a parity slot",
				largeNodeCount, firstIndex)
		}
	}
}

// One of three spare nodes has room for a parity slot. If the data node leaves first, its slot takes that node.
func TestDataAndParitySlotsMoveToNodesOfDifferentSizes(t *testing.T) {
	for name, stages := range map[string][][]int{
		"together": {{0, dataSlotCount}}, "data first": {{0}, {dataSlotCount}},
	} {
		for _, isDrain := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, drain %t", name, isDrain), func(t *testing.T) {
				for largeIndex := 15; largeIndex < 18; largeIndex++ {
					m := newMoveModel(t, narrowProfile, 18, 18)
					dataBytes := m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role)
					for index, node := range m.nodes {
						if index < 15 {
							node.setFreeBytes(0)
						} else if index != largeIndex {
							node.setFreeBytes(dataBytes)
						}
					}
					for _, slots := range stages {
						for _, slot := range slots {
							leaving := m.getSlotNode(slot)
							if leaving.intent.IsDraining = isDrain; !isDrain {
								m.crashNode(leaving)
							}
						}
						m.syncMaps(cluster.NodeLost)
						m.runUntil(planner.Wait)
					}
					require.Equal(t, m.nodes[largeIndex].ID, m.getSlotNode(dataSlotCount).ID)
					require.NotEqual(t, m.nodes[0].ID, m.getSlotNode(0).ID)
					require.Equal(t, narrowProfile.ParityCount,
						planner.GetFaultTolerance(m.rootMap, m.readVolumeState()))
				}
			})
		}
	}
}

// Slots 1 to 3 share a rack with the only spare node that has room for a parity slot, apart from the one that a parity
// slot needs.
func TestSlotMovesToASmallNodeThatKeepsTheRackTolerance(t *testing.T) {
	for _, slots := range [][]int{{0}, {0, dataSlotCount}} {
		for _, isDrain := range []bool{false, true} {
			t.Run(fmt.Sprintf("slots %v, drain %t", slots, isDrain), func(t *testing.T) {
				m := newMoveModel(t, narrowProfile, 16+len(slots), 18)
				for _, node := range m.nodes[:15] {
					node.setFreeBytes(0)
				}
				m.nodes[15].setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
				for slot := 1; slot <= 3; slot++ {
					m.getSlotNode(slot).Rack = m.nodes[16].Rack
				}
				for _, slot := range slots {
					leaving := m.getSlotNode(slot)
					if leaving.intent.IsDraining = isDrain; !isDrain {
						m.crashNode(leaving)
					}
				}
				m.syncMaps(cluster.NodeLost)
				m.runUntil(planner.Wait)
				require.Equal(t, m.nodes[15].ID, m.getSlotNode(0).ID)
				require.True(t, planner.IsRackTolerant(m.rootMap, &m.record.Volume))
			})
		}
	}
}
