package workload

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// AllClasses names the row that sums the size classes of an operation.
	AllClasses = "all"
	// missMicroseconds is the latency that stands for a miss in a histogram. Real latencies are limited to half of it.
	missMicroseconds = int64(48 * time.Hour / time.Microsecond)
)

// Milliseconds is a latency. It is infinite, and null in JSON, for a percentile that falls on a miss.
type Milliseconds float64

// MarshalJSON implements json.Marshaler.
func (latency Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(latency), 1) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(latency), 'f', -1, 64), nil
}

// Measurement describes the requests of one operation and size class.
type Measurement struct {
	Operation string `json:"operation"`
	SizeClass string `json:"size_class"`
	// Count, the rates and Max cover the successful requests. The percentiles also cover the misses, which are the
	// refusals and wrong answers, as slower than any success.
	Count               int64        `json:"count"`
	MissCount           int64        `json:"miss_count"`
	ByteCount           int64        `json:"bytes"`
	OperationsPerSecond float64      `json:"operations_per_second"`
	MebibytesPerSecond  float64      `json:"mib_per_second"`
	P50                 Milliseconds `json:"p50_ms"`
	P99                 Milliseconds `json:"p99_ms"`
	P999                Milliseconds `json:"p999_ms"`
	Max                 Milliseconds `json:"max_ms"`
}

type sample struct {
	kind      operationKind
	sizeClass string
	byteCount int64
	latency   time.Duration
	isMiss    bool
}

type accumulator struct {
	histogram            *hdrhistogram.Histogram
	missCount, byteCount int64
	maxLatency           time.Duration
}

func newAccumulator() *accumulator {
	return &accumulator{histogram: hdrhistogram.New(1, missMicroseconds, 3)}
}

func (accumulator *accumulator) addSample(sample sample) {
	microseconds := missMicroseconds
	if sample.isMiss {
		accumulator.missCount++
	} else {
		microseconds = min(max(sample.latency.Microseconds(), 0), missMicroseconds/2)
		accumulator.byteCount += sample.byteCount
		accumulator.maxLatency = max(accumulator.maxLatency, sample.latency)
	}
	_ = accumulator.histogram.RecordValue(microseconds) // The value is within the histogram's range.
}

func (accumulator *accumulator) getPercentile(percentile float64) Milliseconds {
	microseconds := accumulator.histogram.ValueAtPercentile(percentile)
	if microseconds >= missMicroseconds {
		return Milliseconds(math.Inf(1))
	}
	// The histogram rounds up to the end of a bucket.
	return Milliseconds(min(float64(microseconds)/1000, getMilliseconds(accumulator.maxLatency)))
}

func (accumulator *accumulator) getMeasurement(key measurementKey, duration time.Duration) Measurement {
	count := accumulator.histogram.TotalCount() - accumulator.missCount
	return Measurement{
		Operation: string(key.kind), SizeClass: key.sizeClass,
		Count: count, MissCount: accumulator.missCount, ByteCount: accumulator.byteCount,
		OperationsPerSecond: float64(count) / duration.Seconds(),
		MebibytesPerSecond:  float64(accumulator.byteCount) / (1 << 20) / duration.Seconds(),
		P50:                 accumulator.getPercentile(50), P99: accumulator.getPercentile(99),
		P999: accumulator.getPercentile(99.9),
		Max:  Milliseconds(getMilliseconds(accumulator.maxLatency)),
	}
}

type measurementKey struct {
	kind      operationKind
	sizeClass string
}

// statistics collects the samples of a benchmark, in memory that does not grow with their number.
type statistics struct {
	mutex  sync.Mutex
	totals map[measurementKey]*accumulator
	// startDelays holds the times from the scheduled to the actual start of requests.
	startDelays *accumulator
	// series is nil if no time series is written.
	series *timeSeries
}

func (statistics *statistics) addSample(added sample, startDelay time.Duration) {
	statistics.mutex.Lock()
	defer statistics.mutex.Unlock()
	for _, key := range [...]measurementKey{{added.kind, added.sizeClass}, {added.kind, AllClasses}} {
		if statistics.totals[key] == nil {
			statistics.totals[key] = newAccumulator()
		}
		statistics.totals[key].addSample(added)
	}
	statistics.startDelays.addSample(sample{latency: startDelay})
	if statistics.series != nil {
		statistics.series.addSample(added, time.Now())
	}
}

// listMeasurements orders the rows by operation, and then as in classNames.
func (statistics *statistics) listMeasurements(classNames []string, duration time.Duration) []Measurement {
	measurements := []Measurement{}
	for _, key := range slices.SortedFunc(maps.Keys(statistics.totals), func(left, right measurementKey) int {
		return cmp.Or(
			cmp.Compare(slices.Index(mixedKinds, left.kind), slices.Index(mixedKinds, right.kind)),
			cmp.Compare(slices.Index(classNames, left.sizeClass), slices.Index(classNames, right.sizeClass)))
	}) {
		measurements = append(measurements, statistics.totals[key].getMeasurement(key, duration))
	}
	return measurements
}

// timeSeries writes one CSV row per second and operation, for the requests that ended in that second.
type timeSeries struct {
	writer    *csv.Writer
	startTime time.Time
	mix       OperationMix
	second    int
	current   map[operationKind]*accumulator
}

func newTimeSeries(output io.Writer, startTime time.Time, mix OperationMix) *timeSeries {
	series := &timeSeries{
		writer: csv.NewWriter(output), startTime: startTime, mix: mix, current: map[operationKind]*accumulator{},
	}
	for _, entry := range mix {
		series.current[entry.kind] = newAccumulator()
	}
	series.writeRow("unix_time", "second", "operation", "count", "miss_count", "bytes", "p50_ms", "p99_ms",
		"p999_ms", "max_ms")
	return series
}

func (series *timeSeries) writeRow(fields ...any) {
	row := make([]string, len(fields))
	for index, field := range fields {
		row[index] = fmt.Sprint(field)
	}
	_ = series.writer.Write(row) // The error is sticky, and finishSeries returns it.
}

func (series *timeSeries) addSample(sample sample, endTime time.Time) {
	series.advanceTo(endTime)
	series.current[sample.kind].addSample(sample)
}

func (series *timeSeries) advanceTo(now time.Time) {
	for series.second < int(now.Sub(series.startTime)/time.Second) {
		series.finishSecond()
	}
}

func (series *timeSeries) finishSecond() {
	unixTime := fmt.Sprintf("%.3f", float64(series.startTime.UnixMilli())/1000+float64(series.second))
	for _, entry := range series.mix {
		current := series.current[entry.kind]
		row := current.getMeasurement(measurementKey{}, time.Second)
		latencies := []any{row.P50, row.P99, row.P999, row.Max}
		if row.Count+row.MissCount == 0 {
			latencies = []any{"", "", "", ""}
		}
		series.writeRow(append([]any{
			unixTime, series.second, entry.kind, row.Count, row.MissCount, row.ByteCount,
		}, latencies...)...)
		current.histogram.Reset()
		*current = accumulator{histogram: current.histogram}
	}
	series.second++
	series.writer.Flush()
}

// finishSeries also writes the last second, which is incomplete.
func (series *timeSeries) finishSeries(endTime time.Time) error {
	series.advanceTo(endTime)
	series.finishSecond()
	if err := series.writer.Error(); err != nil {
		return fmt.Errorf("write the time series: %w", err)
	}
	return nil
}
