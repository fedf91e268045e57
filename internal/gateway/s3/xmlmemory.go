package s3

import (
	"sync"

	"restripe/internal/base/budget"
)

const (
	transferMemoryBytes = 32 << 20
	decodedMemoryBytes  = 64 << 20
	// maxUnchargedBytes is about the memory of a request's headers and connection. Smaller requests never wait.
	maxUnchargedBytes = 128 << 10

	// A request document is charged for its copy, the decoder's buffer, its strings, the messages to the tablets
	// and the result. An entry of a listing is charged for a key of maxKeySize, fetched twice.
	chargePerDocumentByte = 6
	chargePerDocumentTag  = 256
	chargePerListedEntry  = 2 * maxKeySize
)

// documentMemory bounds the memory of XML requests and responses. A request acquires from the fields in their
// order and from decoded only once, so no wait is circular. It holds nothing of decoded while it waits for its client.
type documentMemory struct {
	received *budget.BufferPool
	decoded  *budget.Pool
	sent     *budget.BufferPool
	// waitPermits holds a *budget.Pool of one permit per access key, which a request holds while it waits for decoded.
	// Keys are thereby served in rotation, and the backlog of one does not delay the others.
	waitPermits sync.Map
}

func newDocumentMemory() *documentMemory {
	return &documentMemory{
		received: budget.NewBufferPool(transferMemoryBytes), decoded: budget.NewPool(decodedMemoryBytes), sent: budget.NewBufferPool(transferMemoryBytes),
	}
}

// acquireDecodedMemory waits for byteCount bytes, which the call holds until it has encoded its response.
func (call *call) acquireDecodedMemory(byteCount int) error {
	if byteCount <= maxUnchargedBytes {
		return nil
	}
	// The pool serves its newest buffer first. One created after this wait would rank behind those of earlier requests that leave it later.
	call.responseBuffer = call.memory.sent.NewBuffer(call.ctx)
	permits, _ := call.memory.waitPermits.LoadOrStore(call.caller.AccessKey, budget.NewPool(1))
	permit, err := permits.(*budget.Pool).AcquireBytes(call.ctx, 1)
	if err != nil {
		return err
	}
	defer permit.ReleaseBytes()
	call.decodedGrant, err = call.memory.decoded.AcquireBytes(call.ctx, int64(byteCount))
	return err
}

// releaseDecodedMemory may be called repeatedly.
func (call *call) releaseDecodedMemory() {
	if call.decodedGrant.Pool != nil {
		call.decodedGrant.ReleaseBytes()
		call.decodedGrant = budget.Grant{}
	}
}

// takeResponseBuffer returns an empty buffer, which the caller must release.
func (call *call) takeResponseBuffer() *budget.Buffer {
	buffer := call.responseBuffer
	if buffer == nil {
		return call.memory.sent.NewBuffer(call.ctx)
	}
	call.responseBuffer = nil
	return buffer
}
