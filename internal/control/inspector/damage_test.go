package inspector

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/control/controltest"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage/shardclient"
)

func TestExtentOnNodesThatOnlyTheLeaderCannotReachIsUnverified(t *testing.T) {
	t.Parallel()
	state, environment := controltest.NewCappedSplit(t)
	credentials := rpctest.NewCredentials(t)
	leader := rpctest.StartEndpoint(t, credentials, topology.Peer{})
	closed := rpctest.StartEndpoint(t, credentials, topology.Peer{})
	closed.Server.Close()
	client := shardclient.New(leader.Client)
	extent := shard.Extent{Volume: state.ID, Length: shard.BlockSize}
	for _, testCase := range []struct {
		state    cluster.NodeState
		reason   cluster.DownReason
		expected redundancy.Condition
	}{
		{cluster.NodeUp, 0, redundancy.Unverified},
		{cluster.NodeDown, cluster.BrokenLink, redundancy.Unverified},
		{cluster.NodeDown, cluster.NoAnswer, redundancy.Unreadable},
	} {
		clusterMap := environment.Map.PreviewNodes(state.ListSlotNodes(), func(node *cluster.Node) {
			node.State, node.DownReason, node.Address = testCase.state, testCase.reason, closed.Peer.Address
		})
		assert.Equal(t, testCase.expected, probeExtent(t.Context(), client, clusterMap, &state.Volume,
			extent).Condition, "state %s, reason %v", testCase.state, testCase.reason)
	}
}
