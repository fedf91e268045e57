package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/planner"
	"restripe/internal/erasure"
)

func TestAuditAwaitsRepairOnlyForAnUnhealthyShard(t *testing.T) {
	for auditedEpoch, expectedCount := range map[uint64]int{1: 0, 0: 1} {
		index := newTestIndex(rackCount*cohortCount, 1)
		state := index.entries[0].state
		state.Shards[0].IsTrimmed, state.Shards[0].AuditedEpoch = false, auditedEpoch
		step := planner.Decide(state, index.environment)
		require.Equal(t, planner.Audit, step.Action)
		var summary volumeSummary
		summary.addBacklogs(index.environment.Map, state, step)
		require.Equal(t, expectedCount, summary.repair.VolumeCount)
		require.Equal(t, 1, summary.collection.VolumeCount)
	}
}

func TestRetirementOfAConversionAwaitsNoRepair(t *testing.T) {
	index := newTestIndex(rackCount*cohortCount, 1)
	state := index.entries[0].state
	for retiringProfile, expectedCount := range map[*erasure.Profile]int{nil: 1, {DataCount: 6, ParityCount: 3}: 0} {
		state.RetiringProfile = retiringProfile
		var summary volumeSummary
		summary.addBacklogs(index.environment.Map, state, planner.Step{Action: planner.Retire})
		require.Equal(t, expectedCount, summary.repair.VolumeCount)
	}
}
