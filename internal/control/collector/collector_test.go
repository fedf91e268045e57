package collector

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/control/controltest"
	"restripe/internal/control/volumeindex"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func TestRequestedCollectionCorrectsASuspendedClockFirst(t *testing.T) {
	t.Parallel()
	root := &controltest.StubRoot{}
	term, _ := controltest.StartConfirmedTerm(t, root)
	c := newTestCollector(t, term)
	root.Delta.Store(&cluster.Delta{Version: 1, Config: &cluster.Config{
		FormatVersion: cluster.FormatVersion, CollectionEpoch: 1, CollectionRequestedAt: time.Now(),
	}})
	_, err := c.Cluster.SyncMap(t.Context())
	require.NoError(t, err)
	shared := c.Leader.GetClock()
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
	require.Eventually(t, func() bool { return c.collections.collected.Load() != nil }, time.Minute, time.Millisecond)
	require.WithinDuration(t, time.Now(), shared.GetTime(), time.Minute,
		"the request was served with a cutoff that precedes it")
}

// An earlier leader whose time was ahead, by less than clock.MaxSkew, has committed the deletion.
func TestRequestedCollectionFreesGarbageWithALaterTime(t *testing.T) {
	t.Parallel()
	root := &controltest.StubRoot{}
	term, _ := controltest.StartConfirmedTerm(t, root)
	c := newTestCollector(t, term)
	config := cluster.Config{FormatVersion: cluster.FormatVersion, Settings: metadata.Settings{GarbageDelay: time.Hour}}
	config.RequestCollection(time.Now())
	root.Delta.Store(&cluster.Delta{Version: 1, Config: &config})
	_, err := c.Cluster.SyncMap(t.Context())
	require.NoError(t, err)
	const garbageTable table.Table[metadata.Empty] = 'g'
	var key []byte
	require.NoError(t, tablet.UpdateLocally(t.Context(), c.Leader, "", func(transaction *tablet.Transaction) error {
		content := metadata.ContentID{1}
		key = append(table.AppendInteger(nil, transaction.GetTime().Add(clock.MaxSkew).UnixNano()), content[:]...)
		garbageTable.Put(transaction, key, metadata.Empty{})
		return nil
	}))

	var collection sync.WaitGroup
	defer collection.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	collection.Go(func() { c.collectGarbage(ctx) })
	require.Eventually(t, func() bool { return c.collections.collected.Load() != nil }, time.Minute, time.Millisecond)
	version, err := tablet.View(ctx, c.Leader, func(reader tablet.Reader) (uint64, error) {
		return garbageTable.GetVersion(reader, key)
	})
	require.NoError(t, err)
	require.Zero(t, version, "the request has finished without the garbage entry")
}

func newTestCollector(t *testing.T, term *controltest.Term) *Collector {
	return New(Dependencies{
		Leader: term.Leader, Cluster: term.Cluster, Storage: term.Storage, Lineage: term.Lineage,
		Index: volumeindex.New(t.Context(), term.Leader, term.Cluster, controltest.NewBudget()),
	})
}
