package rpc_test

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/rpc/rpctest"
)

// refusingDialer reaches every address but refusedAddress.
type refusingDialer struct {
	rpc.Dialer
	refusedAddress string
}

func (dialer refusingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if address == dialer.refusedAddress {
		return nil, syscall.ECONNREFUSED
	}
	return dialer.Dialer.DialContext(ctx, network, address)
}

func TestRelayForwardsOnlyItsMethodsAndKeepsTheirErrors(t *testing.T) {
	t.Parallel()
	const (
		prefix        rpc.RelayedPrefix    = "relayed."
		relayedMethod rpc.Method[int, int] = "relayed.Double"
		directMethod  rpc.Method[int, int] = "direct.Double"
	)
	credentials := rpctest.NewCredentials(t)
	relay, target := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1}), rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 2})
	prefix.HandleRelayedCalls(relay.Server, relay.Client)
	for _, method := range []rpc.Method[int, int]{relayedMethod, directMethod} {
		method.Handle(target.Server, func(_ context.Context, value int) (int, error) {
			if value < 0 {
				return 0, errkind.Corrupt.Errorf("value %d is negative", value)
			}
			return 2 * value, nil
		})
	}
	caller := rpc.NewClientWithDialer(refusingDialer{rpc.NewOSNetwork(nil), target.Peer.Address}, credentials, &rpc.Meter{})
	defer caller.Close()
	table := &rpc.RelayTable{Prefix: prefix}
	table.SwapRelays(map[topology.NodeID]topology.Peer{target.Peer.ID: relay.Peer})
	ctx := rpc.WithRelayTable(t.Context(), table)
	_, err := directMethod.Call(ctx, caller, target.Peer, 1)
	require.ErrorIs(t, err, rpc.ErrTransport)
	require.Eventually(t, func() bool { return caller.Health.GetState(target.Peer) > health.Slow }, time.Minute, time.Millisecond)

	doubled, err := relayedMethod.Call(ctx, caller, target.Peer, 21)
	require.NoError(t, err)
	require.Equal(t, 42, doubled)
	_, err = relayedMethod.Call(ctx, caller, target.Peer, -1)
	require.Equal(t, errkind.Corrupt, errkind.GetKind(err))
	_, err = directMethod.Call(ctx, caller, target.Peer, 1)
	require.ErrorIs(t, err, rpc.ErrTransport, "a method without the prefix")
	_, err = relayedMethod.Call(t.Context(), caller, target.Peer, 1)
	require.ErrorIs(t, err, rpc.ErrTransport, "a context without the table")

	target.Close()
	_, err = relayedMethod.Call(ctx, caller, target.Peer, 1)
	require.ErrorIs(t, err, rpc.ErrTransport)
	require.NotErrorIs(t, err, rpc.ErrNotDelivered)
}
