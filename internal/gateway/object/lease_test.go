package object_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/control/replicaset"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/server"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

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
		volume, err := callTablet(g, metadata.GetVolume, id, volumeID)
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
	bucket, err := callTablet(g, metadata.GetBucket, metadata.RootTablet, g.bucket)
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
