package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// progressTimeout ends a call whose peer moves no byte of a request or response, so that a paused peer
	// cannot make a handler hold its memory. Only time in socket calls counts, not the wait for tokens.
	progressTimeout = 30 * time.Second
	// writeCheckCount is how often a blocked write is retried within progressTimeout. The kernel wakes a writer
	// only when a third of its buffer is free, which a throttled receiver can take longer than that to reach.
	writeCheckCount = 6
)

// progressDeadline controls the socket deadline of one direction during a handler's transfers. At all other
// times the deadline belongs to net/http, whose background read must be able to block indefinitely.
type progressDeadline struct {
	mutex       sync.Mutex
	isEnabled   bool
	isSet       bool
	setDeadline func(net.Conn, time.Time) error
	socket      net.Conn
}

func (deadline *progressDeadline) setEnabled(isEnabled bool) {
	deadline.mutex.Lock()
	defer deadline.mutex.Unlock()
	if deadline.isSet {
		_ = deadline.setDeadline(deadline.socket, time.Time{})
	}
	deadline.isEnabled, deadline.isSet = isEnabled, false
}

// extendDeadline limits the next socket call to timeout, and reports whether the deadline is enabled.
func (deadline *progressDeadline) extendDeadline(timeout time.Duration) bool {
	deadline.mutex.Lock()
	defer deadline.mutex.Unlock()
	if deadline.isEnabled {
		deadline.isSet = true
		_ = deadline.setDeadline(deadline.socket, time.Now().Add(timeout))
	}
	return deadline.isEnabled
}

func (connection *meteredConnection) readSocket(buffer []byte) (int, error) {
	connection.readDeadline.extendDeadline(progressTimeout)
	return connection.Conn.Read(buffer)
}

func (connection *meteredConnection) writeSocket(buffer []byte) (total int, err error) {
	for stalledCount := 0; stalledCount < writeCheckCount; {
		isEnabled := connection.writeDeadline.extendDeadline(progressTimeout / writeCheckCount)
		var byteCount int
		byteCount, err = connection.Conn.Write(buffer[total:])
		if total += byteCount; !isEnabled || !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		if stalledCount++; byteCount > 0 {
			stalledCount = 0
		}
	}
	return total, err
}

// requestBody applies progressTimeout to the body of a request.
type requestBody struct {
	reader     io.Reader
	connection *meteredConnection
}

func (body *requestBody) Read(buffer []byte) (int, error) {
	body.connection.readDeadline.setEnabled(true)
	defer body.connection.readDeadline.setEnabled(false)
	byteCount, err := body.reader.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// Otherwise net/http would wait for the rest of the body, without a deadline.
		_ = body.connection.Close()
	}
	return byteCount, err
}

// sendResponse writes message and payload under progressTimeout.
func sendResponse(writer io.Writer, connection *meteredConnection, message []byte, payload io.Reader) error {
	connection.writeDeadline.setEnabled(true)
	defer connection.writeDeadline.setEnabled(false)
	if payloadSize, isSizeKnown := getPayloadSize(payload); isSizeKnown {
		connection.batchWrites(int64(len(message)) + payloadSize)
	}
	_, err := writer.Write(message)
	if err == nil && payload != nil {
		_, err = io.Copy(writer, payload)
	}
	return err
}
