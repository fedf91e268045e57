package rpc

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
)

// watchDelay is how long a handler runs before a second goroutine watches for a cancellation.
// Most calls end sooner, and never leave the goroutine of their connection.
const watchDelay = 20 * time.Millisecond

// incomingCall is the state of the current call on a server's connection.
type incomingCall struct {
	connection *connection
	cancel     context.CancelFunc
	// readErr is what Read returns from now on. It is io.EOF once the whole request has been read.
	readErr      error
	hasResponded bool

	// While isWatching, the reading side of connection belongs to watchCaller, which sends to watchEnded.
	isWatching bool
	watchTimer *time.Timer
	watchEnded chan struct{}
}

// runHandler answers the request whose frame has just been read. After an error the connection is unusable.
func (call *incomingCall) runHandler(
	ctx context.Context, handler rawHandler, message []byte, lastFlags frameFlags,
) error {
	ctx, call.cancel = context.WithCancel(ctx)
	defer call.cancel()
	call.readErr, call.hasResponded = nil, false
	call.detectRequestEnd()
	handlerErr := handler(ctx, call, message)
	if err := call.finishRequest(); err != nil {
		return err
	}
	switch {
	case call.hasResponded && handlerErr != nil:
		return handlerErr
	case call.hasResponded:
		return call.connection.sendFrame(frameData, lastFlags, nil)
	case errors.Is(handlerErr, errUnknownMethod):
		return call.connection.sendFrame(frameRefusal, lastFlags, nil)
	case handlerErr == nil:
		handlerErr = errors.New("the handler returned without a response")
	}
	return call.connection.sendFrame(frameError, lastFlags, codec.Encode(errkind.EncodeError(handlerErr)))
}

// Read reads the request payload.
func (call *incomingCall) Read(buffer []byte) (int, error) {
	if call.readErr != nil {
		return 0, call.readErr
	}
	byteCount, err := call.connection.readPayload(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // Only the unwrapped io.EOF marks a complete payload.
		call.readErr = err
		call.connection.Close()
	} else {
		call.detectRequestEnd()
	}
	return byteCount, err
}

func (call *incomingCall) detectRequestEnd() {
	if call.connection.isLastFrameRead() {
		call.readErr = io.EOF
		call.startWatching()
	}
}

// finishRequest discards the unread payload, so that the caller gets to read the answer.
func (call *incomingCall) finishRequest() error {
	call.stopWatching()
	if call.readErr != nil {
		return call.connection.socket.lifetime.Err()
	}
	call.readErr = errStopped
	err := call.connection.sendFrame(frameStop, 0, nil)
	if err == nil {
		err = call.connection.skipToLastFrame()
	}
	if err != nil {
		call.connection.Close()
	}
	return err
}

// sendResponse leaves the end of the response buffered, so that it shares a system call with the last frame.
func (call *incomingCall) sendResponse(message []byte, payload io.Reader) error {
	if len(message) > maxBodyBytes {
		return errkind.Invalid.Errorf("response of %d bytes exceeds the limit of %d", len(message), maxBodyBytes)
	}
	call.hasResponded = true
	if err := call.finishRequest(); err != nil {
		return err
	}
	call.connection.writeFrame(frameResponse, 0, message)
	if payload != nil {
		if err := call.connection.writePayload(payload, 0); err != nil {
			call.connection.Close()
			return err
		}
	}
	call.startWatching()
	return nil
}

func (call *incomingCall) startWatching() {
	call.isWatching, call.connection.socket.readTimeout = true, 0
	if call.watchTimer == nil {
		call.watchEnded = make(chan struct{}, 1)
		call.watchTimer = time.AfterFunc(watchDelay, call.watchCaller)
	} else {
		call.watchTimer.Reset(watchDelay)
	}
}

// watchCaller cancels the handler when the caller sends a frameCancel or disconnects.
func (call *incomingCall) watchCaller() {
	defer func() { call.watchEnded <- struct{}{} }()
	switch err := call.connection.readHeader(); {
	case errors.Is(err, os.ErrDeadlineExceeded):
	case err == nil && call.connection.header.frameType == frameCancel:
		call.cancel()
	default:
		call.connection.Close()
	}
}

func (call *incomingCall) stopWatching() {
	socket := call.connection.socket
	if call.isWatching && !call.watchTimer.Stop() {
		socket.interruptReads()
		<-call.watchEnded
		socket.resumeReads()
	}
	call.isWatching, socket.readTimeout = false, progressTimeout
}
