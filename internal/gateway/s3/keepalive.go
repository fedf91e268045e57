package s3

import (
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"time"

	"restripe/internal/base/clock"
)

// keepAliveInterval is below the 30 seconds after which the least tolerant SDKs abandon a silent connection. It is
// not much shorter, because a response that has started cannot carry the headers or the status of its outcome.
const keepAliveInterval = 20 * time.Second

// startKeepAlive makes a long operation respond as S3 does: with status 200, white space at intervals, and
// finally the result or the error. The caller must not use the response until stop has returned.
// If prepareHeaders is not nil, the response starts only after it has returned true.
func (call *call) startKeepAlive(prepareHeaders func(context.Context) bool) (stop func()) {
	return clock.StartRepeating(call.ctx, keepAliveInterval, func(ctx context.Context) (more bool) {
		padding := " "
		if call.response.status == 0 {
			if prepareHeaders != nil && !prepareHeaders(ctx) {
				return true
			}
			padding = xml.Header
			call.setHeader("Content-Type", "application/xml")
			call.response.WriteHeader(http.StatusOK)
		}
		_, err := io.WriteString(call.response, padding)
		return err == nil && call.response.controller.Flush() == nil
	})
}
