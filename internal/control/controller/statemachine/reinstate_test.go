package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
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

// fillNodesAfterScrub leaves no space to rebuild the retiring shards, which the scrub has missed.
func (m *model) fillNodesAfterScrub() {
	findings := statemachine.Findings{}
	for _, entry := range m.record.Shards {
		findings[entry.Number] = statemachine.Confirmed
	}
	m.record.Volume = *statemachine.ApplyScrub(&m.record.Volume, m.getEnvironment(), findings, metadata.RowBatch{IsLast: true})
	for _, node := range m.nodes {
		node.setFreeBytes(0)
	}
}

func TestReversalWithoutSpaceScrubsAndReinstatesItsOldParity(t *testing.T) {
	m := newMergedModel(t)
	m.fillNodesAfterScrub()
	m.syncMaps(cluster.NodeDown)
	m.convertTo(narrowProfile)
	m.runUntil(statemachine.Scrub)
	require.Equal(t, narrowProfile, m.record.Profile)
	require.NotEmpty(t, m.record.Retiring)
	m.checkConvergence(narrowProfile)
}

func TestRelocationWithoutSpaceScrubsAndReinstatesDisplacedShards(t *testing.T) {
	m, lostNodes := newRackOutageModel(t)
	for _, node := range lostNodes {
		m.restartNode(node)
	}
	m.fillNodesAfterScrub()
	m.syncMaps(cluster.NodeDown)
	m.runUntil(statemachine.Scrub)
	require.True(t, statemachine.IsRackTolerant(m.cachedMap, &m.record.Volume))
	require.NotEmpty(t, m.record.Retiring)
	m.checkConvergence(wideProfile)
}
