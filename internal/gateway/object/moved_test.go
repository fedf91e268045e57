package object_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// getLastExtent returns the extent of the last byte of key, and its tablet.
func (g *gateway) getLastExtent(key string) (tablet.ID, shard.Extent) {
	bucket, err := callTablet(g, bucketmeta.GetBucket, metadata.RootTablet, g.bucket)
	require.NoError(g.t, err)
	response, err := callTablet(g, metadata.GetObject, bucket.SelectTablet(key), metadata.GetRequest{
		ObjectAddress: metadata.ObjectAddress{Bucket: bucket.ID, Key: key}, IncludePieces: true, Range: &metadata.ByteRange{Last: 1, IsSuffix: true},
	})
	require.NoError(g.t, err)
	return bucket.SelectTablet(key), response.Pieces[0].Extent
}

// packAndDrop packs the last row of key, and returns once the volume of its old copy is gone.
func (c *testCluster) packAndDrop(g *gateway, key string) {
	id, staged := g.getLastExtent(key)
	require.False(g.t, staged.IsMoved())
	require.NoError(g.t, c.admin.CollectGarbage(c.ctx, true))
	_, packed := g.getLastExtent(key)
	require.True(g.t, packed.IsPacked())
	_, err := callTablet(g, volumemeta.GetVolume, id, staged.Volume)
	requireKind(g.t, errkind.NotFound, err)
}

// TestMovedObjects runs its subtests in order, because each packs the whole cluster.
func TestMovedObjects(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	t.Run("StagedShapes", func(t *testing.T) { testStagedShapes(t, c) })
	t.Run("MoveUnderSlowReader", func(t *testing.T) { testMoveUnderSlowReader(t, c) })
	t.Run("MoveAfterLookup", func(t *testing.T) { testMoveAfterLookup(t, c) })
	t.Run("PackedReads", func(t *testing.T) { testPackedReads(t, c) })
}

func testStagedShapes(t *testing.T, c *testCluster) {
	settings, err := c.admin.GetSettings(c.ctx)
	require.NoError(t, err)
	settings.StagingChunkSize = chunkSize / 2
	require.NoError(t, c.admin.UpdateSettings(c.ctx, settings))
	g := c.createBucket(t)
	_, err = g.cluster.SyncMap(c.ctx)
	require.NoError(t, err)
	for size, expected := range map[int]struct {
		shape shard.RowShape
		kind  volumemeta.VolumeKind
	}{
		chunkSize / 2:   {shard.RowShape{ChunkBlocks: 8, UsedSlots: 1}, volumemeta.StagingVolume},
		chunkSize/2 + 1: {shard.RowShape{ChunkBlocks: 5, UsedSlots: 2}, volumemeta.StagingVolume},
		chunkSize:       {shard.RowShape{ChunkBlocks: 8, UsedSlots: 2}, volumemeta.StagingVolume},
		chunkSize + 1:   {shard.RowShape{ChunkBlocks: 2, UsedSlots: 9}, volumemeta.GeneralVolume},
	} {
		data := generateBytes(1, size)
		require.NoError(t, g.putBytes("key", data))
		g.requireBytes("key", nil, data)
		g.requireBytes("key", &metadata.ByteRange{First: 5000, Last: 30_000}, data[5000:30_001])
		id, extent := g.getLastExtent("key")
		require.Equal(t, expected.shape, extent.Shape, "size %d", size)
		volume, err := callTablet(g, volumemeta.GetVolume, id, extent.Volume)
		require.NoError(t, err)
		require.Equal(t, expected.kind, volume.Kind, "size %d", size)
	}
	g.deleteKeys("key")
}

// One page holds all pieces, so the download knows only the old copies. Its first window ends before the first small row.
func testMoveUnderSlowReader(t *testing.T, c *testCluster) {
	const partSize = 8*rowSize + 30_000
	g, data := c.createBucket(t), generateBytes(1, 3*partSize)
	g.putParts("key", data[:partSize], data[partSize:2*partSize], data[2*partSize:])
	download, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: "key"})
	require.NoError(t, err)
	c.packAndDrop(g, "key")
	received, err := readDownload(download)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	require.Zero(t, status.RepairVolumeCount, "the punched old copies are no damage")
	g.deleteKeys("key")
}

// The version has not changed, so the read needs neither a second lookup of the key nor a pin.
func testMoveAfterLookup(t *testing.T, c *testCluster) {
	g, data, lookupCount := c.createBucket(t), generateBytes(1, 1000), 0
	require.NoError(t, g.putBytes("key", data))
	download, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: "key", Check: func(metadata.Object) error {
		lookupCount++
		if lookupCount == 1 {
			c.packAndDrop(g, "key")
		}
		return nil
	}})
	require.NoError(t, err)
	received, err := readDownload(download)
	require.NoError(t, err)
	require.Equal(t, data, received)
	require.Equal(t, 1, lookupCount)
	g.deleteKeys("key")
}

func testPackedReads(t *testing.T, c *testCluster) {
	g, objects := c.createBucket(t), map[string][]byte{}
	for index := range 60 {
		key := fmt.Sprint(index)
		objects[key] = generateBytes(byte(index), []int{1, 4096, 4097, 40_000, chunkSize - 1, chunkSize}[index%6])
		require.NoError(t, g.putBytes(key, objects[key]))
	}
	c.packAndDrop(g, "0")
	requireObjects := func() {
		for key, data := range objects {
			size := int64(len(data))
			g.requireBytes(key, nil, data)
			g.requireBytes(key, &metadata.ByteRange{First: size / 3, Last: size / 2}, data[size/3:size/2+1])
			g.requireBytes(key, &metadata.ByteRange{First: size / 4, Last: size}, data[size/4:])
		}
		require.NoError(t, g.copyObject("5", "copy"))
		g.requireBytes("copy", nil, objects["5"])
	}
	requireObjects()
	for _, stop := range c.stopNode[nodeCount-3:] {
		stop()
	}
	requireObjects()
}
