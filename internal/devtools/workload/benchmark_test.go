package workload

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loadBenchmarkOptions loads a data set, and returns a closed loop of requestCount requests on it.
func loadBenchmarkOptions(
	t testing.TB, client *Client, sizesText, mixText string, requestCount int64,
) BenchmarkOptions {
	sizes, err := ParseSizeMix(sizesText)
	require.NoError(t, err)
	mix, err := ParseOperationMix(mixText)
	require.NoError(t, err)
	objects, _, err := DataSet{KeyPrefix: "data/", Sizes: sizes, Count: 20}.ListObjects()
	require.NoError(t, err)
	_, err = client.LoadObjects(t.Context(), objects, BatchOptions{Concurrency: 1, RetryTimeout: time.Minute})
	require.NoError(t, err)
	return BenchmarkOptions{
		Duration: time.Hour, MaxRequestCount: requestCount, Concurrency: 4, Operations: mix, Objects: objects,
		Sizes: sizes, PutSizes: sizes,
		ZipfExponent: 0.99, RangeThreshold: 16 << 10, RangeSize: 1000, ShouldReadBack: true, ShouldCleanUp: true,
		RetryTimeout: time.Minute,
	}
}

func getMeasurements(report *BenchmarkReport) map[string]Measurement {
	rows := map[string]Measurement{}
	for _, row := range report.Measurements {
		rows[row.Operation+" "+row.SizeClass] = row
	}
	return rows
}

func TestBenchmarkCountsEveryRequest(t *testing.T) {
	for _, rate := range []float64{0, 2000} {
		store := newFakeStore(noFault)
		client := newTestClient(t, Target{}, store)
		options := loadBenchmarkOptions(t, client, "1KiB,20KiB-30KiB", "get:3,put:2,delete", 600)
		var series, samples bytes.Buffer
		options.Rate, options.SeriesOutput, options.SampleOutput = rate, &series, &samples
		report, err := client.RunBenchmark(t.Context(), nil, options)
		require.NoError(t, err)

		rows := getMeasurements(report)
		require.EqualValues(t, 600, rows["get all"].Count+rows["put all"].Count+rows["delete all"].Count)
		require.Positive(t, min(rows["get 1KiB"].Count, rows["get range"].Count, rows["put 20KiB-30KiB"].Count,
			rows["delete all"].Count))
		require.Equal(t, 1024*rows["get 1KiB"].Count+1000*rows["get range"].Count, rows["get all"].ByteCount)
		require.Equal(t, rows["put all"].Count, report.ReadBackCount)
		require.Equal(t, len(options.Objects), store.countObjects(), "only the data set remains")

		records, err := csv.NewReader(&series).ReadAll()
		require.NoError(t, err)
		seriesCount := 0
		for _, record := range records[1:] {
			count, err := strconv.Atoi(record[3])
			require.NoError(t, err)
			seriesCount += count
		}
		require.Equal(t, 600, seriesCount)
		require.Equal(t, 600, bytes.Count(samples.Bytes(), []byte(",ok\n")))
	}
}

func TestBenchmarkDetectsWrongAnswers(t *testing.T) {
	for fault, mix := range map[storeFault]string{wrongByte: "get", lostWrite: "put"} {
		store := newFakeStore(noFault)
		client := newTestClient(t, Target{}, store)
		options := loadBenchmarkOptions(t, client, "1KiB", mix, 50)
		store.setFault(fault)
		report, err := client.RunBenchmark(t.Context(), nil, options)
		require.ErrorIs(t, err, WrongAnswer)
		require.Equal(t, 10, report.WrongAnswerCount)
	}
}

func TestBenchmarkRefusesMissingDataSet(t *testing.T) {
	options := loadBenchmarkOptions(t, newFakeClient(t, noFault), "1KiB", "get", 50)
	_, err := newFakeClient(t, noFault).RunBenchmark(t.Context(), nil, options)
	require.ErrorContains(t, err, "not loaded")
}

func TestRefusalsAreMissesInPercentiles(t *testing.T) {
	store := newFakeStore(noFault)
	client := newTestClient(t, Target{}, store)
	options := loadBenchmarkOptions(t, client, "1KiB", "get", 100)
	store.setFault(failedResponse)
	report, err := client.RunBenchmark(t.Context(), nil, options)
	require.NoError(t, err)
	row := getMeasurements(report)["get all"]
	require.Equal(t, []int64{80, 20}, []int64{row.Count, row.MissCount})
	require.LessOrEqual(t, row.P50, row.Max)
	require.True(t, math.IsInf(float64(row.P99), 1))
	require.Equal(t, "503 SlowDown", report.RefusalPeriods[0].Reason)
	encoded, err := json.Marshal(row)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"p99_ms":null`)
}

// A closed loop would report one slow request. Here the others wait for the only slot, and that counts too.
func TestOpenLoopMeasuresFromScheduledStart(t *testing.T) {
	const stallDuration = 500 * time.Millisecond
	store := newFakeStore(noFault)
	var getCount atomic.Int64
	client := newTestClient(t, Target{}, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The first get is the check of the data set.
		if request.Method == http.MethodGet && getCount.Add(1) == 2 {
			time.Sleep(stallDuration)
		}
		store.ServeHTTP(writer, request)
	}))
	options := loadBenchmarkOptions(t, client, "1KiB", "get", 50)
	options.Rate, options.Concurrency = 5000, 1
	report, err := client.RunBenchmark(t.Context(), nil, options)
	require.NoError(t, err)
	require.Greater(t, float64(getMeasurements(report)["get all"].P50), getMilliseconds(stallDuration/2))
}

func TestStopEndsBenchmarkWithReport(t *testing.T) {
	for _, rate := range []float64{0, 1000} {
		store, stop := newFakeStore(noFault), make(chan struct{})
		var getCount atomic.Int64
		client := newTestClient(t, Target{}, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet && getCount.Add(1) == 30 {
				close(stop)
			}
			store.ServeHTTP(writer, request)
		}))
		options := loadBenchmarkOptions(t, client, "1KiB", "get", 0)
		options.Rate = rate
		report, err := client.RunBenchmark(t.Context(), stop, options)
		require.NoError(t, err)
		require.Equal(t, getCount.Load()-1, getMeasurements(report)["get all"].Count)
		require.Zero(t, report.RefusalCount)
	}
}

func TestTimeSeriesHasRowsForIdleSeconds(t *testing.T) {
	var output bytes.Buffer
	startTime := time.Unix(100, 0)
	series := newTimeSeries(&output, startTime, OperationMix{{getOperation, 1}})
	series.addSample(sample{
		kind: getOperation, byteCount: 7, latency: 2 * time.Millisecond,
	}, startTime.Add(time.Millisecond))
	series.addSample(sample{kind: getOperation, isMiss: true}, startTime.Add(2500*time.Millisecond))
	require.NoError(t, series.finishSeries(startTime.Add(2600*time.Millisecond)))
	require.Equal(t, `unix_time,second,operation,count,miss_count,bytes,p50_ms,p99_ms,p999_ms,max_ms
100.000,0,get,1,0,7,2,2,2,2
101.000,1,get,0,0,0,,,,
102.000,2,get,0,1,0,+Inf,+Inf,+Inf,0
`, output.String())
}

func TestZipfFrequencies(t *testing.T) {
	random, distribution := rand.New(rand.NewPCG(1, 1)), newZipfDistribution(4, 1)
	frequencies := make([]float64, 4)
	for range 100_000 {
		frequencies[distribution.selectRank(random)] += 1e-5
	}
	require.InDeltaSlice(t, []float64{0.48, 0.24, 0.16, 0.12}, frequencies, 0.01)
}

// The result includes the cost of the fake store.
func BenchmarkSmallGets(b *testing.B) {
	client := newTestClient(b, Target{PayloadSigning: SignNoPayload}, newFakeStore(noFault))
	options := loadBenchmarkOptions(b, client, "4KiB", "get", int64(b.N))
	b.ResetTimer()
	_, err := client.RunBenchmark(b.Context(), nil, options)
	require.NoError(b, err)
}
