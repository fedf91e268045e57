package tablet

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/wire"
)

// startTruncatingProxy returns peer with the address of a proxy that forwards only byteCount bytes of its replies.
func startTruncatingProxy(t *testing.T, peer topology.Peer, byteCount int64) topology.Peer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", peer.Address); err == nil {
				context.AfterFunc(t.Context(), func() { _, _ = client.Close(), server.Close() })
				go func() { _, _ = io.Copy(server, client) }()
				go func() { _, _ = io.CopyN(client, server, byteCount) }()
			}
		}
	}()
	return topology.Peer{ID: peer.ID, Address: listener.Addr().String()}
}

func TestHostThatCannotSendLargeRepliesIsNoSuccessor(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 2, 2, HostOptions{})
	host, peer := c.nodes[0].host, c.nodes[1].host.options.Self
	paddedRequest := loadRequest{Format: wire.Format, NeedsPadding: true}
	_, err := loadMethod.Call(t.Context(), host.options.Client, peer, paddedRequest)
	require.NoError(t, err)
	// On a loaded machine, a call can exceed loadCallTimeout.
	require.Eventually(t, func() bool { return host.balancer.canSendLargePackets(t.Context(), peer) }, time.Minute, time.Millisecond)

	truncated := startTruncatingProxy(t, peer, 9000)
	_, err = loadMethod.Call(t.Context(), host.options.Client, truncated, loadRequest{Format: wire.Format})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = loadMethod.Call(ctx, host.options.Client, truncated, paddedRequest)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.False(t, host.balancer.canSendLargePackets(t.Context(), truncated))
}
