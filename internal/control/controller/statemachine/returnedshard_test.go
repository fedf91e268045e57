package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
)

func TestShardThatADrainReinstatesIsScrubbedBeforeItsCopyRetires(t *testing.T) {
	m := newConvertingModel(t, wideProfile, wideProfile, 16, 16)
	original, node := m.record.Shards[0], m.getSlotNode(0)
	m.crashNode(node)
	m.syncMaps(cluster.NodeLost)
	m.runThrough(statemachine.Commit)
	m.corruptChunks(original, 1)
	m.restartNode(node)
	m.getSlotNode(0).intent.IsDraining = true
	m.syncMaps(cluster.NodeDown)
	m.runThrough(statemachine.Commit)
	require.Equal(t, original.Number, m.record.Shards[0].Number)
	m.runUntil(statemachine.Retire)
	require.NotEqual(t, original.Number, m.record.Shards[0].Number)
}
