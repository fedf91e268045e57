package object_test

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// changeDefaultEncryption evicts the record only in this gateway, because those of these tests are not in the map.
func (g *gateway) changeDefaultEncryption(bucket string, mode datakey.Mode) {
	assert.NoError(g.t, g.ChangeConfiguration(g.ctx, bucket, bucketmeta.ConfigurationChange{
		Field: bucketmeta.EncryptionField, Values: bucketmeta.Configuration{Encryption: datakey.Policy{Mode: mode}},
	}))
}

// F1410.
func testPutFollowsDefaultEncryption(t *testing.T, c *testCluster) {
	g, other := c.createS3Bucket(t), c.startGateway(t)
	require.NoError(t, g.changeVersioning(bucketmeta.VersioningEnabled))
	algorithms := map[datakey.Mode]string{datakey.ModeS3: "AES256", datakey.ModeKMS: "aws:kms"}
	var putCount int
	for _, size := range []int{0, 1, chunkSize + 1, 3*rowSize + 1} {
		for _, mode := range []datakey.Mode{datakey.ModeS3, datakey.ModeKMS, datakey.Unencrypted} {
			putCount++
			data := generateBytes(byte(putCount), size)
			digest := sha256.Sum256(data)
			checksum := base64.StdEncoding.EncodeToString(digest[:])
			other.changeDefaultEncryption(g.bucket, mode)
			headers := map[string]string{"x-amz-checksum-sha256": checksum, "x-amz-meta-state": "put"}
			stored := g.requireStatus(http.StatusOK, http.MethodPut, "key", headers, string(data))
			read := g.requireStatus(http.StatusOK, http.MethodGet, "key", map[string]string{"x-amz-checksum-mode": "ENABLED"}, "")
			require.True(t, string(data) == read.body, "size %d, mode %d", size, mode)
			require.Equal(t, "put", read.header.Get("x-amz-meta-state"))
			require.Equal(t, stored.header.Get("x-amz-version-id"), read.header.Get("x-amz-version-id"))
			for _, header := range []http.Header{stored.header, read.header} {
				require.Equal(t, algorithms[mode], header.Get(encryptionHeader))
				require.Equal(t, checksum, header.Get("x-amz-checksum-sha256"))
				require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum(data)), header.Get("ETag"))
			}
		}
	}
	versions, err := g.listAllPages(g.ListVersions, metadata.ListQuery{Limit: 100})
	require.NoError(t, err)
	require.Len(t, versions, putCount)
}

// F1410: the key moves before the first commit, and the default changes before each of the first two. Collections
// precede both rewrites, and the first outlasts a ticket that is not renewed (F1607).
func testRewriteOfMovedKey(t *testing.T, c *rangeCluster) {
	g, other, data := newEncryptingGateway(c.createRangeBucket(t)), c.startGateway(t), generateBytes(1, 3*rowSize)
	home := c.fetchBucket(g.gateway).SelectTablet("key")
	var commitCount, rewriteCount int
	request := object.PutRequest{Bucket: g.bucket, Key: "key", Body: newBody(data)}
	request.Condition.IfDefaultEncryption = &datakey.Policy{}
	request.BeginCommit = func() *metadata.VersionID {
		if commitCount++; commitCount == 1 {
			c.moveBucket(g.gateway, 1+home%rangeTabletCount)
			other.changeDefaultEncryption(g.bucket, datakey.ModeS3)
		}
		return nil
	}
	request.CreateDataKey = func() (*datakey.Key, *datakey.Policy, error) {
		policy, err := g.GetDefaultEncryption(g.ctx, g.bucket)
		if rewriteCount++; rewriteCount == 1 {
			other.changeDefaultEncryption(g.bucket, datakey.ModeKMS)
			time.Sleep(metadata.LeaseDuration)
			assert.NoError(t, c.admin.CollectGarbage(c.ctx, false))
			// The collection has this long to free the content. With shouldWait, it would wait for the rewrite.
			time.Sleep(5 * time.Second)
		}
		assert.NoError(t, c.admin.CollectGarbage(c.ctx, false))
		return datakey.GenerateKey(policy, 1, g.wrappingKey), &policy, err
	}
	stored, err := g.PutObject(g.ctx, request)
	require.NoError(t, err)
	require.Equal(t, 2, rewriteCount)
	require.Equal(t, datakey.ModeKMS, stored.Encryption.Mode)
	g.requirePlaintext("key", data)
}
