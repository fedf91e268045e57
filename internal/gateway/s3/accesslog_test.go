package s3

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	call := &call{ctx: b.Context(), request: request, body: &progressReader{}, response: &progressWriter{}, bucket: testBucket}
	log := slog.NewJSONHandler(io.Discard, nil)
	for b.Loop() {
		call.logRequest(log, time.Now())
	}
}
