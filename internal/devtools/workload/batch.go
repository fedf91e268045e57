package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
)

const retryDelay = 250 * time.Millisecond

// BatchOptions controls one pass over a list of objects.
type BatchOptions struct {
	Concurrency int
	// RetryTimeout is how long a refused request is repeated, each time through the next endpoint. Once an object
	// has exhausted it, the remaining objects get one attempt per endpoint, so an outage costs it only once.
	RetryTimeout time.Duration
}

// BatchReport describes one pass over a list of objects.
type BatchReport struct {
	// ObjectCount and ByteCount count the objects that succeeded.
	ObjectCount     int64   `json:"object_count"`
	ByteCount       int64   `json:"bytes"`
	DurationSeconds float64 `json:"duration_seconds"`
	// FailedCount counts the objects with a wrong answer or without any answer.
	FailedCount int64 `json:"failed_count"`
	Failures
}

// LoadObjects uploads objects. Like the other batch methods it continues after a failure, and returns a report
// also with an error.
func (client *Client) LoadObjects(ctx context.Context, objects []Object, options BatchOptions) (BatchReport, error) {
	return client.runBatch(ctx, putOperation, objects, options, &failureLog{}, gateway.putObject)
}

// RemoveObjects deletes the keys of objects.
func (client *Client) RemoveObjects(ctx context.Context, objects []Object, options BatchOptions) (BatchReport, error) {
	return client.runBatch(ctx, deleteOperation, objects, options, &failureLog{},
		func(gateway gateway, ctx context.Context, object Object) error {
			return gateway.deleteObject(ctx, object.Key)
		})
}

// VerifyDataSet reads every byte of live, and checks that the keys of deleted do not exist.
func (client *Client) VerifyDataSet(
	ctx context.Context, live, deleted []Object, options BatchOptions,
) (BatchReport, error) {
	return client.runBatch(ctx, getOperation, listExpectedObjects(live, deleted), options, &failureLog{},
		gateway.verifyWholeObject)
}

// listExpectedObjects represents each deleted object by version 0, as verifyObject expects.
func listExpectedObjects(live, deleted []Object) []Object {
	expected := slices.Grow(slices.Clone(live), len(deleted))
	for _, object := range deleted {
		expected = append(expected, Object{Key: object.Key})
	}
	return expected
}

type objectAction func(gateway, context.Context, Object) error

type batch struct {
	client  *Client
	kind    operationKind
	options BatchOptions
	log     *failureLog
	action  objectAction
	// hasTimedOut is set once an object has exhausted the RetryTimeout.
	hasTimedOut atomic.Bool
}

func (client *Client) runBatch(
	ctx context.Context, kind operationKind, objects []Object, options BatchOptions, log *failureLog,
	action objectAction,
) (BatchReport, error) {
	batch := &batch{client: client, kind: kind, options: options, log: log, action: action}
	var (
		report    BatchReport
		firstErr  error
		mutex     sync.Mutex
		nextIndex atomic.Int64
		workers   sync.WaitGroup
	)
	startTime := time.Now()
	for range options.Concurrency {
		workers.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < len(objects) &&
				ctx.Err() == nil; index = int(nextIndex.Add(1) - 1) {
				err := batch.processObject(ctx, objects[index], index)
				mutex.Lock()
				if err == nil {
					report.ObjectCount++
					report.ByteCount += objects[index].Size
				} else if ctx.Err() == nil {
					report.FailedCount++
					firstErr = cmp.Or(firstErr, err)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	report.DurationSeconds, report.Failures = time.Since(startTime).Seconds(), log.getFailures()
	if firstErr != nil {
		return report, fmt.Errorf("%d of %d objects failed; the first: %w", report.FailedCount, len(objects), firstErr)
	}
	return report, context.Cause(ctx)
}

func (batch *batch) processObject(ctx context.Context, object Object, gatewayIndex int) error {
	gateways := batch.client.gateways
	deadline := time.Now().Add(batch.options.RetryTimeout)
	for attemptCount := 1; ; attemptCount++ {
		gateway, startTime := gateways[(gatewayIndex+attemptCount)%len(gateways)], time.Now()
		err := batch.action(gateway, ctx, object)
		if err == nil || ctx.Err() != nil {
			return err
		}
		batch.log.recordFailure(Refusal{gateway.endpoint, string(batch.kind), object.Key, startTime, time.Now(), err})
		isRetryable := !errors.Is(err, WrongAnswer)
		if isRetryable && attemptCount%len(gateways) == 0 {
			if time.Now().After(deadline) {
				batch.hasTimedOut.Store(true)
			}
			isRetryable = !batch.hasTimedOut.Load() && clock.Sleep(ctx, retryDelay) == nil
		}
		if !isRetryable {
			return fmt.Errorf("%s %q through %s: %w", batch.kind, object.Key, gateway.endpoint, err)
		}
	}
}
