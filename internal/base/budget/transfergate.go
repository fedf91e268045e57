package budget

import (
	"context"
	"io"
	"runtime"
	"sync"
	"time"

	"restripe/internal/base/clock"
)

const (
	// gatedBytesPerCore take a core about 10 ms.
	gatedBytesPerCore = 8 << 20
	// maxUngatedBytes take about as long as the rest of a request.
	maxUngatedBytes = 128 << 10
	// sliceBytes of an upload take a core about 1 ms to receive and hash.
	sliceBytes = 256 << 10
	// A transfer stops counting once the CPU is not saturated, so the gate leaves no core idle. maxGateChecks also
	// keeps one that waits for a slow node from delaying the others.
	maxGateChecks = 50
	// sharedDuration is how long a process counts as shared after the requests of two tenants have alternated.
	sharedDuration = 10 * time.Second
)

// TransferGate keeps large transfers from delaying other requests, while several tenants share a saturated CPU. A
// RequestQueue delays only the start of a request, and long transfers would fill the Go scheduler's queue, through
// which every other request passes several times. Uploads run in slices, each after WaitForTurn. The work of a read
// runs in the goroutines of the connections, so RunTransfer bounds its bytes in flight. See journal/isolation.md.
type TransferGate struct {
	inFlight    *Pool
	isSaturated func() bool
	// waitForIdleCore is that of an idleQueue.
	waitForIdleCore func(context.Context) error

	mutex       sync.Mutex
	lastTenant  string
	sharedUntil time.Time
}

// NewTransferGate returns a gate for the cores of this process.
func NewTransferGate() *TransferGate {
	coreCount := runtime.GOMAXPROCS(0)
	return &TransferGate{
		inFlight:        NewPool(int64(coreCount) * gatedBytesPerCore),
		isSaturated:     func() bool { return isCPUSaturated(coreCount) },
		waitForIdleCore: func(ctx context.Context) error { return getIdleQueue().waitForIdleCore(ctx) },
	}
}

// NoteRequest records that the tenant of ctx is active.
func (gate *TransferGate) NoteRequest(ctx context.Context) {
	name := getTenant(ctx)
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if name != gate.lastTenant && gate.lastTenant != "" {
		gate.sharedUntil = time.Now().Add(sharedDuration)
	}
	gate.lastTenant = name
}

func (gate *TransferGate) isShared() bool {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	return time.Now().Before(gate.sharedUntil)
}

func (gate *TransferGate) mustDelayTransfer(byteCount int64) bool {
	return byteCount > maxUngatedBytes && gate.isShared() && gate.isSaturated()
}

// RunTransfer runs transfer, which moves byteCount bytes and never waits for a client. If ctx ends first, it returns
// the cause.
func (gate *TransferGate) RunTransfer(ctx context.Context, byteCount int64, transfer func() error) error {
	if !gate.mustDelayTransfer(byteCount) {
		return transfer()
	}
	grant, err := gate.inFlight.AcquireBytes(ctx, byteCount)
	if err != nil {
		return err
	}
	release := sync.OnceFunc(grant.ReleaseBytes)
	defer release()
	checkCount := 0
	defer clock.StartRepeating(ctx, saturationPollInterval, func(context.Context) (more bool) {
		checkCount++
		if checkCount < maxGateChecks && gate.isSaturated() {
			return true
		}
		release()
		return false
	})()
	return transfer()
}

// WaitForTurn precedes work on byteCount bytes. While several tenants share a saturated CPU, it lets all other
// runnable goroutines go first.
func (gate *TransferGate) WaitForTurn(ctx context.Context, byteCount int64) error {
	if !gate.mustDelayTransfer(byteCount) {
		return nil
	}
	return gate.waitForIdleCore(ctx)
}

// NewPacedReader returns a reader that calls WaitForTurn whenever it has returned sliceBytes of source.
func (gate *TransferGate) NewPacedReader(ctx context.Context, source io.Reader) io.Reader {
	return &pacedReader{gate: gate, ctx: ctx, source: source, remainingBytes: sliceBytes}
}

type pacedReader struct {
	gate   *TransferGate
	ctx    context.Context
	source io.Reader
	// remainingBytes is the rest of the current slice.
	remainingBytes int
}

func (reader *pacedReader) Read(buffer []byte) (int, error) {
	if reader.remainingBytes <= 0 {
		if err := reader.gate.WaitForTurn(reader.ctx, sliceBytes); err != nil {
			return 0, err
		}
		reader.remainingBytes = sliceBytes
	}
	byteCount, err := reader.source.Read(buffer)
	reader.remainingBytes -= byteCount
	return byteCount, err
}
