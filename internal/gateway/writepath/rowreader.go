package writepath

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/datakey"
	"restripe/internal/metadata"
	"restripe/internal/shard"
)

const (
	// smallChunkSize is the chunk size of the rows of a gateway that is short of memory.
	smallChunkSize = 64 << 10
	// rowRevocationDelay is how long an upload may take to fill a small row that another request needs.
	rowRevocationDelay = time.Second
	// stagingBytes is the buffer, outside the budget, in which an upload waits for its client.
	stagingBytes = 64 << 10
)

// RowBudget bounds the buffers of uploads. Full rows may take two thirds of it, and no request waits for one.
// The rest serves as small rows, which are truncated and stored if their client is slow.
type RowBudget struct{ full, small *budget.Pool }

// NewRowBudget returns a budget of totalBytes.
func NewRowBudget(totalBytes int64) *RowBudget {
	return &RowBudget{full: budget.NewPool(totalBytes * 2 / 3), small: budget.NewPool(totalBytes / 3)}
}

// rowReader divides a body into rows.
type rowReader struct {
	memory   *RowBudget
	settings metadata.Settings
	digest   *Digester
	// sealer is nil unless the body is encrypted.
	sealer *rowSealer
	// source is the body, behind staging from the first small row on.
	source      io.Reader
	staging     *bufio.Reader
	unreadBytes int64
	// releasedRows has a channel for each emitted full row that may still hold memory, the oldest first.
	releasedRows []chan struct{}
	// emitRow takes the ownership of the next row. Its calls do not overlap.
	emitRow func(*Row)
}

// Body is a body that is to be divided into rows.
type Body struct {
	Reader io.Reader
	Size   int64
	// Digest receives the plaintext.
	Digest *Digester
	// Cipher is nil unless the body is encrypted.
	Cipher *datakey.BodyCipher
}

// ReadRows passes the rows of source to emitRow, which takes their ownership. Its calls do not overlap, and it must
// hold at most MaxStoringRows rows when it returns. The result yields what follows source.Size bytes.
func (memory *RowBudget) ReadRows(
	ctx context.Context, settings metadata.Settings, source Body, emitRow func(*Row),
) (remainder io.Reader, err error) {
	reader := &rowReader{
		memory: memory, settings: settings, digest: source.Digest, source: source.Reader, unreadBytes: source.Size,
		emitRow: emitRow,
	}
	if source.Cipher != nil {
		reader.sealer = &rowSealer{cipher: source.Cipher, digest: source.Digest}
	}
	for err = ctx.Err(); err == nil && reader.unreadBytes > 0; {
		err = cmp.Or(reader.readRow(ctx), ctx.Err())
	}
	return reader.source, err
}

// planRow returns the layout of the next row, and the memory that storing it takes.
func (reader *rowReader) planRow(maxChunkSize int64) (layout rowLayout, memoryBytes int64) {
	code := reader.settings.Code
	capacity := maxChunkSize * int64(code.DataSlots)
	if reader.sealer != nil {
		capacity = datakey.GetPlaintextLength(capacity)
		memoryBytes = min(reader.unreadBytes, capacity, maxHashingBatches*batchBytes)
	}
	layout = reader.planBodyLayout(min(reader.unreadBytes, capacity), maxChunkSize)
	// A narrow profile has up to as many parity chunks as data chunks, and typically half as many. Few slots need one
	// stripe.
	stripeCount := 1
	if 2*layout.UsedSlots > code.DataSlots {
		stripeCount = 2
	}
	memoryBytes += int64(layout.UsedSlots+stripeCount*code.ParitySlots) * shard.GetBufferSize(layout.ChunkBlocks)
	return layout, memoryBytes
}

// planBodyLayout returns the layout of a row with bodyBytes of the body.
func (reader *rowReader) planBodyLayout(bodyBytes, maxChunkSize int64) rowLayout {
	return planLayout(reader.settings, bodyBytes, maxChunkSize, reader.sealer != nil)
}

func (reader *rowReader) fillRow(buffered *Row, source io.Reader) error {
	if reader.sealer != nil {
		return reader.sealer.fillRow(buffered, source)
	}
	return buffered.readChunks(source, reader.digest.addBytes)
}

func (reader *rowReader) getSmallChunkSize() int64 {
	return min(smallChunkSize, reader.settings.ChunkSize)
}

// readRow emits one row, unless it fails.
func (reader *rowReader) readRow(ctx context.Context) error {
	layout, memoryBytes := reader.planRow(reader.settings.ChunkSize)
	grant, isGranted := reader.acquireFullRow(memoryBytes)
	if !isGranted {
		return reader.readSmallRow(ctx)
	}
	reader.unreadBytes -= layout.bodyBytes
	filled := allocateRow(layout, grant)
	if err := reader.fillRow(filled, reader.source); err != nil {
		<-reader.digest.idle
		filled.ReleaseRow()
		return err
	}
	filled.released = make(chan struct{})
	reader.releasedRows = append(reader.releasedRows[max(0, len(reader.releasedRows)-MaxStoringRows):], filled.released)
	reader.emitRow(filled)
	return nil
}

// acquireFullRow leaves half of the pool to bodies that hold no row. If memory is that short it waits for the
// body's own rows, which no client can delay, because each small row costs as many calls and syncs as a full one.
func (reader *rowReader) acquireFullRow(memoryBytes int64) (grant budget.Grant, isGranted bool) {
	for ; len(reader.releasedRows) > 0 && !reader.memory.full.IsHalfFree(); reader.releasedRows = reader.releasedRows[1:] {
		<-reader.releasedRows[0]
	}
	return reader.memory.full.TryAcquireBytes(memoryBytes)
}

// readSmallRow waits for the client only in peekBytes, which touches no memory of the budget. Meanwhile a
// timer can therefore emit the bytes that have arrived as a shorter row.
func (reader *rowReader) readSmallRow(ctx context.Context) error {
	layout, memoryBytes := reader.planRow(reader.getSmallChunkSize())
	length := layout.bodyBytes
	data, err := reader.peekBytes(length)
	if err != nil {
		return err
	}
	grant, err := reader.memory.small.AcquireBytes(ctx, memoryBytes)
	if err != nil {
		return err
	}
	partial := &partialRow{reader: reader, grant: grant, buffer: shard.AllocateBuffer(shard.CountCoveringBlocks(length))}
	defer partial.discardBytes()
	partial.appendBytes(data)
	defer clock.StartRepeating(ctx, rowRevocationDelay, func(context.Context) bool {
		if !reader.memory.small.HasWaiters() {
			return true
		}
		partial.emitBytes()
		return false
	})()
	for isAppended := true; isAppended && partial.length < length; isAppended = partial.appendBytes(data) {
		if data, err = reader.peekBytes(length - partial.length); err != nil {
			return err
		}
	}
	partial.emitBytes()
	return nil
}

// peekBytes returns the next bytes, up to maxBytes, without consuming them. With the last bytes of the body it
// waits for the body's end, so that a client cannot hold a whole row by withholding its trailer.
func (reader *rowReader) peekBytes(maxBytes int64) ([]byte, error) {
	if reader.staging == nil {
		reader.staging = bufio.NewReaderSize(reader.source, stagingBytes+1)
		reader.source = reader.staging
	}
	byteCount := min(maxBytes, stagingBytes)
	peekCount := byteCount
	if byteCount == reader.unreadBytes {
		peekCount++
	}
	data, err := reader.staging.Peek(int(peekCount))
	switch {
	case err != nil && !isCleanEOF(err):
		return nil, err
	case int64(len(data)) < byteCount:
		return nil, errShortBody
	}
	return data[:byteCount], nil
}

// partialRow collects the bytes of a small row, whose shape depends on how many arrive.
type partialRow struct {
	reader *rowReader
	grant  budget.Grant
	mutex  sync.Mutex
	// buffer is nil once its bytes have been emitted or discarded.
	buffer shard.Buffer
	// length is written only by appendBytes.
	length int64
}

// appendBytes consumes the result of peekBytes, unless the row has been emitted.
func (partial *partialRow) appendBytes(data []byte) (isAppended bool) {
	partial.mutex.Lock()
	defer partial.mutex.Unlock()
	if partial.buffer == nil {
		return false
	}
	partial.length += int64(copy(partial.buffer[partial.length:], data))
	partial.reader.unreadBytes -= int64(len(data))
	_, _ = partial.reader.staging.Discard(len(data))
	return true
}

// emitBytes passes the grant on to a row, at most once.
func (partial *partialRow) emitBytes() {
	partial.mutex.Lock()
	defer partial.mutex.Unlock()
	if partial.buffer == nil {
		return
	}
	filled := allocateRow(partial.reader.planBodyLayout(partial.length, partial.reader.getSmallChunkSize()),
		partial.grant)
	// The buffer holds at least length bytes, so the read cannot fail.
	_ = partial.reader.fillRow(filled, bytes.NewReader(partial.buffer))
	shard.ReleaseBuffers(partial.buffer)
	partial.buffer = nil
	partial.reader.emitRow(filled)
}

// discardBytes frees a row that has not been emitted. It is called after the timer has stopped.
func (partial *partialRow) discardBytes() {
	if partial.buffer != nil {
		shard.ReleaseBuffers(partial.buffer)
		partial.grant.ReleaseBytes()
	}
}

// MaxStoringRows is the number of rows that a body stores while it reads the next. Storing a row takes
// longer than hashing it, and two hide that.
const MaxStoringRows = 2
