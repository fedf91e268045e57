package s3

import (
	"cmp"
	"log/slog"
	"net/netip"
	"time"

	"restripe/internal/base/timing"
)

// maxLoggedSize cuts the text that an invalid request can put into a field. It admits every valid path.
const maxLoggedSize = maxKeySize + 128

var phaseFieldNames = [timing.PhaseCount]string{
	timing.QueuePhase: "queue_us", timing.MetadataPhase: "metadata_us", timing.StoragePhase: "storage_us", timing.ClientPhase: "client_us",
}

// deletedEntry is a deletion of DeleteObjects in the access log.
type deletedEntry struct {
	Key       string `json:"key"`
	VersionID string `json:"version_id,omitempty"`
	MarkerID  string `json:"delete_marker_version_id,omitempty"`
}

// logRequest writes the request's line. It omits the query and the headers, which can hold signatures.
func (call *call) logRequest(log slog.Handler, trustedProxies []netip.Prefix, startedAt time.Time) {
	var customer, accessKey, bucket string
	if call.signature != nil {
		customer, accessKey, bucket = call.caller.Customer, call.caller.AccessKey, call.bucket
	}
	record := slog.NewRecord(startedAt.UTC(), slog.LevelInfo, "request", 0)
	record.AddAttrs(
		slog.String("request_id", call.requestID),
		slog.String("client", getClientAddress(call.request, trustedProxies)),
		slog.String("customer", customer),
		slog.String("access_key", accessKey),
		slog.String("method", truncateField(call.request.Method)),
		slog.String("bucket", truncateField(bucket)),
		slog.String("path", truncateField(call.request.URL.Path)),
		slog.String("subresource", call.subresource),
		slog.String("version_id", truncateField(cmp.Or(string(call.versionID), call.query.Get("versionId")))),
		slog.Int("status", call.getRecordedStatus()),
		slog.String("error", call.errorCode),
		slog.Int64("received_bytes", call.body.byteCount),
		slog.Int64("sent_bytes", call.response.byteCount),
		slog.Int64("duration_us", time.Since(startedAt).Microseconds()),
	)
	summary := call.trace.GetSummary()
	for phase, duration := range summary.Durations {
		record.AddAttrs(slog.Int64(phaseFieldNames[phase], duration.Microseconds()))
	}
	if slowest := summary.SlowestCall; slowest.Duration > 0 {
		record.AddAttrs(
			slog.String("slowest_node", slowest.Address),
			slog.String("slowest_call", slowest.Method),
			slog.Int64("slowest_call_us", slowest.Duration.Microseconds()),
		)
	}
	if call.deletedEntries != nil {
		record.AddAttrs(slog.Any("deleted", call.deletedEntries))
	}
	// The response has been sent, so an error has no recipient.
	_ = log.Handle(call.ctx, record)
}

func truncateField(text string) string { return text[:min(len(text), maxLoggedSize)] }
