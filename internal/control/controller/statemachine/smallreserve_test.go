package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
)

func TestDataSlotMovesToANodeWithoutRoomForAParitySlot(t *testing.T) {
	for _, isDrain := range []bool{false, true} {
		m := newConvertingModel(t, narrowProfile, narrowProfile, 16, 8)
		for _, node := range m.nodes {
			node.setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
		}
		leaving := m.getSlotNode(0)
		if leaving.intent.IsDraining = isDrain; !isDrain {
			m.crashNode(leaving)
		}
		m.syncMaps(cluster.NodeLost)
		m.runThrough(statemachine.Commit)
		require.NotEqual(t, leaving.ID, m.getSlotNode(0).ID)
	}
}

func TestRelocationUsesANodeWithoutRoomForAParitySlot(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, narrowProfile, 16, 16)
	m.record.IsSealed = true
	for _, node := range m.nodes {
		node.setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
	}
	for slot := range 4 {
		m.getSlotNode(slot).Rack = "shared"
	}
	m.syncMaps(cluster.NodeLost)
	m.runUntil(statemachine.Wait)
	require.True(t, statemachine.IsRackTolerant(m.rootMap, &m.record.Volume))
}
