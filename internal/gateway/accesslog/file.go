// Package accesslog writes log lines to a file of bounded size, without ever making their writers wait for the disk.
package accesslog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"restripe/internal/base/clock"
	"restripe/internal/config"
)

const (
	flushInterval = 100 * time.Millisecond
	// maxBufferSize holds one second of lines at 10,000 requests per second.
	maxBufferSize = int(config.MinAccessLogSize)
)

// File buffers lines between flushes, and drops those that do not fit.
type File struct {
	output io.WriteCloser
	// spare and writeErr belong to flushLines.
	spare    []byte
	writeErr error

	mutex        sync.Mutex
	buffer       []byte
	droppedCount int
}

// Open appends to path, which only its owner can read. A file that would exceed maxSize is renamed, and replaces
// its predecessor.
func Open(path string, maxSize config.Size) (*File, error) {
	output := &lumberjack.Logger{Filename: path, MaxSize: int(maxSize >> 20), MaxBackups: 1}
	if _, err := output.Write(nil); err != nil {
		return nil, fmt.Errorf("open access log %s: %w", path, err)
	}
	return &File{output: output}, nil
}

// Write takes whole lines.
func (file *File) Write(line []byte) (int, error) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if len(file.buffer)+len(line) > maxBufferSize {
		file.droppedCount++
	} else {
		file.buffer = append(file.buffer, line...)
	}
	return len(line), nil
}

// FlushUntilDone writes the lines to disk until ctx ends, and then flushes and closes the file.
func (file *File) FlushUntilDone(ctx context.Context) {
	clock.RunPeriodically(
		ctx, "write the access log", flushInterval, func(context.Context) error { return file.flushLines() })
	if err := errors.Join(file.flushLines(), file.output.Close()); err != nil {
		slog.Warn("failed to close the access log", "error", err)
	}
}

// flushLines reports the outcome of the latest write, so that a full disk is logged once and not for each request.
func (file *File) flushLines() error {
	file.mutex.Lock()
	lines, droppedCount := file.buffer, file.droppedCount
	file.buffer, file.spare, file.droppedCount = file.spare[:0], lines, 0
	file.mutex.Unlock()
	if droppedCount > 0 {
		slog.Warn("the access log dropped lines, because its disk is too slow", "line_count", droppedCount)
	}
	if len(lines) > 0 {
		_, file.writeErr = file.output.Write(lines)
	}
	return file.writeErr
}
