package workload

import (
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
	maxWrongAnswerCount = 20
)

// Refusal is a request that failed without giving a wrong answer.
type Refusal struct {
	Endpoint           string
	Operation, Key     string
	StartTime, EndTime time.Time
	Err                error
}

func (refusal Refusal) String() string {
	return fmt.Sprintf("%s %q through %s at %s failed after %s: %v", refusal.Operation, refusal.Key, refusal.Endpoint,
		refusal.StartTime.Format("15:04:05.000"), refusal.EndTime.Sub(refusal.StartTime).Round(time.Millisecond), refusal.Err)
}

// Report summarizes the requests of a Traffic.
type Report struct {
	// PutCount, GetCount and DeleteCount count successful requests.
	PutCount, GetCount, DeleteCount int
	RefusalCount                    int
	// Refusals holds the first 100,000 refusals.
	Refusals []Refusal
	// The latencies of successful reads run from the scheduled start to the last byte, or to the response header
	// for a body above 1 MiB.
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
	return fmt.Sprintf("%d gets, %d puts, %d deletes, %d refused; read latency p50 %s, p99 %s, max %s",
		report.GetCount, report.PutCount, report.DeleteCount, report.RefusalCount,
		report.ReadLatencyP50.Round(precision), report.ReadLatencyP99.Round(precision), report.ReadLatencyMax.Round(precision))
}

// recorder collects the outcomes of concurrent requests.
type recorder struct {
	mutex        sync.Mutex
	report       Report
	readLatency  *hdrhistogram.Histogram
	wrongAnswers []error
	histories    map[string][]operation
}

func newRecorder() *recorder {
	return &recorder{readLatency: hdrhistogram.New(1, int64(time.Hour), 2), histories: map[string][]operation{}}
}

func (recorder *recorder) recordOperation(key string, operation operation) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.histories[key] = append(recorder.histories[key], operation)
}

func (recorder *recorder) recordSuccess(kind operationKind, latency time.Duration) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	switch kind {
	case putOperation:
		recorder.report.PutCount++
	case deleteOperation:
		recorder.report.DeleteCount++
	default:
		recorder.report.GetCount++
		_ = recorder.readLatency.RecordValue(int64(min(latency, time.Hour))) // The value is within the histogram's range.
	}
}

func (recorder *recorder) recordFailure(failure Refusal) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	if errors.Is(failure.Err, WrongAnswer) {
		if len(recorder.wrongAnswers) < maxWrongAnswerCount {
			recorder.wrongAnswers = append(recorder.wrongAnswers, WrongAnswer.Errorf("%s", failure))
		}
		return
	}
	recorder.report.RefusalCount++
	if len(recorder.report.Refusals) < maxRefusalCount {
		recorder.report.Refusals = append(recorder.report.Refusals, failure)
	}
}

func (recorder *recorder) getReport() Report {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	report := recorder.report
	report.Refusals = slices.Clip(report.Refusals)
	report.ReadLatencyP50 = time.Duration(recorder.readLatency.ValueAtPercentile(50))
	report.ReadLatencyP99 = time.Duration(recorder.readLatency.ValueAtPercentile(99))
	report.ReadLatencyMax = time.Duration(recorder.readLatency.Max())
	return report
}

func (recorder *recorder) checkAnswers() error {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	failures := slices.Clone(recorder.wrongAnswers)
	for _, key := range slices.Sorted(maps.Keys(recorder.histories)) {
		failures = append(failures, checkHistory(key, recorder.histories[key]))
	}
	return errors.Join(failures...)
}
