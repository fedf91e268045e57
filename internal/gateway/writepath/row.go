package writepath

import (
	"io"

	"restripe/internal/base/budget"
	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// ErrIncompleteBody is the kind of error of a body whose length differs from the declared one.
const ErrIncompleteBody errkind.Kind = "incomplete body"

var errShortBody = ErrIncompleteBody.Errorf("the body ended before its declared length")

// rowLayout is how a row of length > 0 bytes is stored.
type rowLayout struct {
	shard.RowShape
	length     int64
	volumeKind volumemeta.VolumeKind
	// bodyBytes is the number of the body's bytes in the row. It is less than length if they are encrypted.
	bodyBytes int64
}

// planLayout stages a row with at most the cluster's chunk size of the body, in chunks of at most maxChunkSize bytes.
// The limits count plaintext, so that encryption gives an object of 128 KiB or 1 MiB no more chunks.
func planLayout(settings metadata.Settings, bodyBytes, maxChunkSize int64, isEncrypted bool) rowLayout {
	dataSlots, length, stagingChunkSize := settings.Code.DataSlots, bodyBytes, settings.StagingChunkSize
	if isEncrypted {
		length, stagingChunkSize = datakey.GetStoredLength(length), datakey.GetStoredLength(stagingChunkSize)
	}
	if bodyBytes > settings.ChunkSize {
		return rowLayout{shard.GetRowShape(length, dataSlots), length, volumemeta.GeneralVolume, bodyBytes}
	}
	shape := shard.GetStagedRowShape(length, dataSlots, min(stagingChunkSize, maxChunkSize))
	return rowLayout{shape, length, volumemeta.StagingVolume, bodyBytes}
}

// Row is the buffered data of one row.
type Row struct {
	rowLayout
	// chunks holds the used slots. The last one is padded with zeros.
	chunks []shard.Buffer
	grant  budget.Grant
	// released, if not nil, is closed by ReleaseRow.
	released chan struct{}
}

// allocateRow returns a row that owns grant.
func allocateRow(layout rowLayout, grant budget.Grant) *Row {
	return &Row{rowLayout: layout, chunks: shard.AllocateBuffers(layout.UsedSlots, layout.ChunkBlocks), grant: grant}
}

// ReleaseRow accepts a nil row.
func (buffered *Row) ReleaseRow() {
	if buffered != nil {
		shard.ReleaseBuffers(buffered.chunks...)
		buffered.grant.ReleaseBytes()
		if buffered.released != nil {
			close(buffered.released)
		}
	}
}

// readChunks fills the row from reader, and passes the bytes of each chunk to consume as soon as it has them.
func (buffered *Row) readChunks(reader io.Reader, consume func([]byte)) error {
	remainingBytes := buffered.length
	for _, chunk := range buffered.chunks {
		payload := chunk.GetPayload()
		data := payload[:min(int64(len(payload)), remainingBytes)]
		if err := readExactly(reader, data); err != nil {
			return err
		}
		clear(payload[len(data):])
		consume(data)
		remainingBytes -= int64(len(data))
	}
	return nil
}

// readExactly replaces io.ReadFull, which would drop an error that comes with the last bytes.
func readExactly(reader io.Reader, data []byte) error {
	for len(data) > 0 {
		byteCount, err := reader.Read(data)
		data = data[byteCount:]
		switch {
		case isCleanEOF(err) && len(data) > 0:
			return errShortBody
		case err != nil && !isCleanEOF(err):
			return err
		}
	}
	return nil
}

// RequireEOF reads past the declared length, which is where a body reports a bad signature or checksum.
func RequireEOF(reader io.Reader) error {
	excessBytes, err := io.CopyN(io.Discard, reader, 1)
	if excessBytes > 0 {
		return ErrIncompleteBody.Errorf("the body is longer than its declared length")
	}
	if isCleanEOF(err) {
		return nil
	}
	return err
}

// isCleanEOF rejects an error that wraps io.EOF, such as that of a connection closed before the body's trailer.
func isCleanEOF(err error) bool {
	return err == io.EOF //nolint:errorlint // io.Reader reports the end only with io.EOF itself.
}

// GetBodyBytes returns the number of the body's bytes in the row.
func (buffered *Row) GetBodyBytes() int64 { return buffered.bodyBytes }
