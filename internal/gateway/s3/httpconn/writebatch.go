package httpconn

import (
	"io"
	"net"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"
)

const (
	// maxBatchedWriteBytes covers a TLS record. A larger write is not copied.
	maxBatchedWriteBytes = 17 << 10
	// maxBatchBytes is also the memory that a stalled client can hold outside the budgets.
	maxBatchBytes = 64 << 10
)

// writeBatch joins the writes to one connection. net/http makes one for the header and the start of a body, and TLS one
// for each record. Outside openBatch and closeBatch it holds nothing back.
type writeBatch struct {
	// mutex orders the writes of a handler with the answers to TLS key updates, which a read sends.
	mutex  sync.Mutex
	isOpen bool
	// pending is nil or pooled.
	pending []byte
}

func (batch *writeBatch) openBatch() {
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	batch.isOpen = true
}

// closeBatch sends the bytes that have been held back.
func (batch *writeBatch) closeBatch(destination io.Writer) error {
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	batch.isOpen = false
	if batch.pending == nil {
		return nil
	}
	defer batch.releasePendingLocked()
	_, err := destination.Write(batch.pending)
	return err
}

func (batch *writeBatch) writeBytes(destination io.Writer, data []byte) (int, error) {
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	if batch.isOpen && len(data) <= maxBatchedWriteBytes && len(batch.pending)+len(data) <= maxBatchBytes {
		if batch.pending == nil {
			batch.pending = pool.Get(maxBatchBytes)[:0]
		}
		batch.pending = append(batch.pending, data...)
		return len(data), nil
	}
	if batch.pending == nil {
		return destination.Write(data)
	}
	defer batch.releasePendingLocked()
	// A TCP connection takes both in one system call.
	totalBytes, err := (&net.Buffers{batch.pending, data}).WriteTo(destination)
	return max(0, int(totalBytes)-len(batch.pending)), err
}

func (batch *writeBatch) releasePendingLocked() {
	pool.Put(batch.pending)
	batch.pending = nil
}
