package object_test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

func TestBuckets(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	for name, test := range map[string]func(*testing.T, *testCluster){
		"DeletionUnderReads": testDeletionUnderReads, "InterruptedDeletion": testInterruptedDeletion, "InterruptedCreation": testInterruptedCreation,
		"ChangeTakesEffectAtOneInstant": testChangeTakesEffectAtOneInstant, "InterruptedChange": testInterruptedChange,
		"LifecycleFinishesInterruptedChange": testLifecycleFinishesInterruptedChange, "ChangeWithUnreachableTablet": testChangeWithUnreachableTablet,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

// readEmptyBucket runs every operation that adds nothing to a bucket without objects, and returns the errors
// that differ from the answers of such a bucket.
func (g *gateway) readEmptyBucket(upload object.UploadAddress) (failures []error) {
	expectKind := func(expected errkind.Kind, err error) {
		if errkind.GetKind(err) != expected {
			failures = append(failures, err)
		}
	}
	_, err := g.getBytes("key", nil)
	expectKind(metadata.ErrNoSuchKey, err)
	_, err = g.HeadObject(g.ctx, g.bucket, "key", "")
	expectKind(metadata.ErrNoSuchKey, err)
	page, err := g.ListObjects(g.ctx, g.bucket, metadata.ListQuery{Limit: 10})
	expectKind("", err)
	assert.Empty(g.t, page.Entries)
	results, err := g.DeleteObjects(g.ctx, g.bucket, []metadata.DeleteTarget{{Key: "key"}})
	if expectKind("", err); err == nil {
		assert.NoError(g.t, results[0].Err)
	}
	page, err = g.ListUploads(g.ctx, g.bucket, metadata.ListQuery{Limit: 10})
	if expectKind("", err); err == nil {
		assert.Len(g.t, page.Entries, 1)
	}
	_, err = g.ListParts(g.ctx, upload, 0, 10)
	expectKind("", err)
	return failures
}

func (g *gateway) createUpload(key string) object.UploadAddress {
	upload, err := g.CreateUpload(g.ctx, g.bucket, key, metadata.CreateUploadRequest{})
	require.NoError(g.t, err)
	return object.UploadAddress{Bucket: g.bucket, Key: key, ID: upload.ID}
}

func testDeletionUnderReads(t *testing.T, c *testCluster) {
	reader, deleter := c.startGateway(t), c.startGateway(t)
	for range 10 {
		require.NoError(t, deleter.CreateBucket(deleter.ctx, deleter.bucket, bucketmeta.Configuration{}))
		upload := deleter.createUpload("key")
		var readers sync.WaitGroup
		var isStopped atomic.Bool
		for range 8 {
			readers.Go(func() {
				for !isStopped.Load() {
					for _, err := range reader.readEmptyBucket(upload) {
						assert.Equal(t, bucketmeta.ErrNoSuchBucket, errkind.GetKind(err), "error: %v", err)
					}
				}
			})
		}
		err := deleter.DeleteBucket(deleter.ctx, deleter.bucket)
		isStopped.Store(true)
		readers.Wait()
		require.NoError(t, err)
	}
}

func callTablet[Request, Response any](g *gateway, method tablet.Method[Request, Response], id tablet.ID, request Request) (Response, error) {
	return method.Call(g.ctx, g.cluster.Router, id, request)
}

// listDeletionSteps returns the calls with which a gateway deletes bucket.
func (g *gateway) listDeletionSteps(bucket bucketmeta.Bucket) (steps []func() error) {
	appendRootStep := func(step bucketmeta.DeletionStep) {
		steps = append(steps, func() (err error) {
			bucket, err = callTablet(g, bucketmeta.AdvanceDeletion, metadata.RootTablet, bucketmeta.DeletionRequest{Bucket: bucket, Step: step})
			return err
		})
	}
	appendMarkerSteps := func(action metadata.MarkerAction) {
		for _, id := range bucket.Tablets {
			steps = append(steps, func() error {
				_, err := callTablet(g, metadata.UpdateMarker, id, metadata.MarkerRequest{Bucket: bucket.ID, Action: action, DeletionEpoch: bucket.DeletionEpoch})
				return err
			})
		}
	}
	appendRootStep(bucketmeta.BeginDeletion)
	appendMarkerSteps(metadata.CloseMarker)
	appendRootStep(bucketmeta.FinishDeletion)
	appendMarkerSteps(metadata.RemoveMarker)
	return steps
}

// requireNoMarkers relies on a listing, which tells a missing marker from an open or closed one.
func (g *gateway) requireNoMarkers(bucket bucketmeta.Bucket) {
	for _, id := range bucket.Tablets {
		_, err := callTablet(g, metadata.ListObjects, id, metadata.ListRequest{Bucket: bucket.ID})
		requireKind(g.t, bucketmeta.ErrNoSuchBucket, err)
	}
}

// A gateway stops after each call of a deletion. The other gateway has cached the bucket.
func testInterruptedDeletion(t *testing.T, c *testCluster) {
	const finishStepCount, stepCount = 2 + tabletCount, 2 + 2*tabletCount
	for doneCount := range stepCount {
		for _, isResumed := range []bool{false, true} {
			g, other := c.startGateway(t), c.startGateway(t)
			g.bucket = fmt.Sprint("interrupted-", doneCount, isResumed)
			other.bucket = g.bucket
			require.NoError(t, g.CreateBucket(g.ctx, g.bucket, bucketmeta.Configuration{}))
			upload := g.createUpload("key")
			bucket, err := callTablet(g, bucketmeta.GetBucket, metadata.RootTablet, g.bucket)
			require.NoError(t, err)
			steps := g.listDeletionSteps(bucket)
			require.NoError(t, runSteps(steps[:doneCount]))
			switch {
			case doneCount >= finishStepCount:
				require.NoError(t, other.CreateBucket(g.ctx, g.bucket, bucketmeta.Configuration{}))
				require.NoError(t, other.putBytes("key", []byte("new")))
				g.requireBytes("key", nil, []byte("new"))
				require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
				g.requireNoMarkers(bucket)
				g.requireBytes("key", nil, []byte("new"))
			case isResumed:
				require.Empty(t, g.readEmptyBucket(upload))
				require.NoError(t, runSteps(steps[doneCount:]), "a read cancelled the deletion after step %d", doneCount)
			default:
				require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
				require.NoError(t, g.putBytes("key", []byte("data")))
				require.Error(t, runSteps(steps[doneCount:]))
				other.requireBytes("key", nil, []byte("data"))
				other.deleteKeys("key")
				require.NoError(t, other.DeleteBucket(g.ctx, g.bucket))
			}
		}
	}
}

func runSteps(steps []func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// A gateway is paused between creating the markers and publishing the bucket.
func testInterruptedCreation(t *testing.T, c *testCluster) {
	g := c.startGateway(t)
	clusterMap, err := g.cluster.SyncMap(g.ctx)
	require.NoError(t, err)
	bucket := bucketmeta.Bucket{Name: g.bucket, ID: bucketmeta.BucketID(metadata.NewContentID()), Tablets: clusterMap.ListObjectTablets()}
	bucket.CreationEpoch, err = callTablet(g, bucketmeta.GetCreationEpoch, metadata.RootTablet, metadata.Empty{})
	require.NoError(t, err)
	for _, id := range bucket.Tablets {
		_, err := callTablet(g, metadata.UpdateMarker, id, metadata.MarkerRequest{Bucket: bucket.ID, Action: metadata.CreateMarker})
		require.NoError(t, err)
	}
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	g.requireNoMarkers(bucket)
	_, err = callTablet(g, bucketmeta.CreateBucket, metadata.RootTablet, bucket)
	requireKind(t, errkind.Conflict, err)

	var collection sync.WaitGroup
	defer collection.Wait()
	collection.Go(func() { assert.NoError(t, c.admin.CollectGarbage(c.ctx, true)) })
	for index := range 20 {
		g.bucket = fmt.Sprint("created-", index)
		require.NoError(t, g.Store.CreateBucket(g.ctx, g.bucket, bucketmeta.Configuration{}))
		_, err := g.ListObjects(g.ctx, g.bucket, metadata.ListQuery{Limit: 1})
		require.NoError(t, err)
	}
}

func TestCreationStoresTags(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	g := c.createS3Bucket(t)
	const tag = "<Tag><Key>purpose</Key><Value>backup</Value></Tag>"
	formatRequest := func(tags string) string {
		return "<CreateBucketConfiguration><Tags>" + tags + "</Tags></CreateBucketConfiguration>"
	}
	g.requireStatus(http.StatusConflict, http.MethodPut, "", nil, formatRequest(tag))
	g.bucket += "-tagged"
	g.requireStatus(http.StatusBadRequest, http.MethodPut, "", nil, formatRequest(tag+tag))
	g.requireStatus(http.StatusOK, http.MethodPut, "", nil, formatRequest(tag))
	require.Contains(t, g.requireStatus(http.StatusOK, http.MethodGet, "?tagging", nil, "").body, tag)
}
