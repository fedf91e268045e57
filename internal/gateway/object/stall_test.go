package object_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
)

// stallTestBudget has room for 3 full and 6 small rows.
const stallTestBudget = 24 << 20

// stalledClients are requests whose clients stop moving bytes until they are resumed.
type stalledClients struct {
	requests sync.WaitGroup
	// stalled receives a value from each request when it stops.
	stalled chan struct{}
	resumed context.Context
	resume  context.CancelFunc
}

func newStalledClients(t *testing.T) *stalledClients {
	clients := &stalledClients{stalled: make(chan struct{})}
	clients.resumed, clients.resume = context.WithCancel(t.Context())
	t.Cleanup(clients.requests.Wait)
	return clients
}

// startRequests runs requests, each of which calls stall once, and returns when all have stalled.
func (clients *stalledClients) startRequests(g *gateway, requestCount int, request func(index int, stall func())) {
	stall := func() {
		select {
		case clients.stalled <- struct{}{}:
		case <-clients.resumed.Done():
		}
		<-clients.resumed.Done()
	}
	for index := range requestCount {
		clients.requests.Go(func() { request(index, sync.OnceFunc(stall)) })
	}
	for index := range requestCount {
		select {
		case <-clients.stalled:
		case <-g.ctx.Done():
			require.FailNow(g.t, "stalled requests block others", "only %d of %d were served", index, requestCount)
		}
	}
}

func (clients *stalledClients) finishRequests() {
	clients.resume()
	clients.requests.Wait()
}

// stallingWriter compares the written bytes with expected, and calls stall before each write from stallOffset on.
type stallingWriter struct {
	stallOffset int
	expected    []byte
	stall       func()
}

func (writer *stallingWriter) Write(data []byte) (int, error) {
	if writer.stallOffset <= 0 {
		writer.stall()
	}
	if writer.stallOffset -= len(data); !bytes.HasPrefix(writer.expected, data) {
		return 0, fmt.Errorf("wrong bytes at %d bytes before the end", len(writer.expected))
	}
	writer.expected = writer.expected[len(data):]
	return len(data), nil
}

func (g *gateway) assertStalledDownload(key string, byteRange *metadata.ByteRange, expected []byte, stall func()) {
	g.assertDownloadStalledAt(key, byteRange, expected, 0, stall)
}

func (g *gateway) assertDownloadStalledAt(key string, byteRange *metadata.ByteRange, expected []byte, stallOffset int, stall func()) {
	download, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: key, Range: byteRange})
	if assert.NoError(g.t, err) {
		defer download.Body.Close()
		byteCount, err := download.Body.WriteTo(&stallingWriter{stallOffset, expected, stall})
		assert.NoError(g.t, err)
		assert.EqualValues(g.t, len(expected), byteCount)
	}
}

// TestStalledClients runs its subtests in order, because each takes a gateway's whole budget.
func TestStalledClients(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	// Rows are larger than a small window, so that windows end inside rows and chunks.
	settings, err := c.admin.GetSettings(c.ctx)
	require.NoError(t, err)
	settings.ChunkSize = 300 << 10
	require.NoError(t, c.admin.UpdateSettings(c.ctx, settings))
	t.Run("Downloads", func(t *testing.T) { testStalledDownloads(t, c) })
	t.Run("Uploads", func(t *testing.T) { testStalledUploads(t, c) })
	t.Run("Copies", func(t *testing.T) { testConcurrentCopies(t, c) })
}

// Each group of downloads would exhaust one share of the read budget. The last group starts without a pin.
func testStalledDownloads(t *testing.T, c *testCluster) {
	g, clients, data := c.createBucket(t), newStalledClients(t), generateBytes(1, 18<<20)
	// This budget has room for 1 full, 3 small and 1 single window.
	g.SetMemoryBudgets(20 << 20)
	require.NoError(t, g.putBytes("large", data))
	require.NoError(t, g.putBytes("small", data[:1<<20]))
	// The first MiB is a small window. This download stalls in the full window after it.
	clients.startRequests(g, 1, func(_ int, stall func()) { g.assertDownloadStalledAt("large", nil, data, 1<<20, stall) })
	clients.startRequests(g, 20, func(index int, stall func()) {
		first, last := int64(index)*543210, int64(index)*543210+1<<20+5000
		g.assertStalledDownload("large", &metadata.ByteRange{First: first, Last: last}, data[first:last+1], stall)
	})
	// Each of these is pinned, because it exceeds the staging buffer. They all release their pins at once.
	clients.startRequests(g, 270, func(index int, stall func()) {
		first, last := int64(index)*54321, int64(index)*54321+65<<10
		g.assertStalledDownload("large", &metadata.ByteRange{First: first, Last: last}, data[first:last+1], stall)
	})
	clients.startRequests(g, 8, func(_ int, stall func()) { g.assertStalledDownload("small", nil, data[:1<<20], stall) })
	g.requireBytes("large", nil, data)
	g.requireBytes("small", nil, data[:1<<20])
	g.deleteKeys("large", "small")
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	clients.finishRequests()
	require.Zero(t, c.requireLogicalBytes(t, 0).StoredBytes)
}

// The uploads would need more than the write budget for their first rows. They stall before their first
// byte, within a row, or before their trailer.
func testStalledUploads(t *testing.T, c *testCluster) {
	const uploadCount, largeCount = 40, 3
	g, clients, data := c.createBucket(t), newStalledClients(t), generateBytes(1, 4<<20)
	g.SetMemoryBudgets(stallTestBudget)
	// The first uploads take all the memory for full rows.
	getBody := func(index int) []byte {
		if index < largeCount {
			return data[index:]
		}
		return data[index:][:800<<10]
	}
	putBody := func(index int, stall func()) {
		body := getBody(index)
		offset := []int{70 << 10, 200<<10 + index, 130 << 10, 0, len(body)}[index%5]
		reader := io.MultiReader(bytes.NewReader(body[:offset]), callbackReader(stall), bytes.NewReader(body[offset:]))
		_, err := g.putBody(fmt.Sprint(index), object.Body{Reader: reader, Size: int64(len(body))}, metadata.WriteCondition{})
		assert.NoError(t, err)
	}
	clients.startRequests(g, largeCount, putBody)
	clients.startRequests(g, uploadCount-largeCount, func(index int, stall func()) { putBody(largeCount+index, stall) })
	require.NoError(t, g.putBytes("other", data))
	g.requireBytes("other", nil, data)
	clients.finishRequests()
	for index := range uploadCount {
		g.requireBytes(fmt.Sprint(index), nil, getBody(index))
	}
}
