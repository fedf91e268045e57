package budget

import (
	"context"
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
	// A transfer stops counting once the CPU is not saturated, so the gate leaves no core idle. maxGateChecks also
	// keeps one that waits for a slow node from delaying the others.
	maxGateChecks = 50
	// sharedDuration is how long a process counts as shared after the requests of two tenants have alternated.
	sharedDuration = 10 * time.Second
)

// TransferGate bounds the bytes in flight to and from storage nodes, while several tenants share a saturated CPU. A
// RequestQueue delays only the start of a request, and hundreds of long transfers would fill the Go scheduler's queue,
// through which every other request passes several times. See journal/isolation.md.
type TransferGate struct {
	inFlight    *Pool
	isSaturated func() bool

	mutex       sync.Mutex
	lastTenant  string
	sharedUntil time.Time
}

// NewTransferGate returns a gate for the cores of this process.
func NewTransferGate() *TransferGate {
	coreCount := runtime.GOMAXPROCS(0)
	return &TransferGate{
		inFlight:    NewPool(int64(coreCount) * gatedBytesPerCore),
		isSaturated: func() bool { return isCPUSaturated(coreCount) },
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

// RunTransfer runs transfer, which moves byteCount bytes and never waits for a client. If ctx ends first, it returns
// the cause.
func (gate *TransferGate) RunTransfer(ctx context.Context, byteCount int64, transfer func() error) error {
	if byteCount <= maxUngatedBytes || !gate.isShared() || !gate.isSaturated() {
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
