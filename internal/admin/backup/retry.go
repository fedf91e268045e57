package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/control/coordinator/membership"
)

const (
	outageTimeout = membership.RestoreOutageTimeout
	retryInterval = 500 * time.Millisecond
)

// retryWhileUnavailable repeats call, which must be idempotent, until outageTimeout after its first
// errkind.Unavailable.
func retryWhileUnavailable(ctx context.Context, call func() error) error {
	err := call()
	if !errors.Is(err, errkind.Unavailable) || ctx.Err() != nil {
		return err
	}
	slog.Warn("the restore is waiting for a node", "timeout", outageTimeout, "error", err)
	for deadline := time.Now().Add(outageTimeout); errors.Is(err, errkind.Unavailable) &&
		clock.Sleep(ctx, retryInterval) == nil; err = call() {
		if time.Now().After(deadline) {
			return fmt.Errorf("after retries for %s: %w", outageTimeout, err)
		}
	}
	return err
}

// retryNodeCall is retryWhileUnavailable with inspectionTimeout for each attempt.
func retryNodeCall[Reply any](ctx context.Context, call func(context.Context) (Reply, error)) (reply Reply, err error) {
	err = retryWhileUnavailable(ctx, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
		defer cancel()
		reply, err = call(ctx)
		return err
	})
	return reply, err
}
