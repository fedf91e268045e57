package object_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// The copies exceed both budgets while each holds a share of the other, and their source is deleted before they write.
// Every other copy fails in its commit.
func testConcurrentCopies(t *testing.T, c *testCluster) {
	const copyCount = 12
	g, clients, data := c.createBucket(t), newStalledClients(t), generateBytes(1, 17<<20)
	g.SetMemoryBudgets(stallTestBudget)
	require.NoError(t, g.putBytes("source", data))
	clients.startRequests(g, copyCount, func(index int, stall func()) {
		download, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: "source"})
		if !assert.NoError(t, err) {
			return
		}
		defer download.Body.Close()
		condition := metadata.WriteCondition{IfMatch: []string{"", "*"}[index%2]}
		err = download.StreamBody(func(body object.Body) error {
			stall()
			_, err := g.putBody(fmt.Sprint(index), body, condition)
			return err
		})
		assert.ErrorIs(t, err, []error{nil, metadata.ErrNoSuchKey}[index%2])
	})
	g.deleteKeys("source")
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	clients.finishRequests()
	for index := 0; index < copyCount; index += 2 {
		g.requireBytes(fmt.Sprint(index), nil, data)
	}
}

func TestCopyToSameKey(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	for _, versioning := range []bucketmeta.Versioning{bucketmeta.Unversioned, bucketmeta.VersioningSuspended} {
		t.Run("NullVersion"+string(versioning), func(t *testing.T) { testNullVersionCopyUndoesNothing(t, c, versioning) })
	}
	t.Run("NoncurrentVersion", func(t *testing.T) { testCopyRestoresNoncurrentVersion(t, c) })
	t.Run("Checksum", func(t *testing.T) { testChecksumChangeKeepsETag(t, c) })
	t.Run("UnmodifiedSince", func(t *testing.T) { testSourceDateIsCheckedAtCommit(t, c) })
	for _, versioning := range []bucketmeta.Versioning{bucketmeta.Unversioned, bucketmeta.VersioningEnabled} {
		t.Run("ConcurrentWrite"+string(versioning), func(t *testing.T) { testCopyFollowsConcurrentWrite(t, c, versioning) })
	}
	t.Run("OutdatedDefault", func(t *testing.T) { testRequestWithoutBodyFollowsDefaultEncryption(t, c) })
}

// L40.
func testCopyFollowsConcurrentWrite(t *testing.T, c *testCluster, versioning bucketmeta.Versioning) {
	g := c.createS3Bucket(t)
	require.NoError(t, g.changeVersioning(versioning))
	require.NoError(t, g.putBytes("key", []byte("old")))
	var written metadata.Object
	g.backend.beforeWrite.Store(new(func() {
		var err error
		written, err = g.putBody("key", newBody([]byte("new")), metadata.WriteCondition{})
		assert.NoError(t, err)
	}))
	response := g.requireStatus(http.StatusOK, http.MethodPut, "key", map[string]string{
		"x-amz-copy-source": g.bucket + "/key", "x-amz-metadata-directive": "REPLACE", "x-amz-meta-state": "copied",
	}, "")
	require.EqualValues(t, written.VersionID, response.header.Get("x-amz-copy-source-version-id"))
	g.requireBytes("key", nil, []byte("new"))
	require.Equal(t, "copied", g.getCurrentVersion().Attributes.Headers["x-amz-meta-state"])
}

// The gateways of this test are not in the map, so no eviction reaches them.
func testRequestWithoutBodyFollowsDefaultEncryption(t *testing.T, c *testCluster) {
	g, other := c.createS3Bucket(t), c.startGateway(t)
	require.NoError(t, g.putBytes("source", []byte("text")))
	changeDefault := func(mode datakey.Mode) {
		require.NoError(t, other.ChangeConfiguration(g.ctx, g.bucket, bucketmeta.ConfigurationChange{
			Field: bucketmeta.EncryptionField, Values: bucketmeta.Configuration{Encryption: datakey.Policy{Mode: mode}},
		}))
	}
	changeDefault(datakey.ModeS3)
	response := g.requireStatus(http.StatusOK, http.MethodPut, "key", map[string]string{"x-amz-copy-source": g.bucket + "/source"}, "")
	require.Equal(t, "AES256", response.header.Get(encryptionHeader))
	changeDefault(datakey.ModeKMS)
	response = g.requireStatus(http.StatusOK, http.MethodPost, "key?uploads", nil, "")
	require.Equal(t, "aws:kms", response.header.Get(encryptionHeader))
}

func (g *s3Gateway) copyVersion(expectedStatus int, id metadata.VersionID, concurrentOperation func()) {
	g.t.Helper()
	g.backend.beforeWrite.Store(&concurrentOperation)
	g.requireStatus(expectedStatus, http.MethodPut, "key", map[string]string{"x-amz-copy-source": g.bucket + "/key?versionId=" + string(id)}, "")
}

func (g *gateway) assertTagChange(id metadata.VersionID, tags map[string]string) {
	_, err := g.ChangeAttribute(g.ctx, g.bucket, "key", id, metadata.AttributeChange{Field: metadata.TagsAttribute, Values: metadata.Attributes{Tags: tags}})
	assert.NoError(g.t, err)
}

func (g *gateway) assertVersionRemoval(id metadata.VersionID) {
	results, err := g.DeleteObjects(g.ctx, g.bucket, []metadata.DeleteTarget{{Key: "key", VersionID: id}})
	if assert.NoError(g.t, err) {
		assert.NoError(g.t, results[0].Err)
	}
}

func (g *gateway) getCurrentVersion() metadata.Object {
	version, err := g.HeadObject(g.ctx, g.bucket, "key", "")
	require.NoError(g.t, err)
	return version
}

func testNullVersionCopyUndoesNothing(t *testing.T, c *testCluster, versioning bucketmeta.Versioning) {
	g, tags := c.createS3Bucket(t), map[string]string{"state": "new"}
	require.NoError(t, g.changeVersioning(versioning))
	require.NoError(t, g.putBytes("key", []byte("old")))

	g.copyVersion(http.StatusOK, metadata.NullVersion, func() { assert.NoError(t, g.putBytes("key", []byte("new"))) })
	g.requireBytes("key", nil, []byte("new"))

	g.copyVersion(http.StatusOK, metadata.NullVersion, func() { g.assertTagChange("", tags) })
	require.Equal(t, tags, g.getCurrentVersion().Attributes.Tags)

	// In a suspended bucket, the deletion makes the null version a delete marker, which is no valid source.
	expectedStatus := http.StatusNotFound
	if versioning == bucketmeta.VersioningSuspended {
		expectedStatus = http.StatusBadRequest
	}
	g.copyVersion(expectedStatus, metadata.NullVersion, func() { g.assertVersionRemoval("") })
	g.requireStatus(http.StatusNotFound, http.MethodGet, "key", nil, "")
}

func testCopyRestoresNoncurrentVersion(t *testing.T, c *testCluster) {
	g, tags := c.createS3Bucket(t), map[string]string{"state": "restored"}
	require.NoError(t, g.putBytes("key", []byte("null")))
	require.NoError(t, g.changeVersioning(bucketmeta.VersioningEnabled))
	require.NoError(t, g.putBytes("key", []byte("first")))
	firstID := g.getCurrentVersion().VersionID

	// A write that leaves the source in place precedes the copy in a valid order.
	g.copyVersion(http.StatusOK, metadata.NullVersion, func() {
		assert.NoError(t, g.putBytes("key", []byte("second")))
		g.assertTagChange(metadata.NullVersion, tags)
	})
	g.requireBytes("key", nil, []byte("null"))
	require.Equal(t, tags, g.getCurrentVersion().Attributes.Tags)

	// A write that follows the removal of the source does not.
	g.copyVersion(http.StatusNotFound, firstID, func() {
		g.assertVersionRemoval(firstID)
		assert.NoError(t, g.putBytes("key", []byte("third")))
	})
	g.requireBytes("key", nil, []byte("third"))
}

func testSourceDateIsCheckedAtCommit(t *testing.T, c *testCluster) {
	g := c.createS3Bucket(t)
	require.NoError(t, g.putBytes("key", []byte("content")))
	for _, test := range []struct {
		headers        map[string]string
		slack          time.Duration
		expectedStatus int
	}{
		{map[string]string{}, 0, http.StatusPreconditionFailed},
		{map[string]string{"x-amz-checksum-algorithm": "SHA256"}, 0, http.StatusPreconditionFailed},
		{map[string]string{}, time.Hour, http.StatusOK},
		{map[string]string{"x-amz-copy-source-if-match": g.getCurrentVersion().ETag}, 0, http.StatusOK},
	} {
		test.headers["x-amz-copy-source"], test.headers["x-amz-metadata-directive"] = g.bucket+"/key", "REPLACE"
		modifiedAt := g.getCurrentVersion().ModifiedAt
		test.headers["x-amz-copy-source-if-unmodified-since"] = modifiedAt.Add(test.slack).UTC().Format(http.TimeFormat)
		g.backend.beforeWrite.Store(new(func() {
			for changedAt := modifiedAt; changedAt.Unix() == modifiedAt.Unix(); time.Sleep(100 * time.Millisecond) {
				version, err := g.ReplaceAttributes(g.ctx, object.PutRequest{Bucket: g.bucket, Key: "key"})
				assert.NoError(t, err)
				changedAt = version.ModifiedAt
			}
		}))
		g.requireStatus(test.expectedStatus, http.MethodPut, "key", test.headers, "")
	}
}

func testChecksumChangeKeepsETag(t *testing.T, c *testCluster) {
	const partSize = 5 << 20
	g, data := c.createS3Bucket(t), generateBytes(1, partSize+1000)
	g.putParts("key", data[:partSize], data[partSize:])
	original := g.getCurrentVersion()
	headers := map[string]string{"x-amz-copy-source": g.bucket + "/key", "x-amz-checksum-algorithm": "SHA256"}

	g.requireStatus(http.StatusOK, http.MethodPut, "key", headers, "")
	copied := g.getCurrentVersion()
	require.Equal(t, original.ETag, copied.ETag)
	require.Equal(t, metadata.Checksum{Algorithm: "SHA256", Value: minio.ChecksumSHA256.EncodeToString(data)}, copied.Checksum)
	require.Equal(t, string(data[partSize:]), g.requireStatus(http.StatusPartialContent, http.MethodGet, "key?partNumber=2", nil, "").body)

	g.backend.beforeWrite.Store(new(func() { assert.NoError(t, g.putBytes("key", []byte("new"))) }))
	g.requireStatus(http.StatusOK, http.MethodPut, "key", headers, "")
	require.Equal(t, minio.ChecksumSHA256.EncodeToString([]byte("new")), g.getCurrentVersion().Checksum.Value)
}
