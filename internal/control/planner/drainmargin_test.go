package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

// F1269: a node of the other stripe could take the slot, but a merge would have to move it again.
func TestDrainUsesItsMarginOnlyWithoutAnEquivalentTarget(t *testing.T) {
	for _, hasOtherTarget := range []bool{false, true} {
		for slot := range dataSlotCount {
			m := newMoveModel(t, narrowProfile, 15, 15)
			m.record.IsSealed = true
			m.runUntil(planner.Wait)
			m.addNode("nearly full")
			m.nodes[15].ReservedBytes = m.nodes[15].FreeBytes
			if hasOtherTarget {
				m.addNode("empty")
			}
			m.getSlotNode(slot).intent = drainIntent
			m.syncMaps(cluster.NodeDown)
			m.runUntil(planner.Wait)
			require.Equal(t, m.nodes[len(m.nodes)-1].ID, m.getSlotNode(slot).ID, "slot %d", slot)
		}
	}
}
