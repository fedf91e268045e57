package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
)

func TestFanOutIntervalFollowsTheAudits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newFanOutPacer()
		measureWait := func() time.Duration {
			startedAt := time.Now()
			require.NoError(t, pacer.waitForTurn(t.Context(), 1))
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

func TestTabletWithTheLongestBacklogHasShorterFanOutIntervals(t *testing.T) {
	clusterMap := newRackMap(12, 20, 20, 20, 20, 20)
	for id, node := range clusterMap.Nodes {
		if id <= 10 {
			node.Roles = []config.Role{config.RoleMetadata}
		} else {
			node.Roles = []config.Role{config.RoleStorage}
		}
		clusterMap.Nodes[id] = node
	}
	for _, test := range []struct {
		tabletCount      int
		backlogFraction  float64
		expectedInterval time.Duration
	}{
		{40, 0, maxFanOutInterval},
		{40, 1.0 / 40, maxFanOutInterval},
		{40, 0.3, maxFanOutInterval / 3},
		{40, 1, maxFanOutInterval / maxFanOutSpeedup},
		// The other servers lead nothing, so their steps are not part of the cluster's rate.
		{1, 1, maxFanOutInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			clusterMap.Settings.TabletCount = test.tabletCount
			pacer, speedup := newFanOutPacer(), getFanOutSpeedup(clusterMap, test.backlogFraction)
			require.NoError(t, pacer.waitForTurn(t.Context(), speedup))
			pacer.recordAudit(time.Minute)
			startedAt := time.Now()
			require.NoError(t, pacer.waitForTurn(t.Context(), speedup))
			require.Equal(t, test.expectedInterval, time.Since(startedAt), "%+v", test)
		})
	}
}
