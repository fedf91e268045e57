package s3

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

// lineChannel receives one log line per write.
type lineChannel chan string

func (lines lineChannel) Write(line []byte) (int, error) {
	lines <- string(line)
	return len(line), nil
}

func TestAccessLog(t *testing.T) {
	lines := make(lineChannel, 1)
	fixture := newOptionsFixture(t, Options{Keys: testOptions.Keys, GetTime: testOptions.GetTime, AccessLog: slog.NewJSONHandler(lines, nil)})
	requireLine := func(header http.Header, expected map[string]any) string {
		t.Helper()
		line := <-lines
		require.Equal(t, 1, strings.Count(line, "\n"), line)
		var fields map[string]any
		require.NoError(t, json.Unmarshal([]byte(line), &fields))
		require.Subset(t, fields, expected, line)
		require.Len(t, fields["request_id"], 16)
		require.Equal(t, header.Get("X-Amz-Request-Id"), fields["request_id"])
		return line
	}

	response := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPut, target: "/bucket/a%0A%22b", body: "content"})
	requireLine(response.header, map[string]any{
		"customer": testCustomer, "access_key": testAccessKey, "method": "PUT", "bucket": testBucket, "path": "/bucket/a\n\"b",
		"status": 200.0, "error": "", "received_bytes": 7.0, "sent_bytes": 0.0,
	})
	response = fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: "/bucket/a%0A%22b?versionId=null"})
	requireLine(response.header, map[string]any{"version_id": "null", "queue_us": 0.0})
	const deletion = "<Delete><Quiet>true</Quiet><Object><Key>first</Key></Object><Object><Key></Key></Object>" +
		"<Object><Key>second</Key><VersionId>null</VersionId></Object></Delete>"
	response = fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPost, target: "/bucket?delete", body: deletion})
	require.Contains(t, requireLine(response.header, nil), `"deleted":[{"key":"first"},{"key":"second","version_id":"null"}]`)
	response = fixture.requireStatus(http.StatusNotFound, rawRequest{method: http.MethodGet, target: "/missing?uploads"})
	requireLine(response.header, map[string]any{"subresource": "uploads", "status": 404.0, "error": "NoSuchBucket"})
	response = fixture.sendBytes(http.MethodOptions, "OPTIONS * HTTP/1.1\r\nHost: localhost\r\n\r\n")
	requireLine(response.header, map[string]any{"customer": "", "path": "*"})
	response = fixture.sendBytes(http.MethodGet, "GET /"+strings.Repeat("x", 50_000)+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.Less(t, len(requireLine(response.header, nil)), 2*maxLoggedSize)

	target, err := fixture.newClient(false).Presign(t.Context(), http.MethodGet, testBucket, "a\n\"b", time.Minute, nil)
	require.NoError(t, err)
	<-lines // The client has asked for the bucket's location.
	sendPresigned := func(uri string) http.Header {
		return fixture.sendBytes(http.MethodGet, "GET "+uri+" HTTP/1.1\r\nHost: "+target.Host+"\r\n\r\n").header
	}
	line := requireLine(sendPresigned(target.RequestURI()), map[string]any{"customer": testCustomer, "status": 200.0, "sent_bytes": 7.0})
	line += requireLine(sendPresigned(target.RequestURI()+"&versionId=null"), map[string]any{"customer": "", "error": "SignatureDoesNotMatch"})
	require.NotContains(t, line, target.Query().Get("X-Amz-Signature"))
}

func BenchmarkLogRequest(b *testing.B) {
	request := httptest.NewRequest(http.MethodGet, "/bucket/data/0123456789abcdef0123456789abcdef", nil)
	call := NewServer(nil, testOptions).Handler.(*handler).newCall(httptest.NewRecorder(), request)
	log := slog.NewJSONHandler(io.Discard, nil)
	for b.Loop() {
		call.logRequest(log, nil, time.Now())
	}
}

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
