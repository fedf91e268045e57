package s3

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/metadata/bucketmeta"
)

// saturatedFixture is a server whose write queue admits nothing before resumeQueue.
type saturatedFixture struct {
	*fixture
	finishedCount, waitingCount atomic.Int64
	resumeQueue                 func()
}

// newSaturatedFixture fills the fixed slots, and queues fillerCount requests. Those take each slot that expires.
func newSaturatedFixture(t *testing.T, fillerCount int, start func(*httptest.Server)) *saturatedFixture {
	saturated := &saturatedFixture{fixture: &fixture{t: t, backend: newMemoryBackend(), server: httptest.NewUnstartedServer(nil)}}
	require.NoError(t, saturated.backend.CreateBucket(t.Context(), testBucket, bucketmeta.Configuration{}))
	ctx, cancel := context.WithCancel(budget.WithTenant(t.Context(), testCustomer))
	options := testOptions
	options.IsBackendSaturated = func() bool { return ctx.Err() == nil }
	options.Observe = func(Outcome) { saturated.finishedCount.Add(1) }
	saturated.server.Config = NewServer(saturated.backend, options)
	s3Handler := saturated.server.Config.Handler.(*handler)
	saturated.server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		saturated.waitingCount.Add(1)
		s3Handler.ServeHTTP(writer, request)
	})
	start(saturated.server)
	var fillers, started sync.WaitGroup
	started.Add(fillerCount)
	for range fillerCount {
		fillers.Go(func() {
			started.Done()
			for ctx.Err() == nil {
				if _, err := s3Handler.writeQueue.AdmitRequest(ctx); err != nil {
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	started.Wait()
	saturated.resumeQueue = func() {
		cancel()
		fillers.Wait()
	}
	t.Cleanup(saturated.server.Close)
	t.Cleanup(saturated.resumeQueue)
	return saturated
}

func TestDisconnectedPutsLeaveTheQueue(t *testing.T) {
	const putCount = 50
	for _, isTLS := range []bool{false, true} {
		for _, sentBody := range []string{"", "x", strings.Repeat("x", 20_000)} {
			start := (*httptest.Server).Start
			if isTLS {
				start = (*httptest.Server).StartTLS
			}
			saturated := newSaturatedFixture(t, budget.MaxWaitingRequests-2*putCount, start)
			var connections []net.Conn
			for range putCount {
				connection, err := net.Dial("tcp", saturated.server.Listener.Addr().String())
				require.NoError(t, err)
				if isTLS {
					config := saturated.server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
					config.ServerName = "127.0.0.1"
					connection = tls.Client(connection, config)
				}
				head, _ := rawRequest{method: http.MethodPut, target: "/bucket/key", body: strings.Repeat("x", 20_000)}.encodeRequest()
				_, err = io.WriteString(connection, head+sentBody)
				require.NoError(t, err)
				connections = append(connections, connection)
			}
			require.Eventually(t, func() bool { return saturated.waitingCount.Load() == putCount }, time.Minute, time.Millisecond)
			require.Zero(t, saturated.finishedCount.Load())
			for _, connection := range connections {
				require.NoError(t, connection.Close())
			}
			// The fillers ahead of the PUTs take 2 seconds per set of fixed slots, which is 15 seconds with 64 cores.
			require.Eventually(t, func() bool { return saturated.finishedCount.Load() == putCount }, 10*time.Second, time.Millisecond,
				"TLS %t, %d bytes of the body sent", isTLS, len(sentBody))
			saturated.resumeQueue()
		}
	}
}

func TestQueuedPutKeepsItsBody(t *testing.T) {
	saturated := newSaturatedFixture(t, budget.MaxWaitingRequests/2, (*httptest.Server).StartTLS)
	go func() {
		for saturated.waitingCount.Load() == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(50 * time.Millisecond)
		saturated.resumeQueue()
	}()
	content := strings.Repeat("content", 100_000)
	_, err := saturated.newClient(false).PutObject(t.Context(), testBucket, "key", strings.NewReader(content), int64(len(content)), "", "", minio.PutObjectOptions{})
	require.NoError(t, err)
	saturated.requireContent("key", content)
}

func TestFullQueueAnswersSlowDown(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	saturated := newSaturatedFixture(t, budget.MaxWaitingRequests+1, (*httptest.Server).Start)
	client := &http.Client{Timeout: time.Second}
	target := signer.PreSignV4(*httptest.NewRequest(http.MethodPost, saturated.server.URL+"/bucket/key?uploads", nil), testAccessKey, testSecretKey, "", "any-region", 3600).URL
	// A request that arrives before the queue is full waits, and times out.
	require.Eventually(t, func() bool {
		response, err := client.Post(target.String(), "", strings.NewReader("x"))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return err == nil && response.StatusCode == http.StatusServiceUnavailable && strings.Contains(string(body), "<Code>SlowDown</Code>")
	}, time.Minute, time.Millisecond)
}

func TestCustomerDoesNotWaitBehindAnother(t *testing.T) {
	for busyCustomer, hasToWait := range map[string]bool{testCustomer: true, "other": false} {
		synctest.Test(t, func(t *testing.T) {
			options := testOptions
			options.IsBackendSaturated = func() bool { return true }
			server := startBudgetedServer(t, options)
			for server.Handler.(*handler).readQueue.TryAdmitRequest(budget.WithTenant(t.Context(), busyCustomer)) != nil {
			}
			startedAt := time.Now()
			head, _ := rawRequest{method: http.MethodGet, target: "/bucket/key", mode: hashedMode}.encodeRequest()
			readResponse(server.openConnection(head), http.MethodGet)
			require.Equal(t, hasToWait, time.Since(startedAt) > 0, "behind customer %q", busyCustomer)
		})
	}
}

func TestOnlyListingsWaitBehindListings(t *testing.T) {
	for target, isListing := range map[string]bool{
		"/": true, "/bucket": true, "/bucket?list-type=2": true, "/bucket?versions": true, "/bucket?uploads": true,
		"/bucket/key": false, "/bucket?location": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			options := testOptions
			options.IsBackendSaturated = func() bool { return true }
			server := startBudgetedServer(t, options)
			for server.Handler.(*handler).listingQueue.TryAdmitRequest(budget.WithTenant(t.Context(), testCustomer)) != nil {
			}
			startedAt := time.Now()
			head, _ := rawRequest{method: http.MethodGet, target: target, mode: hashedMode}.encodeRequest()
			readResponse(server.openConnection(head), http.MethodGet)
			require.Equal(t, isListing, time.Since(startedAt) > 0, "whether GET %s has waited", target)
		})
	}
}
