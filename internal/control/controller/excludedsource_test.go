package controller

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage/shardclient"
)

func TestFailingRepairSkipsRowsOnlyIfNoBuilderReachesTheExcludedNode(t *testing.T) {
	t.Parallel()
	const isolationMethod rpc.Method[[]topology.Peer, bool] = "storage.CheckIsolation"
	state, environment := newCappedSplit(t)
	state.IsSealed, environment.Map.Policies = true, nil
	credentials, delta, lastIndex := rpctest.NewCredentials(t), cluster.Delta{Version: environment.Map.Version + 1}, len(state.Shards)-1
	var isLastNodeConnected atomic.Bool
	for _, node := range environment.Map.Nodes {
		endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: node.ID})
		isolationMethod.Handle(endpoint.Server, func(context.Context, []topology.Peer) (bool, error) {
			return node.ID != state.Shards[lastIndex].Node || !isLastNodeConnected.Load(), nil
		})
		switch node.Address = endpoint.Peer.Address; node.ID {
		case state.Shards[0].Node:
			node.State, node.DownReason = cluster.NodeLost, cluster.BrokenLink
		case state.Shards[1].Node, state.Shards[2].Node, state.Shards[3].Node:
			node.State = cluster.NodeLost
		}
		delta.Nodes = append(delta.Nodes, node)
	}
	environment.Map = environment.Map.ApplyDelta(delta)
	step := planner.Decide(state, environment)
	require.Equal(t, planner.Begin, step.Action, step.Reason)
	state.Volume = *step.Next

	leader, failure, blocks := rpctest.StartEndpoint(t, credentials, topology.Peer{}), &stepFailure{}, shard.NewRanges(0, 1)
	runner := newTestRunner(t, &testTerm{storage: shardclient.New(leader.Client)})
	runner.state, runner.environment = state, environment
	runner.index.backoffs.setBackoff(state.ID, time.Second, environment.Map, failure)
	current := &volumeBuild{stepRunner: runner, rows: shard.RowSet{state.Code.DataSlots: blocks}}
	require.Empty(t, current.selectSkippedRows(t.Context()), "the failure is not persistent")
	failure.isPersistent = true
	require.Equal(t, blocks, current.selectSkippedRows(t.Context()), "no builder reaches the excluded node")
	isLastNodeConnected.Store(true)
	require.Empty(t, current.selectSkippedRows(t.Context()), "one builder reaches the excluded node")
}
