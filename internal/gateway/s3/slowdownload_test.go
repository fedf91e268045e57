package s3

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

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
	}{{maxTransferSize, true}, {0, false}} {
		// The short content stays in the buffer of net/http until the response ends.
		for _, content := range []string{content, content[:100]} {
			synctest.Test(t, func(t *testing.T) {
				backend := newMemoryBackend()
				backend.buckets[testBucket] = map[string]memoryObject{"key": newMemoryObject([]byte(content))}
				server, listener := NewServer(backend, testOptions), make(pipeListener)
				go func() { _ = server.Serve(NewListener(listener)) }()
				defer func() { require.NoError(t, server.Shutdown(context.Background())) }()
				clientEnd, serverEnd := net.Pipe()
				defer clientEnd.Close()
				buffered := &bufferedConnection{Conn: serverEnd}
				listener <- buffered

				head, _ := rawRequest{method: http.MethodGet, target: "/bucket/key"}.encodeRequest()
				writeText(t, clientEnd, head)
				for range 5 {
					time.Sleep(progressTimeout - 2*progressCheckInterval)
					buffered.acknowledgedBytes.Add(test.acknowledgedBytes)
				}
				response := readResponse(clientEnd, http.MethodGet)
				require.Equal(t, test.isComplete, response.err == nil && response.body == content, "%d bytes: %v", len(content), response.err)
			})
		}
	}
}

func TestSocketReportsAcknowledgedBytesAndDisconnect(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := NewListener(listener).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	socket := getSocket(withConnection(t.Context(), accepted))

	writeText(t, accepted, "content")
	require.Eventually(t, func() bool { return socket.getAcknowledgedBytes() == uint64(len("content")) }, time.Minute, time.Millisecond)
	require.NoError(t, socket.checkConnected())
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return socket.checkConnected() != nil }, time.Minute, time.Millisecond)
}
