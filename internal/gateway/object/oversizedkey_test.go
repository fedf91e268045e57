package object_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

var oversizedKey = strings.Repeat("m", 1000)

// putKeysAroundOversizedKey gives oversizedKey 5 MB of delete markers.
func (g *gateway) putKeysAroundOversizedKey() {
	require.NoError(g.t, g.changeVersioning(bucketmeta.VersioningEnabled))
	for range 10 {
		targets := slices.Repeat([]metadata.DeleteTarget{{Key: oversizedKey}}, 500)
		_, err := g.DeleteObjects(g.ctx, g.bucket, targets)
		require.NoError(g.t, err)
	}
	for _, key := range []string{"a", "b", "y", "z"} {
		require.NoError(g.t, g.putBytes(key, []byte(key)))
	}
}

func (g *gateway) requireKeysAroundOversizedKey() {
	entries, err := g.listAllPages(g.ListVersions, metadata.ListQuery{Limit: 1000})
	require.NoError(g.t, err)
	require.Equal(g.t, 5004, len(entries))
	for _, key := range []string{"a", "b", "y", "z"} {
		g.requireBytes(key, nil, []byte(key))
	}
}

func testOversizedKeyStaysWithItsOwner(t *testing.T, c *rangeCluster) {
	g := c.createRangeBucket(t)
	g.putKeysAroundOversizedKey()
	owner := c.fetchBucket(g).SelectTablet(oversizedKey)
	c.moveKeys(g, "")
	bucket := c.fetchBucket(g)
	require.Equal(t, owner, bucket.SelectTablet(oversizedKey))
	require.NotEqual(t, owner, bucket.SelectTablet("b"))
	require.NotEqual(t, owner, bucket.SelectTablet("y"))
	g.requireKeysAroundOversizedKey()

	t.Log("the planners come to rest")
	c.setSplitObjects(t, 100)
	changedAt := time.Now()
	c.waitForBucket(g, func(current bucketmeta.Bucket) bool {
		if current.Directory.LastNumber != bucket.Directory.LastNumber {
			bucket, changedAt = current, time.Now()
		}
		return time.Since(changedAt) > 4*time.Second
	})
}

func testOversizedKeyIsConvertedInPlace(t *testing.T, c *rangeCluster) {
	c.setSplitObjects(t, 0)
	g := c.startGateway(t)
	require.NoError(t, rangestest.CreateOldBucket(c.ctx, c.adminClient, g.bucket, ""))
	g.putKeysAroundOversizedKey()
	owner := c.fetchBucket(g).SelectTablet(oversizedKey)
	c.setSplitObjects(t, 1<<40)
	bucket := c.waitForBucket(g, func(bucket bucketmeta.Bucket) bool { return !bucket.Directory.IsHashed() })
	require.Equal(t, owner, bucket.SelectTablet(oversizedKey))
	g.requireKeysAroundOversizedKey()
}

func testTransferOutlastsAnAbandonedDeletion(t *testing.T, c *rangeCluster) {
	g := c.createRangeBucket(t)
	bucket := c.fetchBucket(g)
	request := bucketmeta.DeletionRequest{Bucket: bucket, Step: bucketmeta.BeginDeletion}
	_, err := bucketmeta.AdvanceDeletion.Call(c.ctx, c.router, metadata.RootTablet, request)
	require.NoError(t, err)
	require.NoError(t, g.putBytes("key", []byte("key")))
	c.moveKeys(g, "")
	require.NotEqual(t, bucket.SelectTablet("key"), c.fetchBucket(g).SelectTablet("key"))
	g.requireBytes("key", nil, []byte("key"))
}
