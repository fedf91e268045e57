package rpc

import (
	"context"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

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
		require.GreaterOrEqual(t, time.Since(startedAt), (countPerPeer*serverCount-maxSpareDials)*time.Second/spareDialsPerSecond)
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
