package rpc

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

func startTCPServer(t *testing.T, credentials *Credentials) (*Server, topology.Peer) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(1, credentials, &Meter{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return server, topology.Peer{ID: 1, Address: listener.Addr().String()}
}

// F1152: the connections of waiting storage nodes made a metadata server close those of the other servers.
func TestStorageConnectionsDoNotCloseThoseOfOtherCallers(t *testing.T) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	issueCredentials := func(role Role) *Credentials {
		encoded, err := authority.IssueCredentials("test", role)
		require.NoError(t, err)
		credentials, err := ParseCredentials(encoded)
		require.NoError(t, err)
		return credentials
	}
	roles := []Role{RoleStorage, RoleMetadata}
	for _, excessRole := range roles {
		server, peer := startTCPServer(t, issueCredentials(RoleMetadata))
		server.getConnectionCount(&Caller{Roles: []Role{excessRole}}).Add(maxAcceptedCount)
		for _, role := range roles {
			client := NewClient(issueCredentials(role), &Meter{})
			t.Cleanup(client.Close)
			_, err := pingMethod.Call(qos.WithClass(t.Context(), qos.ClassControl), client, peer, struct{}{})
			require.NoError(t, err)
			require.Equal(t, role != excessRole, client.idle.hasIdleConnection(poolKey{peer, qos.ClassControl}),
				"a caller with role %s, after %d with role %s", role, maxAcceptedCount, excessRole)
		}
	}
}

func TestServerWithLateHandshakesIsRunningAndAPausedOneIsNot(t *testing.T) {
	credentials := newCredentials(t)
	client := NewClient(credentials, &Meter{})
	defer client.Close()
	server, peer := startTCPServer(t, credentials)
	for range cap(server.handshakes) {
		server.handshakes <- struct{}{}
	}
	require.True(t, client.IsServerRunning(t.Context(), peer.Address))

	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.False(t, client.IsServerRunning(ctx, paused.Addr().String()))
}
