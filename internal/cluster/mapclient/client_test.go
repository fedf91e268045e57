package mapclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
)

// startEpochRoot returns a client of a root that is in epoch. Each later epoch has a lower map version, and another
// node.
func startEpochRoot(t *testing.T, epoch *atomic.Uint32) *Client {
	endpoint := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 1})
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: endpoint.Peer, Server: endpoint.Server,
		Client: endpoint.Client, GetRestoreEpoch: epoch.Load,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	GetDelta.Handle(host, func(
		_ context.Context, _ *tablet.Leader, _ tablet.RequestID, since uint64,
	) (cluster.Delta, error) {
		delta := cluster.Delta{Version: 100 - uint64(epoch.Load()), RestoreEpoch: volumemeta.RestoreEpoch(epoch.Load())}
		if since < delta.Version {
			delta.Config = &cluster.Config{
				FormatVersion: cluster.FormatVersion, Restore: cluster.Restore{Epoch: delta.RestoreEpoch},
			}
			delta.Nodes = []cluster.Node{{NodeInfo: cluster.NodeInfo{ID: topology.NodeID(delta.Version)}}}
		}
		return delta, nil
	})
	require.NoError(t,
		tablet.Bootstrap(t.Context(), endpoint.Client, metadata.RootTablet, []topology.Peer{endpoint.Peer}))
	client := New(endpoint.Client, []string{endpoint.Peer.Address})
	_, err = client.SyncMap(t.Context())
	require.NoError(t, err)
	return client
}

func TestClientReplacesItsMapAfterARestore(t *testing.T) {
	var epoch atomic.Uint32
	client := startEpochRoot(t, &epoch)
	epoch.Store(1)
	report, err := GetDelta.Call(t.Context(), client.Router, metadata.RootTablet, 0)
	require.NoError(t, err)
	restored, err := client.SyncMapToVersion(t.Context(), report.Version)
	require.NoError(t, err)
	require.Equal(t, map[topology.NodeID]cluster.Node{99: report.Nodes[0]}, restored.Nodes)
}

func TestClientCallsNoTabletOfAnEarlierRestoreEpoch(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var epoch atomic.Uint32
	client := startEpochRoot(t, &epoch)
	client.AnnounceRoot(cluster.RootRecord{RestoreEpoch: 1})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := GetDelta.Call(ctx, client.Router, metadata.RootTablet, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	epoch.Store(1)
	_, err = GetDelta.Call(t.Context(), client.Router, metadata.RootTablet, 0)
	require.NoError(t, err)
}

func TestClientSearchesForTheRootAtItsNewestAnnouncedMembers(t *testing.T) {
	peers := []topology.Peer{{ID: 1}, {ID: 2}, {ID: 3}}
	client := New(nil, []string{"seed:1"})
	require.True(t, client.AnnounceRoot(cluster.RootRecord{Membership: tablet.Membership{Index: 9, Peers: peers[:1]}}))
	require.True(t, client.AnnounceRoot(cluster.RootRecord{
		RestoreEpoch: 1, Membership: tablet.Membership{Index: 2, Peers: peers[1:2]},
	}))
	require.False(t, client.AnnounceRoot(cluster.RootRecord{
		RestoreEpoch: 1, Membership: tablet.Membership{Index: 1, Peers: peers[2:]},
	}))
	require.Equal(t, []topology.Peer{peers[1], {Address: "seed:1"}}, client.listCandidates(metadata.RootTablet))
}
