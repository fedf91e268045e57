package httpconn

import (
	"cmp"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/timing"
)

// BodyReader fails a read of the request body that blocks for ProgressTimeout.
type BodyReader struct {
	body           io.Reader
	byteCount      int64
	controller     *http.ResponseController
	responseHeader http.Header
	socket         Socket
	trace          *timing.Trace
	pacer          Pacer
	// isReading may be read by any goroutine.
	isReading atomic.Bool
	// fixedDeadline, unless it is zero, replaces the deadline that progress extends.
	fixedDeadline time.Time
	// err is the first error of body. After io.EOF, net/http reads from the connection to detect a disconnect,
	// and a read deadline would cancel the context of the request.
	err error
}

// NewBodyReader wraps the body of request.
func NewBodyReader(writer http.ResponseWriter, request *http.Request, trace *timing.Trace) *BodyReader {
	reader := &BodyReader{
		body: request.Body, controller: http.NewResponseController(writer), responseHeader: writer.Header(),
		socket: GetSocket(request.Context()), trace: trace,
	}
	if request.ContentLength == 0 {
		reader.err = io.EOF
	} else {
		// This deadline bounds the reads with which net/http discards a body that the handler ignores.
		reader.extendDeadline()
	}
	return reader
}

func (reader *BodyReader) Read(buffer []byte) (count int, err error) {
	if reader.err == nil {
		// A read may write: the first sends 100 Continue, and any answers a TLS key update.
		extendWriteDeadline(reader.controller)
		reader.extendDeadline()
		defer reader.trace.StartWait(timing.ClientPhase).Finish()
		reader.isReading.Store(true)
		count, reader.err = reader.body.Read(buffer[:min(len(buffer), reader.pacer.getTransferSize())])
		// The delay counts as reading, so that it frees the request's slot as a slow client does.
		reader.err = cmp.Or(reader.pacer.delayBytes(count), reader.err)
		reader.isReading.Store(false)
		reader.byteCount += int64(count)
	}
	return count, reader.err
}

func (reader *BodyReader) extendDeadline() {
	// An error means a closed connection, which the next read reports.
	_ = reader.controller.SetReadDeadline(cmp.Or(reader.fixedDeadline, time.Now().Add(ProgressTimeout)))
}

// SetPacer limits the bandwidth of the following reads.
func (reader *BodyReader) SetPacer(pace Pacer) { reader.pacer = pace }

// SetFixedDeadline sets a deadline that progress does not extend. The zero time removes it.
func (reader *BodyReader) SetFixedDeadline(deadline time.Time) { reader.fixedDeadline = deadline }

// GetByteCount returns the number of bytes read so far.
func (reader *BodyReader) GetByteCount() int64 { return reader.byteCount }

// GetError returns io.EOF after the last byte, the error of a failed read, or nil.
func (reader *BodyReader) GetError() error { return reader.err }

// IsBlocked reports whether a read is running. Any goroutine may call it.
func (reader *BodyReader) IsBlocked() bool { return reader.isReading.Load() }

// InterruptRead fails the running read and all later ones. Any goroutine may call it.
func (reader *BodyReader) InterruptRead() { _ = reader.controller.SetReadDeadline(time.Now()) }

// CloseAfterResponse tells the client that the connection takes no further request.
func (reader *BodyReader) CloseAfterResponse() { reader.responseHeader.Set("Connection", "close") }

// WatchForDisconnect covers a request with an unread body, whose connection net/http does not watch. The caller must
// not read the body until stop has returned.
func (reader *BodyReader) WatchForDisconnect(onDisconnect func()) (stop func()) {
	raw := reader.socket.getRawConnection()
	if raw == nil || reader.err != nil {
		return func() {}
	}
	// The errors of both deadlines mean a closed connection, which the next read reports.
	_ = reader.controller.SetReadDeadline(time.Time{})
	var watching sync.WaitGroup
	watching.Go(func() {
		// The runtime polls again after each new event of the socket, until the read deadline.
		if raw.Read(pollDisconnect) == nil {
			onDisconnect()
		}
	})
	return func() {
		_ = reader.controller.SetReadDeadline(time.Unix(1, 0))
		watching.Wait()
		reader.extendDeadline()
	}
}
