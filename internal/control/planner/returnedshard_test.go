package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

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
