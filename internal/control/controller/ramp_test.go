package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRampDelaysOnlyTheBuildsThatReplaceNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ramp, startedAt := newBuildRamp(4), time.Now()
		for range maxVacancyCount + 1 + 10 {
			require.NoError(t, ramp.waitForTurn(t.Context()))
		}
		require.Equal(t, time.Second, time.Since(startedAt))
		for range 100 {
			ramp.addVacancy()
			require.NoError(t, ramp.waitForTurn(t.Context()))
		}
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}
