package bucketcache

import (
	"context"

	"golang.org/x/sync/singleflight"

	"restripe/internal/gateway/tabletcall"
)

// sharedCalls lets concurrent requests with the same key share one run of an idempotent operation.
type sharedCalls struct{ group singleflight.Group }

// runShared runs operation in the context of the first caller. If that context ends, the next caller takes over.
func (calls *sharedCalls) runShared(ctx context.Context, key string, operation func(context.Context) error) error {
	for ctx.Err() == nil {
		results := calls.group.DoChan(key, func() (isAbandoned any, err error) {
			err = operation(tabletcall.WithoutAttemptCheck(ctx))
			return err != nil && ctx.Err() != nil, err
		})
		select {
		case <-ctx.Done():
		case result := <-results:
			if !result.Val.(bool) {
				return result.Err
			}
		}
	}
	return ctx.Err()
}
