package membership

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/rootlineage"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/rpc/rpctest"
)

// F1155: a relay's batch can hold a call that has timed out, and its repetition.
func TestNewNodeIsAdmittedAlthoughABatchHoldsItTwice(t *testing.T) {
	node := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 2})
	info := cluster.NodeInfo{ID: 2, Name: "new", Address: node.Peer.Address, Roles: []config.Role{config.RoleStorage}}
	liveness.ProbeNode.Handle(node.Server, func(context.Context, liveness.ProbeRequest) (liveness.ProbeReply, error) {
		return liveness.ProbeReply{Info: info}, nil
	})
	f := roottest.New(t, cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "server"}, State: cluster.NodeUp})
	f.Client = mapclient.New(node.Client, nil)
	registrar := NewRegistrar(f.Root, liveness.NewMonitor(t.Context(), f.Root, rootlineage.NewLedger(f.Store)), nil)

	results, err := registrar.registerNodes(t.Context(), []applicant{{Peer: node.Peer}, {Peer: node.Peer}})
	require.NoError(t, err)
	require.NoError(t, results.Failures[node.Peer.Address].DecodeError())
	require.Equal(t, cluster.NodeUp, f.GetMap().Nodes[info.ID].State)
}
