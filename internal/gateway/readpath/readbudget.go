package readpath

import (
	"context"
	"errors"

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

// windowPurpose says when a download needs a window.
type windowPurpose uint8

const (
	firstWindow windowPurpose = iota
	// nextWindow follows a window that has been sent.
	nextWindow
	// prefetchedWindow follows a window that is still being sent. Nothing revokes it meanwhile, so it must be a full one.
	prefetchedWindow
)

var errNoFullWindow = errors.New("no memory is free for a full window")

// acquireWindow grants the next window of a read that has remainingBytes left. A revocable window has at
// most maxRevocableBytes. A read that needs several windows starts with a small one, for an early first byte.
func (memory *readBudget) acquireWindow(
	ctx context.Context, remainingBytes, maxRevocableBytes int64, purpose windowPurpose,
) (budget.Grant, error) {
	if purpose != firstWindow || remainingBytes <= maxWindowBytes {
		if grant, isGranted := memory.full.TryAcquireBytes(min(remainingBytes, maxWindowBytes)); isGranted {
			return grant, nil
		}
	}
	if purpose == prefetchedWindow {
		return budget.Grant{}, errNoFullWindow
	}
	if remainingBytes <= smallWindowBytes {
		return memory.single.AcquireBytes(ctx, min(remainingBytes, maxRevocableBytes))
	}
	return memory.small.AcquireBytes(ctx, maxRevocableBytes)
}
