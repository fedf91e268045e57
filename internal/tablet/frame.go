package tablet

import (
	"bufio"
	"encoding/binary"
	"io"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet/replica"
)

const (
	wireFormat = 4
	// maxFrameBytes bounds a batch of messages, and a key or value of a snapshot.
	maxFrameBytes = 2 * MaxBatchBytes
)

func checkWireFormat(format uint8) error {
	if format != wireFormat {
		return errkind.Invalid.Errorf("tablet wire format %d is unknown; this version reads format %d", format, wireFormat)
	}
	return nil
}

// appendFrame appends the length of data, as a varint, and data. An empty frame ends a stream.
func appendFrame(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

func readFrame(reader *bufio.Reader) ([]byte, error) {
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

// appendMessages appends the content of a frame of messagesMethod.
func appendMessages(data []byte, received frameCounts, messages []tabletMessage) []byte {
	for _, count := range received {
		data = binary.AppendUvarint(data, count)
	}
	for _, message := range messages {
		data = replica.AppendMessage(binary.AppendUvarint(data, uint64(message.Tablet)), message.Message)
	}
	return data
}

// decodeMessages reverses appendMessages.
func decodeMessages(frame []byte) (received frameCounts, messages []tabletMessage, err error) {
	decoder := replica.NewDecoder(frame)
	for kind := range received {
		received[kind] = decoder.ReadNumber()
	}
	for decoder.HasMore() {
		messages = append(messages, tabletMessage{Tablet: ID(decoder.ReadNumber()), Message: decoder.ReadMessage()})
	}
	return received, messages, decoder.GetError()
}

// progressReader runs stallTimer, with timeout, between reads.
type progressReader struct {
	reader     io.Reader
	stallTimer *time.Timer
	timeout    time.Duration
}

func (progress progressReader) Read(buffer []byte) (int, error) {
	progress.stallTimer.Stop()
	defer progress.stallTimer.Reset(progress.timeout)
	return progress.reader.Read(buffer)
}
