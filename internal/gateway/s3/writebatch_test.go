package s3

import (
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

// writeCountingListener counts the writes to all of its connections. Each buffer of a vectored write counts as one.
type writeCountingListener struct {
	net.Listener
	writeCount *atomic.Int64
}

type writeCountingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (listener writeCountingListener) Accept() (net.Conn, error) {
	accepted, err := listener.Listener.Accept()
	return writeCountingConnection{accepted, listener.writeCount}, err
}

func (connection writeCountingConnection) Write(data []byte) (int, error) {
	connection.writeCount.Add(1)
	return connection.Conn.Write(data)
}

func TestDownloadJoinsItsWrites(t *testing.T) {
	for name, test := range map[string]struct {
		start               func(*httptest.Server)
		size, maxWriteCount int
	}{
		"header and small body": {(*httptest.Server).Start, 4 << 10, 1},
		"small TLS records":     {(*httptest.Server).StartTLS, 32 << 10, 1},
		"many TLS records":      {(*httptest.Server).StartTLS, 1 << 20, 40},
	} {
		t.Run(name, func(t *testing.T) {
			var writeCount atomic.Int64
			fixture := newFixture(t)
			fixture.server = startServer(t, fixture.backend, func(server *httptest.Server) {
				server.Listener = NewListener(writeCountingListener{server.Listener, &writeCount})
				test.start(server)
			})
			client, content := fixture.newClient(false), strings.Repeat("0123456", test.size)[:test.size]
			fixture.storeObject("key", content)
			// This call makes the handshake and finds the bucket's region.
			_, err := client.StatObject(t.Context(), testBucket, "key", minio.StatObjectOptions{})
			require.NoError(t, err)
			writeCount.Store(0)
			body, _, _, err := client.GetObject(t.Context(), testBucket, "key", minio.GetObjectOptions{})
			require.NoError(t, err)
			defer body.Close()
			received, err := io.ReadAll(body)
			require.NoError(t, err)
			require.True(t, content == string(received), "the body differs")
			require.LessOrEqual(t, writeCount.Load(), int64(test.maxWriteCount))
		})
	}
}
