package crash

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dataadmin"
	"restripe/internal/base/clock"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// Each case has a bucket of its own, whose deletion must free everything.
func TestContentsStayUsableAfterTheirKeysMove(t *testing.T) {
	shared := startTransferCluster(t, keepSettings)
	for name, test := range map[string]func(*transferCluster){
		"bodies": testBodiesAcrossTransfers, "uploads": testUploadsAcrossTransfers,
		"completions": testConcurrentCompletions,
		"versions":    testLockedVersions, "pins": testDownloadOfDeletedContent,
		"packing":   testPackingOfForeignContents,
		"lifecycle": testExpiryOfForeignContents,
		"locate":    testLocateDuringTransfers,
	} {
		t.Run(name, func(t *testing.T) {
			c := &transferCluster{testCluster: new(*shared.testCluster), core: shared.core, bucket: name}
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			c.t, c.ctx = t, ctx
			require.NoError(
				t,
				c.core.MakeBucket(c.ctx, name, minio.MakeBucketOptions{ObjectLocking: name == "versions"}),
			)
			test(c)
			c.removeBucket(name)
			c.requireEmptyDisks()
		})
	}
}

func testBodiesAcrossTransfers(c *transferCluster) {
	first, second := generateContent(1, 8*rowSize+5), generateContent(2, 8*rowSize)
	var home tablet.ID
	require.NoError(c.t, c.putAcross("key", first, minio.PutObjectOptions{}, func() { home = c.moveBucket() }))
	c.requireContent("key", minio.GetObjectOptions{}, first)
	location, err := c.admin.LocateObject(c.ctx, c.bucket, "key", "")
	require.NoError(c.t, err)
	require.Equal(c.t, []int64{int64(home), int64(len(first))}, []int64{int64(location.Tablet), location.Size})

	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	requireCode(c.t, "PreconditionFailed", c.putAcross("other", second, ifAbsent, func() {
		c.moveBucket()
		_, err := c.core.CopyObject(
			c.ctx,
			c.bucket,
			"key",
			c.bucket,
			"other",
			nil,
			minio.CopySrcOptions{},
			minio.PutObjectOptions{},
		)
		require.NoError(c.t, err)
	}))
	c.requireContent("other", minio.GetObjectOptions{}, first)
	require.EqualValues(c.t, 2*len(first), c.collectGarbage().LogicalBytes)

	// The key returns to the home of the body, and a copy onto itself keeps a foreign content.
	require.NoError(c.t, c.putAcross("key", second, minio.PutObjectOptions{}, func() {
		for range transferTabletCount {
			c.moveBucket()
		}
	}))
	c.moveBucket()
	replacement := map[string]string{"x-amz-metadata-directive": "REPLACE", "x-amz-meta-color": "red"}
	_, err = c.core.CopyObject(
		c.ctx,
		c.bucket,
		"key",
		c.bucket,
		"key",
		replacement,
		minio.CopySrcOptions{},
		minio.PutObjectOptions{},
	)
	require.NoError(c.t, err)
	require.EqualValues(c.t, len(first)+len(second), c.collectGarbage().LogicalBytes)
	c.requireContent("key", minio.GetObjectOptions{}, second)
}

// F1681.
func testLocateDuringTransfers(c *transferCluster) {
	require.NoError(c.t, c.putAcross("key", generateContent(1, 8*rowSize), minio.PutObjectOptions{}, func() {}))
	var isFinished atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isFinished.Store(true)
	for range 6 {
		readers.Go(func() {
			for !isFinished.Load() {
				if _, err := c.admin.LocateObject(c.ctx, c.bucket, "key", ""); !assert.NoError(c.t, err) {
					return
				}
			}
		})
	}
	for range 2 * transferTabletCount {
		c.moveBucket()
	}
}

func testUploadsAcrossTransfers(c *transferCluster) {
	contents := [][]byte{generateContent(1, minPartSize), generateContent(2, minPartSize+1), generateContent(3, 100)}
	uploadID, abortedID, abandonedID := c.createUpload("key"), c.createUpload("key"), c.createUpload("abandoned")
	parts := []minio.CompletePart{c.putPart("key", uploadID, 2, contents[0]), {}, {}}
	c.putPart("abandoned", abandonedID, 1, contents[2])
	require.NoError(c.t, c.sendAcross(contents[1], func() { c.moveBucket() }, func(body io.Reader) (err error) {
		parts[1], err = c.sendPart("key", uploadID, 5, body, len(contents[1]))
		return err
	}))
	c.putPart("key", uploadID, 3, contents[2])
	parts[2] = c.putPart("key", uploadID, 9, contents[2][:10])
	c.moveBucket()

	requireCode(c.t, "NoSuchUpload", c.sendAcross(contents[0], func() {
		require.NoError(c.t, c.core.AbortMultipartUpload(c.ctx, c.bucket, "key", abortedID))
	}, func(body io.Reader) error {
		return c.sendRefusedPart("key", abortedID, body, len(contents[0]))
	}))

	// A completion that the owner refuses leaves the upload as it was.
	_, err := c.core.PutObject(c.ctx, c.bucket, "key", bytes.NewReader(nil), 0, "", "", minio.PutObjectOptions{})
	require.NoError(c.t, err)
	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	_, err = c.core.CompleteMultipartUpload(c.ctx, c.bucket, "key", uploadID, parts, ifAbsent)
	requireCode(c.t, "PreconditionFailed", err)
	listing, err := c.core.ListObjectParts(c.ctx, c.bucket, "key", uploadID, 2, 2)
	require.NoError(c.t, err)
	require.Equal(
		c.t,
		[]any{3, 5, true},
		[]any{listing.ObjectParts[0].PartNumber, listing.ObjectParts[1].PartNumber, listing.IsTruncated},
	)
	replaced := slices.Clone(parts)
	parts[2] = c.putPart("key", uploadID, 9, contents[2])
	_, err = c.core.CompleteMultipartUpload(c.ctx, c.bucket, "key", uploadID, replaced, minio.PutObjectOptions{})
	requireCode(c.t, "InvalidPart", err)

	// The first round precedes the delivery of the commit, and the second follows it.
	var etags []string
	for range 2 {
		for range 2 {
			result, err := c.core.CompleteMultipartUpload(
				c.ctx,
				c.bucket,
				"key",
				uploadID,
				parts,
				minio.PutObjectOptions{},
			)
			require.NoError(c.t, err)
			etags = append(etags, result.ETag)
		}
		c.requireContent("key", minio.GetObjectOptions{PartNumber: 3}, contents[2])
		c.requireContent("key", minio.GetObjectOptions{}, slices.Concat(contents...))
		require.EqualValues(c.t, len(slices.Concat(contents...))+len(contents[2]), c.collectGarbage().LogicalBytes)
		c.moveBucket()
	}
	require.Len(c.t, slices.Compact(etags), 1)
	_, err = c.core.ListObjectParts(c.ctx, c.bucket, "key", uploadID, 0, 1)
	requireCode(c.t, "NoSuchUpload", err)
}

func testConcurrentCompletions(c *transferCluster) {
	require.NoError(c.t, c.core.EnableVersioning(c.ctx, c.bucket))
	content, uploadID := generateContent(1, 1000), c.createUpload("key")
	parts := []minio.CompletePart{c.putPart("key", uploadID, 1, content)}
	c.moveBucket()
	versionIDs := make([]string, 8)
	var completions sync.WaitGroup
	for index := range versionIDs {
		completions.Go(func() {
			result, err := c.core.CompleteMultipartUpload(
				c.ctx,
				c.bucket,
				"key",
				uploadID,
				parts,
				minio.PutObjectOptions{},
			)
			assert.NoError(c.t, err)
			versionIDs[index] = result.VersionID
		})
	}
	completions.Wait()
	require.Len(c.t, slices.Compact(versionIDs), 1)
	require.NotEmpty(c.t, versionIDs[0])
	c.requireContent("key", minio.GetObjectOptions{VersionID: versionIDs[0]}, content)
}

func testLockedVersions(c *transferCluster) {
	locked := minio.PutObjectOptions{Mode: minio.Governance, RetainUntilDate: time.Now().Add(time.Hour)}
	contents := [][]byte{generateContent(1, 8*rowSize), generateContent(2, 8*rowSize)}
	for _, content := range contents {
		require.NoError(c.t, c.putAcross("key", content, locked, func() { c.moveBucket() }))
	}
	require.NoError(c.t, c.core.RemoveObject(c.ctx, c.bucket, "key", minio.RemoveObjectOptions{}))
	c.moveBucket()
	var versionIDs []string
	for version := range c.core.Client.ListObjects(c.ctx, c.bucket, minio.ListObjectsOptions{WithVersions: true}) {
		if require.NoError(c.t, version.Err); !version.IsDeleteMarker {
			versionIDs = append(versionIDs, version.VersionID)
			requireCode(
				c.t,
				"AccessDenied",
				c.core.RemoveObject(c.ctx, c.bucket, "key", minio.RemoveObjectOptions{VersionID: version.VersionID}),
			)
		}
	}
	require.Len(c.t, versionIDs, 2)
	require.NoError(
		c.t,
		c.core.RemoveObject(
			c.ctx,
			c.bucket,
			"key",
			minio.RemoveObjectOptions{VersionID: versionIDs[0], GovernanceBypass: true},
		),
	)
	require.EqualValues(c.t, len(contents[0]), c.collectGarbage().LogicalBytes)
	c.requireContent("key", minio.GetObjectOptions{VersionID: versionIDs[1]}, contents[0])
}

func testDownloadOfDeletedContent(c *transferCluster) {
	// It exceeds a window of the gateway, and the buffers of the sockets.
	content := generateContent(1, 40<<20)
	_, err := c.core.PutObject(
		c.ctx,
		c.bucket,
		"key",
		bytes.NewReader(content),
		int64(len(content)),
		"",
		"",
		minio.PutObjectOptions{},
	)
	require.NoError(c.t, err)
	c.moveBucket()
	body, _, _, err := c.core.GetObject(c.ctx, c.bucket, "key", minio.GetObjectOptions{})
	require.NoError(c.t, err)
	defer body.Close()
	// The gateway ends a download that makes no progress for a minute. This rate reads under 8 MiB within testTimeout.
	var downloaded bytes.Buffer
	stopReading := sync.OnceFunc(clock.StartRepeating(c.ctx, time.Second, func(context.Context) bool {
		_, err := io.CopyN(&downloaded, body, 64<<10)
		return assert.NoError(c.t, err)
	}))
	defer stopReading()
	c.moveBucket()
	require.NoError(c.t, c.core.RemoveObject(c.ctx, c.bucket, "key", minio.RemoveObjectOptions{}))
	require.EqualValues(c.t, len(content), c.collectGarbage().LogicalBytes)
	stopReading()
	_, err = downloaded.ReadFrom(body)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Equal(content, downloaded.Bytes()))
}

func testPackingOfForeignContents(c *transferCluster) {
	c.putSmallContents("key", 20)
	c.moveBucket()
	initial := c.collectGarbage().Packing
	for index := range 10 {
		require.NoError(
			c.t,
			c.core.RemoveObject(c.ctx, c.bucket, fmt.Sprint("key", 2*index), minio.RemoveObjectOptions{}),
		)
	}
	status := c.collectGarbage()
	require.Equal(
		c.t,
		[]int64{30000, 30000},
		[]int64{status.LogicalBytes, status.Packing.CompactedBytes - initial.CompactedBytes},
	)
	for index := 1; index < 20; index += 2 {
		c.requireContent(fmt.Sprint("key", index), minio.GetObjectOptions{}, generateContent(byte(index), 3000))
	}
}

func testExpiryOfForeignContents(c *transferCluster) {
	c.putSmallContents("expired", 3)
	c.putSmallContents("kept", 1)
	c.moveBucket()
	rule := lifecycle.Rule{ID: "rule", Status: "Enabled", RuleFilter: lifecycle.Filter{Prefix: "expired"}}
	rule.Expiration.Date.Time = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	require.NoError(
		c.t,
		c.core.SetBucketLifecycle(c.ctx, c.bucket, &lifecycle.Configuration{Rules: []lifecycle.Rule{rule}}),
	)
	c.waitUntil("the rule applies", func() string {
		if _, err := c.core.StatObject(
			c.ctx,
			c.bucket,
			"expired2",
			minio.StatObjectOptions{},
		); minio.ToErrorResponse(
			err,
		).Code != "NoSuchKey" {
			return fmt.Sprint("error ", err)
		}
		return ""
	})
	require.EqualValues(c.t, 3000, c.collectGarbage().LogicalBytes)
}

// The destination of a conversion serves its own slots between the chunks of a batch.
func TestPartContinuesDuringAnImportIntoItsHome(t *testing.T) {
	const importChunk tablet.Method[metadata.Chunk, metadata.Empty] = "ranges.ImportChunk"
	c := startTransferCluster(t, func(settings *metadata.Settings) { settings.RangeSplitObjects = 0 })
	bucket, uploadID, content := c.waitForIdleBucket(), c.createUpload("key"), generateContent(1, 3*rowSize)
	home := bucket.SelectTablet("key")
	chunk := metadata.Chunk{BatchID: metadata.BatchID{Bucket: bucket.ID, Number: bucket.Directory.LastNumber + 1}}
	chunk.Region.Slots = bucket.GetDirectory().Ranges[0].GetSlots(1 + home%transferTabletCount)
	var part minio.CompletePart
	require.NoError(t, c.sendAcross(content, func() {
		_, err := importChunk.Call(c.ctx, c.client.Router, home, chunk)
		require.NoError(t, err)
	}, func(body io.Reader) (err error) {
		part, err = c.sendPart("key", uploadID, 1, body, len(content))
		return err
	}))
	_, err := c.core.CompleteMultipartUpload(
		c.ctx,
		c.bucket,
		"key",
		uploadID,
		[]minio.CompletePart{part},
		minio.PutObjectOptions{},
	)
	require.NoError(t, err)
	c.requireContent("key", minio.GetObjectOptions{}, content)
}

func TestDamageReportListsEachForeignContentOnce(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	uploadID := c.createUpload("upload")
	c.putPart("upload", uploadID, 1, generateContent(1, rowSize))
	expected := []string{fmt.Sprint("upload ", rowSize)}
	for round := range 3 {
		for _, object := range c.putObjects(fmt.Sprint(round, "/"), []int64{rowSize, 2 * rowSize}) {
			expected = append(expected, fmt.Sprint(object.Key, " ", object.Size))
		}
		if round < 2 {
			c.moveBucket()
		}
	}
	c.stopNodes(c.storageNodes[0])
	for _, limit := range []int{1, 3, 100} {
		var listed []string
		for request := (dataadmin.DamageRequest{MinCondition: redundancy.Degraded, Limit: limit}); ; {
			report, err := c.admin.ListDamagedObjects(c.ctx, request)
			require.NoError(t, err)
			require.LessOrEqual(t, len(report.Objects), limit)
			for _, object := range report.Objects {
				require.Equal(t, 2, object.FaultTolerance)
				listed = append(listed, fmt.Sprint(object.Key, " ", object.Size))
			}
			if request.Cursor = report.NextCursor; request.Cursor == "" {
				break
			}
		}
		require.ElementsMatch(t, expected, listed, "limit %d", limit)
	}
	report, err := c.admin.ListDamagedObjects(c.ctx, dataadmin.DamageRequest{
		MinCondition: redundancy.Unreadable, Limit: 1,
	})
	require.NoError(t, err)
	require.Empty(t, report.Objects)
}

func TestPowerLossesDuringTransfersLoseNoData(t *testing.T) {
	c := startTransferCluster(t, func(settings *metadata.Settings) {
		settings.PackDelay, settings.GarbageDelay = 200*time.Millisecond, 0
	})
	objects := c.putObjects("static/", slices.Concat(mixedSizes, smallSizes, smallSizes))
	shuffler := rangestest.StartShuffler(t, c.client, 1)
	var isPowerOff atomic.Bool
	traffic := c.newGatedClient(&isPowerOff).StartTraffic(c.ctx, workload.TrafficOptions{
		Seed:             1,
		WorkerCount:      4,
		KeyCount:         8,
		MaxObjectSize:    5 * rowSize,
		StaticObjects:    slices.Clone(objects),
		HasVersionedKeys: true,
		RequestInterval:  10 * time.Millisecond,
	})
	t.Cleanup(traffic.StopWorkers)
	for round, profile := range []erasure.Profile{wideProfile, narrowProfile, wideProfile} {
		// Packing skips the volumes in conversion, and each wave cancels the running moves. On a slow machine, waves that
		// follow each other at once can thus leave no packed row for any power loss.
		if round == 2 {
			c.waitUntil("a row has been packed", func() string {
				if packing := c.getStatus().Packing; packing.PackedBytes == 0 {
					return fmt.Sprintf("%+v", packing)
				}
				return ""
			})
		}
		added := c.putObjects(fmt.Sprint("static/", round, "/"), mixedSizes)
		c.startConversion(profile)
		c.waitForTransfers(shuffler, 10)
		require.NoError(t, c.s3.DeleteObjects(c.ctx, added[:4]))
		objects = append(objects, added[4:]...)
		isPowerOff.Store(true)
		c.restartAfterPowerLoss(c.installCallBlocker(), round == 1)
		isPowerOff.Store(false)
		c.resumeBackgroundWork()
		require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
		require.Len(t, c.listKeys("static/"), len(objects))
	}
	c.waitForTransfers(shuffler, 10)
	require.NoError(t, traffic.VerifyHistory(c.ctx))
	t.Log(traffic.GetReport(), "transfers:", shuffler.CountTransfers())
	c.waitUntilConversionFinished()
	status := c.waitUntilHealthy()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	require.Positive(t, status.Packing.PackedBytes, "%+v, unknowns: %v", status.Packing, status.Unknowns)
}
