package payload

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/sigv4"
)

const (
	// maxFramingSize bounds a chunk header and the trailer. It is also the size of the read buffer, which
	// larger reads of chunk data bypass.
	maxFramingSize = 1024

	chunkSignaturePrefix   = ";chunk-signature="
	trailerSignaturePrefix = "x-amz-trailer-signature:"
)

// chunkDecoder decodes the aws-chunked encoding:
//
//	HEX_SIZE[;chunk-signature=SIGNATURE] CRLF DATA CRLF    (repeated)
//	0[;chunk-signature=SIGNATURE] CRLF
//	[NAME:VALUE CRLF] [x-amz-trailer-signature:SIGNATURE CRLF] CRLF
//
// It returns the data of a chunk before it has verified the chunk's signature, so its memory does not depend
// on the chunk size. It returns io.EOF only after it has verified every signature.
type chunkDecoder struct {
	source *bufio.Reader
	// signature and chunkHash are nil if the chunks are unsigned.
	signature  *sigv4.Signature
	chunkHash  hash.Hash
	hasTrailer bool
	// trailerName is the one field that the trailer must have, or empty. trailerValue is valid after io.EOF.
	trailerName, trailerValue string

	isChunkOpen    bool
	remainingSize  uint64
	chunkSignature string
}

func newChunkDecoder(source io.Reader, mode streamingMode, signature *sigv4.Signature) *chunkDecoder {
	decoder := &chunkDecoder{source: bufio.NewReaderSize(source, maxFramingSize), hasTrailer: mode.hasTrailer}
	if mode.isSigned {
		decoder.signature, decoder.chunkHash = signature, sha256.New()
	}
	return decoder
}

func (decoder *chunkDecoder) Read(buffer []byte) (int, error) {
	if decoder.remainingSize == 0 {
		if err := decoder.advanceChunk(); err != nil {
			return 0, err
		}
	}
	count, err := decoder.source.Read(buffer[:min(uint64(len(buffer)), decoder.remainingSize)])
	decoder.remainingSize -= uint64(count)
	if decoder.signature != nil {
		decoder.chunkHash.Write(buffer[:count])
	}
	return count, rejectEOF(err)
}

// advanceChunk finishes the open chunk and opens the next. It returns io.EOF after a valid final chunk and trailer.
func (decoder *chunkDecoder) advanceChunk() error {
	if decoder.isChunkOpen {
		if line, err := decoder.readLine(); err != nil {
			return err
		} else if line != "" {
			return apierror.InvalidRequest.Errorf("a chunk is longer than the size in its header")
		}
		if err := decoder.verifyChunk(); err != nil {
			return err
		}
	}
	if err := decoder.readChunkHeader(); err != nil || decoder.remainingSize > 0 {
		return err
	}
	if err := decoder.verifyChunk(); err != nil {
		return err
	}
	if err := decoder.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (decoder *chunkDecoder) readChunkHeader() error {
	line, err := decoder.readLine()
	if err != nil {
		return err
	}
	sizeText, signature, _ := strings.Cut(line, chunkSignaturePrefix)
	size, err := strconv.ParseUint(sizeText, 16, 64)
	if err != nil {
		return apierror.InvalidRequest.Errorf("chunk header %q does not start with a hexadecimal size", line)
	}
	decoder.isChunkOpen, decoder.remainingSize, decoder.chunkSignature = true, size, signature
	return nil
}

func (decoder *chunkDecoder) readLine() (string, error) {
	line, err := decoder.source.ReadSlice('\n')
	if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
		return "", rejectEOF(err)
	}
	text, isTerminated := strings.CutSuffix(string(line), "\r\n")
	if !isTerminated {
		return "", apierror.InvalidRequest.Errorf(
			"a line of chunk framing does not end with CRLF within %d bytes", maxFramingSize)
	}
	return text, nil
}

func (decoder *chunkDecoder) verifyChunk() error {
	if decoder.signature == nil {
		return nil
	}
	defer decoder.chunkHash.Reset()
	return decoder.signature.VerifyChunk(decoder.chunkHash.Sum(nil), decoder.chunkSignature)
}

// readTrailer consumes the rest of the body. It ignores empty lines, because minio-go ends a field with LF CRLF.
func (decoder *chunkDecoder) readTrailer() error {
	trailer, err := io.ReadAll(io.LimitReader(decoder.source, maxFramingSize+1))
	switch {
	case err != nil:
		return err
	case len(trailer) > maxFramingSize:
		return apierror.MalformedTrailer.Errorf("more than %d bytes follow the final chunk", maxFramingSize)
	case !strings.HasSuffix("\r\n"+string(trailer), "\r\n\r\n"):
		return io.ErrUnexpectedEOF
	}
	lines := strings.FieldsFunc(string(trailer), func(r rune) bool { return r == '\r' || r == '\n' })
	var signedText string
	if decoder.trailerName != "" {
		if decoder.trailerValue, lines, err = takeField(lines, decoder.trailerName+":"); err != nil {
			return err
		}
		signedText = decoder.trailerName + ":" + decoder.trailerValue + "\n"
	}
	if decoder.signature != nil && decoder.hasTrailer {
		var claimed string
		if claimed, lines, err = takeField(lines, trailerSignaturePrefix); err != nil {
			return err
		}
		if err := decoder.signature.VerifyTrailer(signedText, claimed); err != nil {
			return err
		}
	}
	if len(lines) > 0 {
		return apierror.MalformedTrailer.Errorf("trailer line %q is not declared in x-amz-trailer", lines[0])
	}
	return nil
}

// takeField removes the first line, which must start with prefix in any letter case, and returns its value.
func takeField(lines []string, prefix string) (value string, remainingLines []string, err error) {
	if len(lines) == 0 || len(lines[0]) < len(prefix) || !strings.EqualFold(lines[0][:len(prefix)], prefix) {
		return "", nil, apierror.MalformedTrailer.Errorf(
			"the trailer has no line that starts with %q at the expected position", prefix)
	}
	return strings.TrimSpace(lines[0][len(prefix):]), lines[1:], nil
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
