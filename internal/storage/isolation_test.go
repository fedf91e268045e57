package storage_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

func TestTargetIsIsolatedOnlyIfItCannotReachMostSources(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	request := volume.newBuildRequest(volume.planRepair(0))
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	for _, unreachableCount := range []int{0, 3, len(request.Sources)} {
		for index := range unreachableCount {
			request.Sources[index].Peer.Address = listener.Addr().String()
		}
		isIsolated := volume.client.IsTargetIsolated(t.Context(), request.Targets[0].Peer, request.Sources)
		require.Equal(t, unreachableCount == len(request.Sources), isIsolated, "%d sources are unreachable", unreachableCount)
	}
}
