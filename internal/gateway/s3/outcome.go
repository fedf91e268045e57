package s3

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"restripe/internal/base/timing"
	"restripe/internal/gateway/s3/apierror"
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
	// Customer is empty unless the signature was valid. Bucket is empty unless the response shows that Customer has it.
	Customer, Bucket string
	// IsObjectRead is true for an authorized GetObject.
	IsObjectRead bool
	// IsAborted means that the gateway could not produce the rest of the body. A client's disconnect does not count.
	IsAborted bool
	// TimeToFirstByte equals Duration if the response has no body.
	Duration, TimeToFirstByte time.Duration
	ReceivedBytes, SentBytes  int64
	PhaseDurations            [timing.PhaseCount]time.Duration
}

func (call *call) reportOutcome(observe func(Outcome), startedAt time.Time) {
	now := time.Now()
	customer, bucket := call.getBilledBucket()
	observe(Outcome{
		Customer: customer, Bucket: bucket,
		Method: call.request.Method, Status: call.getRecordedStatus(), IsObjectRead: call.isObjectRead,
		IsAborted: call.errorCode == abortedErrorCode && call.response.err == nil && call.ctx.Err() == nil,
		Duration:  now.Sub(startedAt), TimeToFirstByte: cmp.Or(call.response.firstWriteAt, now).Sub(startedAt),
		ReceivedBytes: call.body.byteCount, SentBytes: call.response.byteCount,
		PhaseDurations: call.trace.GetSummary().Durations,
	})
}

// getBilledBucket omits a bucket that may not exist, so that arbitrary names do not fill the usage records.
func (call *call) getBilledBucket() (customer, bucket string) {
	if call.signature == nil {
		return "", ""
	}
	switch status := call.getRecordedStatus(); status {
	case http.StatusNotFound, http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable:
		if call.errorCode != apierror.NoSuchBucket.Name {
			bucket = call.bucket
		}
	default:
		if status < http.StatusBadRequest {
			bucket = call.bucket
		}
	}
	// The name is a substring of the request line, which the caller would otherwise keep in memory.
	return call.caller.Customer, strings.Clone(bucket)
}

// getRecordedStatus returns the status for the access log and the metrics.
func (call *call) getRecordedStatus() int {
	if call.isAbandoned {
		return StatusClientDisconnected
	}
	return cmp.Or(call.response.status, http.StatusOK)
}
