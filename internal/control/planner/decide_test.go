package planner_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

func newProfile(dataCount, parityCount int) erasure.Profile {
	return erasure.Profile{DataCount: dataCount, ParityCount: parityCount}
}

// newConvertingModel returns a volume in the separate basis whose policy has just changed.
func newConvertingModel(t *testing.T, from, to erasure.Profile, nodeCount, rackCount int) *model {
	m := newModel(t, modelOptions{basis: erasure.Separate, profile: from, nodeCount: nodeCount, rackCount: rackCount})
	m.convertTo(to)
	return m
}

// newMergedModel returns a volume on 15 nodes whose merge is committed, and whose next step is Retire.
func newMergedModel(t *testing.T) *model {
	m := newConvertingModel(t, narrowProfile, wideProfile, 15, 5)
	m.runUntil(planner.Retire)
	return m
}

func (m *model) requireWait(expectedReason string, expectedBlocked bool) {
	m.t.Helper()
	step := m.runUntil(planner.Wait)
	require.Contains(m.t, fmt.Sprint(step.Err), expectedReason)
	require.Equal(m.t, expectedBlocked, step.IsBlocked)
}

func (m *model) countFiles() (fileCount int) {
	for _, node := range m.nodes {
		fileCount += len(node.files)
	}
	return fileCount
}

func TestConversionBuildsAndRetiresOnlyTheDifference(t *testing.T) {
	for _, test := range []struct {
		basis                     erasure.Basis
		from, to                  erasure.Profile
		builtCount, retiringCount int
	}{
		{erasure.Nested, narrowProfile, wideProfile, 0, 3},
		{erasure.Nested, wideProfile, narrowProfile, 3, 0},
		{erasure.Separate, narrowProfile, wideProfile, 3, 6},
		{erasure.Separate, wideProfile, narrowProfile, 6, 3},
		{erasure.Nested, wideProfile, newProfile(4, 3), 6, 0},
		{erasure.Separate, narrowProfile, newProfile(4, 3), 9, 6},
		{erasure.Nested, narrowProfile, newProfile(6, 2), 0, 2},
		{erasure.Separate, newProfile(6, 2), narrowProfile, 2, 0},
		{erasure.Separate, newProfile(6, 2), wideProfile, 3, 4},
	} {
		t.Run(fmt.Sprint(test.basis, " ", test.from, " to ", test.to), func(t *testing.T) {
			m := newModel(t, modelOptions{basis: test.basis, profile: test.from, nodeCount: 16, rackCount: 8})
			m.convertTo(test.to)
			m.runThrough(planner.Begin)
			require.True(t, m.record.IsSealed)
			require.Equal(t, qos.ClassConversion, m.record.Operation.Class)
			require.Len(t, m.record.Operation.Pending, test.builtCount)
			m.runThrough(planner.Commit)
			require.Len(t, m.record.Retiring, test.retiringCount)
			require.Equal(t, len(m.record.Shards)+test.retiringCount, m.countFiles())
			m.checkConvergence(test.to)
			require.Equal(t, len(m.record.Shards), m.countFiles())
		})
	}
}

func TestReversalReinstatesRetiringParity(t *testing.T) {
	for _, basis := range allBases {
		m := newModel(t, modelOptions{basis: basis, profile: narrowProfile, nodeCount: 15, rackCount: 5})
		original := m.record.Shards
		m.convertTo(wideProfile)
		m.runUntil(planner.Retire)
		buildCount := m.eventCounts["build"]
		m.convertTo(narrowProfile)
		m.checkConvergence(narrowProfile)
		require.Equal(t, buildCount, m.eventCounts["build"])
		for _, entry := range original {
			require.True(t, m.record.HasShard(entry.Number), "basis %s rebuilt shard %s", basis, entry.Role)
		}
	}
}

func TestCancelAbortsTheBuild(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, wideProfile, 15, 5)
	m.runThrough(planner.Build)
	require.NoError(t, m.setWaveState(cluster.WaveCancelled))
	m.syncMaps(cluster.NodeDown)
	require.Equal(t, planner.Abort, m.decideStep().Action)
	m.checkConvergence(narrowProfile)
	require.Equal(t, 18, m.countFiles())
}

func TestPauseKeepsProgress(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, wideProfile, 15, 5)
	m.runThrough(planner.Build)
	require.NoError(t, m.setWaveState(cluster.WavePaused))
	m.syncMaps(cluster.NodeDown)
	m.requireWait("paused", false)
	require.NoError(t, m.setWaveState(cluster.WaveRunning))
	m.syncMaps(cluster.NodeDown)
	m.checkConvergence(wideProfile)
	require.Equal(t, 2, m.eventCounts["build"], "3 rows take 2 batches")
}

func TestRetirementWaits(t *testing.T) {
	for name, prepare := range map[string]func(*model){
		"for a node that is down": func(m *model) {
			m.crashNode(m.getSlotNode(0))
			m.syncMaps(cluster.NodeDown)
			m.requireWait("not healthy", false)
		},
		"for a damaged shard that cannot be rebuilt": func(m *model) {
			m.corruptChunks(m.record.Shards[0], m.liveRows)
			m.record.MarkDamage(m.record.Shards[0].Number, volumemeta.Incomplete)
			m.getSlotNode(0).setFreeBytes(0)
			m.syncMaps(cluster.NodeDown)
			m.requireWait("no node with free space", true)
		},
		"for a crashed node that the map lists as up": func(m *model) {
			m.crashNode(m.getSlotNode(0))
			m.runThrough(planner.Retire)
		},
		"for a rolled-back disk that the map has not noticed": func(m *model) {
			m.restoreDisk(m.getSlotNode(0), nil)
			m.restartNode(m.getSlotNode(0))
			m.runThrough(planner.Retire)
			require.Equal(m.t, volumemeta.Incomplete, m.record.Shards[0].Damage)
		},
		"for a scrub": func(m *model) {
			m.corruptChunks(m.record.Shards[0], m.liveRows)
			m.now = m.now.Add(scrubInterval)
			require.Equal(m.t, planner.Scrub, m.decideStep().Action)
			m.runThrough(planner.Begin)
		},
		"while a paused wave asks for a narrower profile": func(m *model) {
			m.convertTo(newProfile(3, 3))
			require.NoError(m.t, m.setWaveState(cluster.WavePaused))
			m.syncMaps(cluster.NodeDown)
			m.requireWait("paused", false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMergedModel(t)
			prepare(m)
			require.Len(t, m.record.Retiring, 6)
			m.restartNode(m.getSlotNode(0))
			m.getSlotNode(0).setFreeBytes(diskBytes)
			m.syncMaps(cluster.NodeDown)
			m.convertTo(wideProfile)
			m.checkConvergence(wideProfile)
		})
	}
}

func TestColocatedSlotsAreRelocatedBeforeMerge(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 9, rackCount: 5})
	m.addNodes(6, 5)
	m.convertTo(wideProfile)
	m.runThrough(planner.Begin)
	require.Equal(t, narrowProfile, m.record.Operation.Profile)
	require.Len(t, m.record.Operation.Pending, 6)
	m.checkConvergence(wideProfile)
}

func TestColocatedSlotsConvertToAnotherParityCount(t *testing.T) {
	for from, to := range map[erasure.Profile]erasure.Profile{
		newProfile(6, 2): wideProfile, narrowProfile: newProfile(12, 2),
	} {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: from, nodeCount: 9, rackCount: 1})
		m.addNodes(to.DataCount+to.ParityCount-9, 1)
		m.convertTo(to)
		m.runThrough(planner.Commit)
		require.Equal(t, to, m.record.Profile, "a separate relocation may put two chunks of a %s stripe on a node",
			from)
		m.checkConvergence(to)
	}
}

func TestMergeIsBlockedByTooFewRacks(t *testing.T) {
	// The 9 nodes of 6+3 survive the loss of one of 3 racks. No 15 nodes do.
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 9, rackCount: 3})
	for range 6 {
		m.addNode("rack0")
	}
	m.syncMaps(cluster.NodeDown)
	_, err := reconfig.PlanWave(m.rootMap, cluster.WaveRequest{Profile: wideProfile}, m.now)
	require.ErrorContains(t, err, "too few racks")

	// The wave is accepted while the added nodes report 2 further racks, and they then return to rack0.
	for index, node := range m.nodes[9:] {
		node.Rack = []string{"rack3", "rack4"}[index%2]
	}
	m.syncMaps(cluster.NodeDown)
	m.convertTo(wideProfile)
	for _, node := range m.nodes[9:] {
		node.Rack = "rack0"
	}
	m.syncMaps(cluster.NodeDown)
	m.checkConvergence(narrowProfile)
	require.Zero(t, m.eventCounts["begin"])
	m.addNodes(10, 5)
	m.addNodes(5, 30)
	m.checkConvergence(wideProfile)
}

func TestSplitIsBlockedByNoSpace(t *testing.T) {
	m := newConvertingModel(t, wideProfile, narrowProfile, 15, 5)
	m.getSlotNode(dataSlotCount).FreeBytes = 0
	m.syncMaps(cluster.NodeDown)
	m.requireWait("no space", true)
	m.getSlotNode(dataSlotCount).FreeBytes = diskBytes
	m.syncMaps(cluster.NodeDown)
	m.checkConvergence(narrowProfile)
}

func TestAddedParityAvoidsNodesWithOnlyRepairReserve(t *testing.T) {
	m := newConvertingModel(t, newProfile(12, 2), wideProfile, 24, 1)
	for _, node := range m.nodes[:23] {
		node.FreeBytes = 0
	}
	m.syncMaps(cluster.NodeDown)
	m.checkConvergence(wideProfile)
}

func TestRepairPreemptsConversion(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, wideProfile, 16, 8)
	m.runThrough(planner.Build)
	m.replaceDisk(m.getSlotNode(0))
	m.syncMaps(cluster.NodeDown)
	require.Equal(t, planner.Abort, m.decideStep().Action)
	m.runThrough(planner.Begin)
	require.Equal(t, qos.ClassRepair, m.record.Operation.Class)
	require.Equal(t, narrowProfile, m.record.Operation.Profile)
	m.checkConvergence(wideProfile)
}

func TestRepairSkipsSlotThatNoNodeCanTake(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 15, rackCount: 1})
	// Only the nodes of the first stripe have space, and they can take only slots of the second.
	for _, node := range m.nodes[6:] {
		node.setFreeBytes(0)
	}
	m.crashNode(m.nodes[0])
	m.crashNode(m.nodes[6])
	m.syncMaps(cluster.NodeLost)
	m.requireWait("no node with free space", true)
	require.True(t, m.getSlotNode(6).isUp)
	require.Equal(t, 2, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
}

func TestVolumeWithoutLiveRowsIsDeleted(t *testing.T) {
	m := newMergedModel(t)
	m.deleteRows(m.liveRows)
	m.runThrough(planner.Delete)
	require.True(t, m.isDeleted)
	require.Zero(t, m.countFiles())
}

func TestRepairMovesDataSlotToFreeNodeForParity(t *testing.T) {
	for _, basis := range allBases {
		for _, rackCount := range []int{1, 3, 5} {
			m := newModel(t, modelOptions{basis: basis, profile: narrowProfile, nodeCount: 15, rackCount: rackCount})
			for lostCount := range 6 {
				m.crashNode(m.getSlotNode(dataSlotCount + lostCount%3))
				m.syncMaps(cluster.NodeLost)
				m.checkConvergence(narrowProfile)
				require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()), "%d nodes remain",
					14-lostCount)
			}
		}
	}
}

// newSplittingModel returns a nested split that has built the first of its two batches.
func newSplittingModel(t *testing.T, nodeCount int) *model {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: nodeCount, rackCount: 8})
	m.convertTo(narrowProfile)
	m.runThrough(planner.Build)
	return m
}

func TestSplitWaitsForDownNodeAndKeepsProgress(t *testing.T) {
	for _, slot := range []int{dataSlotCount - 1, dataSlotCount} {
		m := newSplittingModel(t, 16)
		m.crashNode(m.getSlotNode(slot))
		m.syncMaps(cluster.NodeDown)
		m.requireWait("is down", false)
		m.restartNode(m.getSlotNode(slot))
		m.syncMaps(cluster.NodeDown)
		m.checkConvergence(narrowProfile)
		require.Equal(t, 2, m.eventCounts["build"], "slot %d", slot)
	}
}

func TestSplitIgnoresDownNodeThatItDoesNotRead(t *testing.T) {
	m := newSplittingModel(t, 16)
	m.crashNode(m.getSlotNode(0))
	m.syncMaps(cluster.NodeDown)
	m.runThrough(planner.Commit)
	require.Equal(t, narrowProfile, m.record.Profile)
}

func TestSplitRebuildsTargetThatReturnsWithOldDisk(t *testing.T) {
	m := newSplittingModel(t, 16)
	target, snapshot := m.getSlotNode(dataSlotCount), maps.Clone(m.getSlotNode(dataSlotCount).files)
	delete(snapshot, m.record.Operation.Pending[0].Number)
	m.restoreDisk(target, snapshot)
	m.restartNode(target)
	m.syncMaps(cluster.NodeDown)
	m.runThrough(planner.Abort)
	require.Zero(t, m.eventCounts["commit"])
	m.checkConvergence(narrowProfile)
}

func TestRestartedNodesAreAuditedBeforeSplitContinues(t *testing.T) {
	m := newSplittingModel(t, 16)
	for _, node := range m.nodes {
		m.crashNode(node)
		m.restartNode(node)
	}
	m.syncMaps(cluster.NodeDown)
	require.Equal(t, planner.Audit, m.decideStep().Action)
	m.runThrough(planner.Audit)
	require.Equal(t, planner.Build, m.decideStep().Action)
}

func TestSplitResumesAfterRepair(t *testing.T) {
	m := newSplittingModel(t, 16)
	m.crashNode(m.getSlotNode(dataSlotCount - 1))
	m.syncMaps(cluster.NodeLost)
	m.checkConvergence(narrowProfile)
	require.Equal(t, 4, m.eventCounts["build"], "the repair and the split take 2 batches each")
}

func TestSplitDecodesIfRepairIsImpossible(t *testing.T) {
	m := newSplittingModel(t, 15)
	for _, node := range m.nodes[:dataSlotCount] {
		node.setFreeBytes(0)
	}
	m.crashNode(m.getSlotNode(dataSlotCount - 1))
	m.syncMaps(cluster.NodeLost)
	m.requireWait("no node with free space", true)
	require.Equal(t, narrowProfile, m.record.Profile)
}

func TestRepairSplitsOnlyWhereAConversionCould(t *testing.T) {
	for name, setObstacle := range map[string]func(m *model, isPresent bool){
		"pause": func(m *model, isPresent bool) { m.rootMap.Pause.IsDefault = isPresent },
		"space": func(m *model, isPresent bool) {
			if m.getSlotNode(dataSlotCount).FreeBytes = diskBytes; isPresent {
				m.getSlotNode(dataSlotCount).FreeBytes = 0
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newConvertingModel(t, wideProfile, narrowProfile, 15, 5)
			setObstacle(m, true)
			m.crashNode(m.getSlotNode(0))
			m.syncMaps(cluster.NodeLost)
			require.True(t, m.runUntil(planner.Wait).IsBlocked)
			require.Equal(t, wideProfile, m.record.Profile)
			setObstacle(m, false)
			m.syncMaps(cluster.NodeLost)
			m.checkConvergence(narrowProfile)
		})
	}
}
