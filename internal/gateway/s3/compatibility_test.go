package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/checksum"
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
