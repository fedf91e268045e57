package object_test

import (
	"crypto/rand"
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

// makeKeyOversized gives a key of 1,000 bytes 5 MB of delete markers.
func (g *gateway) makeKeyOversized(key string) {
	for range 10 {
		_, err := g.DeleteObjects(g.ctx, g.bucket, slices.Repeat([]metadata.DeleteTarget{{Key: key}}, 500))
		require.NoError(g.t, err)
	}
}

func (g *gateway) putKeysAroundOversizedKey() {
	require.NoError(g.t, g.changeVersioning(bucketmeta.VersioningEnabled))
	g.makeKeyOversized(oversizedKey)
	for _, key := range []string{"a", "b", "y", "z"} {
		require.NoError(g.t, g.putBytes(key, []byte(key)))
	}
}

func (g *gateway) requireKeysAroundOversizedKey(oversizedCount int) {
	entries, err := g.listAllPages(g.ListVersions, metadata.ListQuery{Limit: 1000})
	require.NoError(g.t, err)
	require.Equal(g.t, 5000*oversizedCount+4, len(entries))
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
	g.requireKeysAroundOversizedKey(1)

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
	// No single destination has both keys.
	hashed, otherKey := c.fetchBucket(g), oversizedKey
	owner := hashed.SelectTablet(oversizedKey)
	for hashed.SelectTablet(otherKey) == owner {
		otherKey = oversizedKey + rand.Text()[:8]
	}
	g.makeKeyOversized(otherKey)
	c.setSplitObjects(t, 1<<40)
	bucket := c.waitForBucket(g, func(bucket bucketmeta.Bucket) bool { return !bucket.Directory.IsHashed() })
	require.Equal(t, owner, bucket.SelectTablet(oversizedKey))
	require.Equal(t, hashed.SelectTablet(otherKey), bucket.SelectTablet(otherKey))
	g.requireKeysAroundOversizedKey(2)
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
