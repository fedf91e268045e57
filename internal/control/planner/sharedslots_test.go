package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
)

// shareNode moves the data shards of slots to the node of slot 0, as only a restore can.
func (m *model) shareNode(slots ...int) {
	target := m.getSlotNode(0)
	for _, slot := range slots {
		entry, source := &m.record.Shards[slot], m.getSlotNode(slot)
		target.files[entry.Number], entry.Node = source.files[entry.Number], target.ID
		delete(source.files, entry.Number)
	}
}

func TestRepairProceedsBesideSlotsThatShareANode(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 16, rackCount: 16})
	m.shareNode(1)
	m.crashNode(m.getSlotNode(2))
	m.syncMaps(cluster.NodeLost)
	m.checkConvergence(wideProfile)
	require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
}

func TestSlotsOfOneLostNodeAreRepairedAsFarAsNodesAreFree(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 15})
	emptiedNode := m.getSlotNode(1)
	m.shareNode(1, 2)
	m.crashNode(m.getSlotNode(0))
	m.crashNode(emptiedNode)
	m.syncMaps(cluster.NodeLost)
	m.runUntil(planner.Wait)
	require.Equal(t, 1, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
}
