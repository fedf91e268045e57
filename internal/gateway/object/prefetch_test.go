package object_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledDownloadHoldsNoSmallWindow(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	g, data := startCluster(t).createBucket(t), generateBytes(1, 18<<20)
	clients := newStalledClients(t)
	// This budget has room for 1 full window, and for 1 MiB of reads that fit a small one.
	g.SetMemoryBudgets(20 << 20)
	// Windows end at the boundaries of rows: the first holds 1 row, the full one 21, and 1 MiB remains.
	large := data[:22*rowSize+1<<20]
	require.NoError(t, g.putBytes("large", large))
	require.NoError(t, g.putBytes("small", data[:1000]))
	clients.startRequests(g, 1, func(_ int, stall func()) { g.assertDownloadStalledAt("large", nil, large, 1<<20, stall) })

	other := *g
	ctx, cancel := context.WithTimeout(g.ctx, time.Minute)
	defer cancel()
	other.ctx = ctx
	// The first reads may precede a prefetch of the stalled download.
	for range 20 {
		other.requireBytes("small", nil, data[:1000])
	}
	clients.finishRequests()
}
