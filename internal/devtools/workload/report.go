package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxRefusalCount     = 100_000
	slowestRequestCount = 10
	maxSlowRequestCount = 100_000
	slowRequestLatency  = 2 * time.Second
)

// SlowRequest is a successful request and the time from its sending to its response.
type SlowRequest struct {
	Endpoint            string    `json:"endpoint"`
	Operation           string    `json:"operation"`
	Key                 string    `json:"key"`
	StartTime           time.Time `json:"start_time"`
	LatencyMilliseconds float64   `json:"latency_ms"`
}

// Report summarizes the requests of a Traffic.
type Report struct {
	// PutCount, GetCount and DeleteCount count successful requests.
	PutCount, GetCount, DeleteCount int
	// VersionedCount counts the answered requests on versioned keys.
	VersionedCount int
	RefusalCount   int
	// Refusals holds the first 100,000 refusals.
	Refusals []Refusal
	// SlowRequests holds the first 100,000 successful requests that took over 2 seconds.
	SlowRequests []SlowRequest
	// The latencies of successful reads run from the scheduled start to the last byte, or to the first byte
	// of a body above 1 MiB.
	ReadLatencyP50, ReadLatencyP99, ReadLatencyMax time.Duration
}

// CheckNoRefusals returns an error that describes the first refusal, if there was one.
func (report Report) CheckNoRefusals() error {
	if report.RefusalCount == 0 {
		return nil
	}
	return fmt.Errorf("%d requests were refused; the first: %s", report.RefusalCount, report.Refusals[0])
}

func (report Report) String() string {
	const precision = 100 * time.Microsecond
	return fmt.Sprintf("%d gets, %d puts, %d deletes, %d versioned, %d refused; read latency p50 %s, p99 %s, max %s",
		report.GetCount, report.PutCount, report.DeleteCount, report.VersionedCount, report.RefusalCount,
		report.ReadLatencyP50.Round(precision), report.ReadLatencyP99.Round(precision),
		report.ReadLatencyMax.Round(precision))
}

// recorder collects the outcomes of concurrent requests.
type recorder struct {
	mutex       sync.Mutex
	report      Report
	readLatency *hdrhistogram.Histogram
	histories   map[string][]operation
	log         failureLog
	// slowestRequests is in descending order of latency.
	slowestRequests  []SlowRequest
	writeOnceObjects []Object
}

func newRecorder() *recorder {
	return &recorder{readLatency: hdrhistogram.New(1, int64(time.Hour), 2), histories: map[string][]operation{}}
}

func (recorder *recorder) recordOperation(key string, operation operation) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.histories[key] = append(recorder.histories[key], operation)
}

func (recorder *recorder) recordWriteOnceObject(object Object) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.writeOnceObjects = append(recorder.writeOnceObjects, object)
}

func (recorder *recorder) recordSuccess(request request, kind operationKind, key string, responseTime time.Time) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	latency := responseTime.Sub(request.sendTime)
	completed := SlowRequest{request.gateway.endpoint, string(kind), key, request.sendTime, getMilliseconds(latency)}
	if latency > slowRequestLatency && len(recorder.report.SlowRequests) < maxSlowRequestCount {
		recorder.report.SlowRequests = append(recorder.report.SlowRequests, completed)
	}
	slowest := append(recorder.slowestRequests, completed) //nolint:gocritic // It is truncated and assigned below.
	slices.SortFunc(slowest, func(left, right SlowRequest) int {
		return cmp.Compare(right.LatencyMilliseconds, left.LatencyMilliseconds)
	})
	recorder.slowestRequests = slowest[:min(len(slowest), slowestRequestCount)]
	switch kind {
	case putOperation:
		recorder.report.PutCount++
	case deleteOperation:
		recorder.report.DeleteCount++
	default:
		recorder.report.GetCount++
		_ = recorder.readLatency.RecordValue(int64(min(responseTime.Sub(request.scheduledTime),
			time.Hour))) // The value is within the histogram's range.
	}
}

func (recorder *recorder) recordFailure(failure Refusal) {
	recorder.log.recordFailure(failure)
	if errors.Is(failure.Err, WrongAnswer) {
		return
	}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.report.RefusalCount++
	if len(recorder.report.Refusals) < maxRefusalCount {
		recorder.report.Refusals = append(recorder.report.Refusals, failure)
	}
}

func (recorder *recorder) getReport() Report {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	report := recorder.report
	report.Refusals, report.SlowRequests = slices.Clip(report.Refusals), slices.Clip(report.SlowRequests)
	report.ReadLatencyP50 = time.Duration(recorder.readLatency.ValueAtPercentile(50))
	report.ReadLatencyP99 = time.Duration(recorder.readLatency.ValueAtPercentile(99))
	report.ReadLatencyMax = time.Duration(recorder.readLatency.Max())
	return report
}

func (recorder *recorder) checkAnswers() error {
	var failures []error
	for _, description := range recorder.log.getFailures().WrongAnswers {
		failures = append(failures, WrongAnswer.Errorf("%s", description))
	}
	return errors.Join(failures...)
}

// checkHistories returns one error for each key whose history does not pass checkHistory.
func (recorder *recorder) checkHistories() (failures []error) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(recorder.histories)) {
		if err := checkHistory(key, recorder.histories[key]); err != nil {
			failures = append(failures, err)
		}
	}
	return failures
}
