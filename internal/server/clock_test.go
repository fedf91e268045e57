package server

import (
	"context"
	"testing"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
)

func TestServerWithoutAMapFindsOtherMachines(t *testing.T) {
	t.Parallel()
	credentials, expected := rpctest.NewCredentials(t), map[clock.MachineID]topology.Peer{}
	for machine := clock.MachineID(1); machine <= 3; machine++ {
		endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: topology.NodeID(machine)})
		liveness.ProbeNode.Handle(endpoint.Server, func(
			context.Context, liveness.ProbeRequest,
		) (reply liveness.ProbeReply, err error) {
			reply.Info.ID, reply.Info.Machine = endpoint.Peer.ID, machine
			return reply, nil
		})
		expected[machine] = endpoint.Peer
	}
	announced, err := lru.New[topology.Peer, struct{}](1)
	require.NoError(t, err)
	announced.Add(expected[3], struct{}{})
	node := &process{
		agent: &agent{
			rootFile: &rootFile{contentAtStart: rootFileContent{Witnesses: []topology.Peer{expected[2]}}},
		},
		restore:      &restoreGuard{announced: announced},
		cluster:      mapclient.New(rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 4}).Client, nil),
		newRPCClient: func() *rpc.Client { return rpc.NewClient(credentials, &rpc.Meter{}) },
	}
	node.settings.Seeds = []string{expected[1].Address}
	// The wait for the map takes the caller's whole timeout.
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	witnesses, err := node.listMachineWitnesses(ctx, true)
	require.Error(t, err)
	require.Equal(t, expected, witnesses)
}
