package s3

import (
	"context"
	"net/http"
	"strings"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/timing"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/httpconn"
)

const (
	// maxQueueTime bounds the wait for a slot. Most clients abandon a silent request by then.
	maxQueueTime = time.Minute
	// stallCheckInterval is how long a request keeps its slot at least, if it waits for its body.
	stallCheckInterval = 100 * time.Millisecond
)

var errQueueTimeout = budget.ErrQueueFull.Errorf(
	"the request has waited %s for this gateway: reduce the request rate",
	maxQueueTime,
)

// waitInQueue is AdmitRequest that also ends after maxQueueTime, or if the client disconnects.
func (call *call) waitInQueue(queue *budget.RequestQueue) (release func(), err error) {
	request := call.request
	if release := queue.TryAdmitRequest(request.Context); release != nil {
		return release, nil
	}
	defer call.trace.StartWait(timing.QueuePhase).Finish()
	ctx, cancel := context.WithCancelCause(request.Context)
	defer cancel(nil)
	defer clock.AfterRunningFor(maxQueueTime, func() { cancel(errQueueTimeout) })()
	defer request.Body.WatchForDisconnect(func() { cancel(httpconn.ErrClientDisconnected) })()
	return queue.AdmitRequest(ctx)
}

// releaseSlotIfStalled frees the slot of a request that is found waiting for its body, so that slow clients do not
// limit the admission of others. A saturated gateway keeps the slot, because it must not admit requests faster.
func (call *call) releaseSlotIfStalled(queue *budget.RequestQueue, release func()) (stop func()) {
	request := call.request
	if request.Body.GetError() != nil {
		return func() {}
	}
	return clock.StartRepeating(request.Context, stallCheckInterval, func(context.Context) (more bool) {
		if !request.Body.IsBlocked() || queue.IsSaturated() {
			return true
		}
		release()
		return false
	})
}

func (handler *handler) selectQueue(call *call) *budget.RequestQueue {
	switch {
	case call.route.isListing():
		return handler.listingQueue
	case isWriteMethod(call.request.HTTP.Method):
		return handler.writeQueue
	}
	return handler.readQueue
}

// checkFieldCount bounds the memory of a request, which depends more on the number of its fields than on their size.
func (call *call) checkFieldCount() error {
	request := call.request
	fieldCount := strings.Count(request.HTTP.URL.RawQuery, "&") + len(request.HTTP.Trailer)
	for _, values := range request.HTTP.Header {
		fieldCount += len(values)
	}
	headerSize := measureHeader(request.HTTP)
	if fieldCount <= maxRequestFieldCount && headerSize <= maxRequestHeaderSize {
		call.socket.NoteParsedHeader(fieldCount)
		return nil
	}
	// net/http keeps the request while it discards the body and closes the connection.
	request.HTTP.Header, request.HTTP.Trailer = http.Header{}, nil
	return apierror.RequestHeaderFieldsTooLarge.Errorf(
		"the request has %d header fields and parameters in %d bytes, and the maximum is %d in %d bytes",
		fieldCount, headerSize, maxRequestFieldCount, maxRequestHeaderSize)
}

// measureHeader returns the size of the request line and the fields, without optional white space. net/http admits up
// to 8 KiB more than MaxHeaderBytes, depending on how much it has read ahead.
func measureHeader(request *http.Request) int {
	size := len(request.Method) + len(request.RequestURI) + len(request.Proto) + len(request.Host) +
		len("  \r\nHost:\r\n\r\n")
	for name, values := range request.Header {
		for _, value := range values {
			size += len(name) + len(value) + len(":\r\n")
		}
	}
	return size
}
