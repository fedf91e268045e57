package budget

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/clock"
)

const (
	// ChunkBytes is the unit in which a Buffer grows. Its first chunk is outside the pool.
	ChunkBytes = 32 << 10
	// OverdraftCount is the number of buffers that may grow beyond a pool's capacity.
	OverdraftCount = 4
	// MaxContendedTransferTime is how long a client may take in all to fill or drain a buffer whose memory others wait
	// for.
	MaxContendedTransferTime = 2 * time.Second
	revocationCheckInterval  = MaxContendedTransferTime / 8
	// starvationTime is the wait after which the oldest contender precedes newer ones.
	starvationTime = 5 * time.Second
)

// BufferPool bounds the memory of buffers that are filled or drained at a client's pace. A buffer is charged as it
// grows, so a client holds no more than it has sent. Partly filled buffers can exhaust the pool; a few may then
// overdraw it and never wait again, which rules out deadlock. The newest waiter is served first, so that a backlog
// of stalled clients delays a later one by one revocation and not by all of theirs. One overdraft at a time goes to the
// oldest waiter instead, once that has waited for starvationTime, so every wait ends. See journal/xml-memory.md.
type BufferPool struct {
	bufferCount atomic.Uint64

	mutex                              sync.Mutex
	freeChunkCount, freeOverdraftCount int
	// contenders holds, ordered by Buffer.number, the buffers that have ever waited and have no overdraft. A buffer
	// stays while it fills a granted chunk, because an overdraft that is freed meanwhile would otherwise go to an older
	// one.
	contenders []*Buffer
	// waiterCount is the number of contenders that wait now. It is 0 unless both free counts are 0.
	waiterCount int
	// starvedHolder is the buffer that has its overdraft because of its age, or nil.
	starvedHolder *Buffer
}

// NewBufferPool returns a pool of capacityBytes.
func NewBufferPool(capacityBytes int) *BufferPool {
	return &BufferPool{freeChunkCount: capacityBytes / ChunkBytes, freeOverdraftCount: OverdraftCount}
}

// Buffer is an io.Writer that belongs to one goroutine, which bounds its size and must release it.
type Buffer struct {
	pool   *BufferPool
	ctx    context.Context
	number uint64
	chunks [][]byte
	size   int

	// pool.mutex guards the remaining fields. granted is not nil while the buffer waits.
	chargedChunkCount int
	hasOverdraft      bool
	granted           chan struct{}
	firstWaitAt       time.Time
}

// NewBuffer returns an empty buffer whose writes wait for memory until ctx ends.
func (buffers *BufferPool) NewBuffer(ctx context.Context) *Buffer {
	return &Buffer{pool: buffers, ctx: ctx, number: buffers.bufferCount.Add(1)}
}

func (buffer *Buffer) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) {
		if buffer.size%ChunkBytes == 0 {
			if err := buffer.chargeChunk(); err != nil {
				return writtenSize, err
			}
			buffer.chunks = append(buffer.chunks, pool.Get(ChunkBytes)[:0])
		}
		last := &buffer.chunks[len(buffer.chunks)-1]
		count := min(len(data)-writtenSize, ChunkBytes-len(*last))
		*last = append(*last, data[writtenSize:][:count]...)
		writtenSize, buffer.size = writtenSize+count, buffer.size+count
	}
	return writtenSize, nil
}

// GetSize returns the number of bytes written.
func (buffer *Buffer) GetSize() int { return buffer.size }

// GetChunks returns the contents, which are valid until ReleaseChunks.
func (buffer *Buffer) GetChunks() [][]byte { return buffer.chunks }

func (buffer *Buffer) chargeChunk() error {
	if buffer.size == 0 {
		return nil
	}
	granted := buffer.chargeOrEnqueue()
	if granted == nil {
		return nil
	}
	select {
	case <-granted:
		return nil
	case <-buffer.ctx.Done():
		// ReleaseChunks removes the buffer from the contenders, or returns a grant that has arrived meanwhile.
		return context.Cause(buffer.ctx)
	}
}

// chargeOrEnqueue returns nil if the buffer may grow at once.
func (buffer *Buffer) chargeOrEnqueue() <-chan struct{} {
	buffers := buffer.pool
	buffers.mutex.Lock()
	defer buffers.mutex.Unlock()
	if buffer.hasOverdraft || buffer.takeChunkLocked() || buffer.takeOverdraftLocked() {
		return nil
	}
	if index, isFound := buffer.findContenderIndexLocked(); !isFound {
		buffers.contenders = slices.Insert(buffers.contenders, index, buffer)
		buffer.firstWaitAt = time.Now()
	}
	buffers.waiterCount++
	buffer.granted = make(chan struct{})
	return buffer.granted
}

func (buffer *Buffer) findContenderIndexLocked() (index int, isFound bool) {
	return slices.BinarySearchFunc(buffer.pool.contenders, buffer, func(left, right *Buffer) int {
		return cmp.Compare(left.number, right.number)
	})
}

// endWaitLocked does nothing if the buffer does not wait.
func (buffer *Buffer) endWaitLocked() {
	if buffer.granted != nil {
		close(buffer.granted)
		buffer.granted = nil
		buffer.pool.waiterCount--
	}
}

func (buffer *Buffer) takeChunkLocked() bool {
	if buffer.pool.freeChunkCount == 0 {
		return false
	}
	buffer.pool.freeChunkCount--
	buffer.chargedChunkCount++
	return true
}

func (buffer *Buffer) takeOverdraftLocked() bool {
	if buffer.pool.freeOverdraftCount == 0 {
		return false
	}
	buffer.pool.freeOverdraftCount--
	buffer.hasOverdraft = true
	return true
}

// ReleaseChunks returns the buffer's memory. It must be the last call.
func (buffer *Buffer) ReleaseChunks() {
	for _, chunk := range buffer.chunks {
		pool.Put(chunk)
	}
	buffers := buffer.pool
	buffers.mutex.Lock()
	defer buffers.mutex.Unlock()
	buffer.endWaitLocked()
	if index, isFound := buffer.findContenderIndexLocked(); isFound {
		buffers.contenders = slices.Delete(buffers.contenders, index, index+1)
	}
	buffers.freeChunkCount += buffer.chargedChunkCount
	if buffer.hasOverdraft {
		buffers.freeOverdraftCount++
	}
	if buffers.starvedHolder == buffer {
		buffers.starvedHolder = nil
	}
	buffers.serveStarvedLocked()
	for index := len(buffers.contenders) - 1; index >= 0 &&
		buffers.freeChunkCount+buffers.freeOverdraftCount > 0; index-- {
		contender := buffers.contenders[index]
		if contender.takeOverdraftLocked() {
			buffers.contenders = slices.Delete(buffers.contenders, index, index+1)
			contender.endWaitLocked()
		} else if contender.granted != nil && contender.takeChunkLocked() {
			contender.endWaitLocked()
		}
	}
}

func (buffers *BufferPool) serveStarvedLocked() {
	if buffers.starvedHolder != nil || len(buffers.contenders) == 0 {
		return
	}
	oldest := buffers.contenders[0]
	if time.Since(oldest.firstWaitAt) >= starvationTime && oldest.takeOverdraftLocked() {
		buffers.starvedHolder, buffers.contenders = oldest, slices.Delete(buffers.contenders, 0, 1)
		oldest.endWaitLocked()
	}
}

// RunTransfer runs transfer, which fills or drains the buffer. Once that has held memory of the pool for
// MaxContendedTransferTime, not counting its own waits, it is revoked as soon as another buffer waits:
// interrupt is then called from another goroutine, repeatedly until transfer has returned.
func (buffer *Buffer) RunTransfer(transfer, interrupt func()) (isRevoked bool) {
	var heldTime time.Duration
	stop := clock.StartRepeating(context.WithoutCancel(buffer.ctx), revocationCheckInterval, func(
		context.Context,
	) bool {
		buffer.pool.mutex.Lock()
		isHolding := buffer.granted == nil && (buffer.chargedChunkCount > 0 || buffer.hasOverdraft)
		hasWaiters := buffer.pool.waiterCount > 0
		buffer.pool.mutex.Unlock()
		if isHolding {
			heldTime += revocationCheckInterval
		}
		isRevoked = isRevoked || isHolding && hasWaiters && heldTime >= MaxContendedTransferTime
		if isRevoked {
			interrupt()
		}
		return true
	})
	transfer()
	stop()
	return isRevoked
}
