package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/qos"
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
	// results receives the error of the handler.
	results chan error
}

type payloadHandler func(ctx context.Context, payload io.Reader, respond Responder[string]) error

func startCall(t *testing.T, requestBytes int, handler payloadHandler) *pendingCall {
	credentials, listener := newCredentials(t), make(pipeListener)
	call := &pendingCall{results: make(chan error, 1)}
	server := NewServer(1, credentials, &Meter{})
	Method[string, string](
		"test",
	).HandleStream(
		server,
		func(ctx context.Context, _ string, payload io.Reader, respond Responder[string]) error {
			err := handler(ctx, payload, respond)
			call.results <- err
			return err
		},
	)
	go func() { _ = server.Serve(listener) }()
	clientSocket, serverSocket := net.Pipe()
	listener <- serverSocket
	t.Cleanup(func() {
		_ = clientSocket.Close()
		_ = server.Close()
	})
	tlsConfig := credentials.newTLSConfig()
	tlsConfig.ServerName = qos.ClassClient.String() + serverNameSuffix
	call.socket, call.connection = clientSocket, tls.Client(clientSocket, tlsConfig)
	frames := newConnection(newSocket(clientSocket, &Meter{}, qos.ClassClient), call.connection)
	require.NoError(t, frames.readHello(credentials, nil, 1))
	if request := append([]byte("\x04test"), codec.Encode("")...); requestBytes == 0 {
		frames.writeFrame(frameRequest, flagLast, request)
	} else {
		frames.writeFrame(frameRequest, 0, request)
		frames.writeHeader(frameHeader{frameData, flagLast, requestBytes})
	}
	require.NoError(t, frames.flushFrames())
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
		require.WithinRange(
			t, time.Now(), stallTime.Add(progressTimeout),
			stallTime.Add(progressTimeout+progressTimeout/writeCheckCount),
		)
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
