package workload

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// rangeClass is the size class of the gets that read a range of a large object.
	rangeClass = "range"
	// pageClass is the size class of listings.
	pageClass           = "page"
	readBackConcurrency = 32
)

// BenchmarkOptions describes a benchmark. Gets and listings read Objects, puts create new keys, and deletes remove the
// objects of earlier puts, so the benchmark does not change Objects and knows the one right answer to every request.
type BenchmarkOptions struct {
	Duration time.Duration
	// MaxRequestCount ends the run early. 0 is no limit.
	MaxRequestCount int64
	// Rate is the mean number of arrivals per second of an open loop. 0 selects a closed loop.
	Rate float64
	// Concurrency is the number of requests in flight in a closed loop, and their limit in an open loop.
	Concurrency int
	Operations  OperationMix
	// Objects exist, have sizes from Sizes, and are in the order of their keys. No other key with KeyPrefix is among
	// them.
	Objects   []Object
	KeyPrefix string
	// ListKeyCount is the max-keys of a listing, which starts at an object that is selected like that of a get.
	ListKeyCount    int
	Sizes, PutSizes SizeMix
	// ZipfExponent skews the gets: the object of rank r has weight r^-ZipfExponent.
	ZipfExponent float64
	// A get of an object above RangeThreshold reads RangeSize bytes at a random offset.
	RangeThreshold, RangeSize int64
	// ShouldReadBack verifies the puts and deletes after the measurement, and ShouldCleanUp then deletes their keys.
	ShouldReadBack, ShouldCleanUp bool
	// RetryTimeout applies to those two steps. A measured request is never repeated.
	RetryTimeout time.Duration
	// SeriesOutput receives a per-second time series as CSV, unless it is nil.
	SeriesOutput io.Writer
	// SampleOutput receives one CSV row per request, unless it is nil.
	SampleOutput io.Writer
}

// BenchmarkReport is the result of RunBenchmark.
type BenchmarkReport struct {
	StartTime time.Time `json:"start_time"`
	// DurationSeconds runs to the end of the last request.
	DurationSeconds float64       `json:"duration_seconds"`
	Measurements    []Measurement `json:"measurements"`
	// ClientCPUSeconds and StartDelayP99 show whether this process, and not the server, limited the run.
	ClientCPUSeconds float64      `json:"client_cpu_seconds"`
	StartDelayP99    Milliseconds `json:"start_delay_p99_ms"`
	// ReadBackCount is the number of written keys that were verified after the measurement.
	ReadBackCount int64 `json:"read_back_count"`
	Failures
}

type benchmarkRun struct {
	client    *Client
	options   BenchmarkOptions
	keyPrefix string
	// rankedObjects is a fixed permutation of Objects, so that the busiest ones are not stored next to each other.
	rankedObjects []Object
	ranks         zipfDistribution
	listings      *listingIndex
	classes       SizeMix
	classNames    []string
	startTime     time.Time
	statistics    statistics
	samples       *sampleWriter
	log           failureLog
	lastVersion   atomic.Uint64
	written       writtenObjects
}

// writtenObjects sorts the keys of a run by the outcome of their latest write.
type writtenObjects struct {
	mutex                  sync.Mutex
	live, deleted, unknown []Object
}

// RunBenchmark measures until the duration has passed or stop is closed, and waits for the requests in flight.
// It returns a report also with an error, unless the run did not start. A refusal is a miss, not an error.
func (client *Client) RunBenchmark(
	ctx context.Context, stop <-chan struct{}, options BenchmarkOptions,
) (*BenchmarkReport, error) {
	run := client.newBenchmarkRun(options)
	if options.Operations.HasReads() {
		if err := run.checkDataSet(ctx); err != nil {
			return nil, err
		}
	}
	report, err := run.measureRequests(ctx, stop)
	if !slices.ContainsFunc(report.Measurements, func(row Measurement) bool { return row.Count > 0 }) {
		report.Failures = run.log.getFailures()
		return report, cmp.Or(report.CheckNoWrongAnswers(), errors.New("no request succeeded"))
	}
	err = errors.Join(err, run.finishWrites(ctx, report))
	report.Failures = run.log.getFailures()
	return report, cmp.Or(report.CheckNoWrongAnswers(), err)
}

func (client *Client) newBenchmarkRun(options BenchmarkOptions) *benchmarkRun {
	options.MaxRequestCount = cmp.Or(options.MaxRequestCount, math.MaxInt64)
	run := &benchmarkRun{
		client: client, options: options, keyPrefix: "run/" + cryptorand.Text()[:8] + "/",
		rankedObjects: slices.Clone(options.Objects),
		ranks:         newZipfDistribution(len(options.Objects), options.ZipfExponent),
		classes:       slices.Concat(options.Sizes, options.PutSizes),
		statistics:    statistics{totals: map[measurementKey]*accumulator{}, startDelays: newAccumulator()},
	}
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(run.rankedObjects), func(left, right int) {
		run.rankedObjects[left], run.rankedObjects[right] = run.rankedObjects[right], run.rankedObjects[left]
	})
	if options.Operations.hasKind(listOperation) {
		run.listings = newListingIndex(client.gateways[0].buckets, options.KeyPrefix, options.Objects)
	}
	for _, class := range run.classes {
		run.classNames = append(run.classNames, class.String())
	}
	run.classNames = append(run.classNames, rangeClass, pageClass, AllClasses)
	return run
}

// checkDataSet reads the first byte of the last object, to refuse a run on a data set that was not loaded.
func (run *benchmarkRun) checkDataSet(ctx context.Context) error {
	objects := run.options.Objects
	if len(objects) == 0 {
		return errors.New("the data set has no object to get")
	}
	_, err := run.client.runBatch(ctx, getOperation, objects[len(objects)-1:], BatchOptions{Concurrency: 1},
		&failureLog{},
		func(gateway gateway, ctx context.Context, object Object) error {
			_, err := gateway.verifyObject(ctx, object, Range{Length: min(1, object.Size)})
			return err
		})
	if err != nil {
		return fmt.Errorf("the data set is not loaded or not readable: %w", err)
	}
	return nil
}

func (run *benchmarkRun) measureRequests(ctx context.Context, stop <-chan struct{}) (_ *BenchmarkReport, err error) {
	startCPUTime := getCPUTime()
	run.startTime = time.Now()
	if run.options.SeriesOutput != nil {
		run.statistics.series = newTimeSeries(run.options.SeriesOutput, run.startTime, run.options.Operations)
	}
	run.samples = newSampleWriter(cmp.Or(run.options.SampleOutput, io.Discard))
	scheduleContext, cancel := context.WithTimeout(ctx, run.options.Duration)
	defer cancel()
	go func() {
		select {
		case <-stop:
			cancel()
		case <-scheduleContext.Done():
		}
	}()
	if run.options.Rate > 0 {
		run.runOpenLoop(ctx, scheduleContext)
	} else {
		run.runClosedLoop(ctx, scheduleContext)
	}
	duration := time.Since(run.startTime)
	if run.statistics.series != nil {
		err = run.statistics.series.finishSeries(time.Now())
	}
	err = errors.Join(err, run.samples.flushSamples())
	return &BenchmarkReport{
		StartTime: run.startTime, DurationSeconds: duration.Seconds(),
		Measurements:     run.statistics.listMeasurements(run.classNames, duration),
		ClientCPUSeconds: (getCPUTime() - startCPUTime).Seconds(),
		StartDelayP99:    run.statistics.startDelays.getPercentile(99),
	}, err
}

func (run *benchmarkRun) finishWrites(ctx context.Context, report *BenchmarkReport) error {
	options := BatchOptions{Concurrency: readBackConcurrency, RetryTimeout: run.options.RetryTimeout}
	written := &run.written
	if run.options.ShouldReadBack {
		readBack, err := run.client.runBatch(ctx, getOperation, listExpectedObjects(written.live, written.deleted),
			options, &run.log, gateway.verifyWholeObject)
		if report.ReadBackCount = readBack.ObjectCount; err != nil {
			return fmt.Errorf("read back the written keys: %w", err)
		}
	}
	if run.options.ShouldCleanUp {
		if _, err := run.client.RemoveObjects(ctx, slices.Concat(written.live, written.unknown), options); err != nil {
			return fmt.Errorf("delete the written keys: %w", err)
		}
	}
	return nil
}

type plannedRequest struct {
	gateway       gateway
	scheduledTime time.Time
	kind          operationKind
	object        Object
	byteRange     Range
}

// planRequest replaces a delete with a put while the run has no object to delete.
func (run *benchmarkRun) planRequest(random *rand.Rand, scheduledTime time.Time) plannedRequest {
	options, gateways := &run.options, run.client.gateways
	request := plannedRequest{
		gateway: gateways[random.IntN(len(gateways))], scheduledTime: scheduledTime,
		kind: options.Operations.selectKind(random),
	}
	if request.kind == listOperation {
		request.object = run.rankedObjects[run.ranks.selectRank(random)]
		return request
	}
	if request.kind == getOperation {
		request.object = run.rankedObjects[run.ranks.selectRank(random)]
		if size := request.object.Size; size > max(options.RangeThreshold, options.RangeSize) {
			request.byteRange = Range{Offset: random.Int64N(size - options.RangeSize + 1), Length: options.RangeSize}
		}
		return request
	}
	if request.kind == deleteOperation {
		var exists bool
		if request.object, exists = run.written.removeLiveObject(random); exists {
			return request
		}
	}
	version := run.lastVersion.Add(1)
	request.kind = putOperation
	request.object = Object{
		Key: fmt.Sprintf("%s%08d", run.keyPrefix, version), Version: version, Size: options.PutSizes.selectSize(random),
	}
	return request
}

func (run *benchmarkRun) sendRequest(ctx context.Context, request plannedRequest) (err error) {
	sendTime := time.Now()
	var result readResult
	switch request.kind {
	case getOperation:
		result, err = request.gateway.verifyObject(ctx, request.object, request.byteRange)
	case listOperation:
		err = run.client.verifyListing(ctx, request.gateway,
			run.listings.newQuery(request.object, run.options.ListKeyCount))
	case putOperation:
		err = request.gateway.putObject(ctx, request.object)
	default:
		err = request.gateway.deleteObject(ctx, request.object.Key)
	}
	run.recordOutcome(request, sendTime, cmp.Or(result.responseTime, time.Now()), err)
	return err
}

func (run *benchmarkRun) recordOutcome(request plannedRequest, sendTime, responseTime time.Time, err error) {
	outcome := sample{kind: request.kind, latency: responseTime.Sub(request.scheduledTime), isMiss: err != nil}
	outcome.sizeClass = run.classNames[run.classes.findClass(request.object.Size)]
	outcome.byteCount = request.object.Size
	switch {
	case request.byteRange != (Range{}):
		outcome.sizeClass, outcome.byteCount = rangeClass, request.byteRange.Length
	case request.kind == listOperation:
		outcome.sizeClass, outcome.byteCount = pageClass, 0
	case request.kind == deleteOperation:
		outcome.byteCount = 0
	}
	run.statistics.addSample(outcome, sendTime.Sub(request.scheduledTime))
	run.samples.writeSample(request.scheduledTime, outcome, err)
	if request.kind == putOperation || request.kind == deleteOperation {
		run.written.addObject(request.object, request.kind, err)
	}
	if err != nil {
		run.log.recordFailure(Refusal{
			request.gateway.endpoint, string(request.kind), request.object.Key, sendTime, time.Now(), err,
		})
	}
}

func (written *writtenObjects) addObject(object Object, kind operationKind, err error) {
	written.mutex.Lock()
	defer written.mutex.Unlock()
	switch {
	case err != nil:
		written.unknown = append(written.unknown, object)
	case kind == deleteOperation:
		written.deleted = append(written.deleted, object)
	default:
		written.live = append(written.live, object)
	}
}

func (written *writtenObjects) removeLiveObject(random *rand.Rand) (object Object, exists bool) {
	written.mutex.Lock()
	defer written.mutex.Unlock()
	if len(written.live) == 0 {
		return object, false
	}
	index, lastIndex := random.IntN(len(written.live)), len(written.live)-1
	object, written.live[index] = written.live[index], written.live[lastIndex]
	written.live = written.live[:lastIndex]
	return object, true
}

// getCPUTime returns the user and system time of this process.
func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
