package coalesce

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBatcherCombinesRequestsAndOutlastsAllButTheLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batcher Batcher[int, []int]
		submitRequest := func(request int, timeout time.Duration) ([]int, error) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return batcher.SubmitRequest(ctx, request, func(ctx context.Context, requests []int) ([]int, error) {
				if requests[0] == 1 {
					<-ctx.Done()
				}
				time.Sleep(time.Minute)
				return requests, ctx.Err()
			})
		}
		for request, timeout := range []time.Duration{time.Second, 90 * time.Second} {
			go func() {
				_, err := submitRequest(request+1, timeout)
				assert.ErrorIs(t, err, context.DeadlineExceeded)
			}()
			synctest.Wait()
		}
		response, err := submitRequest(3, time.Hour)
		require.NoError(t, err)
		require.Equal(t, []int{2, 3}, response)
	})
}
