package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
)

func TestPragmaIsNotStoredAsCacheControl(t *testing.T) {
	fixture := newFixture(t)
	request := newPutRequest(signedChunksMode)
	request.headers = headers{"pragma": "no-cache"}
	fixture.requireStatus(http.StatusOK, request)
	version, err := fixture.backend.HeadObject(t.Context(), testBucket, "key", "")
	require.NoError(t, err)
	require.NotContains(t, version.Attributes.Headers, "cache-control")
}

// The SDK for JavaScript signs neither header, and a presigned URL usually covers neither.
func TestOnlyASentCacheControlIsStoredWhateverIsSigned(t *testing.T) {
	pragma, cacheControl := http.Header{"Pragma": {"no-cache"}}, http.Header{"Cache-Control": {"no-cache"}}
	both := http.Header{"Pragma": {"no-cache"}, "Cache-Control": {"no-cache"}}
	for name, test := range map[string]struct {
		sent, signed   http.Header
		expectedStatus int
	}{
		"unsigned Pragma":                 {pragma, nil, http.StatusOK},
		"unsigned Cache-Control":          {cacheControl, nil, http.StatusOK},
		"both unsigned":                   {both, nil, http.StatusOK},
		"both, with signed Pragma":        {both, pragma, http.StatusOK},
		"both, with signed Cache-Control": {both, cacheControl, http.StatusOK},
		"both signed":                     {both, both, http.StatusOK},
		"signed Cache-Control is absent":  {pragma, cacheControl, http.StatusForbidden},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(t)
			target, err := fixture.newClient(false).PresignHeader(t.Context(), http.MethodPut, testBucket, "key", time.Hour, nil, test.signed)
			require.NoError(t, err)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, target.String(), strings.NewReader(newContent))
			require.NoError(t, err)
			request.Header = test.sent.Clone()
			response, err := fixture.server.Client().Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, test.expectedStatus, response.StatusCode)
			if test.expectedStatus == http.StatusOK {
				version, err := fixture.backend.HeadObject(t.Context(), testBucket, "key", "")
				require.NoError(t, err)
				require.Equal(t, test.sent.Get("Cache-Control"), version.Attributes.Headers["cache-control"])
			}
		})
	}
}

const testDomain = "s3.test"

func TestVirtualHostAddressing(t *testing.T) {
	fixture := newFixture(t)
	newRequest := func(method, host, target, body string) rawRequest {
		return rawRequest{method: method, target: target, body: body, headers: headers{"host": host}}
	}
	for _, host := range []string{"bucket.s3.test", "bucket.s3.test:9000", "Bucket.S3.test.:443"} {
		fixture.requireStatus(http.StatusOK, newRequest(http.MethodPut, host, "/bucket/key", host))
		fixture.requireContent("bucket/key", host)
		assert.Contains(t, fixture.requireStatus(http.StatusOK, newRequest(http.MethodGet, host, "/", "")).body, "<Key>bucket/key</Key>")
	}
	for _, host := range []string{"s3.test", "s3.test:9000", "bucket.others3.test", "bucket.s3.test.other", "[::1]:9000"} {
		fixture.requireStatus(http.StatusOK, newRequest(http.MethodPut, host, "/bucket/key", host))
		fixture.requireContent("key", host)
	}
	fixture.requireStatus(http.StatusOK, newRequest(http.MethodPut, "with.period.s3.test", "/", ""))
	fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodHead, target: "/with.period"})
	fixture.requireError(apierror.NoSuchBucket, newRequest(http.MethodGet, "missing.s3.test", "/bucket/key", ""))
	fixture.requireError(apierror.InvalidBucketName, newRequest(http.MethodGet, "a.s3.test", "/", ""))
}
