package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
)

// newHeldParityDropModel returns a volume in 5 racks whose conversion from 12+4 to 12+3 awaits the window.
func newHeldParityDropModel(t *testing.T, nodeCount int) *model {
	m := newModel(t, modelOptions{basis: erasure.Separate, profile: newProfile(12, 4), nodeCount: nodeCount, rackCount: 5})
	m.convertTo(wideProfile)
	m.setWindowClosed(true)
	return m
}

// F1565. With 20 nodes, the rack of the fourth parity has no spare node.
func TestHeldConversionToAStricterPlacementDelaysNoDrain(t *testing.T) {
	for _, nodeCount := range []int{20, 25} {
		for slot := range 16 {
			t.Run(fmt.Sprint(nodeCount, "/", slot), func(t *testing.T) {
				m := newHeldParityDropModel(t, nodeCount)
				drained := m.getSlotNode(slot)
				hasSpareNode := nodeCount > 20 || slot == 15 || drained.Rack != m.getSlotNode(15).Rack
				drained.intent = drainIntent
				m.syncMaps(cluster.NodeDown)
				m.runUntil(planner.Wait)
				m.requireNoShardOn(drained)
				m.requireCompleteCode(newProfile(12, 4))
				require.True(t, planner.IsRackTolerant(m.getEnvironment().Map, &m.record.Volume))

				m.setWindowClosed(false)
				require.Equal(t, hasSpareNode, planner.GetForcedMoveBytes(m.readVolumeState(), m.getEnvironment()) == 0)
				require.NoError(t, m.runUntil(planner.Wait).Err)
				m.requireCompleteCode(wideProfile)
				require.True(t, planner.IsRackTolerant(m.getEnvironment().Map, &m.record.Volume))
			})
		}
	}
}

func TestDrainWaitsIfTheHeldConversionCouldNotFollowIt(t *testing.T) {
	m := newHeldParityDropModel(t, 20)
	require.Equal(t, m.getSlotNode(0).Rack, m.getSlotNode(15).Rack)
	m.getSlotNode(0).intent, m.getSlotNode(15).intent = drainIntent, maintenanceIntent
	m.syncMaps(cluster.NodeDown)
	require.ErrorContains(t, planner.PlanDrain(m.readVolumeState(), m.getEnvironment()).Err, "too few other racks")
}
