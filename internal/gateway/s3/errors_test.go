package s3

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// failingBackend returns err for the first key of a deletion, and after half of every download.
type failingBackend struct {
	*memoryBackend
	err error
}

func (backend failingBackend) DeleteObjects(_ context.Context, _ string, targets []metadata.DeleteTarget) ([]object.DeleteResult, error) {
	return append([]object.DeleteResult{{Err: backend.err}}, make([]object.DeleteResult, len(targets)-1)...), nil
}

func (backend failingBackend) GetObject(context.Context, object.GetRequest) (*object.Download, error) {
	const size = 1 << 20
	body := io.MultiReader(bytes.NewReader(make([]byte, size/2)), iotest.ErrReader(backend.err))
	return &object.Download{Object: metadata.Object{Size: size}, Length: size, Body: downloadBody{body}}, nil
}

func newBackendFixture(t *testing.T, backend Backend) *fixture {
	return &fixture{t: t, server: startServer(t, backend, (*httptest.Server).Start)}
}

func TestBackendErrorMapping(t *testing.T) {
	const reason = "only 8 of <15> nodes & no quorum"
	for expected, err := range map[apierror.Code]error{
		{Name: "ServiceUnavailable", Status: 503}:  errkind.Unavailable.Errorf("%w", errkind.Invalid.Errorf(reason)),
		{Name: "InsufficientStorage", Status: 507}: errkind.NoSpace.Errorf(reason),
		{Name: "InvalidRequest", Status: 400}:      errkind.Invalid.Errorf(reason),
		{Name: "EntityTooSmall", Status: 400}:      metadata.ErrPartTooSmall.Errorf(reason),
		{Name: "TooManyBuckets", Status: 400}:      bucketmeta.ErrTooManyBuckets.Errorf(reason),
		{Name: "InvalidRange", Status: 416}:        object.ErrInvalidRange.Errorf(reason),
		{Name: "InternalError", Status: 500}:       errkind.Corrupt.Errorf(reason),
	} {
		fixture := newBackendFixture(t, failingBackend{newMemoryBackend(), err})
		message := fixture.sendRequest(rawRequest{method: http.MethodDelete, target: "/bucket/key"}).requireCode(t, expected)
		assert.Equal(t, expected != apierror.InternalError, message == reason, message)

		document := "<Delete><Quiet>true</Quiet><Object><Key>a</Key></Object><Object><Key>b</Key></Object></Delete>"
		body := fixture.requireStatus(http.StatusOK, newDeleteRequest(document)).body
		assert.Contains(t, body, "<Error><Key>a</Key><Code>"+expected.Name+"</Code>")
		assert.NotContains(t, body, "<Key>b</Key>")
	}
}

func TestRequestDuringARestoreIsRetryable(t *testing.T) {
	fixture := newBackendFixture(t, failingBackend{newMemoryBackend(), cluster.ErrNotInitialized.Errorf("the cluster has not been initialized")})
	fixture.sendRequest(rawRequest{method: http.MethodDelete, target: "/bucket/key"}).requireCode(t, apierror.ServiceUnavailable)
}

func TestUnavailableKeyStoreIsRetryable(t *testing.T) {
	newKeyFixture(t, startingKeyStore{}).requireError(apierror.ServiceUnavailable, rawRequest{method: http.MethodGet, target: "/"})
}

func TestFailedDownloadAbortsConnection(t *testing.T) {
	fixture := newBackendFixture(t, failingBackend{newMemoryBackend(), errors.New("too many erasures")})
	response := fixture.sendRequest(rawRequest{method: http.MethodGet, target: "/bucket/key"})
	assert.ErrorIs(t, response.err, io.ErrUnexpectedEOF)
	assert.NotContains(t, response.body, "<Error>")
}
