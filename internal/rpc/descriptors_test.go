package rpc

import (
	"context"
	"net"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

// limitedDialer returns EMFILE while descriptors is full. Each open connection has one element in it.
type limitedDialer struct {
	Dialer
	descriptors chan struct{}
}

type limitedConnection struct {
	net.Conn
	releaseDescriptor func()
}

func limitDescriptors(client *Client, descriptorLimit int) limitedDialer {
	dialer := limitedDialer{client.dialer, make(chan struct{}, descriptorLimit)}
	client.dialer = dialer
	client.SetDescriptorLimit(uint64(descriptorLimit))
	return dialer
}

func (dialer limitedDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	select {
	case dialer.descriptors <- struct{}{}:
	default:
		return nil, &net.OpError{Op: "dial", Err: syscall.EMFILE}
	}
	dialed, err := dialer.Dialer.DialContext(ctx, network, address)
	return limitedConnection{dialed, sync.OnceFunc(func() { <-dialer.descriptors })}, err
}

func (connection limitedConnection) Close() error {
	connection.releaseDescriptor()
	return connection.Conn.Close()
}

func TestCallsToMorePeersThanDescriptorsSucceed(t *testing.T) {
	const peerCount, descriptorLimit = 24, 8
	runNetwork(t, 1+peerCount, 0, func(t *testing.T, network *simulatedNetwork) {
		network.payload = transferPayload[:1000]
		limitDescriptors(network.nodes[0].client, descriptorLimit)
		var calls sync.WaitGroup
		for index := range 2 * peerCount {
			calls.Go(func() { assert.NoError(t, network.transferOnce(qos.ClassClient, 0, 1+index%peerCount, true)) })
		}
		calls.Wait()
		// Dials continue without their calls.
		time.Sleep(2 * dialTimeout)
	})
}

func TestIdleConnectionsLeaveHalfOfTheDescriptors(t *testing.T) {
	const peerCount, descriptorLimit = 8, 16
	runNetwork(t, 1+peerCount, 0, func(t *testing.T, network *simulatedNetwork) {
		network.payload = transferPayload[:1000]
		client := network.nodes[0].client
		dialer := limitDescriptors(client, descriptorLimit)
		var peers []topology.Peer
		for index := range peerCount {
			peers = append(peers, topology.Peer{Address: strconv.Itoa(1 + index)})
			require.NoError(t, network.transferOnce(qos.ClassControl, 0, 1+index, true))
		}
		client.KeepSpareConnections(t.Context(), map[qos.Class][]topology.Peer{qos.ClassClient: peers}, 2)
		require.Len(t, dialer.descriptors, descriptorLimit/2)
	})
}

func TestDialWithoutDescriptorsFailsWithTheCause(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, network *simulatedNetwork) {
		limitDescriptors(network.nodes[0].client, 0)
		startTime := time.Now()
		require.ErrorContains(t, network.transferOnce(qos.ClassClient, 0, 1, true), syscall.EMFILE.Error())
		require.LessOrEqual(t, time.Since(startTime), dialTimeout)
		time.Sleep(2 * dialTimeout)
	})
}
