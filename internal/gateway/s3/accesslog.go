package s3

import (
	"cmp"
	"log/slog"
	"net/netip"
	"time"

	"restripe/internal/base/timing"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/httpconn"
)

// maxLoggedSize cuts the text that an invalid request can put into a field. It admits every valid path.
const maxLoggedSize = exchange.MaxKeySize + 128

var phaseFieldNames = [timing.PhaseCount]string{
	timing.QueuePhase: "queue_us", timing.MetadataPhase: "metadata_us", timing.StoragePhase: "storage_us",
	timing.ClientPhase: "client_us",
}

// logRequest writes the request's line. It omits the query and the headers, which can hold signatures.
func (call *call) logRequest(log slog.Handler, trustedProxies []netip.Prefix, startedAt time.Time) {
	request, response := call.request, call.response
	var customer, accessKey, bucket string
	if request.Caller.GetSignature() != nil {
		customer, accessKey, bucket = request.Caller.GetKey().Customer, request.Caller.GetKey().AccessKey, request.Bucket
	}
	record := slog.NewRecord(startedAt.UTC(), slog.LevelInfo, "request", 0)
	record.AddAttrs(
		slog.String("request_id", request.ID),
		slog.String("client", httpconn.GetClientAddress(request.HTTP, trustedProxies)),
		slog.String("customer", customer),
		slog.String("access_key", accessKey),
		slog.String("method", truncateField(request.HTTP.Method)),
		slog.String("bucket", truncateField(bucket)),
		slog.String("path", truncateField(request.HTTP.URL.Path)),
		slog.String("subresource", call.route.subresource),
		slog.String("version_id", truncateField(cmp.Or(string(response.Summary.VersionID), request.Query.Get("versionId")))),
		slog.Int("status", call.getRecordedStatus()),
		slog.String("error", response.Summary.ErrorCode),
		slog.Int64("received_bytes", request.Body.GetByteCount()),
		slog.Int64("sent_bytes", response.GetByteCount()),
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
	if response.Summary.DeletedEntries != nil {
		record.AddAttrs(slog.Any("deleted", response.Summary.DeletedEntries))
	}
	// The response has been sent, so an error has no recipient.
	_ = log.Handle(request.Context, record)
}

func truncateField(text string) string { return text[:min(len(text), maxLoggedSize)] }
