package s3

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"time"
)

const (
	// progressTimeout bounds each read and write on the connection, not the duration of a request.
	progressTimeout = time.Minute
	// maxTransferSize bounds the bytes under one deadline, since one call can block until all have been transferred.
	maxTransferSize = 256 << 10
)

// progressReader fails a read of the request body that blocks for progressTimeout.
type progressReader struct {
	body       io.Reader
	byteCount  int64
	controller *http.ResponseController
	// fixedDeadline, unless it is zero, replaces the deadline that progress extends.
	fixedDeadline time.Time
	// err is the first error of body. After io.EOF, net/http reads from the connection to detect a disconnect,
	// and a read deadline would cancel the context of the request.
	err error
}

func newProgressReader(writer http.ResponseWriter, request *http.Request) *progressReader {
	reader := &progressReader{body: request.Body, controller: http.NewResponseController(writer)}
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
		reader.extendDeadline()
		count, reader.err = reader.body.Read(buffer[:min(len(buffer), maxTransferSize)])
		reader.byteCount += int64(count)
	}
	return count, reader.err
}

func (reader *progressReader) extendDeadline() {
	// An error means a closed connection, which the next read reports.
	_ = reader.controller.SetReadDeadline(cmp.Or(reader.fixedDeadline, time.Now().Add(progressTimeout)))
}

// progressWriter fails a write of the response that blocks for progressTimeout.
type progressWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	// status is 0 until WriteHeader is called.
	status       int
	byteCount    int64
	firstWriteAt time.Time
	onFirstWrite func()
	// err is the first error of the connection.
	err error
}

func newProgressWriter(writer http.ResponseWriter) *progressWriter {
	return &progressWriter{ResponseWriter: writer, controller: http.NewResponseController(writer), onFirstWrite: func() {}}
}

func (writer *progressWriter) WriteHeader(status int) {
	writer.status = status
	writer.ResponseWriter.WriteHeader(status)
}

func (writer *progressWriter) Write(data []byte) (writtenSize int, err error) {
	if writer.firstWriteAt.IsZero() {
		writer.firstWriteAt = time.Now()
		writer.onFirstWrite()
	}
	for piece := range slices.Chunk(data, maxTransferSize) {
		writer.extendDeadline()
		count, err := writer.ResponseWriter.Write(piece)
		writer.byteCount += int64(count)
		if writtenSize += count; err != nil {
			writer.err = err
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func (writer *progressWriter) extendDeadline() {
	// An error means a closed connection, which the next write reports.
	_ = writer.controller.SetWriteDeadline(time.Now().Add(progressTimeout))
}
