package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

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
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 5, seed: seed})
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
