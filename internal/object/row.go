package object

import (
	"context"
	"io"

	"golang.org/x/sync/semaphore"

	"restripe/internal/metadata"
	"restripe/internal/shard"
)

// smallChunkSize is the chunk size of the rows of a gateway that is short of memory.
const smallChunkSize = 64 << 10

// rowBudget bounds the buffers of uploads. Full rows may take only half of it. The other half serves as
// many small rows, so a few slow clients cannot block all uploads.
type rowBudget struct{ full, small *semaphore.Weighted }

func newRowBudget() *rowBudget {
	return &rowBudget{full: semaphore.NewWeighted(writeMemoryBytes / 2), small: semaphore.NewWeighted(writeMemoryBytes / 2)}
}

// row is the buffered data of one row.
type row struct {
	shard.RowShape
	length int64
	// chunks holds the used slots. The last one is padded with zeros.
	chunks        []shard.Buffer
	releaseBudget func()
}

// allocateRow returns a row for the next bytes of a body, of which remainingBytes > 0 are left.
func (budget *rowBudget) allocateRow(ctx context.Context, settings metadata.Settings, remainingBytes int64) (*row, error) {
	newRow := func(chunkSize int64, memory *semaphore.Weighted) (*row, int64) {
		length := min(remainingBytes, chunkSize*int64(settings.Code.DataSlots))
		shape := shard.GetRowShape(length, settings.Code.DataSlots)
		// A narrow profile has up to as many parity chunks as data chunks, and typically half as many.
		byteCount := min(writeMemoryBytes/2, int64(shape.UsedSlots+2*settings.Code.ParitySlots)*shard.GetBufferSize(shape.ChunkBlocks))
		return &row{RowShape: shape, length: length, releaseBudget: func() { memory.Release(byteCount) }}, byteCount
	}
	allocated, byteCount := newRow(settings.ChunkSize, budget.full)
	if !budget.full.TryAcquire(byteCount) {
		allocated, byteCount = newRow(min(smallChunkSize, settings.ChunkSize), budget.small)
		if err := budget.small.Acquire(ctx, byteCount); err != nil {
			return nil, err
		}
	}
	allocated.chunks = shard.AllocateBuffers(allocated.UsedSlots, allocated.ChunkBlocks)
	return allocated, nil
}

// releaseRow accepts a nil row.
func (buffered *row) releaseRow() {
	if buffered != nil {
		shard.ReleaseBuffers(buffered.chunks...)
		buffered.releaseBudget()
	}
}

// readChunks fills the row from reader, and passes the bytes of each chunk to consume as soon as it has them.
func (buffered *row) readChunks(reader io.Reader, consume func([]byte)) error {
	remainingBytes := buffered.length
	for _, chunk := range buffered.chunks {
		payload := chunk.GetPayload()
		data := payload[:min(int64(len(payload)), remainingBytes)]
		// io.ReadFull would drop an error that comes with the last bytes.
		for filled := 0; filled < len(data); {
			byteCount, err := reader.Read(data[filled:])
			if filled += byteCount; isCleanEOF(err) && int64(filled) < remainingBytes {
				return ErrIncompleteBody.Errorf("the body ended before its declared length")
			} else if err != nil && !isCleanEOF(err) {
				return err
			}
		}
		clear(payload[len(data):])
		consume(data)
		remainingBytes -= int64(len(data))
	}
	return nil
}

// requireEOF reads past the declared length, which is where a body reports a bad signature or checksum.
func requireEOF(reader io.Reader) error {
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
