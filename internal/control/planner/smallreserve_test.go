package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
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
		m.runThrough(planner.Commit)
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
	m.runUntil(planner.Wait)
	require.True(t, planner.IsRackTolerant(m.rootMap, &m.record.Volume))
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
	step := m.runUntil(planner.Wait)
	require.Equal(t, narrowProfile, m.record.Profile, step.Err)
	require.True(t, planner.IsRackTolerant(m.rootMap, &m.record.Volume))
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
			m.runThrough(planner.Commit)
			require.Equal(t, expected, m.countCohortSlots(), "%d nodes from index %d have room for a parity slot", largeNodeCount, firstIndex)
		}
	}
}

// One of three spare nodes has room for a parity slot. If the data node leaves first, its slot takes that node.
func TestDataAndParitySlotsMoveToNodesOfDifferentSizes(t *testing.T) {
	for name, stages := range map[string][][]int{"together": {{0, dataSlotCount}}, "data first": {{0}, {dataSlotCount}}} {
		for _, isDrain := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, drain %t", name, isDrain), func(t *testing.T) {
				for largeIndex := 15; largeIndex < 18; largeIndex++ {
					m := newMoveModel(t, narrowProfile, 18, 18)
					dataBytes := m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role)
					for index, node := range m.nodes {
						if index < 15 {
							node.setFreeBytes(0)
						} else if index != largeIndex {
							node.setFreeBytes(dataBytes)
						}
					}
					for _, slots := range stages {
						for _, slot := range slots {
							leaving := m.getSlotNode(slot)
							if leaving.intent.IsDraining = isDrain; !isDrain {
								m.crashNode(leaving)
							}
						}
						m.syncMaps(cluster.NodeLost)
						m.runUntil(planner.Wait)
					}
					require.Equal(t, m.nodes[largeIndex].ID, m.getSlotNode(dataSlotCount).ID)
					require.NotEqual(t, m.nodes[0].ID, m.getSlotNode(0).ID)
					require.Equal(t, narrowProfile.ParityCount, planner.GetFaultTolerance(m.rootMap, m.readVolumeState()))
				}
			})
		}
	}
}

// Slots 1 to 3 share a rack with the only spare node that has room for a parity slot, apart from the one that a parity slot needs.
func TestSlotMovesToASmallNodeThatKeepsTheRackTolerance(t *testing.T) {
	for _, slots := range [][]int{{0}, {0, dataSlotCount}} {
		for _, isDrain := range []bool{false, true} {
			t.Run(fmt.Sprintf("slots %v, drain %t", slots, isDrain), func(t *testing.T) {
				m := newMoveModel(t, narrowProfile, 16+len(slots), 18)
				for _, node := range m.nodes[:15] {
					node.setFreeBytes(0)
				}
				m.nodes[15].setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
				for slot := 1; slot <= 3; slot++ {
					m.getSlotNode(slot).Rack = m.nodes[16].Rack
				}
				for _, slot := range slots {
					leaving := m.getSlotNode(slot)
					if leaving.intent.IsDraining = isDrain; !isDrain {
						m.crashNode(leaving)
					}
				}
				m.syncMaps(cluster.NodeLost)
				m.runUntil(planner.Wait)
				require.Equal(t, m.nodes[15].ID, m.getSlotNode(0).ID)
				require.True(t, planner.IsRackTolerant(m.rootMap, &m.record.Volume))
			})
		}
	}
}
