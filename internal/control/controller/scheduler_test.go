package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
)

func TestPacedStepFollowsTheLatestMap(t *testing.T) {
	index := newTestIndex(3*rackCount, 1)
	state, healthy := index.entries[0].state, index.environment
	degraded := newRackEnvironment(healthy, healthy.Map.Nodes[state.Shards[0].Node].Rack, cluster.NodeLost)
	runner := &stepRunner{state: state, environment: degraded, step: statemachine.Decide(state, degraded)}
	target, draining := runner.step.Next.Operation.Pending[0].Node, degraded
	draining.Map = degraded.Map.PreviewNodes([]topology.NodeID{target}, cluster.NewDrainChange(false))

	require.True(t, runner.refreshStep(draining))
	require.NotEqual(t, target, runner.step.Next.Operation.Pending[0].Node)
	require.False(t, runner.refreshStep(healthy), "the lost node has returned")
}
