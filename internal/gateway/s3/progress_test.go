package s3

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/httpconn"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// pipeListener accepts in-memory connections, whose deadlines follow the simulated clock of synctest.
type pipeListener chan net.Conn

func (listener pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-listener; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (listener pipeListener) Close() error { close(listener); return nil }

func (pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }

// slowBackend takes longer than every timeout before and after a write, and fails if its context ends.
type slowBackend struct{ *memoryBackend }

func (backend slowBackend) PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error) {
	time.Sleep(10 * httpconn.ProgressTimeout)
	version, err := backend.memoryBackend.PutObject(ctx, request)
	time.Sleep(10 * httpconn.ProgressTimeout)
	if err != nil {
		return version, err
	}
	return version, ctx.Err()
}

// keyUpdateConnection fails a read that ends after the write deadline, as crypto/tls does if it has to answer a key update.
type keyUpdateConnection struct {
	net.Conn
	writeDeadline atomic.Pointer[time.Time]
}

func (connection *keyUpdateConnection) SetWriteDeadline(deadline time.Time) error {
	connection.writeDeadline.Store(&deadline)
	return connection.Conn.SetWriteDeadline(deadline)
}

func (connection *keyUpdateConnection) Read(buffer []byte) (int, error) {
	count, err := connection.Conn.Read(buffer)
	if deadline := connection.writeDeadline.Load(); deadline != nil && !deadline.IsZero() && time.Now().After(*deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return count, err
}

func runWithPipe(t *testing.T, test func(t *testing.T, fixture *fixture, connection net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		backend := newMemoryBackend()
		require.NoError(t, backend.CreateBucket(t.Context(), testBucket, bucketmeta.Configuration{}))
		server, listener := NewServer(slowBackend{backend}, testOptions), make(pipeListener)
		go func() { _ = server.Serve(listener) }()
		clientEnd, serverEnd := net.Pipe()
		listener <- &keyUpdateConnection{Conn: serverEnd}
		defer func() { require.NoError(t, server.Shutdown(t.Context())) }()
		defer clientEnd.Close()
		test(t, &fixture{t: t, backend: backend}, clientEnd)
	})
}

func writeText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func TestSlowUploadSucceeds(t *testing.T) {
	runWithPipe(t, func(t *testing.T, fixture *fixture, connection net.Conn) {
		for _, content := range []string{newContent, ""} {
			head, body := rawRequest{method: http.MethodPut, target: "/bucket/key", body: content}.encodeRequest()
			writeText(t, connection, head)
			for _, character := range body {
				time.Sleep(httpconn.ProgressTimeout - time.Second)
				writeText(t, connection, string(character))
			}
			require.Equal(t, http.StatusOK, readResponse(connection, http.MethodPut).status)
			fixture.requireContent("key", content)
		}
	})
}

func TestStalledUploadTimesOut(t *testing.T) {
	runWithPipe(t, func(t *testing.T, fixture *fixture, connection net.Conn) {
		fixture.storeObject("key", oldContent)
		head, body := newPutRequest(signedChunksMode).encodeRequest()
		writeText(t, connection, head+body[:len(body)-1])
		readResponse(connection, http.MethodPut).requireCode(t, apierror.RequestTimeout)
		fixture.requireContent("key", oldContent)
	})
}

func TestSlowFormFieldsTimeOut(t *testing.T) {
	runWithPipe(t, func(t *testing.T, _ *fixture, connection net.Conn) {
		startedAt := time.Now()
		writeText(t, connection, "POST /bucket HTTP/1.1\r\nHost: localhost\r\nContent-Type: multipart/form-data; boundary=b\r\nContent-Length: 1000\r\n\r\n")
		time.Sleep(headerTimeout - time.Second)
		writeText(t, connection, "--b")
		readResponse(connection, http.MethodPost).requireCode(t, apierror.RequestTimeout)
		assert.Equal(t, headerTimeout, time.Since(startedAt))
	})
}

func TestStalledConnectionIsClosed(t *testing.T) {
	for name, encodeRequest := range map[string]func() string{
		"partial header":       func() string { return "GET / HTTP/1.1\r\n" },
		"unauthenticated body": func() string { return "PUT /bucket/key HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\n\r\n" },
		"ignored body": func() string {
			head, _ := rawRequest{method: http.MethodGet, target: "/", body: "never sent"}.encodeRequest()
			return head
		},
		"idle": func() string {
			head, _ := rawRequest{method: http.MethodGet, target: "/"}.encodeRequest()
			return head
		},
	} {
		runWithPipe(t, func(t *testing.T, _ *fixture, connection net.Conn) {
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(idleTimeout+time.Second)))
			writeText(t, connection, encodeRequest())
			_, err := io.ReadAll(connection)
			assert.NoError(t, err, name)
		})
	}
}

// delayedReader sleeps before each burst, which is large enough for the response header and one write.
type delayedReader struct {
	source        io.Reader
	delay         time.Duration
	remainingSize int
}

func (reader *delayedReader) Read(buffer []byte) (int, error) {
	if reader.remainingSize == 0 {
		time.Sleep(reader.delay)
		reader.remainingSize = expectedTransferSize + 8<<10
	}
	count, err := reader.source.Read(buffer[:min(len(buffer), reader.remainingSize)])
	reader.remainingSize -= count
	return count, err
}

func TestDownloadTimesOutOnlyWithoutProgress(t *testing.T) {
	content := strings.Repeat("x", 4<<20)
	for delay, isComplete := range map[time.Duration]bool{httpconn.ProgressTimeout - time.Second: true, httpconn.ProgressTimeout + time.Second: false} {
		runWithPipe(t, func(t *testing.T, fixture *fixture, connection net.Conn) {
			fixture.storeObject("key", content)
			head, _ := rawRequest{method: http.MethodGet, target: "/bucket/key"}.encodeRequest()
			writeText(t, connection, head)
			response := readResponse(&delayedReader{source: connection, delay: delay}, http.MethodGet)
			assert.Equal(t, isComplete, response.err == nil && response.body == content, "delay %s: %v", delay, response.err)
		})
	}
}

// bufferedConnection stands for a socket with a large send buffer: its peer acknowledges bytes long before a write returns.
type bufferedConnection struct {
	net.Conn
	acknowledgedBytes atomic.Uint64
}

func (connection *bufferedConnection) GetTCPInfo() (*unix.TCPInfo, error) {
	return &unix.TCPInfo{Bytes_acked: connection.acknowledgedBytes.Load()}, nil
}

func TestBlockedWriteTimesOutOnlyWithoutAcknowledgedBytes(t *testing.T) {
	content := strings.Repeat("x", 1<<20)
	for _, test := range []struct {
		acknowledgedBytes uint64
		isComplete        bool
	}{{expectedTransferSize, true}, {0, false}} {
		// The short content stays in the buffer of net/http until the response ends.
		for _, content := range []string{content, content[:100]} {
			synctest.Test(t, func(t *testing.T) {
				backend := newMemoryBackend()
				backend.buckets[testBucket] = map[string]memoryObject{"key": newMemoryObject([]byte(content))}
				server, listener := NewServer(backend, testOptions), make(pipeListener)
				go func() { _ = server.Serve(httpconn.NewListener(listener)) }()
				defer func() { require.NoError(t, server.Shutdown(context.Background())) }()
				clientEnd, serverEnd := net.Pipe()
				defer clientEnd.Close()
				buffered := &bufferedConnection{Conn: serverEnd}
				listener <- buffered

				head, _ := rawRequest{method: http.MethodGet, target: "/bucket/key"}.encodeRequest()
				writeText(t, clientEnd, head)
				for range 5 {
					time.Sleep(httpconn.ProgressTimeout - 2*expectedProgressCheckInterval)
					buffered.acknowledgedBytes.Add(test.acknowledgedBytes)
				}
				response := readResponse(clientEnd, http.MethodGet)
				require.Equal(t, test.isComplete, response.err == nil && response.body == content, "%d bytes: %v", len(content), response.err)
			})
		}
	}
}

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
				server.Listener = httpconn.NewListener(writeCountingListener{server.Listener, &writeCount})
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
