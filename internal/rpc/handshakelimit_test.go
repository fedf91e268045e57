package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

func (listener pipeListener) DialContext(context.Context, string, string) (net.Conn, error) {
	clientSocket, serverSocket := net.Pipe()
	listener <- serverSocket
	return clientSocket, nil
}

func startPipeEndpoints(t *testing.T) (*Client, *Server, pipeListener) {
	credentials, listener := newCredentials(t), make(pipeListener)
	client, server := NewClientWithDialer(listener, credentials, &Meter{}), NewServer(1, credentials, &Meter{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		client.Close()
		_ = server.Close()
	})
	return client, server, listener
}

// startPing sends the result of a ping to the returned channel, and returns when the ping has ended or is blocked.
func startPing(ctx context.Context, client *Client) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := pingMethod.Call(ctx, client, topology.Peer{ID: 1}, struct{}{})
		result <- err
	}()
	synctest.Wait()
	return result
}

// F1151: thousands of runnable handshakes delayed Raft's heartbeats.
func TestHandshakesWaitForATokenAndCallsDoNot(t *testing.T) {
	for _, side := range []string{"client", "server"} {
		synctest.Test(t, func(t *testing.T) {
			client, server, _ := startPipeEndpoints(t)
			limiter := map[string]handshakeLimiter{"client": client.handshakes, "server": server.handshakes}[side]
			for range cap(limiter) {
				limiter <- struct{}{}
			}
			result := startPing(t.Context(), client)
			require.Empty(t, result, "the %s has run a handshake without a token", side)
			<-limiter
			require.NoError(t, <-result)
			synctest.Wait()
			require.Len(t, limiter, cap(limiter)-1, "the %s has kept its token", side)

			limiter <- struct{}{}
			result = startPing(t.Context(), client)
			require.Len(t, result, 1, "the %s has delayed a call on an open connection", side)
			require.NoError(t, <-result)
		})
	}
}

// pausedConnection blocks its reads until ctx ends.
type pausedConnection struct {
	net.Conn
	ctx context.Context
}

func (connection pausedConnection) Read([]byte) (int, error) {
	<-connection.ctx.Done()
	return 0, connection.ctx.Err()
}

func TestPausedPeersHoldNoHandshakeToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server, listener := startPipeEndpoints(t)
		config := client.credentials.newTLSConfig()
		config.ServerName = qos.ClassControl.String() + serverNameSuffix
		for range 2 {
			socket, err := listener.DialContext(t.Context(), "", "")
			require.NoError(t, err)
			go func() { _ = tls.Client(pausedConnection{socket, t.Context()}, config).Handshake() }()
		}
		synctest.Wait()
		require.Empty(t, server.handshakes)
		require.NoError(t, <-startPing(t.Context(), client))
	})
}
