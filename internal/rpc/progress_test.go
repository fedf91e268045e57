package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const payloadBytes = 1 << 20

// pipeListener accepts in-memory connections, whose deadlines follow virtual time.
type pipeListener chan net.Conn

func (listener pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-listener; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}
func (listener pipeListener) Close() error { close(listener); return nil }
func (pipeListener) Addr() net.Addr        { return &net.UnixAddr{Name: "pipe"} }

// pendingCall is a call whose request payload and response the test moves by hand.
type pendingCall struct {
	socket     net.Conn
	connection *tls.Conn
	meter      *Meter
	// results receives the error of the handler.
	results chan error
}

type payloadHandler func(ctx context.Context, payload io.Reader, respond Responder[string]) error

func startCall(t *testing.T, requestBytes int, handler payloadHandler) *pendingCall {
	credentials, listener := newCredentials(t), make(pipeListener)
	call := &pendingCall{meter: &Meter{}, results: make(chan error, 1)}
	server := NewServer(1, credentials, call.meter)
	Method[string, string]("test").HandleStream(server, func(ctx context.Context, _ string, payload io.Reader, respond Responder[string]) error {
		err := handler(ctx, payload, respond)
		call.results <- err
		return err
	})
	go func() { _ = server.Serve(listener) }()
	clientSocket, serverSocket := net.Pipe()
	listener <- serverSocket
	t.Cleanup(func() {
		_ = clientSocket.Close()
		// The server must finish with the connection before Close. Otherwise one of them can wait for tokens
		// while the other waits for a TLS mutex, and virtual time does not advance during a mutex wait.
		call.meter.SetLimit(ClassConversion, 0)
		time.Sleep(time.Hour)
		_ = server.Close()
	})
	tlsConfig := credentials.newTLSConfig()
	tlsConfig.ServerName = ClassConversion.String() + serverNameSuffix
	call.socket, call.connection = clientSocket, tls.Client(clientSocket, tlsConfig)
	message := encodeMessage("")
	_, err := fmt.Fprintf(call.connection, "POST %stest HTTP/1.1\r\nHost: node\r\n%s: %s\r\nContent-Length: %d\r\n\r\n%s",
		pathPrefix, nodeHeader, NodeID(1), len(message)+requestBytes, message)
	require.NoError(t, err)
	return call
}

func (call *pendingCall) sendPayload(t *testing.T, byteCount int) {
	_, err := call.connection.Write(make([]byte, byteCount))
	require.NoError(t, err)
}

func receivePayload(_ context.Context, payload io.Reader, _ Responder[string]) error {
	_, err := io.CopyN(io.Discard, payload, payloadBytes)
	return err
}

func sendPayload(_ context.Context, _ io.Reader, respond Responder[string]) error {
	return respond("", NewPayload(make([]byte, payloadBytes)))
}

func TestStalledRequestPayloadTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := startCall(t, payloadBytes, receivePayload)
		call.sendPayload(t, payloadBytes/2)
		stallTime := time.Now()
		require.ErrorIs(t, <-call.results, os.ErrDeadlineExceeded)
		require.Equal(t, progressTimeout, time.Since(stallTime))
		_, err := call.socket.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestStalledResponsePayloadTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := startCall(t, 0, sendPayload)
		_, err := io.CopyN(io.Discard, call.socket, payloadBytes/2)
		require.NoError(t, err)
		stallTime := time.Now()
		require.ErrorIs(t, <-call.results, os.ErrDeadlineExceeded)
		require.WithinRange(t, time.Now(), stallTime.Add(progressTimeout), stallTime.Add(progressTimeout+progressTimeout/writeCheckCount))
	})
}

func TestSlowPeerDoesNotTimeOut(t *testing.T) {
	const partCount = 64
	synctest.Test(t, func(t *testing.T) {
		call := startCall(t, payloadBytes, receivePayload)
		for range partCount {
			time.Sleep(progressTimeout - time.Second)
			call.sendPayload(t, payloadBytes/partCount)
		}
		require.NoError(t, <-call.results)
	})
	synctest.Test(t, func(t *testing.T) {
		call := startCall(t, 0, sendPayload)
		for range partCount {
			time.Sleep(progressTimeout - time.Second)
			_, err := io.CopyN(io.Discard, call.socket, 100)
			require.NoError(t, err)
		}
		go func() { _, _ = io.Copy(io.Discard, call.socket) }()
		require.NoError(t, <-call.results)
	})
}

func TestWaitForTokensDoesNotTimeOut(t *testing.T) {
	for _, handler := range []payloadHandler{receivePayload, sendPayload} {
		synctest.Test(t, func(t *testing.T) {
			isLimited := make(chan struct{})
			call := startCall(t, payloadBytes, func(ctx context.Context, payload io.Reader, respond Responder[string]) error {
				<-isLimited
				return handler(ctx, payload, respond)
			})
			// Each burst of minBurstBytes takes longer than progressTimeout.
			call.meter.SetLimit(ClassConversion, 10)
			close(isLimited)
			go func() { _, _ = call.connection.Write(make([]byte, payloadBytes)) }()
			go func() { _, _ = io.Copy(io.Discard, call.socket) }()
			startTime := time.Now()
			require.NoError(t, <-call.results)
			require.Greater(t, time.Since(startTime), payloadBytes/20*time.Second)
		})
	}
}

func TestLongHandlerKeepsItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := startCall(t, payloadBytes, func(ctx context.Context, payload io.Reader, _ Responder[string]) error {
			time.Sleep(10 * progressTimeout)
			_, err := io.Copy(io.Discard, payload)
			time.Sleep(10 * progressTimeout)
			return errors.Join(err, ctx.Err())
		})
		call.sendPayload(t, payloadBytes)
		require.NoError(t, <-call.results)
	})
}
