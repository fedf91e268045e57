package object_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet/routing"
)

func TestConcurrentRequestsAreNotRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	for name, test := range map[string]func(*testing.T, *testCluster){
		"PartReadDuringOverwrites": testPartReadDuringOverwrites, "LargestDeleteObjects": testLargestDeleteObjects,
		"RejectedBucketDeletion": testRejectedBucketDeletion, "RenewalBehindClosedMarker": testRenewalBehindClosedMarker,
		"ConcurrentChanges": testConcurrentChanges, "AbandonedChange": testAbandonedChange,
		"CostOfConcurrentChanges": testCostOfConcurrentChanges,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

// overwritingStore calls afterLookup whenever a read has found its version.
type overwritingStore struct {
	*object.Store
	afterLookup func()
}

func (store overwritingStore) GetObject(ctx context.Context, request object.GetRequest) (*object.Download, error) {
	checkVersion := request.Check
	request.Check = func(version metadata.Object) error {
		store.afterLookup()
		return checkVersion(version)
	}
	return store.Store.GetObject(ctx, request)
}

func (store overwritingStore) HeadObject(ctx context.Context, bucket, key string, id metadata.VersionID) (metadata.Object, error) {
	defer store.afterLookup()
	return store.Store.HeadObject(ctx, bucket, key, id)
}

func testPartReadDuringOverwrites(t *testing.T, c *testCluster) {
	g := c.createS3Bucket(t)
	overwriteKey := func() { g.putParts("key", []byte("content")) }
	overwriteKey()
	etag := `"` + g.getCurrentVersion().ETag + `"`
	g.server = g.startS3Server(overwritingStore{g.Store, overwriteKey})
	require.Equal(t, "content", g.requireStatus(http.StatusPartialContent, http.MethodGet, "key?partNumber=1", nil, "").body)
	require.Equal(t, "on", g.requireStatus(http.StatusPartialContent, http.MethodGet, "key", map[string]string{"Range": "bytes=1-2", "If-Range": etag}, "").body)
	require.Equal(t, "content", g.requireStatus(http.StatusOK, http.MethodGet, "key", map[string]string{"Range": "bytes=9-", "If-Range": `"other"`}, "").body)

	g.server = g.startS3Server(overwritingStore{g.Store, func() {
		overwriteKey()
		assert.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	}})
	g.requireStatus(http.StatusPartialContent, http.MethodHead, "key?partNumber=1", nil, "")
	attributes := g.requireStatus(http.StatusOK, http.MethodGet, "key?attributes", map[string]string{"x-amz-object-attributes": "ObjectParts"}, "")
	require.Contains(t, attributes.body, "<Size>7</Size>")
}

func (g *gateway) fetchBucket() bucketmeta.Bucket {
	bucket, err := callTablet(g, bucketmeta.GetBucket, metadata.RootTablet, g.bucket)
	require.NoError(g.t, err)
	return bucket
}

// All keys are in one tablet, and have the longest encoding and the largest attributes that S3 allows.
func testLargestDeleteObjects(t *testing.T, c *testCluster) {
	g := c.createBucket(t)
	require.NoError(t, g.changeVersioning(bucketmeta.VersioningEnabled))
	bucket := g.fetchBucket()
	attributes := metadata.Attributes{Headers: map[string]string{"expires": strings.Repeat("x", 8<<10)}, Tags: map[string]string{}}
	for index := range 10 {
		attributes.Tags[fmt.Sprint(index, strings.Repeat("語", 127))] = strings.Repeat("語", 256)
	}
	var targets []metadata.DeleteTarget
	var writes sync.WaitGroup
	for index := 0; len(targets) < 1000; index++ {
		key := fmt.Sprintf("%04d%s", index, strings.Repeat("\x00", 1020))
		if bucket.SelectTablet(key) == bucket.Tablets[0] {
			targets = append(targets, metadata.DeleteTarget{Key: key})
			writes.Go(func() {
				_, err := g.PutObject(g.ctx, object.PutRequest{Bucket: g.bucket, Key: key, Body: newBody(nil), Attributes: attributes})
				assert.NoError(t, err)
			})
		}
		if index%50 == 0 {
			writes.Wait()
		}
	}
	writes.Wait()
	results, err := g.DeleteObjects(g.ctx, g.bucket, targets)
	require.NoError(t, err)
	for _, result := range results {
		require.NoError(t, result.Err)
		require.NotEmpty(t, result.Marker)
	}
	page, err := g.ListObjects(g.ctx, g.bucket, metadata.ListQuery{Limit: 1})
	require.NoError(t, err)
	require.Empty(t, page.Entries)
}

func testRejectedBucketDeletion(t *testing.T, c *testCluster) {
	g := c.createBucket(t)
	require.NoError(t, g.putBytes("confidential", nil))
	err := g.DeleteBucket(g.ctx, g.bucket)
	requireKind(t, metadata.ErrBucketNotEmpty, err)
	require.NotContains(t, err.Error(), "confidential", "a deletion needs no right to list")
	require.Zero(t, g.fetchBucket().DeletionEpoch, "the deletion has closed the markers of other tablets")
}

func testRenewalBehindClosedMarker(t *testing.T, c *testCluster) {
	g := c.createBucket(t)
	bucket, upload := g.fetchBucket(), g.createUpload("key")
	address := metadata.ObjectAddress{Bucket: bucket.ID, Key: "key"}
	bodies := []metadata.BodyRequest{
		{ContentAddress: metadata.ContentAddress{ObjectAddress: address, Content: metadata.NewContentID()}},
		{ContentAddress: metadata.ContentAddress{ObjectAddress: address, Content: upload.ID}, Body: metadata.NewBodyID()},
	}
	extendBodies := func(hasLease bool) {
		for _, body := range bodies {
			body.HasLease = hasLease
			_, err := callTablet(g, metadata.ExtendBody, bucket.SelectTablet("key"), body)
			require.NoError(t, err)
		}
	}
	extendBodies(false)
	// The gateway of a deletion stops after it has closed all markers.
	require.NoError(t, runSteps(g.listDeletionSteps(bucket)[:1+tabletCount]))
	extendBodies(true)
}

func testConcurrentChanges(t *testing.T, c *testCluster) {
	g := c.createBucket(t)
	var changes sync.WaitGroup
	for index := range 40 {
		changes.Go(func() {
			rules := lifecycle.Rules{{ID: fmt.Sprint(index), Status: lifecycle.Enabled, Expiration: &lifecycle.Expiration{Days: new(1)}}}
			assert.NoError(t, g.ChangeConfiguration(g.ctx, g.bucket, bucketmeta.ConfigurationChange{Field: bucketmeta.LifecycleField, Values: bucketmeta.Configuration{Lifecycle: rules}}))
		})
	}
	changes.Wait()
}

// The gateway stops before it has frozen any marker, and no request follows.
func testAbandonedChange(t *testing.T, c *testCluster) {
	g := c.createBucket(t)
	g.interruptChange(enableVersioning, 0)
	require.Eventually(t, func() bool { return !g.fetchBucket().IsChanging }, time.Minute, 50*time.Millisecond)
	require.True(t, g.isPutVersioned("key"))
}

// F1008. An attempt calls each tablet and the root once, and a lost one also fetches the bucket.
func testCostOfConcurrentChanges(t *testing.T, c *testCluster) {
	const changeCount, maxAttemptsPerChange = 80, 5
	gateways := []*gateway{c.createBucket(t), c.startGateway(t)}
	var callCount atomic.Int64
	ctx := routing.WithAttemptCheck(c.ctx, func() error {
		callCount.Add(1)
		return nil
	})
	var changes sync.WaitGroup
	for index := range changeCount {
		changes.Go(func() {
			g := gateways[index%len(gateways)]
			rules := lifecycle.Rules{{ID: fmt.Sprint(index), Status: lifecycle.Enabled, Expiration: &lifecycle.Expiration{Days: new(1)}}}
			assert.NoError(t, g.ChangeConfiguration(ctx, g.bucket, bucketmeta.ConfigurationChange{
				Field: bucketmeta.LifecycleField, Values: bucketmeta.Configuration{Lifecycle: rules},
			}))
		})
	}
	changes.Wait()
	require.GreaterOrEqual(t, callCount.Load(), int64(changeCount))
	require.Less(t, callCount.Load(), int64(changeCount*maxAttemptsPerChange*(tabletCount+2)))
}
