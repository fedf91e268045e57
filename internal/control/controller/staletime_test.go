package controller

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
)

func TestRequestedCollectionCorrectsASuspendedClockFirst(t *testing.T) {
	t.Parallel()
	root := &stubRoot{}
	c, _ := startConfirmedController(t, root)
	c.index = newVolumeIndex(bulkLimiter{t.Context(), c.limits.bulkSlots})
	c.mover = newMover(c)
	root.delta.Store(&cluster.Delta{Version: 1, Config: &cluster.Config{FormatVersion: cluster.FormatVersion, CollectionEpoch: 1, CollectionRequestedAt: time.Now()}})
	_, err := c.cluster.SyncMap(t.Context())
	require.NoError(t, err)
	shared := c.leader.GetClock()
	_, err = shared.WaitForTime(t.Context())
	require.NoError(t, err)
	stale := clock.ReadWallClock()
	stale.WallTime = stale.WallTime.Add(-time.Hour)
	require.True(t, shared.ApplyMedian([]clock.Reading{stale}, 1, true))

	var collection sync.WaitGroup
	defer collection.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	collection.Go(func() { c.collectGarbage(ctx) })
	require.Eventually(t, func() bool { return c.getCollectedEpoch() == 1 }, time.Minute, time.Millisecond)
	require.WithinDuration(t, time.Now(), shared.GetTime(), time.Minute, "the request was served with a cutoff that precedes it")
}
