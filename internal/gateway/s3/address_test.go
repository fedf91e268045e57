package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"restripe/internal/gateway/s3/apierror"
)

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
