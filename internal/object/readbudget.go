package object

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// smallReadBytes is the largest read that has a budget of its own.
const smallReadBytes = 1 << 20

// readBudget bounds the buffers of downloads. Small reads do not queue behind large ones, whose clients may
// be slow to take their bytes.
type readBudget struct{ large, small *semaphore.Weighted }

func newReadBudget() *readBudget {
	return &readBudget{large: semaphore.NewWeighted(readMemoryBytes * 7 / 8), small: semaphore.NewWeighted(readMemoryBytes / 8)}
}

func (budget *readBudget) acquireBytes(ctx context.Context, byteCount int64) (release func(), err error) {
	memory := budget.large
	if byteCount <= smallReadBytes {
		memory = budget.small
	}
	return func() { memory.Release(byteCount) }, memory.Acquire(ctx, byteCount)
}
