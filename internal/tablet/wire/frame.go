// Package wire defines what routers and hosts of tablets send each other: the format number, the call and its reply,
// and the frames of streams. It has no state. A change to any encoding here needs a new Format.
package wire

import (
	"bufio"
	"encoding/binary"
	"io"
	"time"

	"restripe/internal/base/errkind"
)

const (
	// Format is the version of all messages. Each request carries it.
	Format = 4
	// MaxBatchBytes bounds the encoded size of one transaction.
	MaxBatchBytes = 16 << 20
	// maxFrameBytes bounds a batch of messages, and a key or value of a snapshot.
	maxFrameBytes = 2 * MaxBatchBytes
)

// ID identifies a tablet.
type ID uint32

// CheckFormat returns errkind.Invalid unless format is Format.
func CheckFormat(format uint8) error {
	if format != Format {
		return errkind.Invalid.Errorf("tablet wire format %d is unknown; this version reads format %d", format, Format)
	}
	return nil
}

// AppendFrame appends the length of data, as a varint, and data. An empty frame ends a stream.
func AppendFrame(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// ReadFrame reverses AppendFrame.
func ReadFrame(reader *bufio.Reader) ([]byte, error) {
	length, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, errkind.Unavailable.Errorf("read the length of a frame: %w", err)
	}
	if length > maxFrameBytes {
		return nil, errkind.Invalid.Errorf("frame of %d bytes exceeds the limit of %d", length, maxFrameBytes)
	}
	frame := make([]byte, length)
	if _, err := io.ReadFull(reader, frame); err != nil {
		return nil, errkind.Unavailable.Errorf("read a frame of %d bytes: %w", length, err)
	}
	return frame, nil
}

// ProgressReader runs StallTimer, with Timeout, between reads.
type ProgressReader struct {
	Reader     io.Reader
	StallTimer *time.Timer
	Timeout    time.Duration
}

func (progress ProgressReader) Read(buffer []byte) (int, error) {
	progress.StallTimer.Stop()
	defer progress.StallTimer.Reset(progress.Timeout)
	return progress.Reader.Read(buffer)
}
