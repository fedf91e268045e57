package bucketcache

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestSharedCallOutlivesItsFirstCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 10
		var calls sharedCalls
		var runCount atomic.Int32
		outcome, results := make(chan error), make(chan error)
		callOperation := func(ctx context.Context) {
			results <- calls.runShared(ctx, "key", func(ctx context.Context) error {
				runCount.Add(1)
				select {
				case <-ctx.Done():
					return ctx.Err()
				case err := <-outcome:
					return err
				}
			})
		}
		firstCtx, cancelFirst := context.WithCancel(t.Context())
		go callOperation(firstCtx)
		synctest.Wait()
		for range waiterCount {
			go callOperation(t.Context())
		}
		synctest.Wait()
		require.EqualValues(t, 1, runCount.Load())

		cancelFirst()
		require.ErrorIs(t, <-results, context.Canceled)
		synctest.Wait()
		require.EqualValues(t, 2, runCount.Load())
		outcome <- io.EOF
		for range waiterCount {
			require.ErrorIs(t, <-results, io.EOF)
		}
	})
}
