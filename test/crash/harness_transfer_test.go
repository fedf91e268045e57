package crash

import (
	"bufio"
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
)

const (
	transferTabletCount = 4
	minPartSize         = 5 << 20
)

// transferCluster stores its buckets as ranges, which split from 100 versions on.
type transferCluster struct {
	*testCluster
	core   *minio.Core
	bucket string
}

// waitForIdleBucket returns the bucket's record once it has no transfer.
func (c *transferCluster) waitForIdleBucket() (bucket bucketmeta.Bucket) {
	c.t.Helper()
	c.waitUntil("the transfer ends", func() string {
		var err error
		bucket, err = bucketmeta.GetBucket.Call(c.ctx, c.client.Router, metadata.RootTablet, c.bucket)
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
		c.beginTransfer(bucketmeta.TransferRequest{Destination: destination, Reason: bucketmeta.SizeSplit})
	}
	require.Equal(c.t, destination, c.waitForIdleBucket().SelectTablet(""))
}

func (c *transferCluster) beginTransfer(request bucketmeta.TransferRequest) {
	c.t.Helper()
	request.Name, request.ID = c.bucket, c.waitForIdleBucket().ID
	_, err := bucketmeta.BeginTransfer.Call(c.ctx, c.client.Router, metadata.RootTablet, request)
	require.NoError(c.t, err)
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

// sendRefusedPart returns the S3 error of an UploadPart. The gateway answers before the end of body and closes the
// connection, and an http.Transport then returns either that response or the error of its write.
func (c *transferCluster) sendRefusedPart(key, uploadID string, body io.Reader, size int) error {
	query := url.Values{"uploadId": {uploadID}, "partNumber": {"1"}}
	location, err := c.core.Presign(c.ctx, http.MethodPut, c.bucket, key, time.Hour, query)
	if err != nil {
		return err
	}
	connection, err := new(net.Dialer).DialContext(c.ctx, "tcp", location.Host)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(c.ctx, func() { _ = connection.Close() })()
	request := &http.Request{Method: http.MethodPut, URL: location, Body: io.NopCloser(body), ContentLength: int64(size)}
	go func() { _ = request.Write(connection) }()
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	refusal := minio.ErrorResponse{StatusCode: response.StatusCode}
	if err := xml.NewDecoder(response.Body).Decode(&refusal); err != nil {
		return fmt.Errorf("decode the response with status %d: %w", response.StatusCode, err)
	}
	return refusal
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
	for failure := range client.RemoveObjects(c.ctx, name, versions,
		minio.RemoveObjectsOptions{GovernanceBypass: true}) {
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
	for object := range c.core.Client.ListObjects(c.ctx, c.bucket,
		minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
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

func (c *transferCluster) requireUsage(expected metadata.BucketUsage) {
	c.t.Helper()
	report, err := c.admin.GetUsage(c.ctx, customeradmin.UsageQuery{})
	require.NoError(c.t, err)
	var total metadata.BucketUsage
	for _, customer := range report.Customers {
		total.AddUsage(customer.BucketUsage, 1)
	}
	require.Equal(c.t, expected, total)
}

func startTransferCluster(t *testing.T, adjust func(*metadata.Settings)) *transferCluster {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.settings.TabletCount, options.settings.RangeSplitObjects = transferTabletCount, 100
	adjust(&options.settings)
	c := startCluster(t, options)
	return &transferCluster{testCluster: c, core: c.newS3Client(), bucket: c.getTarget().Bucket}
}

func keepSettings(*metadata.Settings) {}

func generateContent(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func requireCode(t *testing.T, expected string, err error) {
	t.Helper()
	require.Equal(t, expected, minio.ToErrorResponse(err).Code, "error: %v", err)
}
