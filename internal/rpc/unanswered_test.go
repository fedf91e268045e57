package rpc

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

func TestUnansweredPeersAreListedUntilTheirCallsHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(newCredentials(t), &Meter{})
		cancelledCtx, cancel := context.WithCancel(t.Context())
		cancel()
		_ = client.unanswered.trackCall(t.Context(), 1, func() error { return io.ErrUnexpectedEOF })
		_ = client.unanswered.trackCall(cancelledCtx, 2, func() error { return ErrTransport })
		_ = client.unanswered.trackCall(t.Context(), 3, func() error { return ErrTransport })
		require.Equal(t, []topology.NodeID{3}, client.ListUnansweredPeers())

		_ = client.unanswered.trackCall(t.Context(), 4, func() error {
			time.Sleep(time.Hour)
			require.Equal(t, []topology.NodeID{4}, client.ListUnansweredPeers())
			return nil
		})
		time.Sleep(2 * failureMemory)
		require.Empty(t, client.ListUnansweredPeers())

		longCallCtx := ExpectLongCalls(t.Context(), new(atomic.Int64))
		_ = client.unanswered.trackCall(longCallCtx, 5, func() error {
			time.Sleep(time.Hour)
			require.Empty(t, client.ListUnansweredPeers())
			return ErrTransport
		})
		require.Equal(t, []topology.NodeID{5}, client.ListUnansweredPeers())
	})
}
