package object_test

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
)

// TestBackgroundWork runs its subtests in order, because each changes the whole cluster.
func TestBackgroundWork(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	t.Run("CollectionDuringDownload", func(t *testing.T) { testCollectionDuringDownload(t, c) })
	t.Run("CollectionAfterLookup", func(t *testing.T) { testCollectionAfterLookup(t, c) })
	t.Run("ConversionUnderLoad", func(t *testing.T) { testConversionUnderLoad(t, c) })
	t.Run("NodeLoss", func(t *testing.T) { testNodeLoss(t, c) })
}

func (c *testCluster) requireLogicalBytes(t *testing.T, expected int) *statusadmin.Status {
	t.Helper()
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	require.EqualValues(t, expected, status.LogicalBytes)
	return status
}

func (c *testCluster) convertTo(t *testing.T, dataCount int) {
	report, err := c.admin.StartConversion(c.ctx, waveadmin.ConversionRequest{Profile: erasure.Profile{DataCount: dataCount, ParityCount: 3}})
	require.NoError(t, err)
	_, err = c.admin.WaitForConversion(c.ctx, report, nil)
	require.NoError(t, err)
}

// The object has more rows than one page of pieces, and more bytes than one window.
func testCollectionDuringDownload(t *testing.T, c *testCluster) {
	g, data := c.createBucket(t), generateBytes(1, 65*rowSize)
	require.NoError(t, g.putBytes("key", data))
	download, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: "key"})
	require.NoError(t, err)
	g.deleteKeys("key")
	c.requireLogicalBytes(t, len(data))
	received, err := readDownload(download)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
	require.Zero(t, c.requireLogicalBytes(t, 0).StoredBytes)
}

func testCollectionAfterLookup(t *testing.T, c *testCluster) {
	g, lookupCount := c.createBucket(t), 0
	require.NoError(t, g.putBytes("key", generateBytes(0, 1000)))
	// The first version is freed before an unpinned read, and the second before its pin.
	replaceVersion := func(metadata.Object) error {
		if lookupCount++; lookupCount <= 2 {
			require.NoError(t, g.putBytes("key", generateBytes(byte(lookupCount), 1000+lookupCount)))
			c.requireLogicalBytes(t, 1000+lookupCount)
		}
		return nil
	}
	download, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: "key", Check: replaceVersion})
	require.NoError(t, err)
	received, err := readDownload(download)
	require.NoError(t, err)
	require.Equal(t, generateBytes(2, 1002), received)
	g.deleteKeys("key")
}

func testConversionUnderLoad(t *testing.T, c *testCluster) {
	writer, reader := c.createBucket(t), c.startGateway(t)
	data := generateBytes(1, 3*rowSize+5)
	require.NoError(t, writer.putBytes("stable", data))
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	stopClients := func() {
		isStopped.Store(true)
		clients.Wait()
	}
	defer stopClients()
	for index, size := range []int{100, 30 << 10, rowSize + 1} {
		clients.Go(func() {
			for version := byte(0); !isStopped.Load(); version++ {
				key, expected := fmt.Sprint(index), generateBytes(version, size)
				if !assert.NoError(t, writer.putBytes(key, expected)) {
					return
				}
				if received, err := reader.getBytes(key, nil); !assert.NoError(t, err) || !assert.True(t, bytes.Equal(expected, received)) {
					return
				}
			}
		})
	}
	// The merge seals the volumes that hold the first rows of this body.
	merge := callbackReader(func() { c.convertTo(t, 12) })
	body := object.Body{Reader: io.MultiReader(bytes.NewReader(data[:3*rowSize]), merge, bytes.NewReader(data[3*rowSize:])), Size: int64(len(data))}
	_, err := writer.putBody("interrupted", body, metadata.WriteCondition{})
	require.NoError(t, err)
	reader.requireBytes("stable", nil, data)
	c.convertTo(t, 6)
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	stopClients()
	reader.requireBytes("stable", nil, data)
	reader.requireBytes("interrupted", nil, data)
	writer.deleteKeys("stable", "interrupted", "0", "1", "2")
	require.Zero(t, c.requireLogicalBytes(t, 0).StoredBytes)
}

func testNodeLoss(t *testing.T, c *testCluster) {
	g, data := c.createBucket(t), generateBytes(1, 2*rowSize+5)
	require.NoError(t, g.putBytes("before", data))
	for _, stop := range c.stopNode[nodeCount-3:] {
		stop()
	}
	g.requireBytes("before", nil, data)
	require.NoError(t, g.putBytes("after", data))
	g.requireBytes("after", nil, data)

	for _, stop := range c.stopNode[metadataNodeCount:] {
		stop()
	}
	_, err := g.getBytes("before", nil)
	requireKind(t, errkind.Unavailable, err)
	requireKind(t, errkind.Unavailable, g.putBytes("after", data))

	for _, stop := range c.stopNode[3:] {
		stop()
	}
	_, err = g.HeadObject(g.ctx, g.bucket, "before", "")
	requireKind(t, errkind.Unavailable, err)
}
