package workload

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

const sampleFlushInterval = time.Second

// sampleWriter writes one CSV row per request, so that percentiles can later be computed for any period. It is safe for
// concurrent use.
type sampleWriter struct {
	mutex sync.Mutex
	// output keeps its first error, which flushSamples returns.
	output    *bufio.Writer
	flushTime time.Time
}

func newSampleWriter(output io.Writer) *sampleWriter {
	writer := &sampleWriter{output: bufio.NewWriter(output)}
	_, _ = writer.output.WriteString("unix_time,operation,bytes,latency_ms,outcome\n")
	return writer
}

// writeSample records a request that was due at scheduledTime, and has ended with err.
func (writer *sampleWriter) writeSample(scheduledTime time.Time, written sample, err error) {
	outcome := "ok"
	if errors.Is(err, WrongAnswer) {
		outcome = "wrong"
	} else if err != nil {
		outcome = "refused"
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	_, _ = fmt.Fprintf(writer.output, "%.3f,%s,%d,%.3f,%s\n",
		float64(scheduledTime.UnixMilli())/1000, written.kind, written.byteCount,
		getMilliseconds(written.latency), outcome)
	if time.Since(writer.flushTime) >= sampleFlushInterval {
		writer.flushTime = time.Now()
		_ = writer.output.Flush()
	}
}

func (writer *sampleWriter) flushSamples() error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if err := writer.output.Flush(); err != nil {
		return fmt.Errorf("write the samples: %w", err)
	}
	return nil
}
