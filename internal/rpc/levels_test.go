package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
)

func startLevelServer(t *testing.T, onGreeting func(context.Context, *Caller, Greeting)) (*Server, *Client, string) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	newCredentials := func(role Role) *Credentials {
		encoded, err := authority.IssueCredentials("test", role)
		require.NoError(t, err)
		credentials, err := ParseCredentials(encoded)
		require.NoError(t, err)
		return credentials
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, client := NewServer(1, newCredentials(RoleMetadata), &Meter{}), NewClient(newCredentials("storage"), &Meter{})
	server.OnGreeting = onGreeting
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		client.Close()
		_ = server.Close()
	})
	return server, client, listener.Addr().String()
}

func TestRequiredLevelEndsOpenAndNewConnections(t *testing.T) {
	server, client, address := startLevelServer(t, nil)
	const blockMethod Method[bool, bool] = "test.Block"
	started, result := make(chan struct{}), make(chan error)
	blockMethod.Handle(server, func(ctx context.Context, _ bool) (bool, error) {
		close(started)
		<-ctx.Done()
		return false, ctx.Err()
	})
	peer := topology.Peer{Address: address}
	go func() {
		_, err := blockMethod.Call(t.Context(), client, peer, true)
		result <- err
	}()
	<-started
	// AdvanceLevels would refuse a level that this binary lacks.
	later := release.Levels{Active: release.MaxLevel, Required: release.MaxLevel + 1}
	server.credentials.peers.advanceLevels(later)
	require.ErrorIs(t, <-result, ErrTransport)

	_, err := echoMethod.Call(t.Context(), client, peer, nil)
	require.ErrorIs(t, err, release.ErrIncompatible)
	require.ErrorIs(t, err, ErrNotDelivered)
	require.Len(t, client.credentials.GetMismatches(), 1)

	levels, err := client.SendGreeting(t.Context(), address, Greeting{})
	require.NoError(t, err)
	require.Equal(t, later, levels)
	require.ErrorIs(t, client.credentials.AdvanceLevels(levels), release.ErrIncompatible)
	require.Zero(t, client.credentials.GetLevels())
}

// Released binaries send and expect these bytes, so this test must never change.
func TestGreetingKeepsItsFormat(t *testing.T) {
	greetings := make(chan Greeting, 1)
	server, client, address := startLevelServer(t, func(_ context.Context, _ *Caller, greeting Greeting) {
		greetings <- greeting
	})
	server.credentials.peers.advanceLevels(release.Levels{Active: 7, Required: 8})
	config := client.credentials.newTLSConfig()
	config.ServerName = qos.ClassControl.String() + serverNameSuffix
	config.NextProtos = []string{"restripe/greeting"}
	connection, err := tls.Dial("tcp", address, config)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, `{"node_name":"n0","release":{"version":"v1","min_level":4,"max_level":5}}`)
	require.NoError(t, err)
	reply, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.JSONEq(t, `{"active":7,"required":8}`, string(reply))
	require.Equal(t, Greeting{"n0", release.Info{Version: "v1", MinLevel: 4, MaxLevel: 5}}, <-greetings)
}

func TestGreetingRecognizesAReleaseWithoutLevels(t *testing.T) {
	server, client, _ := startLevelServer(t, nil)
	config := server.credentials.newTLSConfig()
	config.NextProtos = []string{"restripe/4"}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			_ = accepted.(*tls.Conn).Handshake()
			_ = accepted.Close()
		}
	}()
	_, err = client.SendGreeting(t.Context(), listener.Addr().String(), Greeting{})
	require.ErrorIs(t, err, release.ErrIncompatible)
}
