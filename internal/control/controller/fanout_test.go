package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFanOutIntervalFollowsTheAudits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newFanOutPacer()
		measureWait := func() time.Duration {
			startedAt := time.Now()
			require.NoError(t, pacer.waitForTurn(t.Context()))
			return time.Since(startedAt)
		}
		for range 2 {
			require.Zero(t, measureWait())
			require.Equal(t, initialFanOutInterval, measureWait())
			pacer.recordAudit(time.Minute)
			require.Equal(t, maxFanOutInterval, measureWait())
			pacer.recordAudit(2 * time.Millisecond)
			require.Equal(t, 10*time.Millisecond, measureWait())
			time.Sleep(time.Minute)
		}
	})
}
