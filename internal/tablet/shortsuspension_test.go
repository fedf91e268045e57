package tablet

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
)

// A caller is ahead of a leader that was suspended, and far behind one that took its first time from a wrong clock.
func TestCallerThatContradictsTheLeadersTimeCausesARound(t *testing.T) {
	t.Parallel()
	var readingCount atomic.Int64
	host, _ := startMemberWithWitnesses(t, func(int32) (time.Time, error) {
		readingCount.Add(1)
		return time.Now(), nil
	})
	now, err := host.clock.WaitForTime(t.Context())
	require.NoError(t, err)
	for offset, isConfirmed := range map[time.Duration]bool{
		0: true, clock.MaxLag: true, -clock.MaxSkew: true, 200 * time.Millisecond: false, 4 * time.Second: false, -time.Hour: false,
	} {
		ctx := context.WithValue(t.Context(), callerClockKey{}, newRemoteClock(now.Add(offset)))
		require.Equal(t, isConfirmed, host.sampler.isConfirmedByCaller(ctx, now.Truncate(time.Microsecond)), "caller offset %v", offset)
	}

	readingCount.Store(0)
	ctx := context.WithValue(t.Context(), callerClockKey{}, newRemoteClock(now.Add(-time.Hour)))
	committed, err := readTime(ctx, host.GetLeader(1), RequestID{}, struct{}{})
	require.NoError(t, err)
	require.Positive(t, readingCount.Load())
	require.WithinDuration(t, time.Now(), committed, time.Minute)
}
