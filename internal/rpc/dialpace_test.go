package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialsFollowThePaceWhileTheyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialCount = 12
		paced, results := newLimiter(), make(chan error, dialCount)
		paced.updateRates(func() { paced.capRate, paced.paceRate = 1e6, 1e4 })
		for range dialCount {
			go func() { results <- paced.waitForDial(t.Context(), func() bool { return false }) }()
		}
		time.Sleep(3 * time.Second)
		require.LessOrEqual(t, len(results), 2)
		paced.updateRates(func() { paced.paceRate = 0 })
		time.Sleep(3 * time.Second)
		require.Len(t, results, dialCount)
	})
}
