package workload

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
)

const (
	// isolatedReadPeriod is the number of requests on a key between two reads that exclude all other requests on
	// it. Those reads bound the length of the segments that splitHistory returns.
	isolatedReadPeriod = 500
	isolationTimeout   = 250 * time.Millisecond
	// refusalBackoff keeps a worker from spinning on a gateway that is down.
	refusalBackoff   = 20 * time.Millisecond
	zipfExponent     = 1.2
	maxRangeLength   = 1 << 20
	maxWriteOnceSize = 64 << 10
)

// TrafficOptions describes a mix of 30% puts, 8% deletes, and whole and ranged gets. Zero fields have defaults.
type TrafficOptions struct {
	Seed uint64
	// WorkerCount is the number of concurrent requests. The default is 8.
	WorkerCount int
	// KeyCount is the number of hot keys, which are selected with a Zipf distribution. The default is 32.
	KeyCount int
	// RequestInterval is the time between the scheduled starts of one worker's requests. A late start counts as
	// read latency. With 0, each request starts when the previous one has returned, and the versioned workers
	// use defaultVersionedInterval.
	RequestInterval time.Duration
	// MaxObjectSize limits the mix of sizes, which otherwise ranges from 0 bytes to multipart uploads of 28 MiB.
	MaxObjectSize int64
	// StaticObjects exist and do not change during the run. They receive 20% of the requests, as ranged gets.
	StaticObjects []Object
	// HasWriteOnceKeys turns 10% of the requests into puts of new keys, all of which RunCheck reads at the end.
	// On a hot key, the next put can overwrite a lost write before any get detects it.
	HasWriteOnceKeys bool
	// ToleratesSilentGateways keeps a gateway that never answers from blocking the workers of the others: each
	// worker uses one gateway, and a request delays the others on its key for at most isolationTimeout.
	ToleratesSilentGateways bool
	// HasVersionedKeys adds workers that send conditional puts, deletes, reads and listings of versions to a second
	// bucket.
	HasVersionedKeys bool
}

// Traffic is a running workload and its recorded history.
type Traffic struct {
	client      *Client
	options     TrafficOptions
	runID       string
	keys        []hotKey
	versioned   versionedKeys
	recorder    *recorder
	startTime   time.Time
	lastVersion atomic.Uint64
	stopWorkers context.CancelFunc
	workers     sync.WaitGroup
}

type hotKey struct {
	name         string
	requestCount atomic.Int64
	// lastSize is the size of the latest put, within which ranges are selected.
	lastSize atomic.Int64
	// isolation is held exclusively by an isolated read, and shared by all other requests.
	isolation sync.RWMutex
}

// StartTraffic starts the workers on new keys. They run until StopWorkers is called or ctx ends.
func (client *Client) StartTraffic(ctx context.Context, options TrafficOptions) *Traffic {
	options.WorkerCount = cmp.Or(options.WorkerCount, 8)
	traffic := &Traffic{
		client: client, options: options, keys: make([]hotKey, cmp.Or(options.KeyCount, 32)),
		recorder: newRecorder(), startTime: time.Now(), runID: cryptorand.Text()[:8],
	}
	for index := range traffic.keys {
		traffic.keys[index].name = fmt.Sprintf("hot/%s/%04d", traffic.runID, index)
	}
	var scheduleContext context.Context
	scheduleContext, traffic.stopWorkers = context.WithCancel(ctx)
	for index := range options.WorkerCount {
		traffic.workers.Go(func() { traffic.runWorker(ctx, scheduleContext, index) })
	}
	for index := 0; options.HasVersionedKeys && index < versionedWorkerCount; index++ {
		traffic.workers.Go(func() { traffic.runVersionedWorker(ctx, scheduleContext, index) })
	}
	return traffic
}

// StopWorkers waits for the requests in flight and starts no others. It may be called repeatedly.
func (traffic *Traffic) StopWorkers() {
	traffic.stopWorkers()
	traffic.workers.Wait()
}

// GetReport summarizes the requests that have returned so far.
func (traffic *Traffic) GetReport() Report {
	report := traffic.recorder.getReport()
	report.VersionedCount = traffic.versioned.countAnswers()
	return report
}

// VerifyHistory stops the workers, reads every hot key and version once more so that a lost final write is detected,
// and checks the history. A wrong byte or a history that is not linearizable gives a WrongAnswer error. A refusal of
// one of the final reads is an error too; earlier refusals are only in the report. It may be called repeatedly.
func (traffic *Traffic) VerifyHistory(ctx context.Context) error {
	traffic.StopWorkers()
	var readErr error
	for index := 0; index < len(traffic.keys) && readErr == nil; index++ {
		gateway := traffic.client.gateways[index%len(traffic.client.gateways)]
		key := traffic.keys[index].name
		if err := traffic.getKey(ctx, request{gateway, time.Now(), time.Now()}, key, Range{}); err != nil {
			readErr = fmt.Errorf("final read of %q through %s: %w", key, gateway.endpoint, err)
		}
	}
	if _, err := traffic.readAllVersions(ctx, BatchOptions{Concurrency: versionedWorkerCount}); err != nil {
		readErr = cmp.Or(readErr, fmt.Errorf("final reads of versions: %w", err))
	}
	return errors.Join(append(traffic.checkHistories(), traffic.recorder.checkAnswers(), readErr)...)
}

// request is the destination and the scheduled start of one request.
type request struct {
	gateway       gateway
	scheduledTime time.Time
	// sendTime excludes the wait for a late worker and for an isolated read.
	sendTime time.Time
}

func (traffic *Traffic) runWorker(requestContext, scheduleContext context.Context, workerIndex int) {
	random := rand.New(rand.NewPCG(traffic.options.Seed, uint64(workerIndex)))
	keyDistribution := rand.NewZipf(random, zipfExponent, 1, uint64(len(traffic.keys)-1))
	interval := traffic.options.RequestInterval
	scheduledTime := traffic.startTime.Add(interval * time.Duration(workerIndex) /
		time.Duration(traffic.options.WorkerCount))
	for clock.Sleep(scheduleContext, time.Until(scheduledTime)) == nil {
		gateway := traffic.client.gateways[random.IntN(len(traffic.client.gateways))]
		if traffic.options.ToleratesSilentGateways {
			gateway = traffic.client.gateways[workerIndex%len(traffic.client.gateways)]
		}
		err := traffic.sendRequest(requestContext, request{gateway, scheduledTime, time.Now()},
			&traffic.keys[keyDistribution.Uint64()], random)
		switch {
		case interval > 0:
			scheduledTime = scheduledTime.Add(interval)
		case err != nil:
			scheduledTime = time.Now().Add(refusalBackoff)
		default:
			scheduledTime = time.Now()
		}
	}
}

func (traffic *Traffic) sendRequest(ctx context.Context, request request, key *hotKey, random *rand.Rand) error {
	percentile := random.IntN(100)
	if objects := traffic.options.StaticObjects; percentile >= 80 && len(objects) > 0 {
		return traffic.getStaticObject(ctx, request, objects[random.IntN(len(objects))], random)
	}
	if traffic.options.HasWriteOnceKeys && percentile >= 70 && percentile < 80 {
		return traffic.putWriteOnceKey(ctx, request, random)
	}
	if key.requestCount.Add(1)%isolatedReadPeriod == 0 {
		key.isolation.Lock()
		defer traffic.limitIsolation(key.isolation.Unlock)()
		return traffic.getKey(ctx, request, key.name, Range{})
	}
	key.isolation.RLock()
	defer traffic.limitIsolation(key.isolation.RUnlock)()
	switch {
	case percentile < 30:
		object := Object{
			Key: key.name, Version: traffic.lastVersion.Add(1), Size: selectSize(random, traffic.options.MaxObjectSize),
		}
		key.lastSize.Store(object.Size)
		return traffic.writeKey(request, putOperation, object, func() error {
			return request.gateway.putObject(ctx, object)
		})
	case percentile < 38:
		return traffic.writeKey(request, deleteOperation, Object{Key: key.name}, func() error {
			return request.gateway.deleteObject(ctx, key.name)
		})
	case percentile < 55:
		return traffic.getKey(ctx, request, key.name, selectRange(random, key.lastSize.Load()))
	default:
		return traffic.getKey(ctx, request, key.name, Range{})
	}
}

// limitIsolation returns a function that calls unlock, unless isolationTimeout has called it already. An early
// unlock can only lengthen a segment, because splitHistory finds the isolated reads by their recorded times.
func (traffic *Traffic) limitIsolation(unlock func()) func() {
	if !traffic.options.ToleratesSilentGateways {
		return unlock
	}
	timer := time.AfterFunc(isolationTimeout, unlock)
	return func() {
		if timer.Stop() {
			unlock()
		}
	}
}

// isDialError reports whether the connection was not established, so that the request has not been sent.
func isDialError(err error) bool {
	networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
	return isNetworkErr && networkErr.Op == "dial"
}

func (traffic *Traffic) writeKey(request request, kind operationKind, object Object, send func() error) error {
	request.sendTime = time.Now()
	callTime := request.sendTime.Sub(traffic.startTime)
	err := send()
	if !isDialError(err) {
		traffic.recorder.recordOperation(object.Key, operation{
			kind: kind, value: value{object.Version, object.Size}, isOutcomeUnknown: err != nil,
			callTime: callTime, returnTime: time.Since(traffic.startTime),
		})
	}
	return traffic.recordOutcome(request, kind, object.Key, time.Now(), err)
}

func (traffic *Traffic) putWriteOnceKey(ctx context.Context, request request, random *rand.Rand) error {
	version := traffic.lastVersion.Add(1)
	object := Object{
		Key: fmt.Sprintf("once/%s/%d", traffic.runID, version), Version: version,
		Size: selectSize(random, maxWriteOnceSize),
	}
	err := request.gateway.putObject(ctx, object)
	if err == nil {
		traffic.recorder.recordWriteOnceObject(object)
	}
	return traffic.recordOutcome(request, putOperation, object.Key, time.Now(), err)
}

func (traffic *Traffic) getKey(ctx context.Context, request request, key string, byteRange Range) error {
	request.sendTime = time.Now()
	result, err := traffic.readKey(ctx, request.gateway, key, byteRange)
	return traffic.recordOutcome(request, getOperation, key, result.responseTime, err)
}

// readKey adds a successful read to the history of key.
func (traffic *Traffic) readKey(ctx context.Context, gateway gateway, key string, byteRange Range) (readResult, error) {
	callTime := time.Since(traffic.startTime)
	result, err := gateway.getObject(ctx, key, byteRange)
	if err == nil {
		read := operation{
			kind: getOperation, value: value{result.object.Version, result.object.Size},
			callTime: callTime, returnTime: result.responseTime.Sub(traffic.startTime),
		}
		if result.isRangeInvalid {
			read.kind, read.value = invalidRangeOperation, value{size: byteRange.Offset}
		}
		traffic.recorder.recordOperation(key, read)
	}
	return result, err
}

func (traffic *Traffic) getStaticObject(ctx context.Context, request request, object Object, random *rand.Rand) error {
	result, err := request.gateway.verifyObject(ctx, object, selectRange(random, object.Size))
	return traffic.recordOutcome(request, getOperation, object.Key, result.responseTime, err)
}

// recordOutcome returns err.
func (traffic *Traffic) recordOutcome(
	request request, kind operationKind, key string, responseTime time.Time, err error,
) error {
	if err == nil {
		traffic.recorder.recordSuccess(request, kind, key, responseTime)
		return nil
	}
	traffic.recorder.recordFailure(Refusal{
		Endpoint: request.gateway.endpoint, Operation: string(kind), Key: key,
		StartTime: request.sendTime, EndTime: time.Now(), Err: err,
	})
	return err
}

// selectRange returns a range that starts within objectSize and may end beyond it, or the zero Range for size 0.
func selectRange(random *rand.Rand, objectSize int64) Range {
	if objectSize == 0 {
		return Range{}
	}
	return Range{Offset: random.Int64N(objectSize), Length: 1 + random.Int64N(min(objectSize, maxRangeLength))}
}

// selectSize returns a size of at most maxSize, unless that is 0. With 12 chunks of 1 MiB, the two largest classes
// span several rows, and the largest is uploaded in parts.
func selectSize(random *rand.Rand, maxSize int64) int64 {
	var size int64
	switch permille := random.IntN(1000); {
	case permille < 40:
		size = 0
	case permille < 400:
		size = 1 + random.Int64N(8<<10)
	case permille < 850:
		size = random.Int64N(256 << 10)
	case permille < 985:
		size = random.Int64N(2 << 20)
	case permille < 995:
		size = 12<<20 + random.Int64N(4<<20)
	default:
		size = multipartThreshold + 1 + random.Int64N(4<<20)
	}
	if maxSize > 0 {
		size %= maxSize + 1
	}
	return size
}
