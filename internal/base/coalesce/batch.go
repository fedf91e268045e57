// Package coalesce combines concurrent requests into batches, with at most one batch in flight.
package coalesce

import (
	"context"
	"sync"
)

// Batcher combines the requests that arrive while a batch runs into the next batch. A batch therefore starts after
// all of its requests were made, and one process has at most one call in flight.
type Batcher[Request, Response any] struct {
	mutex sync.Mutex
	// open accepts requests. lastDone is closed when the newest batch has finished.
	open     *batch[Request, Response]
	lastDone chan struct{}
}

type batch[Request, Response any] struct {
	requests    []Request
	waiterCount int
	cancel      context.CancelFunc
	response    Response
	err         error
	done        chan struct{}
}

// SubmitRequest returns the response to the batch that held request. The run of a batch's first request serves the
// whole batch, and its context ends when that of every request has.
func (b *Batcher[Request, Response]) SubmitRequest(
	ctx context.Context, request Request, run func(context.Context, []Request) (Response, error),
) (response Response, err error) {
	b.mutex.Lock()
	if b.open == nil {
		batchCtx, cancel := context.WithCancel(context.Background())
		b.open = &batch[Request, Response]{cancel: cancel, done: make(chan struct{})}
		go b.runBatch(batchCtx, b.open, b.lastDone, run)
		b.lastDone = b.open.done
	}
	joined := b.open
	joined.requests, joined.waiterCount = append(joined.requests, request), joined.waiterCount+1
	b.mutex.Unlock()
	defer b.leaveBatch(joined)
	select {
	case <-joined.done:
		return joined.response, joined.err
	case <-ctx.Done():
		return response, ctx.Err()
	}
}

func (b *Batcher[Request, Response]) leaveBatch(joined *batch[Request, Response]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if joined.waiterCount--; joined.waiterCount > 0 {
		return
	}
	// An open batch stays usable for later requests.
	joined.requests = nil
	if b.open != joined {
		joined.cancel()
	}
}

func (b *Batcher[Request, Response]) runBatch(
	ctx context.Context, next *batch[Request, Response], previousDone <-chan struct{},
	run func(context.Context, []Request) (Response, error),
) {
	defer close(next.done)
	defer next.cancel()
	if previousDone != nil {
		<-previousDone
	}
	b.mutex.Lock()
	requests := next.requests
	b.open = nil
	b.mutex.Unlock()
	if len(requests) > 0 {
		next.response, next.err = run(ctx, requests)
	}
}
