package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

func takeIdleConnection(t *testing.T, pool *connectionPool, key poolKey) *connection {
	idle, waiter := pool.takeOrWait(key)
	require.Nil(t, waiter)
	return idle
}

func TestPoolClosesOldestAndExpiredConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle := &NewClient(newCredentials(t), &Meter{}).idle
		var connections []*connection
		for index := range topology.NodeID(maxIdleCount + 1) {
			pipe, _ := net.Pipe()
			connections = append(connections, &connection{socket: newSocket(pipe, &Meter{}, qos.ClassClient)})
			idle.putConnection(poolKey{peer: topology.Peer{ID: index % 100}}, connections[index])
			time.Sleep(time.Millisecond)
		}
		require.Error(t, connections[0].socket.lifetime.Err())
		require.NoError(t, connections[1].socket.lifetime.Err())
		require.Same(t, connections[maxIdleCount], takeIdleConnection(t, idle, poolKey{peer: topology.Peer{ID: maxIdleCount % 100}}))
		time.Sleep(idleTimeout)
		synctest.Wait()
		require.NoError(t, connections[maxIdleCount].socket.lifetime.Err())
		for _, expired := range connections[:maxIdleCount] {
			require.Error(t, expired.socket.lifetime.Err())
		}
	})
}

func TestCancelledCallKeepsItsConnection(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, network *simulatedNetwork) {
		client, key := network.nodes[0].client, poolKey{peer: topology.Peer{Address: "1"}}
		require.NoError(t, network.transferOnce(qos.ClassControl, 1, 0, false))
		expected := takeIdleConnection(t, &client.idle, key)
		client.idle.putConnection(key, expected)
		for _, isCancelledInPayload := range []bool{false, true} {
			ctx, cancel := context.WithCancel(t.Context())
			if !isCancelledInPayload {
				time.AfterFunc(linkDelay/2, cancel)
			}
			_, err := transferMethod.CallStream(ctx, client, key.peer, false, nil, func(_ bool, payload io.Reader) error {
				cancel()
				synctest.Wait()
				_, err := io.ReadAll(payload)
				return err
			})
			require.ErrorIs(t, err, context.Canceled)
			time.Sleep(2 * salvageTimeout)
			require.NoError(t, network.transferOnce(qos.ClassControl, 1, 0, false))
			require.Same(t, expected, takeIdleConnection(t, &client.idle, key))
			client.idle.putConnection(key, expected)
		}
	})
}

func TestSessionsAreResumedPerPeer(t *testing.T) {
	runNetwork(t, 3, 0, func(t *testing.T, network *simulatedNetwork) {
		for index, address := range []string{"1", "2", "1", "2"} {
			dialed, err := network.nodes[0].client.dialPeer(t.Context(), poolKey{peer: topology.Peer{Address: address}}, func() {})
			require.NoError(t, err)
			dialed.Close()
			require.Equal(t, index >= 2, dialed.tls.ConnectionState().DidResume)
		}
	})
}

func TestUnknownWireFormatIsRefused(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, network *simulatedNetwork) {
		for _, formats := range [][]string{{"restripe/2"}, {"restripe/3"}, {"restripe/6"}, nil} {
			network.nodes[0].client.tlsConfig.NextProtos = formats
			require.ErrorIs(t, network.transferOnce(qos.ClassControl, 0, 1, true), ErrNotDelivered)
		}
	})
}

// BenchmarkHandshake opens connections over loopback, one at a time.
func BenchmarkHandshake(b *testing.B) {
	for _, curve := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519} {
		for _, mode := range []string{"full", "resumed"} {
			b.Run(curve.String()+"/"+mode, func(b *testing.B) {
				credentials, meter := newCredentials(b), &Meter{}
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(b, err)
				server, client := NewServer(1, credentials, &Meter{}), NewClient(credentials, meter)
				go func() { _ = server.Serve(listener) }()
				defer server.Close()
				client.tlsConfig.CurvePreferences, client.tlsConfig.SessionTicketsDisabled = []tls.CurveID{curve}, mode == "full"
				for b.Loop() {
					dialed, err := client.dialPeer(b.Context(), poolKey{peer: topology.Peer{Address: listener.Addr().String()}}, func() {})
					require.NoError(b, err)
					dialed.Close()
				}
				sent, received := meter.GetByteCounts(qos.ClassControl)
				b.ReportMetric(float64(sent+received)/float64(b.N), "socket-B/op")
			})
		}
	}
}
