package object_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
	"restripe/internal/object"
)

// The stalled downloads would need more than the whole read budget if each held a full window.
func TestStalledDownloadsDoNotBlockOthers(t *testing.T) {
	const stalledCount = 40
	c := startCluster(t)
	// Rows are larger than a small window, so that windows end inside rows and chunks.
	settings, err := c.admin.GetSettings(c.ctx)
	require.NoError(t, err)
	settings.ChunkSize = 300 << 10
	require.NoError(t, c.admin.UpdateSettings(c.ctx, settings))
	g := c.createBucket(t)
	data := generateBytes(1, 17<<20)
	require.NoError(t, g.putBytes("large", data))
	var stalled []*object.Download
	for range stalledCount {
		download, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: "large"})
		require.NoError(t, err)
		defer download.Body.Close()
		stalled = append(stalled, download)
	}
	g.requireBytes("large", nil, data)
	g.requireBytes("large", &metadata.ByteRange{First: 12345, Last: 3<<20 + 6}, data[12345:3<<20+7])
	received, err := readDownload(stalled[stalledCount-1])
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
}
