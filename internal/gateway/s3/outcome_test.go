package s3

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

func TestDisconnectIsNotRecordedAsServerError(t *testing.T) {
	lines, outcomes := make(lineChannel, 1), make(chan Outcome, 1)
	server := NewServer(newMemoryBackend(), Options{
		AccessLog: slog.NewJSONHandler(lines, nil), Observe: func(outcome Outcome) { outcomes <- outcome },
		GetTime: func(context.Context) (time.Time, error) { return time.Time{}, errkind.Unavailable.Errorf("no leader") },
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/bucket/key", nil)

	server.Handler.ServeHTTP(httptest.NewRecorder(), request)
	require.Equal(t, http.StatusServiceUnavailable, (<-outcomes).Status)
	require.Contains(t, <-lines, `"status":503,"error":"ServiceUnavailable"`)

	// net/http cancels the context of a request whose connection has closed.
	cancel()
	server.Handler.ServeHTTP(httptest.NewRecorder(), request)
	require.Equal(t, 499, (<-outcomes).Status)
	require.Contains(t, <-lines, `"status":499,"error":"ClientDisconnected"`)
}
