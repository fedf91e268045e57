package workload

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
)

const (
	// The versioned workers send their requests at the same instants, so that those overlap.
	versionedWorkerCount     = 4
	defaultVersionedInterval = 100 * time.Millisecond
	// A versioned key is replaced after this many requests or failed writes, which bounds the time of its check.
	maxVersionedRequestCount = 60
	maxFailedWriteCount      = 2
	maxVersionSize           = 20 << 10
	minVersionSize           = 16
)

// versionedKey is a key of the versioned bucket, and its history.
type versionedKey struct {
	name                           string
	history                        []versionOperation
	requestCount, failedWriteCount int
	// recent holds the versions that responses have named, with the most recent last.
	recent []storedVersion
}

// versionedKeys holds the keys of a run. Only the last receives requests.
type versionedKeys struct {
	mutex sync.Mutex
	keys  []*versionedKey
}

// planOperation selects the next request. The caller sets the ETag of a put.
func (set *versionedKeys) planOperation(runID string, random *rand.Rand) (*versionedKey, versionOperation) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if count := len(set.keys); count == 0 || set.keys[count-1].requestCount >= maxVersionedRequestCount ||
		set.keys[count-1].failedWriteCount >= maxFailedWriteCount {
		set.keys = append(set.keys, &versionedKey{name: fmt.Sprintf("versioned/%s/%09d", runID, count)})
	}
	key := set.keys[len(set.keys)-1]
	key.requestCount++
	var known storedVersion
	if count := len(key.recent); count > 0 {
		known = key.recent[count-1-random.IntN(min(count, versionedWorkerCount))]
	}
	choices := []versionOperation{
		{kind: putOperation}, {kind: putOperation, ifAbsent: true}, {kind: putOperation, ifMatch: known.etag},
		{kind: putOperation, ifMatch: known.etag},
		{kind: deleteOperation}, {kind: getOperation}, {kind: listVersionsOperation},
	}
	if selected := (storedVersion{id: known.id}); known.id != "" {
		removal := versionOperation{kind: deleteVersionOperation, version: selected}
		choices = append(choices, removal, removal, versionOperation{kind: getVersionOperation, version: selected})
	}
	return key, choices[random.IntN(len(choices))]
}

func (set *versionedKeys) recordOperation(key *versionedKey, operation versionOperation) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	key.history = append(key.history, operation)
	if operation.status == 0 {
		key.failedWriteCount++
	} else if len(operation.returned) > 0 {
		key.recent = append(key.recent, operation.returned[0])
	}
}

// countAnswers returns the number of requests that have been answered.
func (set *versionedKeys) countAnswers() (count int) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, key := range set.keys {
		count += len(key.history) - key.failedWriteCount
	}
	return count
}

func (traffic *Traffic) runVersionedWorker(requestContext, scheduleContext context.Context, workerIndex int) {
	random := rand.New(rand.NewPCG(^traffic.options.Seed, uint64(workerIndex)))
	gateway := traffic.client.gateways[workerIndex%len(traffic.client.gateways)]
	interval := cmp.Or(traffic.options.RequestInterval, defaultVersionedInterval)
	isBucketReady := false
	for delay := time.Duration(0); clock.Sleep(scheduleContext, delay) == nil; {
		failure := Refusal{Endpoint: gateway.endpoint, Operation: "enable versioning", StartTime: time.Now()}
		if isBucketReady {
			key, operation := traffic.versioned.planOperation(traffic.runID, random)
			content := traffic.generateContent(key, &operation, random)
			failure.Operation, failure.Key = string(operation.kind), key.name
			_, failure.Err = traffic.runVersionOperation(requestContext, gateway, key, operation, content)
		} else if failure.Err = gateway.enableVersionedBucket(requestContext); failure.Err == nil {
			// The first request follows at once, so that a run shorter than interval checks a version too.
			isBucketReady, delay = true, 0
			continue
		}
		if failure.EndTime = time.Now(); failure.Err != nil {
			traffic.recorder.recordFailure(failure)
		}
		delay = interval - time.Since(traffic.startTime)%interval
	}
}

// generateContent returns the unique body of a put, and sets its ETag.
func (traffic *Traffic) generateContent(key *versionedKey, operation *versionOperation, random *rand.Rand) []byte {
	if operation.kind != putOperation {
		return nil
	}
	object := Object{
		Key: key.name, Version: traffic.lastVersion.Add(1), Size: minVersionSize + random.Int64N(maxVersionSize),
	}
	content, _ := io.ReadAll(object.NewReader(Range{0, object.Size})) // The reader cannot fail.
	operation.version.etag = computeETag(content)
	return content
}

// runVersionOperation adds the request to the history of key, unless it has failed and cannot take effect.
func (traffic *Traffic) runVersionOperation(
	ctx context.Context, gateway gateway, key *versionedKey, operation versionOperation, content []byte,
) (returned []storedVersion, err error) {
	operation.callTime = time.Since(traffic.startTime)
	err = traffic.client.sendVersionRequest(ctx, gateway, key.name, &operation, content)
	operation.returnTime = time.Since(traffic.startTime)
	if err == nil || versionMethods[operation.kind] != http.MethodGet && !isDialError(err) {
		traffic.versioned.recordOperation(key, operation)
	}
	return operation.returned, err
}

// readAllVersions lists every versioned key and reads each of its versions. The workers must have stopped.
func (traffic *Traffic) readAllVersions(ctx context.Context, options BatchOptions) (BatchReport, error) {
	keys := traffic.versioned.keys
	objects, keysByName := make([]Object, len(keys)), map[string]*versionedKey{}
	for index, key := range keys {
		objects[index].Key, keysByName[key.name] = key.name, key
	}
	return traffic.client.runBatch(ctx, getOperation, objects, options, &traffic.recorder.log,
		func(gateway gateway, ctx context.Context, object Object) error {
			key := keysByName[object.Key]
			versions, err := traffic.runVersionOperation(ctx, gateway, key,
				versionOperation{kind: listVersionsOperation}, nil)
			for index := 0; index < len(versions) && err == nil; index++ {
				_, err = traffic.runVersionOperation(ctx, gateway, key, versionOperation{
					kind: getVersionOperation, version: storedVersion{id: versions[index].id},
				}, nil)
			}
			return err
		})
}

// checkHistories returns one error for each hot or versioned key whose history fails its check. The workers must have
// stopped.
func (traffic *Traffic) checkHistories() []error {
	failures := traffic.recorder.checkHistories()
	for _, key := range traffic.versioned.keys {
		failures = append(failures, checkVersionHistory(key.name, key.history))
	}
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}
