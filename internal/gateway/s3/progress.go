package s3

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/timing"
)

const (
	// progressTimeout bounds each read and write on the connection, not the duration of a request.
	progressTimeout = time.Minute
	// maxTransferSize bounds the bytes under one deadline, since one call can block until all have been transferred.
	maxTransferSize = 256 << 10
	// progressCheckInterval is how often a response checks whether its client has acknowledged further bytes.
	progressCheckInterval = time.Second
)

// progressReader fails a read of the request body that blocks for progressTimeout.
type progressReader struct {
	body       io.Reader
	byteCount  int64
	controller *http.ResponseController
	trace      *timing.Trace
	pacer      pacer
	// isReading may be read by any goroutine.
	isReading atomic.Bool
	// fixedDeadline, unless it is zero, replaces the deadline that progress extends.
	fixedDeadline time.Time
	// err is the first error of body. After io.EOF, net/http reads from the connection to detect a disconnect,
	// and a read deadline would cancel the context of the request.
	err error
}

func newProgressReader(writer http.ResponseWriter, request *http.Request, trace *timing.Trace) *progressReader {
	reader := &progressReader{body: request.Body, controller: http.NewResponseController(writer), trace: trace}
	if request.ContentLength == 0 {
		reader.err = io.EOF
	} else {
		// This deadline bounds the reads with which net/http discards a body that the handler ignores.
		reader.extendDeadline()
	}
	return reader
}

func (reader *progressReader) Read(buffer []byte) (count int, err error) {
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

func (reader *progressReader) extendDeadline() {
	// An error means a closed connection, which the next read reports.
	_ = reader.controller.SetReadDeadline(cmp.Or(reader.fixedDeadline, time.Now().Add(progressTimeout)))
}

// progressWriter fails a write of the response that blocks while the client acknowledges nothing for progressTimeout.
type progressWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	socket     clientSocket
	trace      *timing.Trace
	pacer      pacer
	// isDownload means that the response has a Content-Length, so that a flush does not change its encoding.
	isDownload bool
	// stopChecks is nil until the first write.
	stopChecks func()
	// status is 0 until WriteHeader is called.
	status       int
	byteCount    int64
	firstWriteAt time.Time
	onFirstWrite func()
	// err is the first error of the connection.
	err error
}

func newProgressWriter(writer http.ResponseWriter, socket clientSocket, trace *timing.Trace) *progressWriter {
	return &progressWriter{
		ResponseWriter: writer, controller: http.NewResponseController(writer), socket: socket, trace: trace,
		onFirstWrite: func() {},
	}
}

func (writer *progressWriter) WriteHeader(status int) {
	writer.status = status
	writer.ResponseWriter.WriteHeader(status)
}

func (writer *progressWriter) Write(data []byte) (writtenSize int, err error) {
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
		writer.byteCount += int64(count)
		if writtenSize += count; err != nil {
			writer.err = err
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// writePiece sends a piece of a download at once, in as few system calls as possible.
func (writer *progressWriter) writePiece(piece []byte) (int, error) {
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
func (writer *progressWriter) startProgressChecks() {
	var previousBytes uint64
	writer.stopChecks = clock.StartRepeating(context.Background(), progressCheckInterval, func(context.Context) (more bool) {
		if acknowledgedBytes := writer.socket.getAcknowledgedBytes(); acknowledgedBytes > previousBytes {
			previousBytes = acknowledgedBytes
			extendWriteDeadline(writer.controller)
		}
		return true
	})
}

func (writer *progressWriter) stopProgressChecks() {
	if writer.stopChecks != nil {
		writer.stopChecks()
	}
}

// finishResponse sends the buffered end of a body while its progress is still checked. net/http sends a response
// without a body after the handler has returned.
func (writer *progressWriter) finishResponse() {
	extendWriteDeadline(writer.controller)
	if writer.byteCount > 0 && writer.err == nil {
		writer.err = writer.controller.Flush()
	}
}

func extendWriteDeadline(controller *http.ResponseController) {
	// An error means a closed connection, which the next write reports.
	_ = controller.SetWriteDeadline(time.Now().Add(progressTimeout))
}
