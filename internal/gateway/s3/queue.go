package s3

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/timing"
)

const (
	// maxQueueTime bounds the wait for a slot. Most clients abandon a silent request by then.
	maxQueueTime = time.Minute
	// stallCheckInterval is how long a request keeps its slot at least, if it waits for its body.
	stallCheckInterval = 100 * time.Millisecond
)

var errQueueTimeout = budget.ErrQueueFull.Errorf("the request has waited %s for this gateway: reduce the request rate", maxQueueTime)

// waitInQueue is AdmitRequest that also ends after maxQueueTime, or if the client disconnects.
func (call *call) waitInQueue(queue *budget.RequestQueue) (release func(), err error) {
	if release := queue.TryAdmitRequest(call.ctx); release != nil {
		return release, nil
	}
	defer call.trace.StartWait(timing.QueuePhase).Finish()
	ctx, cancel := context.WithCancelCause(call.ctx)
	defer cancel(nil)
	defer clock.AfterRunningFor(maxQueueTime, func() { cancel(errQueueTimeout) })()
	defer call.watchForDisconnect(func() { cancel(errClientDisconnected) })()
	return queue.AdmitRequest(ctx)
}

// watchForDisconnect covers a request with an unread body, whose connection net/http does not watch. The caller must not
// read the body until stop has returned.
func (call *call) watchForDisconnect(onDisconnect func()) (stop func()) {
	raw := call.socket.getRawConnection()
	if raw == nil || call.body.err != nil {
		return func() {}
	}
	// The errors of both deadlines mean a closed connection, which the next read reports.
	_ = call.body.controller.SetReadDeadline(time.Time{})
	var watching sync.WaitGroup
	watching.Go(func() {
		// The runtime polls again after each new event of the socket, until the read deadline.
		if raw.Read(pollDisconnect) == nil {
			onDisconnect()
		}
	})
	return func() {
		_ = call.body.controller.SetReadDeadline(time.Unix(1, 0))
		watching.Wait()
		call.body.extendDeadline()
	}
}

// releaseSlotIfStalled frees the slot of a request that is found waiting for its body, so that slow clients do not limit the
// admission of others. A saturated gateway keeps the slot, because it must not admit requests faster.
func (call *call) releaseSlotIfStalled(queue *budget.RequestQueue, release func()) (stop func()) {
	if call.body.err != nil {
		return func() {}
	}
	return clock.StartRepeating(call.ctx, stallCheckInterval, func(context.Context) (more bool) {
		if !call.body.isReading.Load() || queue.IsSaturated() {
			return true
		}
		release()
		return false
	})
}
