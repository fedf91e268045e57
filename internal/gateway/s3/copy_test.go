package s3

import (
	"encoding/xml"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
)

// newCopyRequest copies /bucket/source to target, unless extra names another source.
func newCopyRequest(target string, extra headers) rawRequest {
	request := rawRequest{method: http.MethodPut, target: target, headers: headers{copySourceHeader: "/bucket/source"}}
	maps.Copy(request.headers, extra)
	return request
}

func TestCopyDirectives(t *testing.T) {
	fixture := newFixture(t)
	source := rawRequest{method: http.MethodPut, target: "/bucket/source", body: newContent, headers: headers{"x-amz-meta-a": "old", taggingHeader: "a=old"}}
	fixture.requireStatus(http.StatusOK, source.addChecksum(minio.ChecksumSHA1))
	for _, test := range []struct{ metadataDirective, taggingDirective, expectedMetadata, expectedTag string }{
		{omittedHeader, omittedHeader, "old", "old"}, {"REPLACE", "COPY", "new", "old"}, {"COPY", "REPLACE", "old", "new"},
	} {
		result := fixture.requireStatus(http.StatusOK, newCopyRequest("/bucket/key", headers{
			metadataDirectiveHeader: test.metadataDirective, taggingDirectiveHeader: test.taggingDirective, "x-amz-meta-a": "new", taggingHeader: "a=new",
		}))
		assert.Contains(t, result.body, "<ChecksumSHA1>"+minio.ChecksumSHA1.EncodeToString([]byte(newContent))+"</ChecksumSHA1>")
		fixture.requireContent("key", newContent)
		stored, err := fixture.backend.findObject(testBucket, "key")
		require.NoError(t, err)
		assert.Equal(t, headers{"x-amz-meta-a": test.expectedMetadata}, stored.Attributes.Headers)
		assert.Equal(t, map[string]string{"a": test.expectedTag}, stored.Attributes.Tags)
	}
	result := fixture.requireStatus(http.StatusOK, newCopyRequest("/bucket/key", headers{checksumAlgorithmHeader: "crc32"}))
	assert.Contains(t, result.body, "<ChecksumCRC32>"+minio.ChecksumCRC32.EncodeToString([]byte(newContent))+"</ChecksumCRC32>")
}

func TestClientCopiesUnusualKeys(t *testing.T) {
	fixture := newFixture(t)
	for _, key := range unusualKeys {
		fixture.storeObject(key, key)
		_, err := fixture.newClient(false).Client.CopyObject(t.Context(),
			minio.CopyDestOptions{Bucket: testBucket, Object: "key"}, minio.CopySrcOptions{Bucket: testBucket, Object: key})
		require.NoError(t, err, key)
		fixture.requireContent("key", key)
	}
}

func TestRefusedCopyChangesNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	etag, uploadTarget := fixture.storeObject("source", "0123456789"), fixture.createUpload("key")
	partTarget := uploadTarget + "&partNumber=1"
	later, earlier := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat), time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
	for expected, cases := range map[apierror.Code][]headers{
		apierror.PreconditionFailed: {
			{copyConditionPrefix + "if-match": `"other"`}, {copyConditionPrefix + "if-none-match": etag},
			{copyConditionPrefix + "if-modified-since": later}, {copyConditionPrefix + "if-unmodified-since": earlier},
		},
		apierror.InvalidArgument: {
			{copySourceHeader: ""}, {copySourceHeader: "bucket"}, {copySourceHeader: "bucket/%zz"},
			{copySourceHeader: "bucket/source?partNumber=1"}, {copySourceHeader: "bucket/source?versionId=1"},
		},
		apierror.NoSuchKey:      {{copySourceHeader: "bucket/missing"}},
		apierror.NoSuchBucket:   {{copySourceHeader: "missing/source"}},
		apierror.AccessDenied:   {{sourceOwnerHeader: "other"}, {expectedOwnerHeader: "other"}},
		apierror.NotImplemented: {{"x-amz-copy-source-server-side-encryption": "AES256"}},
	} {
		for _, extra := range cases {
			fixture.requireError(expected, newCopyRequest("/bucket/key", extra))
			fixture.requireError(expected, newCopyRequest(partTarget, extra))
		}
	}
	fixture.requireError(apierror.PreconditionFailed, newCopyRequest("/bucket/key", headers{"if-none-match": "*"}))
	fixture.requireError(apierror.InvalidArgument, newCopyRequest("/bucket/key", headers{metadataDirectiveHeader: "MERGE"}))
	fixture.requireError(apierror.InvalidRequest, newCopyRequest("/bucket/key", headers{copySourceHeader: "bucket/key"}))
	fixture.requireError(apierror.NotImplemented, newCopyRequest("/bucket/key", headers{copyRangeHeader: "bytes=0-1"}))
	fixture.requireError(apierror.InvalidRange, newCopyRequest(partTarget, headers{copyRangeHeader: "bytes=0-10"}))
	for _, text := range []string{"0-1", "bytes=1-", "bytes=-1", "bytes=2-1", "bytes=0-1,3-4"} {
		fixture.requireError(apierror.InvalidArgument, newCopyRequest(partTarget, headers{copyRangeHeader: text}))
	}
	assert.NotContains(t, fixture.getDocument(uploadTarget), "<Part>")
}

func TestCopySourceSizeLimit(t *testing.T) {
	fixture := newOverwriteFixture(t)
	oversized := newMemoryObject([]byte("0123456789"))
	oversized.Size = maxPayloadSize + 1
	fixture.backend.buckets[testBucket]["source"] = oversized
	partTarget := fixture.createUpload("key") + "&partNumber=1"
	fixture.requireError(apierror.InvalidRequest, newCopyRequest("/bucket/key", nil))
	fixture.requireError(apierror.InvalidRequest, newCopyRequest(partTarget, nil))
	fixture.requireStatus(http.StatusOK, newCopyRequest(partTarget, headers{copyRangeHeader: "bytes=0-9"}))
}

func TestCopyNeedsTheReadRightOnItsSource(t *testing.T) {
	keys := newSingleKeyStore(access.Grant{Bucket: testBucket, Rights: access.Write})
	keys.key.Grants["readable"] = access.Read
	fixture := newKeyFixture(t, keys)
	fixture.storeObject("source", oldContent)
	fixture.backend.buckets["readable"] = map[string]memoryObject{"source": newMemoryObject([]byte(newContent))}
	for _, target := range []string{"/bucket/key", fixture.createUpload("key") + "&partNumber=1"} {
		fixture.requireError(apierror.AccessDenied, newCopyRequest(target, nil))
		fixture.requireStatus(http.StatusOK, newCopyRequest(target, headers{copySourceHeader: "readable/source"}))
	}
	fixture.requireError(apierror.AccessDenied, newCopyRequest("/readable/key", headers{copySourceHeader: "readable/source"}))
}

func TestFailedSourceReadCommitsNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	failing := newBackendFixture(t, failingBackend{fixture.backend, errkind.Unavailable.Errorf("too few nodes")})
	failing.requireError(apierror.ServiceUnavailable, newCopyRequest("/bucket/key", nil))
}

func TestLongCopyKeepsTheConnectionActive(t *testing.T) {
	runWithPipe(t, func(t *testing.T, fixture *fixture, connection net.Conn) {
		fixture.storeObject("source", newContent)
		// The second request fails in its commit, after the status has been sent.
		for _, expectedRoot := range []string{"CopyObjectResult", "Error"} {
			head, _ := newCopyRequest("/bucket/key", headers{"if-none-match": "*"}).encodeRequest()
			writeText(t, connection, head)
			response := readResponse(timeoutReader{connection}, http.MethodPut)
			require.NoError(t, response.err)
			require.Equal(t, http.StatusOK, response.status)
			require.True(t, strings.HasPrefix(response.body, xml.Header+" "), response.body)
			var root namedElement
			require.NoError(t, xml.Unmarshal([]byte(response.body), &root))
			require.Equal(t, expectedRoot, root.XMLName.Local)
			require.Equal(t, 1, strings.Count(response.body, "<?xml"))
			fixture.requireContent("key", newContent)
		}
	})
}

// timeoutReader has the read timeout of the AWS SDK for Java.
type timeoutReader struct{ connection net.Conn }

func (reader timeoutReader) Read(buffer []byte) (int, error) {
	if err := reader.connection.SetReadDeadline(time.Now().Add(30 * time.Second)); err != nil {
		return 0, err
	}
	return reader.connection.Read(buffer)
}

func FuzzParseCopySource(f *testing.F) {
	for _, key := range unusualKeys {
		f.Add(key)
	}
	f.Add("bucket/key?versionId=null")
	f.Fuzz(func(t *testing.T, text string) {
		if source, err := parseCopySource(text); err == nil {
			require.NoError(t, ValidateBucketName(source.Bucket))
			require.NoError(t, validateKey(source.Key))
		}
		for _, encoded := range []string{strings.ReplaceAll(url.PathEscape(text), "+", "%2B"), url.QueryEscape(text)} {
			source, err := parseCopySource("bucket/" + encoded)
			if require.Equal(t, validateKey(text) == nil, err == nil); err == nil {
				require.Equal(t, text, source.Key)
			}
		}
	})
}
