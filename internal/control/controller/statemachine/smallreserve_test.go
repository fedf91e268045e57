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
