package rpc

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/clock"
	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

// progressCheckInterval is how often a call checks whether its peer has acknowledged further bytes of its payload.
const progressCheckInterval = time.Second

// outgoingCall is one call on the caller's side. All of its I/O runs on the caller's goroutine.
type outgoingCall struct {
	ctx        context.Context
	key        poolKey
	method     string
	connection *connection
	// isSalvageable says that the request is sent and that the answer can be discarded without credits.
	isSalvageable atomic.Bool
	// interruption is done once interruptCall has run.
	interruption sync.WaitGroup
	// isAnswered says that the current frame belongs to the answer. readErr is the first error in its payload.
	isAnswered bool
	readErr    error
	answeredAt time.Time
	// slowArrivalCount is that of the client.
	slowArrivalCount *atomic.Int64
}

func (client *Client) exchangeMessages(
	ctx context.Context, peer topology.Peer, method string, message []byte, payload io.Reader,
	receive func([]byte, io.Reader) error,
) (err error) {
	if length := 1 + len(method) + len(message); length > maxBodyBytes {
		return errkind.Invalid.Errorf("request of %s with %d bytes exceeds the limit of %d", method, length, maxBodyBytes)
	}
	call := &outgoingCall{
		ctx:              ctx,
		key:              poolKey{peer, qos.GetClass(ctx)},
		method:           method,
		slowArrivalCount: &client.slowArrivalCount,
	}
	client.callCounts[call.key.class].Add(1)
	defer client.callCounts[call.key.class].Add(-1)
	startedAt := time.Now()
	if call.connection, err = client.idle.acquireConnection(ctx, call.key); err != nil {
		return call.wrapError(errors.Join(ErrNotDelivered, err))
	}
	if client.AuthorizeServer != nil {
		if err := client.AuthorizeServer(method, call.connection.socket.peer); err != nil {
			client.idle.putConnection(call.key, call.connection)
			return call.wrapError(errors.Join(ErrNotDelivered, err))
		}
	}
	call.connection.frameCounts = getFrameCounts(ctx)
	call.interruption.Add(1)
	defer client.releaseConnection(call, context.AfterFunc(ctx, call.interruptCall))
	if payload != nil && call.key.class == qos.ClassClient {
		defer call.startProgressChecks()()
	}
	if ctx.Value(silenceCheckKey{}) != nil {
		defer client.startSilenceChecks(call)()
	}
	err = call.sendAndReceive(message, payload, receive)
	if call.hasStaleConnection(err, startedAt) {
		// The pool hands out its newest connection, so the others are stale too.
		client.idle.closeIdleConnections(call.key)
		return &staleConnectionError{err, call.connection.dialStartedAt}
	}
	return err
}

// startProgressChecks calls clock.RecordProgress while the peer's TCP acknowledges further bytes. The return of a write
// is no measure of that, because the kernel can buffer a whole payload.
func (call *outgoingCall) startProgressChecks() (stop func()) {
	var previousBytes uint64
	return clock.StartRepeating(call.ctx, progressCheckInterval, func(ctx context.Context) (more bool) {
		info, err := call.connection.socket.getTCPInfo()
		if err == nil && info.Bytes_acked > previousBytes {
			// The first check also finds the bytes that were acknowledged at once.
			if previousBytes > 0 {
				call.slowArrivalCount.Add(1)
			}
			previousBytes = info.Bytes_acked
			clock.RecordProgress(ctx)
		}
		return err == nil
	})
}

func (call *outgoingCall) sendAndReceive(
	message []byte, payload io.Reader, receive func([]byte, io.Reader) error,
) error {
	if err := call.sendRequest(message, payload); err != nil {
		return call.wrapError(err)
	}
	call.isSalvageable.Store(!call.key.class.IsThrottled())
	return call.receiveAnswer(receive)
}

// paceHandshake delays a call of a capped class that has no idle connection. That wait says nothing about the peer, so
// it precedes the health table's watch of the call, whose probe would need a handshake too.
func (client *Client) paceHandshake(ctx context.Context, peer topology.Peer, method string) error {
	key := poolKey{peer, qos.GetClass(ctx)}
	limiter := client.meter.classes[key.class].sent.getLimiter()
	if limiter == nil || client.idle.hasIdleConnection(key) {
		return nil
	}
	if err := limiter.waitForDial(ctx, func() bool { return client.idle.hasIdleConnection(key) }); err != nil {
		return (&outgoingCall{ctx: ctx, key: key, method: method}).wrapError(errors.Join(ErrNotDelivered, err))
	}
	return nil
}

func (call *outgoingCall) interruptCall() {
	defer call.interruption.Done()
	if call.isSalvageable.Load() {
		call.connection.socket.interruptReads()
	} else {
		call.connection.Close()
	}
}

func (call *outgoingCall) wrapError(err error) error {
	if cause := context.Cause(call.ctx); cause != nil && !errors.Is(err, ErrNotDelivered) {
		err = cause
	}
	return errkind.Unavailable.Errorf("%w from %s to %s: %w", ErrTransport, call.key.peer.Address, call.method, err)
}

func (call *outgoingCall) sendRequest(message []byte, payload io.Reader) error {
	connection := call.connection
	if err := connection.socket.sent.waitForDebt(call.ctx); err != nil {
		return err
	}
	header := frameHeader{frameType: frameRequest, length: 1 + len(call.method) + len(message)}
	if payload == nil {
		header.flags = flagLast
	}
	connection.writeHeader(header)
	_ = connection.plaintext.WriteByte(byte(len(call.method)))
	_, _ = connection.plaintext.WriteString(call.method)
	_, _ = connection.plaintext.Write(message)
	if payload != nil {
		if err := connection.writePayload(payload, flagLast); errors.Is(err, errStopped) {
			connection.writeFrame(frameData, flagLast, nil)
		} else if err != nil {
			return err
		}
	}
	return connection.flushFrames()
}

func (call *outgoingCall) receiveAnswer(receive func([]byte, io.Reader) error) error {
	connection := call.connection
	connection.header = frameHeader{frameType: frameStop}
	for connection.header.frameType == frameStop {
		if err := connection.readHeader(); err != nil {
			return call.wrapError(err)
		}
	}
	call.isAnswered, call.answeredAt = true, time.Now()
	message, err := connection.readBody()
	defer pool.Put(message)
	if err != nil {
		return call.wrapError(err)
	}
	switch connection.header.frameType {
	case frameResponse:
		if err := receive(message, call); err != nil {
			return err
		}
		// Only the last frame says that the handler has succeeded.
		_, err := io.Copy(io.Discard, call)
		return err
	case frameError:
		encoded, err := codec.Decode[errkind.Encoded](message)
		if err != nil {
			return call.wrapError(err)
		}
		return encoded.DecodeError()
	case frameRefusal:
		return call.wrapError(errors.Join(ErrNotDelivered, errors.New("unknown method")))
	default:
		connection.Close()
		return call.wrapError(connection.newUnexpectedFrameError())
	}
}

// Read reads the response payload.
func (call *outgoingCall) Read(buffer []byte) (byteCount int, err error) {
	if call.readErr == nil {
		byteCount, call.readErr = call.connection.readPayload(buffer)
		if byteCount > 0 {
			call.recordArrival()
		}
		if call.readErr != nil &&
			call.readErr != io.EOF { //nolint:errorlint // Only the unwrapped io.EOF marks a complete payload.
			call.readErr = call.wrapError(call.readErr)
		}
	}
	return byteCount, call.readErr
}

func (client *Client) releaseConnection(call *outgoingCall, stopInterruption func() bool) {
	connection := call.connection
	connection.abandonBursts()
	if !stopInterruption() {
		call.interruption.Wait()
		connection.socket.resumeReads()
	}
	switch {
	case call.isAnswered && connection.isLastFrameRead():
		client.reuseConnection(call.key, connection)
	case call.isSalvageable.Load():
		go client.salvageConnection(call.key, connection)
	default:
		connection.Close()
	}
}

func (client *Client) reuseConnection(key poolKey, connection *connection) {
	socket := connection.socket
	if connection.header.flags&flagClose != 0 || socket.lifetime.Err() != nil || socket.isSuperseded() {
		connection.Close()
	} else {
		client.idle.putConnection(key, connection)
	}
}

// salvageConnection cancels the handler and discards its answer, which costs less than a new handshake.
func (client *Client) salvageConnection(key poolKey, connection *connection) {
	timer := time.AfterFunc(salvageTimeout, connection.Close)
	if connection.sendFrame(frameCancel, 0, nil) == nil && connection.skipToLastFrame() == nil && timer.Stop() {
		client.reuseConnection(key, connection)
	} else {
		timer.Stop()
		connection.Close()
	}
}
