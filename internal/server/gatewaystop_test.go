package server

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pipeListener accepts the connections in its channel, which work with the fake time of synctest.
type pipeListener struct{ connections chan net.Conn }

func (listener pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-listener.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (listener pipeListener) Close() error {
	close(listener.connections)
	return nil
}

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// F1544.
func TestStopWaitsForTheHandlersOfAbortedRequests(t *testing.T) {
	for cleanupDuration, isAwaited := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			var isMetered atomic.Bool
			handler := &readinessHandler{next: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = writer.Write(make([]byte, 1<<20))
				time.Sleep(cleanupDuration)
				isMetered.Store(true)
			})}
			listener := pipeListener{make(chan net.Conn)}
			gateway := &http.Server{Handler: handler, ReadHeaderTimeout: time.Second}
			go func() { _ = gateway.Serve(listener) }()
			clientEnd, serverEnd := net.Pipe()
			listener.connections <- serverEnd
			_, err := io.WriteString(clientEnd, "GET /bucket/key HTTP/1.1\r\nHost: gateway\r\n\r\n")
			require.NoError(t, err)
			synctest.Wait()

			handler.stopGateway(t.Context(), gateway)
			isMeteredAtStop := isMetered.Load()
			require.NoError(t, clientEnd.Close())
			time.Sleep(2 * cleanupDuration)
			require.Equal(t, isAwaited, isMeteredAtStop)
		})
	}
}
