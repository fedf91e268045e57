package coordinator

import (
	"context"
	"sync"
)

// batcher combines the requests that arrive while a batch runs into the next batch.
type batcher[Request, Response any] struct {
	mutex sync.Mutex
	// open accepts requests. lastDone is closed when the batch before it has finished.
	open     *batch[Request, Response]
	lastDone chan struct{}
}

type batch[Request, Response any] struct {
	requests []Request
	response Response
	err      error
	done     chan struct{}
}

// submitRequest returns the response to the batch that held request. The run of a batch's first request serves
// the whole batch and outlives ctx, so it needs a timeout of its own.
func (b *batcher[Request, Response]) submitRequest(ctx context.Context, request Request, run func([]Request) (Response, error)) (response Response, err error) {
	b.mutex.Lock()
	if b.open == nil {
		b.open = &batch[Request, Response]{done: make(chan struct{})}
		go b.runBatch(b.open, b.lastDone, run)
		b.lastDone = b.open.done
	}
	joined := b.open
	joined.requests = append(joined.requests, request)
	b.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.response, joined.err
	case <-ctx.Done():
		return response, ctx.Err()
	}
}

func (b *batcher[Request, Response]) runBatch(next *batch[Request, Response], previousDone <-chan struct{}, run func([]Request) (Response, error)) {
	if previousDone != nil {
		<-previousDone
	}
	b.mutex.Lock()
	b.open = nil
	b.mutex.Unlock()
	next.response, next.err = run(next.requests)
	close(next.done)
}
