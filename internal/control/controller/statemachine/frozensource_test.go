package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
)

func TestMoveAfterACancelledSplitBlocksAMergeThatEndsTolerance(t *testing.T) {
	for name, test := range map[string]struct {
		hostSizes                            []int
		rackCount                            int
		isFrozen, isNarrowed, expectedBlocks bool
	}{
		"hosts":                  {[]int{4, 4, 4, 4}, 1, true, false, true},
		"racks":                  {[]int{5, 5, 5}, 3, true, false, true},
		"policy is tolerant too": {[]int{3, 3, 3, 3, 3}, 5, true, false, false},
		"source is narrowed":     {[]int{4, 4, 4, 4}, 1, true, true, false},
		"policy is not frozen":   {[]int{4, 4, 4, 4}, 1, false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newNarrowedModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, rackCount: test.rackCount}, test.hostSizes)
			m.record.IsNarrowed = false
			m.rootMap.Policies = map[string]cluster.Policy{m.nodes[0].Cohort: {Profile: wideProfile, IsFrozen: true}}
			m.syncMaps(cluster.NodeDown)
			m.requireBoundedCommits()
			require.Equal(t, narrowProfile, m.record.Profile)

			m.record.IsNarrowed = test.isNarrowed
			m.rootMap.Policies = map[string]cluster.Policy{m.nodes[0].Cohort: {Profile: wideProfile, IsFrozen: test.isFrozen}}
			m.syncMaps(cluster.NodeDown)
			require.Equal(t, test.expectedBlocks, statemachine.GetSourceTolerance(m.cachedMap, new(m.readVolumeState())).BlocksMerge)
		})
	}
}
