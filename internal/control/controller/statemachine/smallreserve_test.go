package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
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

// Slots 0 to 3 are in one rack, so the merge has to move one of them to keep the rack tolerance.
func TestConversionUsesNodesWithoutRoomForAParitySlot(t *testing.T) {
	m := newConvertingModel(t, erasure.Profile{DataCount: 3, ParityCount: 3}, narrowProfile, 16, 16)
	m.record.IsSealed = true
	for _, node := range m.nodes {
		if node.ID != m.getSlotNode(dataSlotCount).ID && node.ID != m.getSlotNode(dataSlotCount+1).ID && node.ID != m.getSlotNode(dataSlotCount+2).ID {
			node.setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
		}
	}
	for slot := range 4 {
		m.getSlotNode(slot).Rack = "shared"
	}
	m.syncMaps(cluster.NodeLost)
	step := m.runUntil(statemachine.Wait)
	require.Equal(t, narrowProfile, m.record.Profile, step.Reason)
	require.True(t, statemachine.IsRackTolerant(m.rootMap, &m.record.Volume))
}

func TestMoveToAnotherCohortNeedsRoomForAParitySlotOnlyOnItsParityNodes(t *testing.T) {
	for largeNodeCount, expected := range map[int]map[string]int{3: {otherCohortName: 15}, 2: {cohortName: 14, otherCohortName: 1}} {
		for firstIndex := range 15 {
			m := newMoveModel(t, narrowProfile, 15, 5)
			m.addOtherCohortNodes(15, 5)
			for index := largeNodeCount; index < 15; index++ {
				m.nodes[15+(firstIndex+index)%15].setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
			}
			for _, node := range m.nodes[:15] {
				node.setFreeBytes(0)
			}
			m.getSlotNode(0).intent = crossCohortDrainIntent
			m.syncMaps(cluster.NodeDown)
			m.runThrough(statemachine.Commit)
			require.Equal(t, expected, m.countCohortSlots(), "%d nodes from index %d have room for a parity slot", largeNodeCount, firstIndex)
		}
	}
}
