package rpc

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

// dropIncomingPackets attaches a filter that accepts no packet.
func (socket *socket) dropIncomingPackets(t *testing.T) {
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	assert.NoError(t, socket.raw.Control(func(descriptor uintptr) {
		assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	}))
}

// F1322.
func TestSilenceCheckEndsOnlyACallWhoseConnectionAloneIsSilent(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const method Method[struct{}, struct{}] = "test.Wait"
	for name, test := range map[string]struct{ dropsPackets, hasOtherCalls bool }{
		"silent connection": {true, true}, "slow handler": {false, true}, "silent peer": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			credentials, ctx := newCredentials(t), qos.WithClass(t.Context(), qos.ClassControl)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server, client := NewServer(1, credentials, &Meter{}), NewClient(credentials, &Meter{})
			hasArrived := make(chan struct{})
			method.Handle(server, func(ctx context.Context, _ struct{}) (struct{}, error) {
				close(hasArrived)
				<-ctx.Done()
				return struct{}{}, ctx.Err()
			})
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			defer client.Close()
			key := poolKey{topology.Peer{ID: 1, Address: listener.Addr().String()}, qos.ClassControl}
			pooled, err := client.idle.acquireConnection(ctx, key)
			require.NoError(t, err)
			client.idle.putConnection(key, pooled)

			expectsFailure, timeout := test.dropsPackets && test.hasOtherCalls, silenceTimeout+3*silenceCheckInterval/2
			if expectsFailure {
				timeout = unacknowledgedTimeout * 2 / 3
			}
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			result := make(chan error, 1)
			go func() {
				// The health table would make calls of its own.
				_, err := method.exchangeMessages(WithSilenceCheck(ctx), client, key.peer, struct{}{}, nil, nil)
				result <- err
			}()
			<-hasArrived
			if test.dropsPackets {
				pooled.socket.dropIncomingPackets(t)
			}
			if test.hasOtherCalls {
				defer clock.StartRepeating(ctx, 100*time.Millisecond, func(ctx context.Context) bool {
					client.pingPeer(ctx, key.peer)
					return true
				})()
			}
			err = <-result
			require.ErrorIs(t, err, ErrTransport)
			require.Equal(t, expectsFailure, ctx.Err() == nil, err)
		})
	}
}
