package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

// An earlier release stored the time of a leader's own clock, which may have been far ahead.
func TestVerificationTimeInTheFutureDoesNotCount(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 15, rackCount: 5})
	m.record.Verified.Time = m.now.AddDate(1, 0, 0)
	m.convertTo(wideProfile)
	m.checkConvergence(wideProfile)
	require.Positive(t, m.eventCounts["scrub"])
	require.False(t, m.record.Verified.Time.After(m.now))
}

func TestShardThatAPartialScrubHasOmittedIsScrubbedAtItsReturn(t *testing.T) {
	for name, missedBatchCount := range map[string]int{"during the scrub": 1, "after the scrub": 2} {
		m := newConvertingModel(t, wideProfile, wideProfile, 15, 5)
		m.crashNode(m.getSlotNode(0))
		m.syncMaps(cluster.NodeLost)
		m.requireWait("no node", true)
		corrupt, node := m.record.Shards[1], m.getSlotNode(1)
		m.corruptChunks(corrupt, 1)
		m.cutOffNode(node)
		m.syncMaps(cluster.NodeDown)
		m.now = m.now.Add(scrubInterval)
		for range missedBatchCount {
			m.runThrough(planner.Scrub)
		}
		m.reconnectNode(node)
		m.syncMaps(cluster.NodeDown)
		m.requireWait("no node", true)
		require.NotEqual(t, corrupt.Number, m.record.Shards[1].Number, "return %s", name)
	}
}

func TestScrubFindsDamageInParityThatIsBeingBuilt(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, wideProfile, 15, 5)
	m.runThrough(planner.Build)
	m.corruptChunks(m.record.Operation.Pending[0], m.liveRows)
	m.now = m.now.Add(2 * scrubInterval)
	w := m.startWorker()
	w.environment.FailedActions = []planner.Action{planner.Build}
	w.step = planner.Decide(w.state, w.environment)
	require.Equal(t, planner.Scrub, w.step.Action)
	w.runRemainingPhases()
	require.Equal(t, volumemeta.Incomplete, m.record.Operation.Pending[0].Damage)
	require.Equal(t, volumemeta.Intact, m.record.Operation.Pending[1].Damage)
	m.checkConvergence(wideProfile)
}

// Volumes that are created together are scrubbed once per 90% of the interval, and evenly over it.
func TestPeriodicScrubSchedule(t *testing.T) {
	const (
		volumeCount = 90
		periodCount = 5
		period      = scrubInterval * 9 / 10
		tick        = scrubInterval / 100
	)
	countsByTick := make([]int, periodCount*period/tick)
	for seed := range uint64(volumeCount) {
		m := newModel(t, modelOptions{
			basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 5, seed: seed,
		})
		m.record.IsSealed = true
		for index := range m.record.Shards {
			m.record.Shards[index].IsTrimmed = true
		}
		for tickIndex := range countsByTick {
			m.now = m.now.Add(tick)
			age := m.now.Sub(m.record.Verified.Time)
			require.LessOrEqual(t, age, period+tick)
			step := planner.Decide(m.readVolumeState(), planner.Environment{Map: m.cachedMap, Now: m.now})
			if step.Action == planner.Scrub {
				require.GreaterOrEqual(t, age, scrubInterval/10)
				m.record.Verified = volumemeta.ScrubMark{Time: m.now}
				countsByTick[tickIndex]++
			}
		}
	}
	scrubCount := 0
	for counts := range slices.Chunk(countsByTick, int(scrubInterval/10/tick)) {
		windowCount := 0
		for _, count := range counts {
			windowCount += count
		}
		// The mean is 10. A window can also hold the volumes that have skipped their first scheduled time.
		require.LessOrEqual(t, windowCount, 22)
		scrubCount += windowCount
	}
	require.InDelta(t, volumeCount*periodCount, scrubCount, volumeCount/9+1)
}
