package workload

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runCheck stops the traffic after 600 requests, and then calls onStop.
func runCheck(t *testing.T, handler http.Handler, retryTimeout time.Duration, onStop func()) (CheckReport, error) {
	var requestCount atomic.Int64
	stop := make(chan struct{})
	countingHandler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 600 {
			onStop()
			close(stop)
		}
		handler.ServeHTTP(writer, request)
	})
	options := TrafficOptions{
		WorkerCount: 4, KeyCount: 8, MaxObjectSize: 4096, HasWriteOnceKeys: true, ToleratesSilentGateways: true,
	}
	return newTestClient(t, Target{}, countingHandler, countingHandler).
		RunCheck(t.Context(), stop, time.Hour, options, BatchOptions{Concurrency: 4, RetryTimeout: retryTimeout})
}

// newOutageHandler applies the next remainingCount requests to store, but answers them with 503.
func newOutageHandler(store *fakeStore, remainingCount *atomic.Int64) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if remainingCount.Add(-1) < 0 {
			store.ServeHTTP(writer, request)
			return
		}
		store.ServeHTTP(httptest.NewRecorder(), request)
		writeError(writer, http.StatusServiceUnavailable, "SlowDown")
	})
}

func TestCheckRetriesFinalReadsThroughOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var outageCount atomic.Int64
	report, err := runCheck(t, newOutageHandler(newFakeStore(noFault), &outageCount), time.Hour, func() {
		outageCount.Store(30)
	})
	require.NoError(t, err)
	require.Equal(t, 30, report.RefusalCount)
	require.Len(t, report.RefusalCountByEndpoint, 2)
	require.Greater(t, report.FinalReadCount, int64(8))
	require.Len(t, report.SlowestRequests, slowestRequestCount)
}

func TestCheckFailsIfFinalReadsStayRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var outageCount atomic.Int64
	report, err := runCheck(t, newOutageHandler(newFakeStore(noFault), &outageCount), 0, func() {
		outageCount.Store(1 << 40)
	})
	require.ErrorContains(t, err, "final reads")
	require.Greater(t, report.FailedFinalReadCount, int64(8))
	require.Zero(t, report.WrongAnswerCount)
}

func TestCheckDetectsOneLostWrite(t *testing.T) {
	store := newFakeStore(noFault)
	var isLost atomic.Bool
	report, err := runCheck(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.URL.Path, "/once/") || isLost.Swap(true) {
			store.ServeHTTP(writer, request)
		}
	}), 0, func() {})
	require.ErrorIs(t, err, WrongAnswer)
	require.Equal(t, 1, report.WrongAnswerCount)
}

func TestCheckDetectsStaleReads(t *testing.T) {
	report, err := runCheck(t, newFakeStore(staleRead), 0, func() {})
	require.ErrorIs(t, err, WrongAnswer)
	require.Contains(t, report.WrongAnswers[0], "not linearizable")
}

func TestSilentGatewayDoesNotBlockOtherWorkers(t *testing.T) {
	resume := make(chan struct{})
	silentHandler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		<-resume
		writeError(writer, http.StatusServiceUnavailable, "SlowDown")
	})
	client := newTestClient(t, Target{RequestTimeout: time.Hour}, newFakeStore(noFault), silentHandler)
	traffic := client.StartTraffic(t.Context(), TrafficOptions{
		WorkerCount: 4, KeyCount: 1, MaxObjectSize: 1, ToleratesSilentGateways: true,
	})
	defer traffic.StopWorkers()
	defer close(resume)
	require.Eventually(t, func() bool {
		return traffic.GetReport().GetCount > isolatedReadPeriod
	}, time.Minute, 10*time.Millisecond)
}

func TestSilentEndpointIsReportedAsTimeout(t *testing.T) {
	// The shortest timeout expires before the request is sent.
	for _, timeout := range []time.Duration{time.Nanosecond, 20 * time.Millisecond} {
		checkSilentEndpoint(t, timeout)
	}
}

func checkSilentEndpoint(t *testing.T, timeout time.Duration) {
	client := newTestClient(t, Target{RequestTimeout: timeout},
		http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body) // The server detects a closed connection only after the body.
			<-request.Context().Done()
		}))
	objects, options := NewObjects("silent/", []int64{1, 1}), BatchOptions{Concurrency: 1}
	loadReport, loadErr := client.LoadObjects(t.Context(), objects, options)
	verifyReport, verifyErr := client.VerifyDataSet(t.Context(), objects, nil, options)
	require.ErrorContains(t, loadErr, "2 of 2 objects failed")
	require.NotErrorIs(t, verifyErr, WrongAnswer)
	require.Equal(t, "timeout", loadReport.RefusalPeriods[0].Reason)
	require.Equal(t, "timeout", verifyReport.RefusalPeriods[0].Reason)
}

func TestRequestIntervalPacesVersionedWorkers(t *testing.T) {
	var requestCount atomic.Int64
	store := newFakeStore(noFault)
	client := newTestClient(t, Target{}, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Only the requests on versioned keys are presigned. Those that set up their bucket get an empty success.
		if request.URL.Query().Has("X-Amz-Signature") {
			requestCount.Add(1)
			writeError(writer, http.StatusServiceUnavailable, "SlowDown")
		} else if !strings.Contains(request.URL.Path, versionedBucketSuffix) {
			store.ServeHTTP(writer, request)
		}
	}))
	traffic := client.StartTraffic(t.Context(), TrafficOptions{
		WorkerCount: 1, MaxObjectSize: 1, RequestInterval: time.Hour, HasVersionedKeys: true,
	})
	defer traffic.StopWorkers()
	require.Eventually(t, func() bool {
		return requestCount.Load() >= versionedWorkerCount
	}, time.Minute, 10*time.Millisecond)
	require.Never(t, func() bool {
		return requestCount.Load() > versionedWorkerCount
	}, 5*defaultVersionedInterval, 10*time.Millisecond)
}
