package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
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
		require.Same(
			t, connections[maxIdleCount],
			takeIdleConnection(t, idle, poolKey{peer: topology.Peer{ID: maxIdleCount % 100}}),
		)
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
			dialed, err := network.nodes[0].client.dialPeer(
				t.Context(), poolKey{peer: topology.Peer{Address: address}}, func() {},
			)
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
					dialed, err := client.dialPeer(
						b.Context(), poolKey{peer: topology.Peer{Address: listener.Addr().String()}}, func() {},
					)
					require.NoError(b, err)
					dialed.Close()
				}
				sent, received := meter.GetByteCounts(qos.ClassControl)
				b.ReportMetric(float64(sent+received)/float64(b.N), "socket-B/op")
			})
		}
	}
}

type countingDialer struct {
	Dialer
	dialCount atomic.Int64
}

func (dialer *countingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	dialer.dialCount.Add(1)
	return dialer.Dialer.DialContext(ctx, network, address)
}

func TestSpareConnectionsOutlastIdlePeriods(t *testing.T) {
	const serverCount, countPerPeer = 40, 2
	runNetwork(t, serverCount+1, 0, func(t *testing.T, network *simulatedNetwork) {
		client := network.nodes[0].client
		dialer := &countingDialer{Dialer: client.dialer}
		client.dialer = dialer
		var peers []topology.Peer
		for index := range serverCount {
			peers = append(peers, topology.Peer{Address: strconv.Itoa(index + 1)})
		}
		callPeers := func(callsPerPeer int) {
			var calls sync.WaitGroup
			for index := range callsPerPeer * serverCount {
				calls.Go(func() {
					_, err := transferMethod.Call(qos.WithClass(t.Context(), qos.ClassClient), client, peers[index%serverCount], true)
					assert.NoError(t, err)
				})
			}
			calls.Wait()
		}
		countIdle := func() int {
			client.idle.mutex.Lock()
			defer client.idle.mutex.Unlock()
			return client.idle.byAge.Len()
		}
		startedAt := time.Now()
		client.KeepSpareConnections(t.Context(), map[qos.Class][]topology.Peer{qos.ClassClient: peers}, countPerPeer)
		require.GreaterOrEqual(
			t, time.Since(startedAt), (countPerPeer*serverCount-maxSpareDials)*time.Second/spareDialsPerSecond,
		)
		for range 2 {
			callPeers(countPerPeer)
			require.EqualValues(t, countPerPeer*serverCount, dialer.dialCount.Load())
			time.Sleep(time.Hour)
		}

		callPeers(4 * countPerPeer)
		require.Greater(t, dialer.dialCount.Load(), int64(countPerPeer*serverCount))
		time.Sleep(2 * idleTimeout)
		require.Equal(t, countPerPeer*serverCount, countIdle(), "the connections of a burst expire")

		client.KeepSpareConnections(t.Context(), map[qos.Class][]topology.Peer{qos.ClassClient: peers[:1]}, countPerPeer)
		time.Sleep(2 * idleTimeout)
		require.Equal(t, countPerPeer, countIdle(), "the connections of former peers expire")
	})
}

func TestSpareConnectionsAreReplacedAfterServerRestart(t *testing.T) {
	credentials := newCredentials(t)
	dialer := &countingDialer{Dialer: NewOSNetwork(nil)}
	client := NewClientWithDialer(dialer, credentials, &Meter{})
	defer client.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer := topology.Peer{ID: 1, Address: listener.Addr().String()}
	for round := int64(1); round <= 2; round++ {
		server := NewServer(peer.ID, credentials, &Meter{})
		var serving sync.WaitGroup
		serving.Go(func() {
			if accepted, err := listener.Accept(); assert.NoError(t, err) {
				server.serveConnection(accepted)
			}
		})
		require.Eventually(t, func() bool {
			client.KeepSpareConnections(t.Context(), map[qos.Class][]topology.Peer{qos.ClassClient: {peer}}, 1)
			return dialer.dialCount.Load() == round
		}, time.Minute, time.Millisecond)
		require.NoError(t, server.Close())
		serving.Wait()
	}
}

// startControlCalls makes sender upload bytesPerSecond to receiver in the control class.
func (network *simulatedNetwork) startControlCalls(sender *simulatedNode, receiver string, bytesPerSecond int) {
	const callsPerSecond = 50
	network.tasks.Go(func() {
		for clock.Sleep(network.ctx, time.Second/callsPerSecond) == nil {
			payload := NewPayload(transferPayload[:bytesPerSecond/callsPerSecond])
			_, _ = transferMethod.CallStream(
				qos.WithClass(network.ctx, qos.ClassControl), sender.client, topology.Peer{Address: receiver}, true,
				payload, nil,
			)
		}
	})
}

func TestLowCapIncludesControlTraffic(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		network.startControlCalls(network.nodes[0], "1", lowCapBytes/5)
		network.startControlCalls(network.nodes[1], "0", lowCapBytes/5)
		sent, received := network.startStar()
		for _, windows := range measureWindows(6, sent, received) {
			assert.LessOrEqual(t, slices.Max(windows[samplesPerSecond:]), int64(lowCapBytes))
			assert.Greater(t, getSteadyMean(windows), int64(lowCapBytes*80/100))
		}
	})
}

func TestControlTrafficAboveTheCapDoesNotStopConversion(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		network.startControlCalls(network.nodes[0], "1", 3*lowCapBytes)
		network.startStar()
		time.Sleep(10 * time.Second)
		sentBytes, _ := network.nodes[0].meter.GetByteCounts(qos.ClassConversion)
		require.Greater(t, sentBytes, int64(10*lowCapBytes*60/100))
	})
}

func TestRecentBytesInterpolatesBetweenSamples(t *testing.T) {
	recent, now := recentBytes{total: new(atomic.Int64)}, time.Now()
	for _, step := range []struct {
		elapsed       time.Duration
		addedBytes    int64
		expectedBytes int
	}{{0, 500, 0}, {time.Millisecond, 100, 100}, {499 * time.Millisecond, 100, 200}, {750 * time.Millisecond, 0, 100}, {10 * time.Second, 1000, 100}, {time.Second, 0, 0}} {
		now = now.Add(step.elapsed)
		recent.total.Add(step.addedBytes)
		require.Equal(t, step.expectedBytes, recent.countLastSecond(now), "%+v", step)
	}
}
