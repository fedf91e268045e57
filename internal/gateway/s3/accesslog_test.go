package s3

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/timing"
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

func TestClientAddressBehindProxies(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24"), netip.MustParsePrefix("2001:db8::/64")}
	for _, scenario := range []struct {
		name, peer string
		forwarded  []string
		expected   string
	}{
		{"untrusted peer", "192.0.2.1:5", []string{"192.0.2.9"}, "192.0.2.1:5"},
		{"no header", "10.0.0.1:5", nil, "10.0.0.1:5"},
		{"one proxy", "10.0.0.1:5", []string{"192.0.2.9"}, "192.0.2.9"},
		{"address from the client", "10.0.0.1:5", []string{"10.0.0.7, 192.0.2.9"}, "192.0.2.9"},
		{"two proxies and two fields", "[2001:db8::1]:5", []string{"192.0.2.8,192.0.2.9:44", "10.0.0.2"}, "192.0.2.9"},
		{"mapped peer", "[::ffff:10.0.0.1]:5", []string{"[2001:db9::9]:44"}, "2001:db9::9"},
		{"invalid address", "10.0.0.1:5", []string{"192.0.2.9, unknown"}, "10.0.0.1:5"},
	} {
		request := &http.Request{RemoteAddr: scenario.peer, Header: http.Header{"X-Forwarded-For": scenario.forwarded}}
		require.Equal(t, scenario.expected, getClientAddress(request, proxies), scenario.name)
	}
}

func BenchmarkLogRequest(b *testing.B) {
	request := httptest.NewRequest(http.MethodGet, "/bucket/data/0123456789abcdef0123456789abcdef", nil)
	call := &call{ctx: b.Context(), request: request, body: &progressReader{}, bucket: testBucket, trace: &timing.Trace{}}
	call.response = &progressWriter{ResponseWriter: httptest.NewRecorder()}
	log := slog.NewJSONHandler(io.Discard, nil)
	for b.Loop() {
		call.logRequest(log, nil, time.Now())
	}
}
