package xmldoc

import (
	"context"
	"sync"

	"restripe/internal/base/budget"
)

const (
	transferMemoryBytes = 32 << 20
	decodedMemoryBytes  = 64 << 20
	// maxUnchargedBytes is about the memory of a request's headers and connection. Smaller requests never wait.
	maxUnchargedBytes = 128 << 10

	// A request document is charged for its copy, the decoder's buffer, its strings, the messages to the tablets
	// and the result.
	chargePerDocumentByte = 6
	chargePerDocumentTag  = 256
)

// Memory bounds the memory of XML requests and responses. A request acquires from the fields in their
// order and from decoded only once, so no wait is circular. It holds nothing of decoded while it waits for its client.
type Memory struct {
	received *budget.BufferPool
	decoded  *budget.Pool
	sent     *budget.BufferPool
	// waitPermits holds a *budget.Pool of one permit per access key, which a request holds while it waits for decoded.
	// Keys are thereby served in rotation, and the backlog of one does not delay the others.
	waitPermits sync.Map
}

// NewMemory returns the budgets for one class of requests.
func NewMemory() *Memory {
	return &Memory{
		received: budget.NewBufferPool(transferMemoryBytes), decoded: budget.NewPool(decodedMemoryBytes),
		sent: budget.NewBufferPool(transferMemoryBytes),
	}
}

// Account is one request's share of a Memory. It is not safe for concurrent use.
type Account struct {
	memory *Memory
	// decodedGrant is the share of memory.decoded, or the zero value.
	decodedGrant budget.Grant
	// responseBuffer is nil, or empty.
	responseBuffer *budget.Buffer
}

// OpenAccount returns an account that holds nothing. The caller must call its ReleaseDecodedMemory.
func (memory *Memory) OpenAccount() *Account { return &Account{memory: memory} }

// NewRequestBuffer returns an empty buffer, which the caller must release.
func (account *Account) NewRequestBuffer(ctx context.Context) *budget.Buffer {
	return account.memory.received.NewBuffer(ctx)
}

// EstimateDecodedSize returns the memory that an operation needs for the request document in received.
func EstimateDecodedSize(received *budget.Buffer) int {
	tagCount := 0
	for _, chunk := range received.GetChunks() {
		tagCount += countTags(chunk)
	}
	return chargePerDocumentByte*received.GetSize() + chargePerDocumentTag*tagCount
}

// AcquireDecodedMemory waits for byteCount bytes, which the request holds until it has encoded its response.
func (account *Account) AcquireDecodedMemory(ctx context.Context, accessKey string, byteCount int) error {
	if byteCount <= maxUnchargedBytes {
		return nil
	}
	// The pool serves its newest buffer first. One created after this wait would rank behind those of earlier requests
	// that leave it later.
	account.responseBuffer = account.memory.sent.NewBuffer(ctx)
	permits, _ := account.memory.waitPermits.LoadOrStore(accessKey, budget.NewPool(1))
	permit, err := permits.(*budget.Pool).AcquireBytes(ctx, 1)
	if err != nil {
		return err
	}
	defer permit.ReleaseBytes()
	account.decodedGrant, err = account.memory.decoded.AcquireBytes(ctx, int64(byteCount))
	return err
}

// ReleaseDecodedMemory may be called repeatedly.
func (account *Account) ReleaseDecodedMemory() {
	if account.decodedGrant.Pool != nil {
		account.decodedGrant.ReleaseBytes()
		account.decodedGrant = budget.Grant{}
	}
}

// TakeResponseBuffer returns an empty buffer, which the caller must release.
func (account *Account) TakeResponseBuffer(ctx context.Context) *budget.Buffer {
	buffer := account.responseBuffer
	if buffer == nil {
		return account.memory.sent.NewBuffer(ctx)
	}
	account.responseBuffer = nil
	return buffer
}
