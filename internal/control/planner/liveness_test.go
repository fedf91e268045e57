package planner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// newNarrowedModel returns a narrowed volume under a policy of wideProfile, on hosts that have hostSizes nodes.
// options.seed selects the host of each node, and the hosts are assigned to options.rackCount racks in turn.
func newNarrowedModel(t *testing.T, options modelOptions, hostSizes []int) *model {
	var hostIndexes []int
	for hostIndex, nodeCount := range hostSizes {
		for range nodeCount {
			hostIndexes = append(hostIndexes, hostIndex)
		}
	}
	options.nodeCount = len(hostIndexes)
	m := newModel(t, options)
	for index, nodeIndex := range m.random.Perm(len(m.nodes)) {
		node, hostIndex := m.nodes[nodeIndex], hostIndexes[index]
		node.Address = fmt.Sprintf("host%d:%d", hostIndex, index)
		node.Rack = fmt.Sprintf("rack%d", hostIndex%options.rackCount)
	}
	m.rootMap.Settings.DefaultProfile, m.record.IsNarrowed, m.now = wideProfile, true, m.now.Add(time.Minute)
	m.rootMap.FailureDomain = placement.NodeDomain
	m.syncMaps(cluster.NodeDown)
	return m
}

// requireBoundedCommits runs the volume until it waits. It may relocate, move slots for a merge, and merge.
func (m *model) requireBoundedCommits() {
	maxCommitCount := m.eventCounts["commit"] + 3
	for step := m.decideStep(); step.Action != planner.Wait; step = m.decideStep() {
		m.runThrough(step.Action)
		require.LessOrEqual(m.t, m.eventCounts["commit"], maxCommitCount, "the layout does not converge")
	}
}

func TestMergeAndRelocationDoNotUndoEachOther(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, hostSizes := range [][]int{
		{6, 5, 4}, {5, 5, 5}, {8, 8}, {4, 4, 4, 4}, {9, 3, 3}, {7, 4, 2, 1, 1}, {4, 4, 4, 4, 4},
	} {
		for _, profile := range []erasure.Profile{narrowProfile, newProfile(4, 3), newProfile(3, 3)} {
			for rackCount := 1; rackCount <= len(hostSizes); rackCount++ {
				t.Run(fmt.Sprintf("%s on hosts %v in %d racks", profile, hostSizes, rackCount), func(t *testing.T) {
					for seed := range uint64(8) {
						m := newNarrowedModel(t, modelOptions{basis: allBases[seed%2], profile: profile,
							rackCount: rackCount, seed: seed}, hostSizes)
						m.requireBoundedCommits()
						m.checkConvergence(wideProfile)
					}
				})
			}
		}
	}
}

func TestMergeIntoAnotherCohortIsNotUndone(t *testing.T) {
	for seed := range uint64(64) {
		m := newNarrowedModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, rackCount: 1, seed: seed},
			[]int{6, 5, 4})
		m.setFailureDomain(placement.HostDomain)
		m.requireBoundedCommits()
		m.requireToleratedDomain(placement.HostDomain)
		m.setFailureDomain(placement.NodeDomain)
		m.convertTo(wideProfile)
		for _, node := range m.nodes {
			if !slices.Contains(m.record.ListSlotNodes(), node.ID) {
				node.Cohort = "other"
				break
			}
		}
		m.rootMap.Policies["other"] = cluster.Policy{Profile: narrowProfile}
		m.syncMaps(cluster.NodeDown)
		m.requireBoundedCommits()
		if m.record.Profile == narrowProfile {
			require.Equal(t, placement.HostDomain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
		}
	}
}

func TestPausedMergeDoesNotDelayHostTolerance(t *testing.T) {
	for seed := range uint64(8) {
		m := newNarrowedModel(t, modelOptions{basis: erasure.Separate, profile: narrowProfile, rackCount: 1,
			seed: seed}, []int{6, 5, 4})
		m.convertTo(wideProfile)
		m.runThrough(planner.Begin)
		require.NoError(t, m.setWaveState(cluster.WavePaused))
		m.setFailureDomain(placement.HostDomain)
		m.requireBoundedCommits()
		m.requireToleratedDomain(placement.HostDomain)
		require.NoError(t, m.setWaveState(cluster.WaveRunning))
		m.setFailureDomain(placement.NodeDomain)
		m.requireBoundedCommits()
		m.checkConvergence(wideProfile)
	}
}

func TestNarrowedVolumeOnThreeRacksReachesItsPolicy(t *testing.T) {
	m := newNarrowedModel(t, modelOptions{basis: allBases[0], profile: narrowProfile, rackCount: 3}, []int{5, 5, 5})
	m.requireBoundedCommits()
	m.checkConvergence(wideProfile)
}

// scrubAfterFailure runs the whole scrub that becomes due while action keeps failing.
func (m *model) scrubAfterFailure(action planner.Action) {
	m.now = m.now.Add(2 * scrubInterval)
	for dueAt := m.now; m.record.Verified.Time.Before(dueAt); {
		w := m.startWorker()
		w.environment.FailedActions = []planner.Action{action}
		w.step = planner.Decide(w.state, w.environment)
		require.Equal(m.t, planner.Scrub, w.step.Action)
		w.runRemainingPhases()
	}
}

func TestScrubRunsBesideAFailingMergeAndDoesNotCoverItsParity(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, wideProfile, 15, 5)
	m.runThrough(planner.Build)
	m.scrubAfterFailure(planner.Build)
	m.runThrough(planner.Commit)
	require.Equal(t, planner.Scrub, m.decideStep().Action)
	m.checkConvergence(wideProfile)
	require.Equal(t, 2, m.eventCounts["build"])
}

func TestScrubBesideAnOperationDoesNotCoverTheShardThatItReinstates(t *testing.T) {
	m := newMergedModel(t)
	m.record.MarkDamage(m.record.Retiring[0].Number, volumemeta.Incomplete)
	m.convertTo(narrowProfile)
	m.runUntil(planner.Build)
	m.scrubAfterFailure(planner.Build)
	m.runThrough(planner.Commit)
	require.Equal(t, planner.Scrub, m.decideStep().Action)
	m.checkConvergence(narrowProfile)
}

func TestScrubFindsDamageWhileAConversionWaitsForANodeInMaintenance(t *testing.T) {
	for _, holdsCurrentShard := range []bool{false, true} {
		m := newConvertingModel(t, newProfile(12, 2), wideProfile, 64, 16)
		m.runThrough(planner.Build)
		node := m.getNode(m.record.Operation.Pending[0].Node)
		if holdsCurrentShard {
			m = newConvertingModel(t, wideProfile, narrowProfile, 16, 8)
			m.runThrough(planner.Build)
			node = m.getSlotNode(dataSlotCount)
		}
		node.intent = maintenanceIntent
		m.crashNode(node)
		m.syncMaps(cluster.NodeDown)
		m.requireWait("is down", false)
		m.corruptChunks(m.record.Shards[0], m.liveRows)
		m.now = m.now.Add(2 * scrubInterval)
		m.runThrough(planner.Scrub)
		require.Equal(t, volumemeta.Incomplete, m.record.Shards[0].Damage)
		m.runThrough(planner.Commit)
		require.Equal(t, volumemeta.Intact, m.record.Shards[0].Damage)
		m.runUntil(planner.Wait)
	}
}

func TestParityThatMissedAScrubIsScrubbedAlthoughNothingRetires(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 5})
	m.convertTo(narrowProfile)
	m.runThrough(planner.Build)
	m.scrubAfterFailure(planner.Build)
	m.runThrough(planner.Commit)
	require.Equal(t, planner.Scrub, m.decideStep().Action)
	require.False(t, m.decideStep().IsPeriodic)
	require.True(t, planner.AwaitsRepairStep(m.readVolumeState(), m.cachedMap))
	m.checkConvergence(narrowProfile)
	require.False(t, planner.AwaitsRepairStep(m.readVolumeState(), m.cachedMap))
}

func (m *model) publishWaveState(state cluster.WaveState) {
	require.NoError(m.t, m.setWaveState(state))
	m.syncMaps(cluster.NodeDown)
}

func TestPausedConversionIsSuspendedForAScrubAndKeepsItsProgress(t *testing.T) {
	for name, m := range map[string]*model{
		"split":        newConvertingModel(t, wideProfile, narrowProfile, 16, 8),
		"added parity": newConvertingModel(t, newProfile(12, 2), wideProfile, 64, 16),
	} {
		m.runThrough(planner.Build)
		m.publishWaveState(cluster.WavePaused)
		m.now = m.now.Add(scrubInterval)
		require.True(t, m.decideStep().NeedsStoppedJobs, name)
		m.requireWait("paused", false)
		require.Equal(t, 2, m.eventCounts["scrub"], name)
		m.publishWaveState(cluster.WaveRunning)
		m.checkConvergence(m.cachedMap.GetTargetProfile(&m.record.Volume))
		require.Equal(t, 2, m.eventCounts["build"], name)
	}
}

func TestPausedConversionIsSuspendedForARetirement(t *testing.T) {
	m := newMergedModel(t)
	m.addNodes(5, 5)
	drained := m.getSlotNode(0)
	drained.intent.IsDraining = true
	m.syncMaps(cluster.NodeDown)
	m.runThrough(planner.Commit)
	m.addNodes(20, 40)
	m.convertTo(newProfile(12, 2))
	m.runThrough(planner.Begin)
	m.publishWaveState(cluster.WavePaused)
	m.requireWait("paused", false)
	require.False(t, m.record.ContainsShard(func(entry volumemeta.Shard) bool { return entry.Node == drained.ID }))
}

func TestMoveRetiresItsShardsBeforeAConversionBegins(t *testing.T) {
	m := newConvertingModel(t, wideProfile, narrowProfile, 16, 8)
	m.getSlotNode(0).intent.IsDraining = true
	m.syncMaps(cluster.NodeDown)
	m.runThrough(planner.Retire)
	require.Equal(t, wideProfile, m.record.Profile)
	m.checkConvergence(narrowProfile)
}

func TestPendingShardCatchesUpOnMissedPunches(t *testing.T) {
	m := newSplittingModel(t, 16)
	m.publishWaveState(cluster.WavePaused)
	target := m.getSlotNode(dataSlotCount)
	m.cutOffNode(target)
	m.syncMaps(cluster.NodeDown)
	m.deleteRows(1)
	m.requireWait("paused", false)
	m.reconnectNode(target)
	m.syncMaps(cluster.NodeDown)
	m.requireWait("paused", false)
	for number, file := range target.files {
		require.Zero(t, file.rows&1, "shard %d keeps the deleted row", number)
	}
	m.publishWaveState(cluster.WaveRunning)
	m.checkConvergence(narrowProfile)
	require.Equal(t, 2, m.eventCounts["build"])
}

func TestShardsOfNodeWithoutStorageRoleAreRebuilt(t *testing.T) {
	m := newConvertingModel(t, wideProfile, wideProfile, 16, 8)
	node := m.getSlotNode(0)
	node.Roles = []config.Role{config.RoleGateway}
	m.restartNode(node)
	m.syncMaps(cluster.NodeDown)
	m.checkConvergence(wideProfile)
	require.NotEqual(t, node.ID, m.getSlotNode(0).ID)
}
