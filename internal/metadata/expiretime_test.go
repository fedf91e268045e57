package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func TestLifecycleStoresNoTimeOfASuspendedClock(t *testing.T) {
	f := newFixture(t)
	expireNow := lifecycle.Rule{ID: "current", Status: lifecycle.Enabled, Expiration: &lifecycle.Expiration{Date: new(time.Unix(0, 0).UTC())}}
	f.configureBucket(Configuration{Versioning: VersioningEnabled, Lifecycle: lifecycle.Rules{expireNow, removeAfterOneDay}})
	f.requireVersion("key", Object{})
	startedAt, shared, callCount := time.Now(), f.leader.GetClock(), 0
	getTime := func() time.Time {
		// The second call is that of the first page.
		if callCount++; callCount == 2 {
			stale := clock.ReadWallClock()
			stale.WallTime = stale.WallTime.AddDate(0, 0, -5)
			require.True(t, shared.ApplyMedian([]clock.Reading{stale}, 1, true))
		}
		return shared.GetTime()
	}
	require.NoError(t, ApplyLifecycle(t.Context(), f.leader, getTime))

	versions, err := runView(f, func(reader tablet.Reader, span table.Span) ([]table.Row[Object], error) {
		return historyTable.List(reader, span, collectionBatchSize)
	}, table.Span{})
	require.NoError(t, err)
	require.Len(t, versions, 2)
	require.True(t, versions[0].Record.IsDeleteMarker)
	require.WithinRange(t, versions[0].Record.ModifiedAt, startedAt.Add(-clock.MaxSkew), time.Now().Add(clock.MaxSkew))
	require.WithinRange(t, versions[1].Record.NoncurrentAt, startedAt.Add(-clock.MaxSkew), time.Now().Add(clock.MaxSkew))
}
