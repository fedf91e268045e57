package object

import (
	"context"

	"restripe/internal/base/budget"
)

const (
	maxWindowBytes = 16 << 20
	// smallWindowBytes is the window of a gateway that is short of memory.
	smallWindowBytes = 1 << 20
)

// readBudget bounds the buffers of downloads. Full windows may take four fifths of it, and no request waits
// for one. The other windows are revoked from slow clients. Reads whose remainder fits one small window have a
// share of their own.
type readBudget struct{ full, small, single *budget.Pool }

func newReadBudget(totalBytes int64) *readBudget {
	return &readBudget{
		full:   budget.NewPool(totalBytes * 4 / 5),
		small:  budget.NewPool(totalBytes * 3 / 20),
		single: budget.NewPool(totalBytes / 20),
	}
}

// acquireWindow grants the next window of a read that has remainingBytes left. A revocable window has at
// most maxRevocableBytes. A read that needs several windows starts with a small one, for an early first byte.
func (memory *readBudget) acquireWindow(ctx context.Context, remainingBytes, maxRevocableBytes int64, isFirst bool) (budget.Grant, error) {
	if !isFirst || remainingBytes <= maxWindowBytes {
		if grant, isGranted := memory.full.TryAcquireBytes(min(remainingBytes, maxWindowBytes)); isGranted {
			return grant, nil
		}
	}
	if remainingBytes <= smallWindowBytes {
		return memory.single.AcquireBytes(ctx, min(remainingBytes, maxRevocableBytes))
	}
	return memory.small.AcquireBytes(ctx, maxRevocableBytes)
}
