package s3

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"restripe/internal/gateway/s3/exchange"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var unusualKeys = []string{
	"a//b", "a/b", "a/../b", "../c", "./d", "/leading", "trailing/", "plus+sign", "plus sign", "percent%2Fsign", "100%", " padded ",
	"日本語/é/😀", "<tag>&amp;\"'", "query?a=b;c#d", "line\r\nbreak\t", "back\\slash", "~!*()$,:@", strings.Repeat("k", exchange.MaxKeySize),
}

func readObject(t *testing.T, client minio.Core, key string) ([]byte, minio.ObjectInfo) {
	body, info, _, err := client.GetObject(t.Context(), testBucket, key, minio.GetObjectOptions{Checksum: true})
	require.NoError(t, err, key)
	defer body.Close()
	data, err := io.ReadAll(body)
	require.NoError(t, err)
	return data, info
}

func listKeys(t *testing.T, client minio.Core, options minio.ListObjectsOptions) (keys []string) {
	for info := range client.Client.ListObjects(t.Context(), testBucket, options) {
		require.NoError(t, info.Err)
		keys = append(keys, info.Key)
	}
	return keys
}

func TestClientBucketOperations(t *testing.T) {
	fixture := newFixture(t)
	client, ctx := fixture.newClient(false), t.Context()
	require.NoError(t, client.MakeBucket(ctx, "another", minio.MakeBucketOptions{Region: "eu-west-1"}))
	assert.Equal(t, "BucketAlreadyOwnedByYou", minio.ToErrorResponse(client.MakeBucket(ctx, "another", minio.MakeBucketOptions{Region: "eu-west-1"})).Code)
	require.NoError(t, client.MakeBucket(ctx, testBucket, minio.MakeBucketOptions{}))
	buckets, err := client.ListBuckets(ctx)
	require.NoError(t, err)
	require.Len(t, buckets, 2)
	assert.Equal(t, []string{"another", testBucket}, []string{buckets[0].Name, buckets[1].Name})

	location, err := fixture.newClient(false).GetBucketLocation(ctx, testBucket)
	require.NoError(t, err)
	assert.Equal(t, "us-east-1", location)

	fixture.storeObject("key", oldContent)
	assert.Equal(t, "BucketNotEmpty", minio.ToErrorResponse(client.RemoveBucket(ctx, testBucket)).Code)
	require.NoError(t, client.RemoveBucket(ctx, "another"))
	for name, expected := range map[string]bool{testBucket: true, "another": false} {
		exists, err := client.BucketExists(ctx, name)
		require.NoError(t, err)
		assert.Equal(t, expected, exists, name)
	}
}

func TestClientUploads(t *testing.T) {
	data := make([]byte, 5<<20+12345)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	for scheme, start := range map[string]func(*httptest.Server){"http": (*httptest.Server).Start, "https": (*httptest.Server).StartTLS} {
		for _, checksumType := range []minio.ChecksumType{
			minio.ChecksumNone, minio.ChecksumCRC32C, minio.ChecksumFullObjectCRC32, minio.ChecksumCRC64NVME, minio.ChecksumSHA256,
		} {
			t.Run(fmt.Sprint(scheme, "/", checksumType), func(t *testing.T) {
				t.Parallel()
				fixture := newFixture(t)
				fixture.server = startServer(t, fixture.backend, start)
				client := fixture.newClient(checksumType.IsSet())
				for _, size := range []int{0, 1, 64<<10 + 1, len(data)} {
					upload, err := client.Client.PutObject(t.Context(), testBucket, "key", bytes.NewReader(data[:size]), int64(size), minio.PutObjectOptions{
						PartSize: 5 << 20, Checksum: checksumType, ContentType: "text/plain", UserMetadata: map[string]string{"Owner": "a  b"},
					})
					require.NoError(t, err, "size %d", size)
					stored, info := readObject(t, client, "key")
					assert.True(t, bytes.Equal(data[:size], stored), "size %d", size)
					assert.Equal(t, upload.ETag, info.ETag)
					assert.Equal(t, size == len(data), strings.HasSuffix(info.ETag, "-2"))
					assert.Equal(t, "text/plain", info.ContentType)
					assert.Equal(t, minio.StringMap{"Owner": "a  b"}, info.UserMetadata)
					assert.Empty(t, info.Metadata.Get("Content-Encoding"))
				}
			})
		}
	}
}

func TestClientUnusualKeys(t *testing.T) {
	fixture := newFixture(t)
	client := fixture.newClient(false)
	for _, key := range unusualKeys {
		_, err := client.Client.PutObject(t.Context(), testBucket, key, strings.NewReader(key), int64(len(key)), minio.PutObjectOptions{})
		require.NoError(t, err, key)
	}
	deletions := make(chan minio.ObjectInfo, len(unusualKeys))
	for _, key := range unusualKeys {
		fixture.requireContent(key, key)
		data, _ := readObject(t, client, key)
		assert.Equal(t, key, string(data))
		deletions <- minio.ObjectInfo{Key: key}
	}
	close(deletions)
	for _, useV1 := range []bool{false, true} {
		assert.Equal(t, slices.Sorted(slices.Values(unusualKeys)), listKeys(t, client, minio.ListObjectsOptions{Recursive: true, UseV1: useV1, MaxKeys: 1}))
	}
	var deletedKeys []string
	for result := range client.RemoveObjectsWithResult(t.Context(), testBucket, deletions, minio.RemoveObjectsOptions{}) {
		require.NoError(t, result.Err)
		deletedKeys = append(deletedKeys, result.ObjectName)
	}
	assert.ElementsMatch(t, unusualKeys, deletedKeys)
	assert.Empty(t, listKeys(t, client, minio.ListObjectsOptions{Recursive: true}))
}

func TestClientListingAtEveryPageSize(t *testing.T) {
	fixture := newFixture(t)
	client := fixture.newClient(false)
	for _, key := range []string{"a", "b+ /", "b+ /1", "b+ /2/x", "b+ /2/y", "b+ /3", "c/1", "c/2", "d"} {
		fixture.storeObject(key, key)
	}
	for _, test := range []struct {
		options  minio.ListObjectsOptions
		expected []string
	}{
		{minio.ListObjectsOptions{}, []string{"a", "b+ /", "c/", "d"}},
		{minio.ListObjectsOptions{Prefix: "b+ /"}, []string{"b+ /", "b+ /1", "b+ /2/", "b+ /3"}},
		{minio.ListObjectsOptions{Recursive: true, StartAfter: "b+ /2/y"}, []string{"b+ /3", "c/1", "c/2", "d"}},
		{minio.ListObjectsOptions{Prefix: "missing"}, nil},
	} {
		for pageSize := range 6 {
			for _, useV1 := range []bool{false, true} {
				test.options.MaxKeys, test.options.UseV1 = pageSize, useV1
				assert.ElementsMatch(t, test.expected, listKeys(t, client, test.options), "%+v", test.options)
			}
		}
	}
}

func TestClientPresignedURLs(t *testing.T) {
	fixture := newFixture(t)
	client := fixture.newClient(false)
	sendPresigned := func(method, body string, parameters url.Values) (int, http.Header, string) {
		target, err := client.Presign(t.Context(), method, testBucket, "a b+c", time.Minute, parameters)
		require.NoError(t, err)
		request, err := http.NewRequest(method, target.String(), strings.NewReader(body))
		require.NoError(t, err)
		response, err := fixture.server.Client().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, response.Header, string(content)
	}
	status, _, _ := sendPresigned(http.MethodPut, oldContent, url.Values{"x-amz-meta-source": {"query"}})
	require.Equal(t, http.StatusOK, status)
	status, _, _ = sendPresigned(http.MethodPut, newContent, url.Values{"x-amz-server-side-encryption": {"AES256"}})
	require.Equal(t, http.StatusNotImplemented, status)
	status, header, content := sendPresigned(http.MethodGet, "", url.Values{"response-content-type": {"text/csv"}})
	require.Equal(t, http.StatusOK, status)
	assert.Equal(t, oldContent, content)
	assert.Equal(t, "text/csv", header.Get("Content-Type"))
	assert.Equal(t, "query", header.Get("X-Amz-Meta-Source"))
}
