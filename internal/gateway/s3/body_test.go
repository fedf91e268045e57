package s3

import (
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/payload"
)

const (
	oldContent = "old content"
	newContent = "NEW CONTENT, 3 CHUNKS"
)

var streamingModes = []string{signedChunksMode, signedTrailerMode, unsignedTrailerMode}

func newPutRequest(mode string) rawRequest {
	return rawRequest{method: http.MethodPut, target: "/bucket/key", body: newContent, mode: mode}
}

// newOverwriteFixture stores oldContent under "key", and checks at the end of the test that it is still there.
func newOverwriteFixture(t *testing.T) *fixture {
	fixture := newFixture(t)
	fixture.storeObject("key", oldContent)
	t.Cleanup(func() { fixture.requireContent("key", oldContent) })
	return fixture
}

func replaceOnce(old, replacement string) func(string) string {
	return func(text string) string { return strings.Replace(text, old, replacement, 1) }
}

func encodeMD5(content string) string {
	digest := md5.Sum([]byte(content))
	return base64.StdEncoding.EncodeToString(digest[:])
}

func TestEveryModeStoresBodyAndChecksum(t *testing.T) {
	fixture := newFixture(t)
	checksumMode := headers{"x-amz-checksum-mode": "ENABLED"}
	for _, mode := range payloadModes {
		for _, checksumType := range checksumTypes {
			for _, content := range []string{"", newContent} {
				request := newPutRequest(mode)
				request.body, request.useHTTPChunking = content, mode == unsignedTrailerMode
				request.headers = headers{"content-md5": encodeMD5(content), "expect": "100-continue"}
				request = request.addChecksum(checksumType)
				put := fixture.requireStatus(http.StatusOK, request)
				assert.True(t, strings.HasPrefix(put.wire, "HTTP/1.1 100 Continue\r\n"))
				get := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: request.target, headers: checksumMode})
				head := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodHead, target: request.target, headers: checksumMode})
				assert.Equal(t, content, get.body)
				for _, response := range []rawResponse{put, get, head} {
					assert.Equal(t, request.checksumValue, response.header.Get(request.checksumName))
					assert.Equal(t, `"`+newMemoryObject([]byte(content)).ETag+`"`, response.header.Get("ETag"))
				}
			}
		}
		fixture.requireStatus(http.StatusOK, newPutRequest(mode))
	}
}

func TestChecksumIsReturnedOnlyForWholeObjectInChecksumMode(t *testing.T) {
	fixture := newFixture(t)
	fixture.requireStatus(http.StatusOK, newPutRequest(hashedMode).addChecksum(minio.ChecksumCRC32))
	get := rawRequest{method: http.MethodGet, target: "/bucket/key"}
	assert.NotContains(t, fixture.requireStatus(http.StatusOK, get).wire, "x-amz-checksum")
	get.headers = headers{"x-amz-checksum-mode": "ENABLED", "range": "bytes=1-"}
	assert.NotContains(t, fixture.requireStatus(http.StatusPartialContent, get).wire, "x-amz-checksum")
}

func TestBadSignatureCommitsNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	signaturePattern := regexp.MustCompile(`[Ss]ignature[=:][0-9a-f]{64}`)
	for mode, signatureCount := range map[string]int{hashedMode: 1, unsignedMode: 1, unsignedTrailerMode: 1, signedChunksMode: 5, signedTrailerMode: 6} {
		head, body := newPutRequest(mode).addChecksum(minio.ChecksumCRC32C).encodeRequest()
		wire := head + body
		spans := signaturePattern.FindAllStringIndex(wire, -1)
		require.Len(t, spans, signatureCount)
		for _, span := range spans {
			corrupted := wire[:span[1]-64] + strings.Repeat("0", 64) + wire[span[1]:]
			fixture.sendBytes(http.MethodPut, corrupted).requireCode(t, apierror.SignatureDoesNotMatch)
		}
	}
	skewed := newPutRequest(hashedMode)
	skewed.signedAt = time.Now().Add(-time.Hour)
	fixture.requireError(apierror.RequestTimeTooSkewed, skewed)
}

func TestCorruptDataCommitsNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	for mode, expected := range map[string]apierror.Code{
		hashedMode: apierror.ContentSHA256Mismatch, unsignedMode: apierror.BadDigest, unsignedTrailerMode: apierror.BadDigest,
		signedChunksMode: apierror.SignatureDoesNotMatch, signedTrailerMode: apierror.SignatureDoesNotMatch,
	} {
		for _, data := range []string{"NEW", "NKS"} {
			request := newPutRequest(mode).addChecksum(minio.ChecksumCRC32)
			request.editBody = replaceOnce(data, "???")
			fixture.requireError(expected, request)
		}
	}
}

func TestBadChecksumCommitsNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	for _, mode := range payloadModes {
		for _, checksumType := range checksumTypes {
			for _, content := range []string{"", "other content"} {
				request := newPutRequest(mode).addChecksum(checksumType)
				request.body = content
				fixture.requireError(apierror.BadDigest, request)
			}
		}
		request := newPutRequest(mode)
		request.headers = headers{"content-md5": encodeMD5("other content")}
		fixture.requireError(apierror.BadDigest, request)
	}
}

func TestConnectionClosedAtEveryByteCommitsNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	requests := []rawRequest{newPutRequest(unsignedTrailerMode).addChecksum(minio.ChecksumCRC64NVME)}
	requests[0].useHTTPChunking = true
	for _, mode := range payloadModes {
		requests = append(requests, newPutRequest(mode).addChecksum(minio.ChecksumCRC32))
	}
	for _, request := range requests {
		head, body := request.encodeRequest()
		for size := range len(body) {
			fixture.sendBytes(http.MethodPut, head+body[:size]).requireCode(t, apierror.IncompleteBody)
		}
	}
}

// A proxy that buffers requests can forward a truncated body with a matching Content-Length.
func TestFramingTruncatedAtEveryByteCommitsNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	for _, mode := range streamingModes {
		request := newPutRequest(mode).addChecksum(minio.ChecksumCRC32)
		_, body := request.encodeRequest()
		for size := range len(body) {
			request.editBody = func(body string) string { return body[:size] }
			fixture.requireError(apierror.IncompleteBody, request)
		}
	}
}

func TestMalformedFramingCommitsNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	removeMatch := func(pattern string) func(string) string {
		return func(body string) string { return regexp.MustCompile(pattern).ReplaceAllString(body, "") }
	}
	for _, test := range []struct {
		mode     string
		editBody func(string) string
		expected apierror.Code
	}{
		{unsignedTrailerMode, replaceOnce("8\r\n", "-8\r\n"), apierror.InvalidRequest},
		{unsignedTrailerMode, replaceOnce("8\r\n", "7\r\n"), apierror.InvalidRequest},
		{unsignedTrailerMode, replaceOnce("8\r\n", "8\n"), apierror.InvalidRequest},
		{unsignedTrailerMode, replaceOnce("8\r\n", strings.Repeat("0", 2000)+"8\r\n"), apierror.InvalidRequest},
		{unsignedTrailerMode, replaceOnce("8\r\n", "ffffffffffffffff\r\n"), apierror.IncompleteBody},
		{unsignedTrailerMode, replaceOnce("crc32", "crc32c"), apierror.MalformedTrailer},
		{unsignedTrailerMode, replaceOnce("\r\n\r\n", "\r\nextra:1\r\n\r\n"), apierror.MalformedTrailer},
		{unsignedTrailerMode, replaceOnce("\r\n\r\n", strings.Repeat("\r\n", 1000)), apierror.MalformedTrailer},
		{unsignedTrailerMode, removeMatch("x-amz-checksum.*\n"), apierror.MalformedTrailer},
		{signedTrailerMode, removeMatch("x-amz-trailer-signature.*\n"), apierror.MalformedTrailer},
		{signedTrailerMode, replaceOnce("crc32:", "crc32:A"), apierror.SignatureDoesNotMatch},
		{signedChunksMode, removeMatch(";chunk-signature=[0-9a-f]*"), apierror.SignatureDoesNotMatch},
		{signedChunksMode, removeMatch("^.*\n.*\n"), apierror.SignatureDoesNotMatch},
	} {
		request := newPutRequest(test.mode).addChecksum(minio.ChecksumCRC32)
		request.editBody = test.editBody
		fixture.requireError(test.expected, request)
	}
}

func TestInvalidPayloadHeadersCommitNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	const decodedLength = "x-amz-decoded-content-length"
	for _, test := range []struct {
		mode     string
		headers  headers
		expected apierror.Code
	}{
		{signedChunksMode, headers{decodedLength: strconv.Itoa(len(newContent) + 1)}, apierror.IncompleteBody},
		{signedChunksMode, headers{decodedLength: strconv.Itoa(len(newContent) - 1)}, apierror.IncompleteBody},
		{signedChunksMode, headers{decodedLength: "8"}, apierror.IncompleteBody},
		{signedChunksMode, headers{decodedLength: "0"}, apierror.IncompleteBody},
		{signedChunksMode, headers{decodedLength: "-1"}, apierror.InvalidArgument},
		{signedChunksMode, headers{decodedLength: omittedHeader}, apierror.MissingContentLength},
		{signedChunksMode, headers{decodedLength: "5368709121"}, apierror.EntityTooLarge},
		{signedChunksMode, headers{"x-amz-content-sha256": unsignedMode}, apierror.InvalidRequest},
		{signedChunksMode, headers{"x-amz-trailer": "x-amz-checksum-crc32"}, apierror.InvalidRequest},
		{signedTrailerMode, headers{"x-amz-trailer": "x-amz-checksum-sha384"}, apierror.NotImplemented},
		{signedTrailerMode, headers{"x-amz-trailer": "x-amz-checksum-crc32", "x-amz-checksum-sha1": "a"}, apierror.InvalidRequest},
		{hashedMode, headers{"x-amz-checksum-crc32": "a", "x-amz-checksum-sha1": "a"}, apierror.InvalidRequest},
		{hashedMode, headers{"x-amz-checksum-crc32": ""}, apierror.BadDigest},
		{hashedMode, headers{"x-amz-sdk-checksum-algorithm": "CRC32"}, apierror.InvalidRequest},
		{hashedMode, headers{"x-amz-content-sha256": "abcd"}, apierror.InvalidArgument},
		{hashedMode, headers{"content-md5": "YWJj"}, apierror.InvalidDigest},
		{hashedMode, headers{"content-md5": ""}, apierror.InvalidDigest},
		{unsignedMode, headers{"content-length": "5368709121"}, apierror.EntityTooLarge},
		{unsignedMode, headers{"content-length": "5368709120"}, apierror.IncompleteBody},
		{unsignedMode, headers{"content-length": omittedHeader}, apierror.MissingContentLength},
		{unsignedMode, headers{"transfer-encoding": "chunked"}, apierror.MissingContentLength},
	} {
		request := newPutRequest(test.mode)
		request.headers = test.headers
		fixture.requireError(test.expected, request)
	}
}

// openPayload authenticates the head of a request, and decodes body in place of the request's own.
func openPayload(t testing.TB, head string, signedAt time.Time, body string) *payload.Reader {
	caller, request := authenticateHead(t, testOptions.Keys, head, signedAt)
	reader, err := payload.NewReader(payload.Source{
		Body: strings.NewReader(body), ContentLength: request.ContentLength, Header: request.Header,
		Signature: caller.GetSignature(),
	})
	require.NoError(t, err)
	return reader
}

func FuzzChunkedBody(f *testing.F) {
	signedAt := time.Unix(1e9, 0)
	var heads []string
	for index, mode := range streamingModes {
		request := newPutRequest(mode).addChecksum(minio.ChecksumSHA256)
		request.signedAt = signedAt
		head, body := request.encodeRequest()
		heads = append(heads, head)
		f.Add(uint8(index), body)
	}
	f.Fuzz(func(t *testing.T, modeIndex uint8, body string) {
		decoded, err := io.ReadAll(openPayload(t, heads[int(modeIndex)%len(heads)], signedAt, body))
		if err == nil {
			require.Equal(t, newContent, string(decoded))
			return
		}
		require.ErrorAs(t, err, new(*apierror.Error))
		require.Less(t, len(decoded), len(newContent))
	})
}

func BenchmarkPayloadModes(b *testing.B) {
	for _, mode := range payloadModes {
		b.Run(mode, func(b *testing.B) {
			request := newPutRequest(mode)
			request.body, request.chunkSize, request.signedAt = strings.Repeat("x", 16<<20), 64<<10, time.Now()
			head, body := request.addChecksum(minio.ChecksumCRC64NVME).encodeRequest()
			buffer := make([]byte, len(request.body))
			b.SetBytes(int64(len(buffer)))
			b.ReportAllocs()
			for b.Loop() {
				_, err := io.ReadFull(openPayload(b, head, request.signedAt, body), buffer)
				require.NoError(b, err)
			}
		})
	}
}
