package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/metadata/volumemeta"
)

// A scrub covers only the current shards, so its mark must not vouch for a retiring one.
func TestReversalRebuildsRetiringParityThatMissedAScrub(t *testing.T) {
	m := newMergedModel(t)
	retiring, findings := m.record.Retiring, planner.Findings{}
	require.NotEmpty(t, retiring)
	for _, entry := range m.record.Shards {
		findings[entry.Number] = planner.Confirmed
	}
	m.record.Volume = *planner.ApplyScrub(&m.record.Volume, m.getEnvironment(), findings, volumemeta.RowBatch{IsLast: true})
	m.convertTo(narrowProfile)
	m.checkConvergence(narrowProfile)
	for _, entry := range retiring {
		require.False(t, m.record.HasShard(entry.Number), "shard %s was reinstated", entry.Role)
	}
}

// fillNodesAfterScrub leaves no space to rebuild the retiring shards, which the scrub has missed.
func (m *model) fillNodesAfterScrub() {
	findings := planner.Findings{}
	for _, entry := range m.record.Shards {
		findings[entry.Number] = planner.Confirmed
	}
	m.record.Volume = *planner.ApplyScrub(&m.record.Volume, m.getEnvironment(), findings, volumemeta.RowBatch{IsLast: true})
	for _, node := range m.nodes {
		node.setFreeBytes(0)
	}
}

func TestReversalWithoutSpaceScrubsAndReinstatesItsOldParity(t *testing.T) {
	m := newMergedModel(t)
	m.fillNodesAfterScrub()
	m.syncMaps(cluster.NodeDown)
	m.convertTo(narrowProfile)
	m.runUntil(planner.Scrub)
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
	m.runUntil(planner.Scrub)
	require.True(t, planner.IsRackTolerant(m.cachedMap, &m.record.Volume))
	require.NotEmpty(t, m.record.Retiring)
	m.checkConvergence(wideProfile)
}
