package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/rpc/health"
	"restripe/internal/storage/build"
)

func TestRepairReplacesATargetThatStaysUpAndUnreachable(t *testing.T) {
	state, environment := newCappedSplit(t)
	state.IsSealed = true
	setNodeStates := func(nodeState cluster.NodeState, nodes ...cluster.Node) {
		for index := range nodes {
			nodes[index].State = nodeState
		}
		environment.Map = environment.Map.ApplyDelta(cluster.Delta{Version: environment.Map.Version + 1, Nodes: nodes})
	}
	setNodeStates(cluster.NodeLost, environment.Map.Nodes[state.Shards[0].Node])
	state.Volume = *planner.Decide(state, environment).Next
	require.True(t, state.Operation.IsRepair())
	target := state.Operation.Pending[0].Node
	getNextTarget := func(failedNode topology.NodeID, cause error, failureAge time.Duration) topology.NodeID {
		failure := &stepFailure{cause: markStorageError(cause), since: time.Now().Add(-failureAge)}
		runner := newTestRunner(t, &testTerm{})
		runner.state, runner.environment = state, environment
		runner.index.backoffs.setBackoff(state.ID, time.Second, environment.Map, failure)
		return runner.failBuild(new(state.CloneVolume()), failedNode, cause).next.Operation.Pending[0].Node
	}
	for failedNode, cause := range map[topology.NodeID]error{target: health.ErrUnreachable, 0: build.ErrBrokenLink} {
		require.Equal(t, target, getNextTarget(failedNode, cause, 0), cause)
		require.NotEqual(t, target, getNextTarget(failedNode, cause, persistentFailureDuration), cause)
	}

	setNodeStates(cluster.NodeDown, environment.Map.ListNodes(func(node cluster.Node) bool {
		return node.ID != target && !slices.Contains(state.ListSlotNodes(), node.ID)
	})...)
	environment.Map.Policies, environment.Map.Settings.DefaultProfile = nil, state.Profile
	require.Equal(t, target, getNextTarget(target, health.ErrUnreachable, persistentFailureDuration), "no other node can take the slot")
}
