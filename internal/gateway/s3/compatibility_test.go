package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/checksum"
	"restripe/internal/gateway/s3/apierror"
)

// SDKs search responses for these literal bytes.
func TestResponsesHaveTheElementsOfS3(t *testing.T) {
	fixture := newFixture(t)
	fixture.storeObject("empty", "")
	fixture.storeObject(`a&<>"b`, "")
	for expected, request := range map[string]rawRequest{
		"<RangeRequested>bytes=0-9</RangeRequested><ActualObjectSize>0</ActualObjectSize>": {
			target: "/bucket/empty", headers: headers{"range": "bytes=0-9"},
		},
		"<PartNumberRequested>2</PartNumberRequested><ActualPartCount>1<": {target: "/bucket/empty?partNumber=2"},
		"<ETag>&quot;d41d8cd98f00b204e9800998ecf8427e&quot;</ETag>":       {target: "/bucket"},

		"<Key>a&amp;&lt;&gt;&quot;b</Key>":                 {target: "/bucket"},
		"<Key>absent</Key>":                                {target: "/bucket/absent"},
		"<BucketName>absent</BucketName>":                  {target: "/absent/key"},
		"</ServerTime><MaxAllowedSkewMilliseconds>900000<": {target: "/bucket", signedAt: time.Now().Add(time.Hour)},
	} {
		request.method = http.MethodGet
		assert.Contains(t, fixture.sendRequest(request).body, expected)
	}
}

func TestSuffixRangeOfEmptyObjectIsSatisfiable(t *testing.T) {
	fixture := newFixture(t)
	fixture.storeObject("empty", "")
	request := rawRequest{method: http.MethodGet, target: "/bucket/empty", headers: headers{"range": "bytes=-8"}}
	assert.Empty(t, fixture.requireStatus(http.StatusOK, request).body)
	request.headers["range"] = "bytes=-0"
	fixture.requireStatus(http.StatusRequestedRangeNotSatisfiable, request)
}

func TestProxyMayRemoveSignedHopByHopHeaders(t *testing.T) {
	fixture := newFixture(t)
	for line, expectedStatus := range map[string]int{
		"expect:100-continue": http.StatusOK, "transfer-encoding:chunked": http.StatusOK,
		"if-none-match:*": http.StatusForbidden,
	} {
		name, value, _ := strings.Cut(line, ":")
		request := newPutRequest(hashedMode)
		request.headers = headers{name: value}
		head, body := request.encodeRequest()
		require.Contains(t, head, line+"\r\n")
		response := fixture.sendBytes(http.MethodPut, strings.Replace(head, line+"\r\n", "", 1)+body)
		assert.Equal(t, expectedStatus, response.status, line)
	}
}

func TestEveryChecksumAlgorithmIsVerifiedAndStored(t *testing.T) {
	fixture := newFixture(t)
	for _, algorithm := range []string{"SHA512", "MD5", "XXHASH64", "XXHASH3", "XXHASH128"} {
		for _, mode := range payloadModes {
			request := newPutRequest(mode)
			hash := checksum.NewHash(algorithm)
			request.checksumName = "x-amz-checksum-" + strings.ToLower(algorithm)
			request.checksumValue = checksum.EncodeSum(hash)
			fixture.requireStatus(http.StatusBadRequest, request)
			hash.Write([]byte(request.body))
			request.checksumValue = checksum.EncodeSum(hash)
			response := fixture.requireStatus(http.StatusOK, request)
			assert.Equal(t, request.checksumValue, response.header.Get(request.checksumName))
		}
	}
}

// F835.
func TestOnlyThePlaceholderChecksumInAQueryIsIgnored(t *testing.T) {
	const algorithm = "&x-amz-sdk-checksum-algorithm=CRC32"
	fixture := newFixture(t)
	for _, target := range []string{"/bucket/key?x-id=PutObject", fixture.createUpload("key") + "&partNumber=1"} {
		request := rawRequest{method: http.MethodPut, body: newContent}
		request.target = target + "&x-amz-checksum-crc32=AAAAAA%3D%3D" + algorithm
		fixture.requireStatus(http.StatusOK, request)
		for _, parameters := range []string{"AAAAAA%3D%3D", "AAAAAQ%3D%3D" + algorithm} {
			request.target = target + "&x-amz-checksum-crc32=" + parameters
			fixture.requireError(apierror.BadDigest, request)
		}
	}
	fixture.requireContent("key", newContent)
}

// F839.
func TestReservedBucketNameIsRefusedUnlessTheBucketExists(t *testing.T) {
	fixture := newFixture(t)
	for _, name := range []string{
		"xn--a", "sthree-a", "amzn-s3-demo-a", "a-s3alias", "a--ol-s3", "a.mrap", "a--x-s3", "a--table-s3",
	} {
		creation := rawRequest{method: http.MethodPut, target: "/" + name}
		fixture.requireError(apierror.InvalidBucketName, creation)
		fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPut, target: "/a" + name + "a"})
		fixture.backend.buckets[name] = map[string]memoryObject{}
		fixture.requireStatus(http.StatusOK, creation)
		fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPut, target: "/" + name + "/key"})
	}
}

// F839.
func TestHeaderSizeLimitIsExact(t *testing.T) {
	fixture := newFixture(t)
	head, _ := rawRequest{method: http.MethodGet, target: "/bucket"}.encodeRequest()
	for size, expectedStatus := range map[int]int{
		64 << 10: http.StatusOK, 64<<10 + 1: http.StatusRequestHeaderFieldsTooLarge,
	} {
		padding := "padding:" + strings.Repeat("x", size-len(head)-len("padding:\r\n")) + "\r\n"
		response := fixture.sendBytes(http.MethodGet, strings.Replace(head, "\r\n", "\r\n"+padding, 1))
		assert.Equal(t, expectedStatus, response.status, "%d bytes", size)
	}
}
