package test

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/admin/statusadmin"
)

// s3Bucket is a bucket of one test. Its client uses virtual-host addressing.
type s3Bucket struct {
	*minio.Client
	t          *testing.T
	name       string
	httpClient *http.Client
}

func (cluster *testCluster) createS3Bucket(t *testing.T) s3Bucket {
	manifest := cluster.readManifest()
	address := strings.TrimPrefix(manifest.S3Endpoints[0], "http://")
	// Not every resolver maps the subdomains of localhost to the loopback address.
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	t.Cleanup(transport.CloseIdleConnections)
	client, err := minio.New(strings.Replace(address, "127.0.0.1", "localhost", 1), &minio.Options{
		Creds: credentials.NewStaticV4(manifest.AccessKey, manifest.SecretKey, ""), Region: "us-east-1",
		BucketLookup: minio.BucketLookupDNS, Transport: transport, TrailingHeaders: true,
	})
	require.NoError(t, err)
	bucket := s3Bucket{
		client, t, strings.ToLower(strings.ReplaceAll(t.Name(), "/", "-")), &http.Client{Transport: transport},
	}
	require.NoError(t, client.MakeBucket(t.Context(), bucket.name, minio.MakeBucketOptions{}))
	return bucket
}

func (bucket s3Bucket) putBytes(key string, data []byte, options minio.PutObjectOptions) minio.UploadInfo {
	options.PartSize = minPartSize
	upload, err := bucket.PutObject(bucket.t.Context(), bucket.name, key, bytes.NewReader(data),
		int64(len(data)), options)
	require.NoError(bucket.t, err)
	return upload
}

// sendPresigned sends a request to a presigned URL, and returns the headers and body of a response with expectedStatus.
func (bucket s3Bucket) sendPresigned(expectedStatus int, method, key, rawQuery, body string) (http.Header, string) {
	bucket.t.Helper()
	query, err := url.ParseQuery(rawQuery)
	require.NoError(bucket.t, err)
	target, err := bucket.Presign(bucket.t.Context(), method, bucket.name, key, time.Hour, query)
	require.NoError(bucket.t, err)
	request, err := http.NewRequestWithContext(bucket.t.Context(), method, target.String(), strings.NewReader(body))
	require.NoError(bucket.t, err)
	response, err := bucket.httpClient.Do(request)
	require.NoError(bucket.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(bucket.t, err)
	require.Equal(bucket.t, expectedStatus, response.StatusCode, "%s %s?%s: %.500s", method, key, rawQuery, content)
	return response.Header, string(content)
}

func (bucket s3Bucket) requireBytes(expectedStatus int, key, rawQuery string, expected []byte) http.Header {
	bucket.t.Helper()
	header, content := bucket.sendPresigned(expectedStatus, http.MethodGet, key, rawQuery, "")
	require.True(bucket.t, content == string(expected), "%s?%s: read %d bytes that differ from the %d expected", key,
		rawQuery, len(content), len(expected))
	return header
}

func TestS3API(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--racks", "3", "--gateways", "1")
	for name, test := range map[string]func(*testing.T, s3Bucket){
		"MultipartChecksums": testMultipartChecksums, "Copy": testCopy, "CopyOntoItself": testCopyOntoItself,
		"CopyDuringTagging": testCopyDuringTagging,
		"PresignedUpload":   testPresignedUpload, "ExcludedETag": testExcludedETag, "XMLNamespaces": testXMLNamespaces,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster.createS3Bucket(t)) })
	}
}

func testMultipartChecksums(t *testing.T, bucket s3Bucket) {
	data := generateBytes(minPartSize + 1000)
	parts := slices.Collect(slices.Chunk(data, minPartSize))
	for _, checksumType := range []minio.ChecksumType{
		minio.ChecksumCRC64NVME, minio.ChecksumFullObjectCRC32, minio.ChecksumCRC32C, minio.ChecksumSHA256,
	} {
		bucket.putBytes("key", data, minio.PutObjectOptions{Checksum: checksumType})
		var digests []byte
		for index, part := range parts {
			header := bucket.requireBytes(http.StatusPartialContent, "key",
				fmt.Sprint("x-amz-checksum-mode=ENABLED&partNumber=", index+1), part)
			assert.Equal(t, checksumType.EncodeToString(part), header.Get(checksumType.Key()))
			assert.Equal(t, "2", header.Get("X-Amz-Mp-Parts-Count"))
			digests = append(digests, checksumType.ChecksumBytes(part).Raw()...)
		}
		expected := checksumType.EncodeToString(digests) + "-2"
		if checksumType.FullObjectRequested() {
			expected = checksumType.EncodeToString(data)
		}
		assert.Equal(t, expected,
			bucket.requireBytes(http.StatusOK, "key", "x-amz-checksum-mode=ENABLED", data).Get(checksumType.Key()))
		_, document := bucket.sendPresigned(http.StatusOK, http.MethodGet, "key",
			"attributes&x-amz-object-attributes=Checksum", "")
		assert.Contains(t, document, ">"+expected+"<")
	}
	bucket.sendPresigned(http.StatusRequestedRangeNotSatisfiable, http.MethodHead, "key", "partNumber=3", "")
	for marker, part := range parts {
		attributes, err := bucket.GetObjectAttributes(t.Context(), bucket.name, "key",
			minio.ObjectAttributesOptions{MaxParts: 1, PartNumberMarker: marker})
		require.NoError(t, err)
		assert.Equal(t, len(data), attributes.ObjectSize)
		assert.Equal(t, marker == 0, attributes.ObjectParts.IsTruncated)
		assert.Equal(t, []*minio.ObjectAttributePart{
			{PartNumber: marker + 1, Size: len(part), ChecksumSHA256: minio.ChecksumSHA256.EncodeToString(part)},
		},
			attributes.ObjectParts.Parts)
	}
}

func testCopy(t *testing.T, bucket s3Bucket) {
	require.NoError(t, bucket.EnableVersioning(t.Context(), bucket.name))
	data := generateBytes(20*mebibyte + 1)
	source := minio.CopySrcOptions{
		Bucket: bucket.name, Object: "source",
		VersionID: bucket.putBytes("source", data, minio.PutObjectOptions{}).VersionID,
	}
	marker, _ := bucket.sendPresigned(http.StatusNoContent, http.MethodDelete, "source", "", "")
	copyQuery := "x-amz-copy-source=" + bucket.name + "/source"
	bucket.sendPresigned(http.StatusNotFound, http.MethodPut, "copy", copyQuery, "")
	bucket.sendPresigned(http.StatusBadRequest, http.MethodPut, "copy",
		copyQuery+"?versionId="+marker.Get("X-Amz-Version-Id"), "")
	header, _ := bucket.sendPresigned(http.StatusOK, http.MethodPut, "copy",
		copyQuery+"?versionId="+source.VersionID, "")
	assert.Equal(t, source.VersionID, header.Get("X-Amz-Copy-Source-Version-Id"))

	tail := source
	tail.MatchRange, tail.Start, tail.End = true, 7, 1006
	_, err := bucket.ComposeObject(t.Context(),
		minio.CopyDestOptions{Bucket: bucket.name, Object: "composed"}, source, tail)
	require.NoError(t, err)
	require.NoError(t, bucket.RemoveObject(t.Context(), bucket.name, "source",
		minio.RemoveObjectOptions{VersionID: source.VersionID}))
	bucket.requireBytes(http.StatusOK, "composed", "", slices.Concat(data, data[7:1007]))
	copied := bucket.requireBytes(http.StatusOK, "copy", "versionId="+header.Get("X-Amz-Version-Id"), data)
	assert.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum(data)), copied.Get("ETag"))
}

func testCopyOntoItself(t *testing.T, bucket s3Bucket) {
	data := generateBytes(1000)
	bucket.putBytes("key", data, minio.PutObjectOptions{
		UserMetadata: map[string]string{"state": "original"}, UserTags: map[string]string{"a": "b"},
	})
	for _, state := range []string{"unversioned", "versioned"} {
		bucket.sendPresigned(http.StatusOK, http.MethodPut, "key",
			"x-amz-metadata-directive=REPLACE&x-amz-meta-state="+state+"&x-amz-copy-source="+bucket.name+"/key", "")
		header := bucket.requireBytes(http.StatusOK, "key", "", data)
		assert.Equal(t, state, header.Get("X-Amz-Meta-State"))
		assert.Equal(t, "1", header.Get("X-Amz-Tagging-Count"))
		require.NoError(t, bucket.EnableVersioning(t.Context(), bucket.name))
	}
	assert.Equal(t, "unversioned",
		bucket.requireBytes(http.StatusOK, "key", "versionId=null", data).Get("X-Amz-Meta-State"))
}

// In either order of the two requests, the current version has the new tag.
func testCopyDuringTagging(t *testing.T, bucket s3Bucket) {
	source := minio.CopySrcOptions{Bucket: bucket.name, Object: "key"}
	target := minio.CopyDestOptions{Bucket: bucket.name, Object: "key", ReplaceMetadata: true}
	bucket.putBytes("key", generateBytes(1000), minio.PutObjectOptions{})
	for _, state := range []string{"unversioned", "versioned"} {
		for round := range 10 {
			var copying errgroup.Group
			copying.Go(func() error {
				_, err := bucket.CopyObject(t.Context(), target, source)
				return err
			})
			tag := fmt.Sprintf("<Tag><Key>%s</Key><Value>%d</Value></Tag>", state, round)
			bucket.sendPresigned(http.StatusOK, http.MethodPut, "key", "tagging",
				"<Tagging><TagSet>"+tag+"</TagSet></Tagging>")
			require.NoError(t, copying.Wait())
			_, document := bucket.sendPresigned(http.StatusOK, http.MethodGet, "key", "tagging", "")
			require.Contains(t, document, tag)
		}
		require.NoError(t, bucket.EnableVersioning(t.Context(), bucket.name))
	}
}

// testPresignedUpload completes an upload whose part numbers have gaps and whose last part is empty.
func testPresignedUpload(t *testing.T, bucket s3Bucket) {
	_, document := bucket.sendPresigned(http.StatusOK, http.MethodPost, "key",
		"uploads&x-amz-checksum-algorithm=CRC64NVME", "")
	uploadQuery := "uploadId=" + regexp.MustCompile("<UploadId>(.*)</UploadId>").FindStringSubmatch(document)[1]
	data, completion := generateBytes(minPartSize), "<CompleteMultipartUpload>"
	for index, part := range [][]byte{data, nil} {
		header, _ := bucket.sendPresigned(http.StatusOK, http.MethodPut, "key",
			fmt.Sprint(uploadQuery, "&partNumber=", 10*index+5), string(part))
		completion += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", 10*index+5,
			header.Get("ETag"))
	}
	completion += "</CompleteMultipartUpload>"
	_, document = bucket.sendPresigned(http.StatusOK, http.MethodGet, "key", uploadQuery, "")
	assert.Contains(t, document, "<ChecksumAlgorithm>CRC64NVME</ChecksumAlgorithm>")
	_, document = bucket.sendPresigned(http.StatusOK, http.MethodGet, "", "uploads", "")
	assert.Contains(t, document, "<Key>key</Key>")

	_, document = bucket.sendPresigned(http.StatusBadRequest, http.MethodPost, "key",
		uploadQuery+"&x-amz-checksum-crc64nvme=AAAAAAAAAAA=", completion)
	assert.Contains(t, document, "<Code>BadDigest</Code>")
	_, document = bucket.sendPresigned(http.StatusOK, http.MethodPost, "key", uploadQuery, completion)
	assert.Contains(t, document, "<ChecksumCRC64NVME>"+minio.ChecksumCRC64NVME.EncodeToString(data))
	bucket.requireBytes(http.StatusPartialContent, "key", "partNumber=1", data)
	bucket.requireBytes(http.StatusPartialContent, "key", "partNumber=2", nil)
	bucket.sendPresigned(http.StatusOK, http.MethodPost, "", "delete",
		"<Delete><Object><Key>key</Key></Object></Delete>")
	bucket.sendPresigned(http.StatusNoContent, http.MethodDelete, "", "", "")
}

func testExcludedETag(t *testing.T, bucket s3Bucket) {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept(fmt.Sprintf("%x", md5.Sum([]byte("second"))))
	bucket.putBytes("key", []byte("first"), options)
	bucket.putBytes("key", []byte("second"), options)
	_, err := bucket.PutObject(t.Context(), bucket.name, "key", strings.NewReader("third"), 5, options)
	assert.Equal(t, "PreconditionFailed", getErrorCode(err))
	bucket.requireBytes(http.StatusPartialContent, "key", "partNumber=1", []byte("second"))
}

// testXMLNamespaces sends each document without and with S3's namespace, and reads it back in that namespace.
func testXMLNamespaces(t *testing.T, bucket s3Bucket) {
	const namespace = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
	bucket.putBytes("key", nil, minio.PutObjectOptions{})
	for _, test := range []struct {
		key, subresource, root, content string
		values                          [2]string
	}{
		{"", "versioning", "VersioningConfiguration", "<Status>VALUE</Status>", [2]string{"Suspended", "Enabled"}},
		{
			"", "object-lock", "ObjectLockConfiguration",
			"<ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>VALUE</Days></DefaultRetention></Rule>", [2]string{"1", "2"},
		},
		{
			"", "lifecycle", "LifecycleConfiguration",
			"<Rule><ID>VALUE</ID><Filter/><Status>Enabled</Status><Expiration><Days>9</Days></Expiration></Rule>",
			[2]string{"first", "second"},
		},
		{
			"key", "tagging", "Tagging", "<TagSet><Tag><Key>a</Key><Value>VALUE</Value></Tag></TagSet>",
			[2]string{"first", "second"},
		},
		{"key", "legal-hold", "LegalHold", "<Status>VALUE</Status>", [2]string{"ON", "OFF"}},
		{
			"key", "retention", "Retention",
			"<Mode>VALUE</Mode><RetainUntilDate>2100-01-01T00:00:00Z</RetainUntilDate>",
			[2]string{"GOVERNANCE", "COMPLIANCE"},
		},
	} {
		for index, attribute := range []string{"", namespace} {
			document := "<" + test.root + attribute + ">" +
				strings.Replace(test.content, "VALUE", test.values[index], 1) + "</" + test.root + ">"
			query := test.subresource
			if test.subresource == "retention" {
				query += "&x-amz-bypass-governance-retention=true"
			}
			bucket.sendPresigned(http.StatusOK, http.MethodPut, test.key, query, document)
			_, stored := bucket.sendPresigned(http.StatusOK, http.MethodGet, test.key, test.subresource, "")
			assert.Contains(t, stored, ">"+test.values[index]+"<")
			assert.Equal(t, []string{namespace}, regexp.MustCompile(` xmlns="[^"]*"`).FindAllString(stored, -1), stored)
		}
	}
	_, listing := bucket.sendPresigned(http.StatusOK, http.MethodGet, "", "versions", "")
	assert.Contains(t, listing, "<Version><Key>key</Key>")
}

func TestLockedVersionsSurviveUntilBypassed(t *testing.T) {
	cluster, ctx := startCluster(t, "--tablets", "2", "--repair-delay", "1s"), t.Context()
	client := cluster.createKey("owner", "--rights", "all").gateways[0]
	writer := cluster.createKey("owner", "--rights", "read,write,delete,delete-version,set-retention").gateways[1]
	require.NoError(t, client.MakeBucket(ctx, lockedBucket, minio.MakeBucketOptions{ObjectLocking: true}))
	contents := putLockedVersions(t, writer)
	locked := listVersions(t, client)

	require.Equal(t, []string{"AccessDenied", "AccessDenied", "AccessDenied"}, removeVersions(t, client, locked, false))
	require.Equal(t, "AccessDenied",
		getErrorCode(writer.RemoveObject(ctx, lockedBucket, "copy", minio.RemoveObjectOptions{
			VersionID: locked[0].VersionID, GovernanceBypass: true,
		})))
	require.Equal(t, "InvalidBucketState", getErrorCode(client.SuspendVersioning(ctx, lockedBucket)))
	setHold := func(client *minio.Core, status minio.LegalHoldStatus) error {
		return client.PutObjectLegalHold(ctx, lockedBucket, "copy", minio.PutObjectLegalHoldOptions{Status: &status})
	}
	require.NoError(t, setHold(writer, minio.LegalHoldEnabled))
	require.Equal(t, "AccessDenied", getErrorCode(setHold(writer, minio.LegalHoldDisabled)))
	require.NoError(t, setHold(client, minio.LegalHoldDisabled))

	rule := lifecycle.Rule{
		ID: "all", Status: "Enabled", Expiration: lifecycle.Expiration{
			Date: lifecycle.ExpirationDate{Time: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)},
		},
	}
	require.NoError(t, client.SetBucketLifecycle(ctx, lockedBucket,
		&lifecycle.Configuration{Rules: []lifecycle.Rule{rule}}))
	waitUntil(t, "both keys expire", func() bool { return len(listVersions(t, client)) == len(locked)+2 })
	versions := listVersions(t, client)
	require.Equal(t, "NoSuchKey", getErrorCode(getText(ctx, client, lockedBucket, "key")))
	require.Equal(t, "BucketNotEmpty", getErrorCode(client.RemoveBucket(ctx, lockedBucket)))

	cluster.runAdminCommand("gc", "--wait")
	cluster.convertAndWait("12+3")
	cluster.convertAndWait("6+3")
	killed := cluster.killDataNodes()
	verifyVersions(t, client, versions, contents)
	waitUntil(t, "the shards of the killed nodes are rebuilt", func() bool {
		status := cluster.getStatus()
		survivors := slices.DeleteFunc(slices.Clone(status.Nodes), func(node statusadmin.NodeStatus) bool {
			return node.State == "lost"
		})
		return len(survivors) == len(status.Nodes)-len(killed) && status.MinFaultTolerance == len(killed)
	})
	cluster.restartNodes(killed)
	verifyVersions(t, client, versions, contents)

	require.Empty(t, removeVersions(t, client, versions, true))
	require.NoError(t, client.RemoveBucket(ctx, lockedBucket))
	cluster.runAdminCommand("gc", "--wait")
	require.Zero(t, cluster.getStatus().VolumeCount)
	require.Zero(t, sumAllocatedBytes(listShardFiles(t, cluster.readManifest().Nodes...)))
}
