package shardservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBuildRateFollowsOnlyADiskThatMayBeTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := &buildRateMeter{}
		// Each transfer of 1 MB takes busyTime, and one starts every period.
		runTransfers := func(busyTime, period time.Duration) float64 {
			for range 2 * time.Minute / period {
				meter.startTransfer()
				time.Sleep(busyTime)
				meter.finishTransfer(1e6)
				time.Sleep(period - busyTime)
			}
			time.Sleep(time.Hour)
			return meter.getRate()
		}
		require.Zero(t, runTransfers(100*time.Millisecond, time.Second))
		require.InEpsilon(t, 20e6, runTransfers(50*time.Millisecond, 60*time.Millisecond), 0.05)
		require.InEpsilon(t, 20e6, runTransfers(200*time.Millisecond, time.Second), 0.05, "under a low cap")
		require.Greater(t, runTransfers(time.Millisecond, 40*time.Millisecond), 50e6, "after the disk has recovered")
	})
}
