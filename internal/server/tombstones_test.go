package server

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
)

func TestDrainedServerTakesReplicasOfALaterRestoreEpoch(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const id, timeout, interval = tablet.ID(1), 30 * time.Second, 10 * time.Millisecond
	var hosts []*tablet.Host
	var endpoints []*rpctest.Endpoint
	credentials := rpctest.NewCredentials(t)
	for nodeID := topology.NodeID(1); nodeID <= 2; nodeID++ {
		endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: nodeID})
		host, err := tablet.OpenHost(tablet.HostOptions{
			Directory: "metadata", FileSystem: vfs.NewMem(), Self: endpoint.Peer, Server: endpoint.Server,
			Client: endpoint.Client,
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, host.Close()) })
		hosts, endpoints = append(hosts, host), append(endpoints, endpoint)
	}
	drained := hosts[0]
	createTablet := func() {
		require.NoError(t, tablet.Bootstrap(t.Context(), endpoints[0].Client, id, []topology.Peer{endpoints[0].Peer}))
		require.Eventually(t, func() bool { return drained.GetLeader(id) != nil }, timeout, interval,
			"the only voter leads")
	}
	createTablet()
	require.NoError(t, drained.GetLeader(id).ChangeMembers(t.Context(), []topology.Peer{endpoints[1].Peer}))
	require.Eventually(t, func() bool { return drained.CountReplicas() == 0 }, timeout, interval,
		"the drained server deletes its replica")
	require.NoError(t, hosts[1].Close())

	guard := &restoreGuard{host: drained}
	require.NoError(t, guard.replicated.loadEpoch(nodeDirectory{vfs.NewMem(), "/"}))
	require.NoError(t, guard.checkMapEpoch(&cluster.Map{}, 1))
	createTablet()
}
