// Package clock provides waits and periodic calls that end with a context.
package clock

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and returns the context's error.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
