package s3

import (
	"cmp"
	"net/http"
	"time"
)

const (
	// abortedErrorCode stands for a response whose body was cut short.
	abortedErrorCode = "ResponseAborted"
	// StatusClientDisconnected and disconnectedErrorCode are recorded, and never sent, for a request that its client
	// has abandoned. The status is that of nginx.
	StatusClientDisconnected = 499
	disconnectedErrorCode    = "ClientDisconnected"
)

// Outcome describes a finished request.
type Outcome struct {
	Method string
	Status int
	// IsObjectRead is true for an authorized GetObject.
	IsObjectRead bool
	// IsAborted means that the gateway could not produce the rest of the body. A client's disconnect does not count.
	IsAborted bool
	// TimeToFirstByte equals Duration if the response has no body.
	Duration, TimeToFirstByte time.Duration
	ReceivedBytes, SentBytes  int64
}

func (call *call) reportOutcome(observe func(Outcome), startedAt time.Time) {
	now := time.Now()
	observe(Outcome{
		Method: call.request.Method, Status: call.getRecordedStatus(), IsObjectRead: call.isObjectRead,
		IsAborted: call.errorCode == abortedErrorCode && call.response.err == nil && call.ctx.Err() == nil,
		Duration:  now.Sub(startedAt), TimeToFirstByte: cmp.Or(call.response.firstWriteAt, now).Sub(startedAt),
		ReceivedBytes: call.body.byteCount, SentBytes: call.response.byteCount,
	})
}

// getRecordedStatus returns the status for the access log and the metrics.
func (call *call) getRecordedStatus() int {
	if call.isAbandoned {
		return StatusClientDisconnected
	}
	return cmp.Or(call.response.status, http.StatusOK)
}
