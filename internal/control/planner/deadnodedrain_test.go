package planner_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

// The racks have 4, 4, 4, 4 and 3 nodes, and the dead node is in the last.
func TestDrainFinishesBesideADeadNodeOfAnotherRack(t *testing.T) {
	drainNode := func(drainedIndex int, hasDeadNode bool) error {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 19, rackCount: 5})
		if hasDeadNode {
			m.crashNode(m.nodes[4])
			m.syncMaps(cluster.NodeLost)
		}
		m.runUntil(planner.Wait)
		require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))

		drained := m.nodes[drainedIndex]
		drained.intent = drainIntent
		m.syncMaps(cluster.NodeLost)
		step := m.runUntil(planner.Wait)
		require.NotContains(t, m.record.ListSlotNodes(), drained.ID)
		if m.record.ContainsShard(func(entry volumemeta.Shard) bool { return entry.Node == drained.ID }) {
			return fmt.Errorf("the draining node %s keeps a retiring shard: %v", drained.Name, step.Err)
		}
		return nil
	}
	var violation error
	for drainedIndex := range 4 {
		require.NoError(t, drainNode(drainedIndex, false), "without the dead node")
		violation = errors.Join(violation, drainNode(drainedIndex, true))
	}
	require.NoError(t, violation)
}
