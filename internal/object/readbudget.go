package object

import (
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	maxWindowBytes = 16 << 20
	// smallWindowBytes is the window of a gateway that is short of memory.
	smallWindowBytes = 1 << 20
)

// readBudget bounds the buffers of downloads. Full windows may take only half of it, so a few slow clients
// cannot block all large reads. Reads whose remainder fits one small window have a share of their own.
type readBudget struct{ full, small, single *semaphore.Weighted }

func newReadBudget() *readBudget {
	return &readBudget{
		full:   semaphore.NewWeighted(readMemoryBytes / 2),
		small:  semaphore.NewWeighted(readMemoryBytes * 3 / 8),
		single: semaphore.NewWeighted(readMemoryBytes / 8),
	}
}

// grant is a share of the budget.
type grant struct {
	memory    *semaphore.Weighted
	byteCount int64
}

func (granted grant) releaseBytes() { granted.memory.Release(granted.byteCount) }

// acquireWindow grants the next window of a read that has remainingBytes left.
func (budget *readBudget) acquireWindow(ctx context.Context, remainingBytes int64) (grant, error) {
	granted := grant{budget.single, remainingBytes}
	if remainingBytes > smallWindowBytes {
		if full := (grant{budget.full, min(remainingBytes, maxWindowBytes)}); full.memory.TryAcquire(full.byteCount) {
			return full, nil
		}
		granted = grant{budget.small, smallWindowBytes}
	}
	return granted, granted.memory.Acquire(ctx, granted.byteCount)
}
