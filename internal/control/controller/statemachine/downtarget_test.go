package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
)

func TestNodeThatWasCutOffIsAuditedOnlyForMissedPunch(t *testing.T) {
	for _, deletedRows := range []rowSet{0, 1} {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 18, rackCount: 6})
		m.record.IsSealed = true
		m.checkConvergence(wideProfile)
		node := m.getSlotNode(0)
		m.cutOffNode(node)
		m.syncMaps(cluster.NodeDown)
		m.deleteRows(deletedRows)
		m.runUntil(statemachine.Wait)
		clear(m.eventCounts)
		m.reconnectNode(node)
		m.syncMaps(cluster.NodeDown)
		m.checkConvergence(wideProfile)
		require.EqualValues(t, deletedRows, m.eventCounts["audit"])
		require.Equal(t, m.liveRows, node.files[m.record.Shards[0].Number].rows)
	}
}
