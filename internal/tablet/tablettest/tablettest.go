// Package tablettest starts tablets for the tests of other packages.
package tablettest

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

const startTimeout = 30 * time.Second

// StartLeader returns the leader of a new tablet with ID 1 and one member, on an in-memory file
// system. It stops at the end of the test.
func StartLeader(t testing.TB) *tablet.Leader {
	t.Helper()
	leader, _ := StartLeaderWithRouter(t, func(*tablet.Host) {})
	return leader
}

// StartLeaderWithRouter is StartLeader for a test that also calls the methods that registerHandlers serves.
func StartLeaderWithRouter(t testing.TB, registerHandlers func(*tablet.Host)) (*tablet.Leader, *routing.Router) {
	t.Helper()
	return startLeader(t, vfs.NewMem(), registerHandlers)
}

// StartLeaderOnFileSystem is StartLeader for a test that provides the file system.
func StartLeaderOnFileSystem(t testing.TB, fileSystem vfs.FS) *tablet.Leader {
	t.Helper()
	leader, _ := startLeader(t, fileSystem, func(*tablet.Host) {})
	return leader
}

func startLeader(
	t testing.TB, fileSystem vfs.FS, registerHandlers func(*tablet.Host),
) (*tablet.Leader, *routing.Router) {
	t.Helper()
	endpoint := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 1})
	leaders := make(chan *tablet.Leader, 1)
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: "metadata", FileSystem: fileSystem, Self: endpoint.Peer, Server: endpoint.Server, Client: endpoint.Client,
		OnLeadership: func(_ context.Context, leader *tablet.Leader) { leaders <- leader },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	registerHandlers(host)
	require.NoError(t, tablet.Bootstrap(t.Context(), endpoint.Client, 1, []topology.Peer{endpoint.Peer}))
	select {
	case leader := <-leaders:
		return leader, routing.NewRouter(
			endpoint.Client, func(tablet.ID) []topology.Peer { return []topology.Peer{endpoint.Peer} },
		)
	case <-time.After(startTimeout):
		require.FailNow(t, "the tablet elected no leader", "timeout %v", startTimeout)
		return nil, nil
	}
}
