package crash

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/backup"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
)

const (
	transferTabletCount = 4
	minPartSize         = 5 << 20
	// transferTestTimeout only ends a test that hangs. It covers several restarts, or all cases of a cluster.
	transferTestTimeout = 4 * testTimeout
)

// transferCluster stores its buckets as ranges, which split from 100 versions on.
type transferCluster struct {
	*testCluster
	core   *minio.Core
	bucket string
}

func startTransferCluster(t *testing.T, adjust func(*metadata.Settings)) *transferCluster {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.settings.TabletCount, options.settings.RangeSplitObjects = transferTabletCount, 100
	adjust(&options.settings)
	c := startCluster(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), transferTestTimeout)
	t.Cleanup(cancel)
	c.ctx = ctx
	return &transferCluster{testCluster: c, core: c.newS3Client(), bucket: c.getTarget().Bucket}
}

func keepSettings(*metadata.Settings) {}

// waitForIdleBucket returns the bucket's record once it has no transfer.
func (c *transferCluster) waitForIdleBucket() (bucket metadata.Bucket) {
	c.t.Helper()
	c.waitUntil("the transfer ends", func() string {
		var err error
		bucket, err = metadata.GetBucket.Call(c.ctx, c.client.Router, metadata.RootTablet, c.bucket)
		if err != nil || bucket.Directory.IsBusy() {
			return fmt.Sprintf("directory %+v, error %v", bucket.Directory, err)
		}
		return ""
	})
	return bucket
}

// moveBucket passes the bucket's only range to the next tablet, and returns the previous owner.
func (c *transferCluster) moveBucket() tablet.ID {
	c.t.Helper()
	source := c.waitForIdleBucket().SelectTablet("")
	c.moveBucketTo(1 + source%transferTabletCount)
	return source
}

func (c *transferCluster) moveBucketTo(destination tablet.ID) {
	c.t.Helper()
	if c.waitForIdleBucket().SelectTablet("") != destination {
		c.beginTransfer(metadata.TransferRequest{Destination: destination, Reason: metadata.SizeSplit})
	}
	require.Equal(c.t, destination, c.waitForIdleBucket().SelectTablet(""))
}

func (c *transferCluster) beginTransfer(request metadata.TransferRequest) {
	c.t.Helper()
	request.Name, request.ID = c.bucket, c.waitForIdleBucket().ID
	_, err := metadata.BeginTransfer.Call(c.ctx, c.client.Router, metadata.RootTablet, request)
	require.NoError(c.t, err)
}

func generateContent(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func (c *transferCluster) readContent(key string, options minio.GetObjectOptions) ([]byte, error) {
	body, _, _, err := c.core.GetObject(c.ctx, c.bucket, key, options)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (c *transferCluster) requireContent(key string, options minio.GetObjectOptions, expected []byte) {
	c.t.Helper()
	content, err := c.readContent(key, options)
	require.NoError(c.t, err)
	require.True(
		c.t,
		bytes.Equal(expected, content),
		"key %q has %d bytes that differ from the %d expected",
		key,
		len(content),
		len(expected),
	)
}

func requireCode(t *testing.T, expected string, err error) {
	t.Helper()
	require.Equal(t, expected, minio.ToErrorResponse(err).Code, "error: %v", err)
}

// sendAcross passes content to send, and calls interrupt once the gateway has registered a row of it.
func (c *transferCluster) sendAcross(content []byte, interrupt func(), send func(io.Reader) error) error {
	c.t.Helper()
	initialBytes := c.getStatus().LogicalBytes
	reader, writer := io.Pipe()
	result := make(chan error, 1)
	go func() {
		result <- send(reader)
		_ = reader.Close()
	}()
	_, err := writer.Write(content[:len(content)/2])
	require.NoError(c.t, err)
	c.waitUntil("a row is registered", func() string {
		if c.getStatus().LogicalBytes > initialBytes {
			return ""
		}
		return "no new bytes"
	})
	interrupt()
	_, _ = writer.Write(content[len(content)/2:])
	require.NoError(c.t, writer.Close())
	return <-result
}

func (c *transferCluster) putAcross(
	key string,
	content []byte,
	options minio.PutObjectOptions,
	interrupt func(),
) error {
	return c.sendAcross(content, interrupt, func(body io.Reader) error {
		_, err := c.core.PutObject(c.ctx, c.bucket, key, body, int64(len(content)), "", "", options)
		return err
	})
}

func (c *transferCluster) createUpload(key string) string {
	c.t.Helper()
	uploadID, err := c.core.NewMultipartUpload(c.ctx, c.bucket, key, minio.PutObjectOptions{})
	require.NoError(c.t, err)
	return uploadID
}

func (c *transferCluster) sendPart(
	key, uploadID string,
	number int,
	body io.Reader,
	size int,
) (minio.CompletePart, error) {
	part, err := c.core.PutObjectPart(
		c.ctx,
		c.bucket,
		key,
		uploadID,
		number,
		body,
		int64(size),
		minio.PutObjectPartOptions{},
	)
	return minio.CompletePart{PartNumber: number, ETag: part.ETag}, err
}

func (c *transferCluster) putPart(key, uploadID string, number int, content []byte) minio.CompletePart {
	c.t.Helper()
	part, err := c.sendPart(key, uploadID, number, bytes.NewReader(content), len(content))
	require.NoError(c.t, err)
	return part
}

// removeBucket deletes all versions, and leaves the uploads to the deletion of the bucket.
func (c *transferCluster) removeBucket(name string) {
	c.t.Helper()
	client := c.core.Client
	versions := client.ListObjects(c.ctx, name, minio.ListObjectsOptions{WithVersions: true, Recursive: true})
	for failure := range client.RemoveObjects(c.ctx, name, versions, minio.RemoveObjectsOptions{GovernanceBypass: true}) {
		require.NoError(c.t, failure.Err)
	}
	require.NoError(c.t, client.RemoveBucket(c.ctx, name))
}

// requireEmptyDisks requires that one collection erases all that has been deleted.
func (c *transferCluster) requireEmptyDisks() {
	c.t.Helper()
	require.Zero(c.t, c.collectGarbage().LogicalBytes)
	for _, node := range c.storageNodes {
		require.False(c.t, node.hasShardBytes(), "node %s has %v", node.settings.Name, node.shardDisk.ListFileStates())
	}
}

// Each case has a bucket of its own, whose deletion must free everything.
func TestContentsStayUsableAfterTheirKeysMove(t *testing.T) {
	shared := startTransferCluster(t, keepSettings)
	for name, test := range map[string]func(*transferCluster){
		"bodies": testBodiesAcrossTransfers, "uploads": testUploadsAcrossTransfers, "completions": testConcurrentCompletions,
		"versions": testLockedVersions, "pins": testDownloadOfDeletedContent, "packing": testPackingOfForeignContents,
		"lifecycle": testExpiryOfForeignContents,
	} {
		t.Run(name, func(t *testing.T) {
			c := &transferCluster{testCluster: new(*shared.testCluster), core: shared.core, bucket: name}
			c.t = t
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

	// The rest of this part fits into the socket, so an early response causes no failed write.
	requireCode(c.t, "NoSuchUpload", c.sendAcross(contents[0][:3*rowSize], func() {
		require.NoError(c.t, c.core.AbortMultipartUpload(c.ctx, c.bucket, "key", abortedID))
	}, func(body io.Reader) error {
		_, err := c.sendPart("key", abortedID, 1, body, 3*rowSize)
		return err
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
	c.moveBucket()
	require.NoError(c.t, c.core.RemoveObject(c.ctx, c.bucket, "key", minio.RemoveObjectOptions{}))
	require.EqualValues(c.t, len(content), c.collectGarbage().LogicalBytes)
	downloaded, err := io.ReadAll(body)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Equal(content, downloaded))
}

func (c *transferCluster) putSmallContents(keyPrefix string, count int) {
	for index := range count {
		content := generateContent(byte(index), 3000)
		_, err := c.core.PutObject(
			c.ctx,
			c.bucket,
			fmt.Sprint(keyPrefix, index),
			bytes.NewReader(content),
			3000,
			"",
			"",
			minio.PutObjectOptions{},
		)
		require.NoError(c.t, err)
	}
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
		for request := (admin.DamageRequest{MinCondition: cluster.Degraded, Limit: limit}); ; {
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
	report, err := c.admin.ListDamagedObjects(c.ctx, admin.DamageRequest{MinCondition: cluster.Unreadable, Limit: 1})
	require.NoError(t, err)
	require.Empty(t, report.Objects)
}

func (c *transferCluster) waitForTransfers(shuffler *rangestest.Shuffler, addedCount int64) {
	c.t.Helper()
	expectedCount := shuffler.CountTransfers() + addedCount
	c.waitUntil("keys move", func() string {
		if count := shuffler.CountTransfers(); count < expectedCount {
			return fmt.Sprintf("%d of %d transfers", count, expectedCount)
		}
		return ""
	})
}

// listKeys fails for a key that is listed twice.
func (c *transferCluster) listKeys(prefix string) (keys []string) {
	for object := range c.core.Client.ListObjects(c.ctx, c.bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		require.NoError(c.t, object.Err)
		require.True(c.t, len(keys) == 0 || keys[len(keys)-1] < object.Key, "key %q is out of order", object.Key)
		keys = append(keys, object.Key)
	}
	return keys
}

// newGatedClient returns a client that gets no answers while isClosed is set. The servers of a simulated power loss go
// on running for a moment, and could acknowledge what their next start lacks.
func (c *transferCluster) newGatedClient(isClosed *atomic.Bool) *workload.Client {
	target := c.getTarget()
	gateway, err := url.Parse(target.Endpoints[0])
	require.NoError(c.t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ModifyResponse = func(*http.Response) error {
		if isClosed.Load() {
			return errors.New("the power is off")
		}
		return nil
	}
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(proxy)
	c.t.Cleanup(server.Close)
	target.Endpoints = []string{server.URL}
	client, err := workload.NewClient(target)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

// installCallBlocker returns a blocker that sees every call to a disk.
func (c *transferCluster) installCallBlocker() *callBlocker {
	blocker := c.newCallBlocker()
	for _, node := range c.listNodes() {
		node.shardDisk.SetInjector(func(memfs.Operation, string) error {
			blocker.blockCall(false)
			return nil
		})
		node.setMetadataInjector(func(vfs.FS, errorfs.Op) error {
			blocker.blockCall(false)
			return nil
		})
	}
	return blocker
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
	c.waitUntilHealthy()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	require.Positive(t, c.getStatus().Packing.PackedBytes)
}

// backupWriter replaces one key after the other with a body or an upload that takes long enough to span transfers.
type backupWriter struct {
	*transferCluster
	keyPrefix string
	// writtenCount is the number of acknowledged writes. Write i has the key i modulo backupKeyCount.
	writtenCount atomic.Int64
}

const backupKeyCount = 4

func (writer *backupWriter) getKey(index int64) string {
	return fmt.Sprint(writer.keyPrefix, index%backupKeyCount)
}

// getContent begins with index.
func (writer *backupWriter) getContent(index int64) []byte {
	return append(fmt.Appendf(nil, "%8d", index), generateContent(byte(index), 3*rowSize)...)
}

func (writer *backupWriter) writeNextKey() error {
	index := writer.writtenCount.Load()
	key, content := writer.getKey(index), writer.getContent(index)
	body := io.MultiReader(
		bytes.NewReader(content[:len(content)-1]),
		delayingReader{},
		bytes.NewReader(content[len(content)-1:]),
	)
	if index%3 == 0 {
		_, err := writer.core.PutObject(
			writer.ctx,
			writer.bucket,
			key,
			body,
			int64(len(content)),
			"",
			"",
			minio.PutObjectOptions{},
		)
		return err
	}
	uploadID, err := writer.core.NewMultipartUpload(writer.ctx, writer.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	part, err := writer.sendPart(key, uploadID, 1, body, len(content))
	if err == nil {
		_, err = writer.core.CompleteMultipartUpload(
			writer.ctx,
			writer.bucket,
			key,
			uploadID,
			[]minio.CompletePart{part},
			minio.PutObjectOptions{},
		)
	}
	return err
}

type delayingReader struct{}

func (delayingReader) Read([]byte) (int, error) {
	time.Sleep(rand.N(200 * time.Millisecond))
	return 0, io.EOF
}

// requireRestored requires that each key has the whole content of its last write before the backup, or of a later one.
func (writer *backupWriter) requireRestored(writtenCount int64) {
	for oldest := writtenCount - backupKeyCount; oldest < writtenCount; oldest++ {
		content, err := writer.readContent(writer.getKey(oldest), minio.GetObjectOptions{})
		require.NoError(writer.t, err)
		var index int64
		_, err = fmt.Sscan(string(content[:8]), &index)
		require.NoError(writer.t, err)
		require.GreaterOrEqual(writer.t, index, oldest)
		require.True(
			writer.t,
			bytes.Equal(writer.getContent(index), content),
			"write %d of key %q",
			index,
			writer.getKey(oldest),
		)
	}
}

func TestBackupDuringTransfersRestoresWhole(t *testing.T) {
	// The deleted versions of a backup stay readable.
	c := startTransferCluster(t, func(settings *metadata.Settings) { settings.GarbageDelay = time.Hour })
	objects := c.putObjects("static/", slices.Concat(largeSizes, smallSizes, smallSizes))
	shuffler := rangestest.StartShuffler(t, c.client, 1)
	var isStopped atomic.Bool
	var running sync.WaitGroup
	stopWriters := func() {
		isStopped.Store(true)
		running.Wait()
	}
	defer stopWriters()
	writers := make([]*backupWriter, 6)
	for index := range writers {
		writer := &backupWriter{transferCluster: c, keyPrefix: fmt.Sprint("written/", index, "/")}
		writers[index] = writer
		running.Go(func() {
			for !isStopped.Load() && assert.NoError(t, writer.writeNextKey()) {
				writer.writtenCount.Add(1)
			}
		})
	}
	c.waitUntil("every key is written", func() string {
		if slices.ContainsFunc(
			writers,
			func(writer *backupWriter) bool { return writer.writtenCount.Load() < backupKeyCount },
		) {
			return "missing keys"
		}
		return ""
	})
	// Each backup compares its snapshots, and the last one is restored.
	var directory string
	writtenCounts := make([]int64, len(writers))
	for range 5 {
		c.waitForTransfers(shuffler, 4)
		for index, writer := range writers {
			writtenCounts[index] = writer.writtenCount.Load()
		}
		directory = c.backUpMetadata()
	}
	c.waitForTransfers(shuffler, 4)
	shuffler.StopTransfers()
	stopWriters()

	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	for index, writer := range writers {
		writer.requireRestored(writtenCounts[index])
	}
	require.Len(t, c.listKeys(""), len(objects)+len(writers)*backupKeyCount)
	c.requireUnreadable(nil)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.waitForTransfers(rangestest.StartShuffler(t, c.client, 2), 4)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// The exports of the first and the last of many tablets do not overlap.
func TestBackupExportsAHomeAgainAfterACompletion(t *testing.T) {
	const home, owner tablet.ID = 1, 24
	c := startTransferCluster(t, func(settings *metadata.Settings) { settings.TabletCount = int(owner) })
	c.moveBucketTo(home)
	content, uploadID := generateContent(1, 2*rowSize), c.createUpload("key")
	c.moveBucketTo(owner)
	directory := filepath.Join(t.TempDir(), "backup")
	completeUpload := sync.OnceFunc(func() {
		part, err := c.sendPart("key", uploadID, 1, bytes.NewReader(content), len(content))
		assert.NoError(t, err)
		_, err = c.core.CompleteMultipartUpload(
			c.ctx,
			c.bucket,
			"key",
			uploadID,
			[]minio.CompletePart{part},
			minio.PutObjectOptions{},
		)
		assert.NoError(t, err)
	})
	// A backup creates the file of a tablet directly before its export.
	_, err := c.admin.BackUpMetadata(hookContext{c.ctx, func() {
		if _, err := os.Stat(filepath.Join(directory, fmt.Sprintf("tablet-%d.v1", owner))); err == nil {
			completeUpload()
		}
	}}, directory)
	require.NoError(t, err)
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.requireContent("key", minio.GetObjectOptions{}, content)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.removeBucket(c.bucket)
	c.requireEmptyDisks()
}

func TestRestoreOfForeignContentsThatWereDeleted(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	freed, kept := c.putObjects("freed/", largeSizes[1:]), c.putObjects("kept/", largeSizes)
	c.moveBucket()
	other := &transferCluster{testCluster: c.testCluster, core: c.core, bucket: "other"}
	require.NoError(t, c.core.MakeBucket(c.ctx, other.bucket, minio.MakeBucketOptions{}))
	other.putSmallContents("key", 3)
	other.putPart("upload", other.createUpload("upload"), 1, generateContent(1, rowSize))
	other.moveBucket()
	directory := c.backUpMetadata()
	require.NoError(t, c.s3.DeleteObjects(c.ctx, freed))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	// The second bucket is deleted before the export of the root.
	c.removeBucket(other.bucket)
	replaceRootFile(t, directory, c.backUpMetadata())

	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.requireUnreadable(freed)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, kept))
	require.NoError(t, c.s3.DeleteObjects(c.ctx, freed))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.releaseQuarantine(kept)
}

func TestBackupOfAHashedBucketDuringItsConversion(t *testing.T) {
	c := startTransferCluster(t, func(settings *metadata.Settings) { settings.RangeSplitObjects = 0 })
	var objects []workload.Object
	for _, prefix := range []string{"a", "b", "c", "d", "e"} {
		objects = append(objects, c.putObjects(prefix+"/", smallSizes[:10])...)
	}
	// Each backup stops the conversion after some of its sources.
	var directory, start string
	for index, end := range []string{"b", "c", "d", "e"} {
		c.beginTransfer(metadata.TransferRequest{
			Keys: metadata.KeyRange{
				Start: start,
				End:   end,
			},
			Destination: tablet.ID(1 + index),
			Reason:      metadata.Conversion,
		})
		start, directory = end, c.backUpMetadata()
	}
	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	require.Len(t, c.listKeys(""), len(objects))
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.waitForIdleBucket()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	c.removeBucket(c.bucket)
	c.requireEmptyDisks()
}

func TestBackupWhoseRootContradictsTheMarkersIsRefused(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	directory := c.backUpMetadata()
	c.moveBucket()
	replaceRootFile(t, directory, c.backUpMetadata())
	_, err := backup.Open(directory)
	require.ErrorIs(t, err, errkind.Corrupt)
	require.ErrorContains(t, err, `disagree on the owner of the keys from "" of bucket "bucket"`)
}

func TestCollectionWaitsForABackupToDeliverDeletions(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	objects := c.putObjects("objects/", largeSizes)
	home := c.moveBucket()
	updateSuspension := func(id tablet.ID, action metadata.SuspensionAction) error {
		_, err := metadata.UpdateSuspension.Call(c.ctx, c.client.Router, id, metadata.SuspensionRequest{Action: action})
		return err
	}
	require.NoError(t, updateSuspension(home, metadata.BeginSuspension))
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
	collected := make(chan error, 1)
	go func() { collected <- c.admin.CollectGarbage(c.ctx, true) }()
	// The waiting command has sent its first request.
	c.waitUntil("two collections are requested", func() string {
		if epoch := c.syncMap().CollectionEpoch; epoch < 2 {
			return fmt.Sprint("epoch ", epoch)
		}
		return ""
	})
	require.Equal(t, sumSizes(objects), c.getStatus().LogicalBytes)
	require.Empty(t, collected)
	require.NoError(t, updateSuspension(home, metadata.EndSuspension))
	require.NoError(t, <-collected)
	for _, node := range c.storageNodes {
		require.False(t, node.hasShardBytes(), "node %s", node.settings.Name)
	}
	require.ErrorIs(t, updateSuspension(home, metadata.RenewSuspension), errkind.Conflict)
}
