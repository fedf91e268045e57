package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/controller/statemachine"
	"restripe/internal/metadata"
)

// A scrub covers only the current shards, so its mark must not vouch for a retiring one.
func TestReversalRebuildsRetiringParityThatMissedAScrub(t *testing.T) {
	m := newMergedModel(t)
	retiring, findings := m.record.Retiring, statemachine.Findings{}
	require.NotEmpty(t, retiring)
	for _, entry := range m.record.Shards {
		findings[entry.Number] = statemachine.Confirmed
	}
	m.record.Volume = *statemachine.ApplyScrub(&m.record.Volume, m.getEnvironment(), findings, metadata.RowBatch{IsLast: true})
	m.convertTo(narrowProfile)
	m.checkConvergence(narrowProfile)
	for _, entry := range retiring {
		require.False(t, m.record.HasShard(entry.Number), "shard %s was reinstated", entry.Role)
	}
}
