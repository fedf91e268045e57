package rpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeFrame(header frameHeader, body []byte) []byte {
	return append(
		binary.BigEndian.AppendUint32([]byte{byte(header.frameType), byte(header.flags)}, uint32(header.length)),
		body...)
}

// interruptedReader times out before each byte.
type interruptedReader struct {
	source   io.Reader
	isPaused bool
}

func (reader *interruptedReader) Read(buffer []byte) (int, error) {
	if reader.isPaused = !reader.isPaused; reader.isPaused {
		return 0, os.ErrDeadlineExceeded
	}
	return reader.source.Read(buffer[:1])
}

// FuzzFrameReader checks that the frames encode to a prefix of the input, and that timeouts do not change them.
func FuzzFrameReader(f *testing.F) {
	f.Add(
		slices.Concat(
			encodeFrame(frameHeader{frameRequest, 0, 4}, []byte("\x02abc")),
			encodeFrame(frameHeader{frameData, flagLast, 1}, []byte{7}),
		),
	)
	f.Add(encodeFrame(frameHeader{frameData, 0, maxBodyBytes + 1}, nil))
	f.Add(encodeFrame(frameHeader{frameRequest, flagLast, 1}, []byte{255}))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader, interrupted := frameReader{
			source: bytes.NewReader(input),
		}, frameReader{
			source: &interruptedReader{source: bytes.NewReader(input)},
		}
		for {
			err, interruptedErr := reader.readHeader(), interrupted.readHeader()
			for os.IsTimeout(interruptedErr) {
				interruptedErr = interrupted.readHeader()
			}
			require.Equal(t, err, interruptedErr)
			require.NotErrorIs(t, err, io.EOF)
			if err != nil {
				return
			}
			require.Equal(t, reader.header, interrupted.header)
			body, err := io.ReadAll(&reader)
			require.Equal(t, len(body) < reader.header.length, err != nil)
			encoded := encodeFrame(reader.header, body)
			require.Equal(t, input[:len(encoded)], encoded)
			input = input[len(encoded):]
			if method, message, err := parseRequest(body); err == nil {
				require.Equal(t, body, slices.Concat([]byte{byte(len(method))}, method, message))
			}
		}
	})
}

func TestParseHeaderRefusesUnknownValues(t *testing.T) {
	for expectedError, header := range map[string]frameHeader{
		"type 0": {}, "type 11": {frameCancel + 1, 0, 0}, "flags 0x8": {frameData, flagLimit, 0}, "exceeds the limit": {frameData, 0, maxBodyBytes + 1},
	} {
		_, err := parseHeader([headerBytes]byte(encodeFrame(header, nil)))
		require.ErrorContains(t, err, expectedError)
	}
}

func TestRecordPositionFindsEveryRecordEnd(t *testing.T) {
	var stream []byte
	var expectedEnds []int
	for _, length := range []int{3, 0, 300, 1} {
		stream = append(binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), uint16(length)), make([]byte, length)...)
		expectedEnds = append(expectedEnds, len(stream))
	}
	for readBytes := 1; readBytes <= len(stream); readBytes++ {
		var position recordPosition
		var ends []int
		for offset := 0; offset < len(stream); {
			offset += position.advanceWithinRecord(stream[offset:min(len(stream), offset+readBytes)])
			if position.offset == 0 {
				ends = append(ends, offset)
			}
		}
		require.Equal(t, expectedEnds, ends, "reads of %d bytes", readBytes)
	}
}
