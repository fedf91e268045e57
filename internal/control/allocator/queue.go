package allocator

import (
	"context"
	"slices"
	"sync"

	"restripe/internal/control/volumeapi"
)

// maxBatchedReservations bounds the size of a transaction, in which each reservation may read all open volumes.
const maxBatchedReservations = 32

// reservationQueue lets the reservations that arrive during one commit share the next. They all change the same few
// cursors, so a commit each would limit a tablet to one row per commit time. The zero value is empty.
type reservationQueue struct {
	mutex sync.Mutex
	// waiting has the oldest first. A reservation stays in it until it has a result or its caller has left.
	waiting []*queuedReservation
	// turn holds an element while a caller runs a batch. It is nil before the first call.
	turn chan struct{}
}

type queuedReservation struct {
	request Request
	// result has capacity 1.
	result chan reservationResult
}

type reservationResult struct {
	reservation volumeapi.Reservation
	err         error
}

// batchFunc returns the results of the first requests, at least one, or an error for all of them.
type batchFunc func(ctx context.Context, requests []Request) ([]reservationResult, error)

// ReserveBlocks returns the result of request, from a batch that this or a concurrent call has run.
func (queue *reservationQueue) reserveBlocks(
	ctx context.Context, request Request, runBatch batchFunc,
) (volumeapi.Reservation, error) {
	own := &queuedReservation{request, make(chan reservationResult, 1)}
	turn := queue.addReservation(own)
	defer queue.removeReservation(own)
	for ctx.Err() == nil {
		select {
		case result := <-own.result:
			return result.reservation, result.err
		case <-ctx.Done():
		case turn <- struct{}{}:
			if len(own.result) == 0 {
				queue.serveBatch(ctx, runBatch)
			}
			if ctx.Err() != nil {
				// The next batch must not reserve blocks that nobody uses.
				queue.removeReservation(own)
			}
			<-turn
		}
	}
	return volumeapi.Reservation{}, context.Cause(ctx)
}

func (queue *reservationQueue) addReservation(queued *queuedReservation) (turn chan struct{}) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.turn == nil {
		queue.turn = make(chan struct{}, 1)
	}
	queue.waiting = append(queue.waiting, queued)
	return queue.turn
}

func (queue *reservationQueue) removeReservation(queued *queuedReservation) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.waiting = slices.DeleteFunc(queue.waiting, func(other *queuedReservation) bool { return other == queued })
}

// serveBatch leaves the batch to another caller if ctx ends.
func (queue *reservationQueue) serveBatch(ctx context.Context, runBatch batchFunc) {
	queue.mutex.Lock()
	batch := slices.Clone(queue.waiting[:min(len(queue.waiting), maxBatchedReservations)])
	queue.mutex.Unlock()
	requests := make([]Request, len(batch))
	for index, queued := range batch {
		requests[index] = queued.request
	}
	results, err := runBatch(ctx, requests)
	if err != nil && ctx.Err() != nil {
		return
	}
	if err != nil {
		results = slices.Repeat([]reservationResult{{err: err}}, len(batch))
	}
	for index, result := range results {
		queue.removeReservation(batch[index])
		batch[index].result <- result
	}
}
