package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

func TestRepairThatLostItsSourcesYieldsToAnotherStripe(t *testing.T) {
	for _, basis := range allBases {
		m := newModel(t, modelOptions{basis: basis, profile: narrowProfile, nodeCount: 24, rackCount: 24})
		loseSlots := func(slots ...int) {
			for _, slot := range slots {
				m.crashNode(m.getSlotNode(slot))
			}
			m.syncMaps(cluster.NodeLost)
		}
		m.record.IsSealed = true
		m.runUntil(planner.Wait)
		loseSlots(6)
		m.runUntil(planner.Build)
		loseSlots(7, 8, 9)
		require.True(t, m.decideStep().IsBlocked, "the repair keeps its progress while no other is possible")

		loseSlots(0)
		// A worker would require every row to be decodable.
		for _, expected := range []planner.Action{planner.Abort, planner.Begin} {
			step := m.decideStep()
			require.Equal(t, expected, step.Action)
			m.record.Volume = *step.Next
		}
		step := m.decideStep()
		require.Equal(t, planner.Build, step.Action)
		require.Len(t, step.Shards, 1)
		require.Equal(t, erasure.NewDataRole(0), step.Shards[0].Role)
	}
}

func TestUnbuildableInconsistentParityDoesNotBlockAnotherStripe(t *testing.T) {
	for _, basis := range allBases {
		m := newModel(t, modelOptions{basis: basis, profile: narrowProfile, nodeCount: 24, rackCount: 24})
		m.record.IsSealed = true
		m.runUntil(planner.Wait)
		m.record.Shards[dataSlotCount].Damage = volumemeta.Inconsistent
		for _, slot := range []int{3, 4, 5, 6} {
			m.crashNode(m.getSlotNode(slot))
		}
		m.syncMaps(cluster.NodeLost)
		step := m.decideStep()
		require.Equal(t, planner.Begin, step.Action, step.Err)
		require.Len(t, step.Next.Operation.Pending, 1)
		require.Equal(t, erasure.NewDataRole(6), step.Next.Operation.Pending[0].Role)
	}
}
