package s3

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"restripe/internal/base/timing"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
)

// StatusClientDisconnected is recorded, and never sent, for a request that its client has abandoned. It is that of
// nginx.
const StatusClientDisconnected = 499

// Outcome describes a finished request.
type Outcome struct {
	Method string
	Status int
	// Customer is empty unless the signature was valid. Bucket is empty unless the request has found that Customer has it.
	Customer, Bucket string
	// IsObjectRead is true for an authorized GetObject.
	IsObjectRead bool
	// IsAborted means that the gateway could not produce the rest of the body. A client's disconnect does not count.
	IsAborted bool
	// TimeToFirstByte equals Duration if the response has no body.
	Duration, TimeToFirstByte time.Duration
	ReceivedBytes, SentBytes  int64
	// ObservedEgressBytes is the part of SentBytes that Options.ObserveEgress has got.
	ObservedEgressBytes int64
	PhaseDurations      [timing.PhaseCount]time.Duration
}

func (call *call) reportOutcome(observe func(Outcome), startedAt time.Time) {
	request, response := call.request, call.response
	now := time.Now()
	customer, bucket := call.getBilledBucket()
	observe(Outcome{
		Customer:     customer,
		Bucket:       bucket,
		Method:       request.HTTP.Method,
		Status:       call.getRecordedStatus(),
		IsObjectRead: response.Summary.IsObjectRead,
		IsAborted: response.Summary.ErrorCode == exchange.AbortedErrorCode && response.GetError() == nil &&
			request.Context.Err() == nil,
		Duration:            now.Sub(startedAt),
		TimeToFirstByte:     cmp.Or(response.GetFirstWriteTime(), now).Sub(startedAt),
		ReceivedBytes:       request.Body.GetByteCount(),
		SentBytes:           response.GetByteCount(),
		ObservedEgressBytes: call.observedEgressBytes,
		PhaseDurations:      call.trace.GetSummary().Durations,
	})
}

// ObserveDownload implements httpconn.DownloadObserver. A download's failure only aborts the connection, so its billed
// bucket and its recorded status no longer change.
func (call *call) ObserveDownload(byteCount int64) {
	if addedBytes := byteCount - call.observedEgressBytes; addedBytes > 0 {
		customer, bucket := call.getBilledBucket()
		call.observeEgress(customer, bucket, addedBytes)
		call.observedEgressBytes = byteCount
	}
}

// getBilledBucket omits a bucket that may not exist, so that arbitrary names do not fill the usage records.
func (call *call) getBilledBucket() (customer, bucket string) {
	request, response := call.request, call.response
	if request.Caller.GetSignature() == nil {
		return "", ""
	}
	if !call.bucketClaim.IsConfirmed() {
		return request.Caller.GetKey().Customer, ""
	}
	// The backend may have found the cached record of a deleted bucket.
	switch status := call.getRecordedStatus(); status {
	case http.StatusNotFound, http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable:
		if response.Summary.ErrorCode != apierror.NoSuchBucket.Name {
			bucket = request.Bucket
		}
	default:
		if status < http.StatusBadRequest {
			bucket = request.Bucket
		}
	}
	// The name is a substring of the request line, which the caller would otherwise keep in memory.
	return request.Caller.GetKey().Customer, strings.Clone(bucket)
}

// getRecordedStatus returns the status for the access log and the metrics.
func (call *call) getRecordedStatus() int {
	if call.response.Summary.IsAbandoned {
		return StatusClientDisconnected
	}
	return cmp.Or(call.response.Summary.ErrorStatus, call.response.GetStatus(), http.StatusOK)
}
