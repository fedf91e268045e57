package s3

import (
	"cmp"
	"net/http"
	"time"
)

// abortedErrorCode stands for a response whose body was cut short.
const abortedErrorCode = "ResponseAborted"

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
		Method: call.request.Method, Status: cmp.Or(call.response.status, http.StatusOK), IsObjectRead: call.isObjectRead,
		IsAborted: call.errorCode == abortedErrorCode && call.response.err == nil && call.ctx.Err() == nil,
		Duration:  now.Sub(startedAt), TimeToFirstByte: cmp.Or(call.response.firstWriteAt, now).Sub(startedAt),
		ReceivedBytes: call.body.byteCount, SentBytes: call.response.byteCount,
	})
}
