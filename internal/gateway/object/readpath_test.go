package object_test

import (
	"bytes"
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

// countingDialer counts the connections of a gateway and its writes to them, each of which is one packet.
// Metadata servers and storage nodes must be different nodes.
type countingDialer struct {
	rpc.Dialer
	seeds                                                  []string
	storageDials, storageWrites, metadataWrites, readBytes atomic.Int64
	// readLimit, unless it is 0, blocks the reads from storage nodes once readBytes has reached it.
	readLimit atomic.Int64
}

type countedConnection struct {
	net.Conn
	dialer    *countingDialer
	isStorage bool
}

func (dialer *countingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := dialer.Dialer.DialContext(ctx, network, address)
	isStorage := !slices.Contains(dialer.seeds, address)
	if err != nil {
		return nil, err
	} else if isStorage {
		dialer.storageDials.Add(1)
	}
	return countedConnection{connection, dialer, isStorage}, nil
}

func (connection countedConnection) Write(data []byte) (int, error) {
	if connection.isStorage {
		connection.dialer.storageWrites.Add(1)
	} else {
		connection.dialer.metadataWrites.Add(1)
	}
	return connection.Conn.Write(data)
}

func (connection countedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := connection.Conn.Read(buffer)
	if dialer := connection.dialer; connection.isStorage {
		total := dialer.readBytes.Add(int64(byteCount))
		for limit := dialer.readLimit.Load(); limit > 0 && total > limit; limit = dialer.readLimit.Load() {
			time.Sleep(time.Millisecond)
		}
	}
	return byteCount, err
}

// startCountedGateway returns a gateway that makes no calls in the background.
func (c *testCluster) startCountedGateway(t *testing.T) (*gateway, *countingDialer) {
	credentials, err := rpc.LoadCredentials(c.settings.CredentialsFile)
	require.NoError(t, err)
	dialer := &countingDialer{Dialer: rpc.NewOSNetwork(nil), seeds: c.settings.Seeds}
	client := mapclient.New(rpc.NewClientWithDialer(dialer, credentials, &rpc.Meter{}), c.settings.Seeds)
	t.Cleanup(client.RPC.Close)
	_, err = client.SyncMap(c.ctx)
	require.NoError(t, err)
	return &gateway{Store: object.NewStore(client, 0), cluster: client, t: t, ctx: c.ctx, bucket: t.Name()}, dialer
}

func TestReadPath(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startClusterWithRoles(t, slices.Concat(
		slices.Repeat([][]config.Role{{config.RoleMetadata}}, 3), slices.Repeat([][]config.Role{{config.RoleStorage}}, nodeCount),
	))
	t.Run("CallsOfFirstGet", func(t *testing.T) { testCallsOfFirstGet(t, c) })
	t.Run("FirstByteAfterFirstChunk", func(t *testing.T) { testFirstByteAfterFirstChunk(t, c) })
}

// A busy machine adds hedges and probes to some gets, so the test looks for one without them. Each try has a new gateway, which knows no volume.
func testCallsOfFirstGet(t *testing.T, c *testCluster) {
	// The staged row has one data chunk.
	const tryCount, maxStorageWrites = 30, 1 + maxHedgeWrites
	writer, data := c.createBucket(t), generateBytes(1, 48<<10)
	require.NoError(t, writer.putBytes("key", data))
	dials, metadataWrites, storageWrites := int64(math.MaxInt64), int64(math.MaxInt64), int64(math.MaxInt64)
	for try := 0; try < tryCount && (dials > 0 || metadataWrites > 1 || storageWrites > maxStorageWrites); try++ {
		g, dialer := c.startCountedGateway(t)
		ctx, cancel := context.WithCancel(c.ctx)
		var keeping sync.WaitGroup
		keeping.Go(func() { g.cluster.KeepConnections(ctx) })
		c.waitUntil(t, "the spare connections", func() bool { return dialer.storageDials.Load() >= 2*nodeCount })
		cancel()
		keeping.Wait()
		// This caches the bucket and the leader of the key's tablet.
		_, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: "key", Check: func(metadata.Object) error { return context.Canceled }})
		require.ErrorIs(t, err, context.Canceled)
		dialer.storageDials.Store(0)
		dialer.metadataWrites.Store(0)
		dialer.storageWrites.Store(0)
		g.requireBytes("key", nil, data)
		dials, metadataWrites, storageWrites = dialer.storageDials.Load(), dialer.metadataWrites.Load(), dialer.storageWrites.Load()
		t.Logf("try %d: %d dials, %d writes to metadata servers, %d to storage nodes", try, dials, metadataWrites, storageWrites)
	}
	assert.Zero(t, dials)
	assert.EqualValues(t, 1, metadataWrites)
	assert.LessOrEqual(t, storageWrites, int64(maxStorageWrites))
}

// The link delivers no more than the first chunk and what its hedges may fetch. The version is then replaced and collected.
func testFirstByteAfterFirstChunk(t *testing.T, c *testCluster) {
	writer, data := c.createBucket(t), generateBytes(2, 8*rowSize)
	require.NoError(t, writer.putBytes("key", data))
	g, dialer := c.startCountedGateway(t)
	dialer.readLimit.Store(2 * rowSize)
	defer dialer.readLimit.Store(0)
	opened := make(chan *object.Download, 1)
	go func() {
		download, _ := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: "key"})
		opened <- download
	}()
	var download *object.Download
	select {
	case download = <-opened:
	case <-time.After(10 * time.Second):
	}
	require.NotNil(t, download, "the get waits for more than its first chunk")
	dialer.readLimit.Store(0)
	require.NoError(t, writer.putBytes("key", []byte("next")))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	require.Greater(t, status.LogicalBytes, int64(len(data)), "the version that is being sent is pinned")
	received, err := readDownload(download)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
}
