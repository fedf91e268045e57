// Package payload decodes and verifies the body of an S3 request in each of the five SigV4 payload modes.
package payload

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"strconv"

	"restripe/internal/base/checksum"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/sigv4"
	"restripe/internal/metadata"
)

// UnknownSize is the size of a body that declares no length.
const UnknownSize = -1

const decodedLengthHeader = "X-Amz-Decoded-Content-Length"

type streamingMode struct{ isSigned, hasTrailer bool }

var streamingModes = map[string]streamingMode{
	"STREAMING-AWS4-HMAC-SHA256-PAYLOAD":         {isSigned: true},
	"STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER": {isSigned: true, hasTrailer: true},
	"STREAMING-UNSIGNED-PAYLOAD-TRAILER":         {hasTrailer: true},
}

// Source is an undecoded request body.
type Source struct {
	Body io.Reader
	// ContentLength is UnknownSize under HTTP chunked transfer encoding.
	ContentLength int64
	Header        http.Header
	Signature     *sigv4.Signature
}

// Reader yields the decoded body. It returns io.EOF only after the length, every signature and the checksum
// have been verified. Every other error is an *apierror.Error, and is returned by all later reads too.
//
// The read that would return the last byte of a body of known size verifies the body first, so a consumer
// that stops after that many bytes cannot miss a failure.
type Reader struct {
	source         io.Reader
	size, readSize int64
	err            error

	// contentHash is nil unless the request signature covers the SHA-256 digest of the body.
	contentHash    hash.Hash
	expectedDigest []byte
	// checksumHash is nil if the request has no checksum.
	checksumHash hash.Hash
	checksum     metadata.Checksum
	// trailingChecksum points at the value in the trailer, and is nil for a checksum in a header.
	trailingChecksum *string
}

// NewReader selects the decoder from the signed payload hash. It does not read from the body.
func NewReader(source Source) (*Reader, error) {
	declared, isTrailing, err := parseBodyChecksum(source.Header)
	if err != nil {
		return nil, err
	}
	reader := &Reader{source: source.Body, size: source.ContentLength, checksum: declared}
	if declared.Algorithm != "" {
		reader.checksumHash = checksum.NewHash(declared.Algorithm)
	}
	mode, isStreaming := streamingModes[source.Signature.PayloadHash]
	if isTrailing && !mode.hasTrailer {
		return nil, apierror.InvalidRequest.Errorf(
			"x-amz-trailer is set, but payload mode %q has no trailer", source.Signature.PayloadHash)
	}
	if isStreaming {
		return reader, reader.configureChunked(source, mode, isTrailing)
	}
	return reader, reader.configureUnframed(source)
}

func (reader *Reader) configureChunked(source Source, mode streamingMode, isTrailing bool) error {
	sizeText := source.Header.Get(decodedLengthHeader)
	if sizeText == "" {
		return apierror.MissingContentLength.Errorf(
			"payload mode %s needs x-amz-decoded-content-length", source.Signature.PayloadHash)
	}
	size, err := strconv.ParseUint(sizeText, 10, 63)
	if err != nil {
		return apierror.InvalidArgument.Errorf("x-amz-decoded-content-length %q is not a non-negative integer", sizeText)
	}
	decoder := newChunkDecoder(source.Body, mode, source.Signature)
	if isTrailing {
		decoder.trailerName, reader.trailingChecksum = GetChecksumHeader(reader.checksum.Algorithm), &decoder.trailerValue
	}
	reader.source, reader.size = decoder, int64(size)
	return nil
}

func (reader *Reader) configureUnframed(source Source) error {
	payloadHash := source.Signature.PayloadHash
	// A different decoded length means that the body has framing, which would be stored as data.
	if sizeText := source.Header.Get(
		decodedLengthHeader,
	); sizeText != "" &&
		sizeText != strconv.FormatInt(reader.size, 10) {
		return apierror.InvalidRequest.Errorf(
			"x-amz-decoded-content-length differs from Content-Length, but %q is not a streaming payload mode", payloadHash)
	}
	if payloadHash == sigv4.UnsignedPayload {
		return nil
	}
	digest, err := hex.DecodeString(payloadHash)
	if err != nil || len(digest) != sha256.Size {
		return apierror.InvalidArgument.Errorf(
			"x-amz-content-sha256 %q is neither a SHA-256 digest nor a supported payload mode", payloadHash)
	}
	reader.contentHash, reader.expectedDigest = sha256.New(), digest
	return nil
}

// GetSize returns the declared size of the decoded body, or UnknownSize.
func (reader *Reader) GetSize() int64 { return reader.size }

// GetChecksum returns the verified checksum, or the zero value if the request has none. Its algorithm
// is valid at once, and its value after io.EOF.
func (reader *Reader) GetChecksum() metadata.Checksum { return reader.checksum }

func (reader *Reader) Read(buffer []byte) (int, error) {
	if reader.err != nil || len(buffer) == 0 {
		return 0, reader.err
	}
	count, err := reader.readSource(buffer)
	for err == nil && reader.readSize == reader.size {
		_, err = reader.readSource(make([]byte, 1))
	}
	if err == nil {
		return count, nil
	}
	reader.err = reader.verifyEnd(err)
	if reader.err != nil {
		return 0, reader.err
	}
	reader.err = io.EOF
	return count, io.EOF
}

func (reader *Reader) readSource(buffer []byte) (int, error) {
	count, err := reader.source.Read(buffer)
	reader.readSize += int64(count)
	if reader.size != UnknownSize && reader.readSize > reader.size {
		return 0, apierror.IncompleteBody.Errorf("the body is longer than its declared size of %d bytes", reader.size)
	}
	if reader.contentHash != nil {
		reader.contentHash.Write(buffer[:count])
	}
	if reader.checksumHash != nil {
		reader.checksumHash.Write(buffer[:count])
	}
	return count, err
}

// verifyEnd returns nil if sourceErr is the end of a complete and authentic body.
func (reader *Reader) verifyEnd(sourceErr error) error {
	if apiError, isAPIError := errors.AsType[*apierror.Error](sourceErr); isAPIError {
		return apiError
	}
	switch {
	case errors.Is(sourceErr, os.ErrDeadlineExceeded):
		return apierror.RequestTimeout.Errorf("reading the body timed out after %d bytes", reader.readSize)
	case !errors.Is(sourceErr, io.EOF):
		return apierror.IncompleteBody.Errorf("reading the body failed after %d bytes: %v", reader.readSize, sourceErr)
	case reader.readSize < reader.size:
		return apierror.IncompleteBody.Errorf(
			"the body has %d bytes, but its declared size is %d", reader.readSize, reader.size)
	case reader.contentHash != nil && !bytes.Equal(reader.contentHash.Sum(nil), reader.expectedDigest):
		return apierror.ContentSHA256Mismatch.Errorf("the SHA-256 digest of the body is %x, but x-amz-content-sha256 is %x",
			reader.contentHash.Sum(nil), reader.expectedDigest)
	case reader.checksumHash == nil:
		return nil
	}
	if reader.trailingChecksum != nil {
		reader.checksum.Value = *reader.trailingChecksum
	}
	return compareChecksum(reader.checksum, checksum.EncodeSum(reader.checksumHash))
}
