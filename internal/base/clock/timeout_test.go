package clock

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunningTimeoutIsExactWithoutStarvation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, timeout := range []time.Duration{
			10 * time.Millisecond, 150 * time.Millisecond, 500 * time.Millisecond, 10 * time.Second,
		} {
			startedAt := time.Now()
			ctx, cancel := WithRunningTimeout(t.Context(), timeout)
			<-ctx.Done()
			cancel()
			require.Equal(t, timeout, time.Since(startedAt))
			require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
		}
	})
}

func TestStarvationIsDiscounted(t *testing.T) {
	for lateness, expected := range map[time.Duration]time.Duration{
		time.Millisecond: TickInterval, 30 * time.Millisecond: 40 * time.Millisecond,
		time.Hour: TickInterval / maxTimeoutStretch,
	} {
		require.Equal(t, expected, DiscountStarvation(TickInterval, lateness), lateness)
	}
}
