package s3

import (
	"log/slog"
	"time"
)

// maxLoggedSize cuts the text that an invalid request can put into a field. It admits every valid path.
const maxLoggedSize = maxKeySize + 128

// logRequest writes the request's line. It omits the query and the headers, which can hold signatures.
func (call *call) logRequest(log slog.Handler, startedAt time.Time) {
	var customer, accessKey, bucket string
	if call.signature != nil {
		customer, accessKey, bucket = call.caller.Customer, call.caller.AccessKey, call.bucket
	}
	record := slog.NewRecord(startedAt.UTC(), slog.LevelInfo, "request", 0)
	record.AddAttrs(
		slog.String("request_id", call.requestID),
		slog.String("client", call.request.RemoteAddr),
		slog.String("customer", customer),
		slog.String("access_key", accessKey),
		slog.String("method", truncateField(call.request.Method)),
		slog.String("bucket", truncateField(bucket)),
		slog.String("path", truncateField(call.request.URL.Path)),
		slog.String("subresource", call.subresource),
		slog.Int("status", call.getRecordedStatus()),
		slog.String("error", call.errorCode),
		slog.Int64("received_bytes", call.body.byteCount),
		slog.Int64("sent_bytes", call.response.byteCount),
		slog.Int64("duration_us", time.Since(startedAt).Microseconds()),
	)
	// The response has been sent, so an error has no recipient.
	_ = log.Handle(call.ctx, record)
}

func truncateField(text string) string { return text[:min(len(text), maxLoggedSize)] }
