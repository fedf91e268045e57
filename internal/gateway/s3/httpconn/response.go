package httpconn

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/timing"
)

// DownloadObserver gets the body bytes that a download has written so far, each progressCheckInterval. The calls come
// from one other goroutine, and end before StopProgressChecks returns.
type DownloadObserver interface{ ObserveDownload(byteCount int64) }

// ResponseWriter fails a write of the response that blocks while the client acknowledges nothing for ProgressTimeout.
type ResponseWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	socket     Socket
	trace      *timing.Trace
	pacer      Pacer
	// isDownload means that the response has a Content-Length, so that a flush does not change its encoding.
	isDownload bool
	// downloadObserver may be nil.
	downloadObserver DownloadObserver
	// stopChecks is nil until the first write.
	stopChecks func()
	// status is 0 until WriteHeader is called.
	status       int
	byteCount    atomic.Int64
	firstWriteAt time.Time
	onFirstWrite func()
	// err is the first error of the connection.
	err error
}

// NewResponseWriter wraps writer. The caller must call StopProgressChecks.
func NewResponseWriter(writer http.ResponseWriter, socket Socket, trace *timing.Trace) *ResponseWriter {
	return &ResponseWriter{
		ResponseWriter: writer, controller: http.NewResponseController(writer), socket: socket, trace: trace,
		onFirstWrite: func() {},
	}
}

func (writer *ResponseWriter) WriteHeader(status int) {
	writer.status = status
	writer.ResponseWriter.WriteHeader(status)
}

func (writer *ResponseWriter) Write(data []byte) (writtenSize int, err error) {
	if writer.firstWriteAt.IsZero() {
		writer.firstWriteAt = time.Now()
		writer.onFirstWrite()
		writer.startProgressChecks()
	}
	defer writer.trace.StartWait(timing.ClientPhase).Finish()
	for piece := range slices.Chunk(data, writer.pacer.getTransferSize()) {
		if err := writer.pacer.delayBytes(len(piece)); err != nil {
			return writtenSize, err
		}
		extendWriteDeadline(writer.controller)
		count, err := writer.writePiece(piece)
		writer.byteCount.Add(int64(count))
		writtenSize += count
		if err != nil {
			writer.err = err
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// writePiece sends a piece of a download at once, in as few system calls as possible.
func (writer *ResponseWriter) writePiece(piece []byte) (int, error) {
	connection := writer.socket.budgeted
	if !writer.isDownload || connection == nil {
		return writer.ResponseWriter.Write(piece)
	}
	connection.batch.openBatch()
	count, err := writer.ResponseWriter.Write(piece)
	if err == nil {
		err = writer.controller.Flush()
	}
	return count, cmp.Or(err, connection.batch.closeBatch(connection.Conn))
}

// startProgressChecks extends the deadline of a blocked write while the client receives bytes. The return of a write is
// no measure of that: Linux wakes a writer only when a third of the send buffer is free, which can be over a megabyte.
func (writer *ResponseWriter) startProgressChecks() {
	var previousBytes uint64
	writer.stopChecks = clock.StartRepeating(
		context.Background(),
		progressCheckInterval,
		func(context.Context) (more bool) {
			if acknowledgedBytes := writer.socket.getAcknowledgedBytes(); acknowledgedBytes > previousBytes {
				previousBytes = acknowledgedBytes
				extendWriteDeadline(writer.controller)
			}
			if writer.isDownload && writer.downloadObserver != nil {
				writer.downloadObserver.ObserveDownload(writer.GetByteCount())
			}
			return true
		},
	)
}

// StopProgressChecks ends the goroutine that the first write has started.
func (writer *ResponseWriter) StopProgressChecks() {
	if writer.stopChecks != nil {
		writer.stopChecks()
	}
}

// FinishResponse sends the buffered end of a body while its progress is still checked. net/http sends a response
// without a body after the handler has returned.
func (writer *ResponseWriter) FinishResponse() {
	extendWriteDeadline(writer.controller)
	if writer.GetByteCount() > 0 && writer.err == nil {
		writer.err = writer.controller.Flush()
	}
}

func extendWriteDeadline(controller *http.ResponseController) {
	// An error means a closed connection, which the next write reports.
	_ = controller.SetWriteDeadline(time.Now().Add(ProgressTimeout))
}

// GetStatus returns 0 until WriteHeader is called.
func (writer *ResponseWriter) GetStatus() int { return writer.status }

// GetByteCount returns the number of body bytes written so far.
func (writer *ResponseWriter) GetByteCount() int64 { return writer.byteCount.Load() }

// GetError returns the first error of the connection.
func (writer *ResponseWriter) GetError() error { return writer.err }

// GetFirstWriteTime returns the zero time until the first write of the body.
func (writer *ResponseWriter) GetFirstWriteTime() time.Time { return writer.firstWriteAt }

// SetFirstWriteCallback makes the first write of the body call callback.
func (writer *ResponseWriter) SetFirstWriteCallback(callback func()) { writer.onFirstWrite = callback }

// SetDownloadObserver must precede the first write.
func (writer *ResponseWriter) SetDownloadObserver(observer DownloadObserver) {
	writer.downloadObserver = observer
}

// StartDownload makes each write reach the socket at once. It must precede the first. The response must have a
// Content-Length and its final status.
func (writer *ResponseWriter) StartDownload(pace Pacer) { writer.pacer, writer.isDownload = pace, true }

// FlushBuffer sends the bytes that net/http has buffered.
func (writer *ResponseWriter) FlushBuffer() error { return writer.controller.Flush() }

// InterruptWrite fails the running write. Any goroutine may call it.
func (writer *ResponseWriter) InterruptWrite() { _ = writer.controller.SetWriteDeadline(time.Now()) }
