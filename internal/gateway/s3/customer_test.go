package s3

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata"
)

func newLimitedKeyStore(limits access.Customer) singleKeyStore {
	keys := newSingleKeyStore(access.Grant{Bucket: access.AllBuckets, Rights: access.AllRights})
	keys.key.Limits = limits
	return keys
}

func TestQuotaRefusesOnlyWhatAddsBytes(t *testing.T) {
	const content = "7 bytes"
	copyHeaders := headers{exchange.CopySourceHeader: "bucket/key"}
	for _, test := range []struct {
		request rawRequest
		// requiredBytes is the least remaining quota with which the request succeeds.
		requiredBytes int64
	}{
		{rawRequest{method: http.MethodPut, target: "/bucket/new", body: content}, 7},
		{rawRequest{method: http.MethodPut, target: "/bucket/new"}, 1},
		{rawRequest{method: http.MethodPut, target: "/bucket/new", headers: copyHeaders}, 7},
		{rawRequest{method: http.MethodPost, target: "/bucket/new?uploads"}, 1},
		{rawRequest{method: http.MethodPut, target: "UPLOAD&partNumber=1", body: content}, 7},
		{rawRequest{method: http.MethodPut, target: "UPLOAD&partNumber=1", headers: copyHeaders}, 7},
		{rawRequest{method: http.MethodDelete, target: "UPLOAD"}, 0},
		{rawRequest{method: http.MethodGet, target: "/bucket/key"}, 0},
		{rawRequest{method: http.MethodGet, target: "/bucket?list-type=2"}, 0},
		{rawRequest{method: http.MethodDelete, target: "/bucket/key"}, 0},
	} {
		for _, remainingBytes := range []int64{0, 1, 6, 7} {
			fixture := newKeyFixture(t,
				newLimitedKeyStore(access.Customer{QuotaBytes: 100, RemainingBytes: remainingBytes}))
			fixture.storeObject("key", content)
			request := test.request
			request.target = strings.Replace(request.target, "UPLOAD", fixture.createUpload("upload"), 1)
			if remainingBytes < test.requiredBytes {
				fixture.requireError(apierror.QuotaExceeded, request)
			} else {
				require.Less(t, fixture.sendRequest(request).status, 300, "%v with %d bytes", request, remainingBytes)
			}
		}
	}
}

// countingLimiter refuses the requests after the first allowedCount.
type countingLimiter struct {
	allowedCount            int64
	requestCount, byteCount atomic.Int64
}

func (limiter *countingLimiter) WaitForRequest(context.Context, access.Customer) error {
	if limiter.requestCount.Add(1) > limiter.allowedCount {
		return budget.ErrQueueFull.Errorf("the request rate is exceeded")
	}
	return nil
}

func (limiter *countingLimiter) WaitForBytes(_ context.Context, _ access.Customer, byteCount int) error {
	limiter.byteCount.Add(int64(byteCount))
	return nil
}

func TestLimitsCoverEveryRequestAndTheBytesOfObjects(t *testing.T) {
	content, limiter := strings.Repeat("x", 100_000), &countingLimiter{allowedCount: 4}
	keys := newLimitedKeyStore(access.Customer{RequestsPerSecond: 1, BytesPerSecond: 1})
	fixture := newOptionsFixture(t, Options{Keys: keys, GetTime: testOptions.GetTime, Limiter: limiter})
	for _, request := range []rawRequest{
		{method: http.MethodPut, target: "/bucket/key", body: content, mode: hashedMode},
		{method: http.MethodPut, target: fixture.createUpload("upload") + "&partNumber=1", body: content, mode: hashedMode},
		{method: http.MethodGet, target: "/bucket/key"},
		{method: http.MethodGet, target: "/bucket"},
	} {
		fixture.requireStatus(http.StatusOK, request)
	}
	fixture.requireError(apierror.SlowDown, rawRequest{method: http.MethodDelete, target: "/bucket/key"})
	fixture.requireContent("key", content)
	require.EqualValues(t, 3*len(content), limiter.byteCount.Load())
}

func TestSuspensionRefusesEveryRoute(t *testing.T) {
	keys := newLimitedKeyStore(access.Customer{IsSuspended: true})
	for _, route := range append([]route{formRoute}, newRoutes(nil, nil)...) {
		request := newAuthenticatedRequest(t, keys)
		require.ErrorContains(t, route.authorizeRequest(request), "is suspended", "%s on %s", route.method, route.scope)
	}
	newKeyFixture(t, keys).requireError(apierror.AccessDenied, rawRequest{method: http.MethodGet, target: "/"})
}

func TestOutcomeNamesOnlyExistingBuckets(t *testing.T) {
	outcomes := make(chan Outcome, 1)
	options := testOptions
	options.Observe = func(outcome Outcome) { outcomes <- outcome }
	fixture := newOptionsFixture(t, options)
	for target, expected := range map[string]string{
		"/": "", "/bucket": testBucket, "/bucket/absent": testBucket, "/absent/key": "", "/absent?max-keys=x": "",
	} {
		fixture.sendRequest(rawRequest{method: http.MethodGet, target: target})
		outcome := <-outcomes
		require.Equal(t, []string{testCustomer, expected}, []string{outcome.Customer, outcome.Bucket}, target)
	}
	// F780: this answer precedes any lookup of the bucket.
	fixture.requireError(apierror.NoSuchUpload, rawRequest{method: http.MethodDelete, target: "/absent/key?uploadId=x"})
	require.Empty(t, (<-outcomes).Bucket)
	fixture.sendBytes(http.MethodGet, "GET /bucket HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.Empty(t, (<-outcomes).Customer)
}

// F809.
func TestOutcomeCountsOnlyTheBodyThatIsSent(t *testing.T) {
	outcomes := make(chan Outcome, 1)
	options := testOptions
	options.Observe = func(outcome Outcome) { outcomes <- outcome }
	fixture := newOptionsFixture(t, options)
	for _, method := range []string{http.MethodGet, http.MethodHead} {
		for _, target := range []string{"/bucket", "/bucket/absent", "/absent"} {
			response := fixture.sendRequest(rawRequest{method: method, target: target})
			require.EqualValues(t, len(response.body), (<-outcomes).SentBytes, "%s %s", method, target)
		}
	}
}

// F1580.
func TestRunningDownloadReportsEachByteOnce(t *testing.T) {
	const stepBytes, stepCount = 1 << 20, 3
	for _, isAborted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			outcomes, backend := make(chan Outcome, 1), newMemoryBackend()
			backend.buckets[testBucket] = map[string]memoryObject{
				"key": newMemoryObject(make([]byte, (stepCount+1)*stepBytes)),
			}
			var egressBytes atomic.Int64
			options := testOptions
			options.Observe = func(outcome Outcome) { outcomes <- outcome }
			options.ObserveEgress = func(customer, bucket string, byteCount int64) {
				if customer == testCustomer && bucket == testBucket {
					egressBytes.Add(byteCount)
				}
			}
			connection := connectWithPipe(t, NewServer(backend, options))
			head, _ := rawRequest{method: http.MethodGet, target: "/bucket/key"}.encodeRequest()
			writeText(t, connection, head)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			for step := 1; step <= stepCount; step++ {
				_, err := io.CopyN(io.Discard, response.Body, stepBytes)
				require.NoError(t, err)
				time.Sleep(2500 * time.Millisecond)
				require.EqualValues(t, step*stepBytes, egressBytes.Load(), "while the client is stalled")
			}
			expectedBytes := stepCount * stepBytes
			if isAborted {
				require.NoError(t, connection.Close())
			} else {
				_, err := io.Copy(io.Discard, response.Body)
				require.NoError(t, err)
				expectedBytes += stepBytes
			}
			require.Equal(t, isAborted, response.Body.Close() != nil)
			outcome := <-outcomes
			time.Sleep(5 * time.Second)
			require.EqualValues(t, expectedBytes, outcome.SentBytes)
			require.Equal(t, egressBytes.Load(), outcome.ObservedEgressBytes)
			require.EqualValues(t, stepCount*stepBytes, outcome.ObservedEgressBytes)
		})
	}
}

// lateFailureBackend fails each write after its response has begun.
type lateFailureBackend struct{ *memoryBackend }

func (lateFailureBackend) PutObject(context.Context, object.PutRequest) (metadata.Object, error) {
	time.Sleep(2 * expectedKeepAliveInterval)
	return metadata.Object{}, errkind.Unavailable
}

// F1311.
func TestOutcomeHasTheStatusOfALateFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes, backend := make(chan Outcome, 1), lateFailureBackend{newMemoryBackend()}
		backend.buckets[testBucket] = map[string]memoryObject{"source": newMemoryObject([]byte(newContent))}
		options := testOptions
		options.Observe = func(outcome Outcome) { outcomes <- outcome }
		connection := connectWithPipe(t, NewServer(backend, options))
		head, _ := newCopyRequest("/bucket/key", nil).encodeRequest()
		writeText(t, connection, head)
		response := readResponse(timeoutReader{connection}, http.MethodPut)
		require.Equal(t, http.StatusOK, response.status)
		require.Contains(t, response.body, "<Error>")
		require.Equal(t, http.StatusServiceUnavailable, (<-outcomes).Status)
	})
}
