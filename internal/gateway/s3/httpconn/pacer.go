package httpconn

import (
	"time"
)

const (
	// ProgressTimeout bounds each read and write on the connection, not the duration of a request.
	ProgressTimeout = time.Minute
	// maxTransferSize bounds the bytes under one deadline, since one call can block until all have been transferred.
	maxTransferSize = 256 << 10
	// progressCheckInterval is how often a response checks whether its client has acknowledged further bytes.
	progressCheckInterval = time.Second
)

// maxPacedBytes is the unit of a transfer under a bandwidth limit. Many connections can then share a low limit without
// a timeout of their clients.
const maxPacedBytes = 32 << 10

// Pacer delays a transfer. The zero value does not.
type Pacer struct{ waitForBytes func(byteCount int) error }

func (pace Pacer) getTransferSize() int {
	if pace.waitForBytes == nil {
		return maxTransferSize
	}
	return maxPacedBytes
}

func (pace Pacer) delayBytes(byteCount int) error {
	if pace.waitForBytes == nil || byteCount == 0 {
		return nil
	}
	return pace.waitForBytes(byteCount)
}

// NewPacer returns a pacer that calls waitForBytes for each transfer, unless that is nil.
func NewPacer(waitForBytes func(byteCount int) error) Pacer { return Pacer{waitForBytes} }
