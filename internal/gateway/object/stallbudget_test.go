//go:build !race

package object_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
)

// Each group of downloads would exhaust one share of the default read budget. The race detector needs minutes for these bytes.
func TestStalledDownloadsDoNotExhaustTheDefaultBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	settings, err := c.admin.GetSettings(c.ctx)
	require.NoError(t, err)
	settings.ChunkSize = 300 << 10
	require.NoError(t, c.admin.UpdateSettings(c.ctx, settings))
	g, clients, data := c.createBucket(t), newStalledClients(t), generateBytes(1, 18<<20)
	require.NoError(t, g.putBytes("large", data))
	require.NoError(t, g.putBytes("small", data[:1<<20]))
	clients.startRequests(g, 16, func(_ int, stall func()) { g.assertDownloadStalledAt("large", nil, data, 1<<20, stall) })
	clients.startRequests(g, 200, func(index int, stall func()) {
		first, last := int64(index)*54321, int64(index)*54321+1<<20+5000
		g.assertStalledDownload("large", &metadata.ByteRange{First: first, Last: last}, data[first:last+1], stall)
	})
	clients.startRequests(g, 80, func(_ int, stall func()) { g.assertStalledDownload("small", nil, data[:1<<20], stall) })
	g.requireBytes("large", nil, data)
	g.requireBytes("small", nil, data[:1<<20])
	g.deleteKeys("large", "small")
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	clients.finishRequests()
	require.Zero(t, c.requireLogicalBytes(t, 0).StoredBytes)
}
