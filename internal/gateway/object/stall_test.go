package object_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/control/replicaset"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/server"
	"restripe/internal/shard"
	"restripe/internal/tablet"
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

func (c *testCluster) waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for !isDone() {
		require.NoError(t, clock.Sleep(c.ctx, 500*time.Millisecond), "timeout before %s", description)
	}
}

// abandonRequests leaves a pin on the current version of key, registered rows of an unfinished PUT and a
// multipart upload. As after a crash, nothing renews or releases them until the end of the test.
func (g *gateway) abandonRequests(id tablet.ID, address metadata.ObjectAddress) {
	var stopRenewals context.CancelFunc
	g.ctx, stopRenewals = context.WithCancel(g.ctx)
	defer stopRenewals()
	key := address.Key
	version, err := g.HeadObject(g.ctx, g.bucket, key, "")
	require.NoError(g.t, err)
	_, err = callTablet(g, metadata.UpdatePin, id, metadata.PinRequest{ContentAddress: metadata.ContentAddress{ObjectAddress: address, Content: version.Content}})
	require.NoError(g.t, err)
	_, err = g.UploadPart(g.ctx, g.createUpload(key), 1, newBody(generateBytes(2, rowSize+1)))
	require.NoError(g.t, err)
	// A row is read only after the row two before it has been registered.
	body, sender := io.Pipe()
	var put sync.WaitGroup
	put.Go(func() {
		_, _ = g.putBody(key, object.Body{Reader: body, Size: 10 * rowSize}, metadata.WriteCondition{})
	})
	_, err = sender.Write(generateBytes(3, 4*rowSize))
	require.NoError(g.t, err)
	g.t.Cleanup(func() {
		_ = sender.CloseWithError(context.Canceled)
		put.Wait()
	})
}

// replaceLeader gives the node that leads a tablet an empty disk, and waits until its shards of volumeID have been rebuilt.
func (c *testCluster) replaceLeader(g *gateway, id tablet.ID, volumeID shard.VolumeID) {
	membership, err := callTablet(g, replicaset.GetMembership, id, metadata.Empty{})
	require.NoError(g.t, err)
	isOnLeader := func() bool {
		volume, err := callTablet(g, volumemeta.GetVolume, id, volumeID)
		require.NoError(g.t, err)
		return slices.Contains(volume.ListSlotNodes(), membership.Leader)
	}
	require.True(g.t, isOnLeader())
	index := slices.Index(c.settings.Seeds, g.cluster.GetMap().Nodes[membership.Leader].Address)
	c.stopNode[index]()
	require.NoError(g.t, os.RemoveAll(c.nodes[index].Directory))
	_, err = server.FormatDisk(c.nodes[index])
	require.NoError(g.t, err)
	c.stopNode[index] = startNode(g.t, c.nodes[index])
	c.waitUntil(g.t, "the repair", func() bool { return !isOnLeader() })
}

// The download stalls in its first write for longer than a lease. Its last windows, and its second page of
// pieces, are fetched after everything else has happened.
func TestSlowDownloadOutlivesLeasesOfCrashedGateway(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	g, data := c.createBucket(t), generateBytes(1, 70*rowSize)
	require.NoError(t, g.putBytes("key", data[:100]))
	bucket, err := callTablet(g, bucketmeta.GetBucket, metadata.RootTablet, g.bucket)
	require.NoError(t, err)
	id, address := bucket.SelectTablet("key"), metadata.ObjectAddress{Bucket: bucket.ID, Key: "key"}
	c.startGateway(t).abandonRequests(id, address)
	require.NoError(t, g.putBytes("key", data))
	tail, err := callTablet(g, metadata.GetObject, id, metadata.GetRequest{ObjectAddress: address, IncludePieces: true, Range: &metadata.ByteRange{Last: 1, IsSuffix: true}})
	require.NoError(t, err)

	g.assertStalledDownload("key", nil, data, sync.OnceFunc(func() {
		// The end of another download must not release the pin that the two share.
		g.requireBytes("key", nil, data)
		require.NoError(t, g.putBytes("key", bytes.Repeat([]byte{1}, 100)))
		require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
		c.convertTo(t, 12)
		g.deleteKeys("key")
		c.convertTo(t, 6)
		settings, err := c.admin.GetSettings(c.ctx)
		require.NoError(t, err)
		settings.UploadExpiry = time.Second
		require.NoError(t, c.admin.UpdateSettings(c.ctx, settings))
		c.replaceLeader(g, id, tail.Pieces[0].Extent.Volume)
		c.waitUntil(t, "the expiry of the crashed gateway's leases", func() bool {
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			status, err := c.admin.GetStatus(c.ctx)
			return err == nil && status.LogicalBytes <= int64(len(data))
		})
		c.requireLogicalBytes(t, len(data))
	}))
	require.Zero(t, c.requireLogicalBytes(t, 0).StoredBytes)
}
