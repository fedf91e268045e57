package metadata

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func (f *fixture) updatePin(address ContentAddress, pin uint64, isRelease bool) error {
	return applyUpdate(f, updatePin, PinRequest{ContentAddress: address, Pin: pin, IsRelease: isRelease})
}

// collectOneBatch runs only the first transaction of a collection pass.
func (f *fixture) collectOneBatch() {
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		entries, err := garbageTable.List(transaction, table.Span{}, math.MaxInt)
		if err == nil {
			_, err = collectEntries(transaction, entries, time.Time{}, map[ContentID]bool{})
		}
		return err
	})
}

func TestGarbageWaitsForItsCutoff(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", 10)
	f.deleteKeys("key")
	volumes, err := CollectGarbage(t.Context(), f.leader, Cutoffs{Garbage: time.Now().Add(-time.Hour)})
	require.NoError(t, err)
	require.Empty(t, volumes)
	f.requireLiveBytes(10)
	f.requireNoLeak()
}

func TestPinsDeferCollection(t *testing.T) {
	f := newFixture(t)
	pinned := f.putObject("pinned", 100, 50)
	f.putObject("unpinned", 7)
	require.NoError(t, f.updatePin(pinned, 1, false))
	f.deleteKeys("pinned", "unpinned")
	require.NoError(t, f.updatePin(pinned, 2, false), "a deleted version can be pinned until it is collected")
	require.True(t, f.collectGarbage(time.Time{}))
	f.requireLiveBytes(150)

	require.NoError(t, f.updatePin(pinned, 1, true))
	require.False(t, f.collectGarbage(time.Time{}))
	f.requireLiveBytes(150)

	require.NoError(t, f.updatePin(pinned, 2, true))
	require.True(t, f.collectGarbage(time.Time{}))
	require.ErrorIs(t, f.updatePin(pinned, 3, false), errkind.Conflict)
	f.requireNoLeak()
}

func TestExpiredPinCannotBeRenewedAfterCollection(t *testing.T) {
	f := newFixture(t)
	address := f.putObject("key", 100)
	require.NoError(t, f.updatePin(address, 1, false))
	f.deleteKeys("key")
	require.True(t, f.collectGarbage(getFutureTime()))
	require.ErrorIs(t, f.updatePin(address, 1, false), errkind.Conflict)
	f.requireNoLeak()
}

func TestPartlyCollectedContentCannotBePinned(t *testing.T) {
	f := newFixture(t)
	address := f.putObject("key", slices.Repeat([]int64{1}, freedRecordsPerTurn+5)...)
	f.deleteKeys("key")
	f.collectOneBatch()
	f.requireLiveBytes(5)
	require.ErrorIs(t, f.updatePin(address, 1, false), errkind.Conflict)
	f.requireNoLeak()
}

func TestPinnedPageDoesNotBlockLaterGarbage(t *testing.T) {
	f := newFixture(t)
	for index := range collectionBatchSize + 10 {
		key := fmt.Sprint(index)
		if address := f.putObject(key, 1); index < collectionBatchSize {
			require.NoError(t, f.updatePin(address, 1, false))
		}
		f.deleteKeys(key)
	}
	f.collectGarbage(time.Time{})
	f.requireLiveBytes(collectionBatchSize)
	f.collectGarbage(getFutureTime())
	f.requireNoLeak()
}

// An unbounded transaction would exceed tablet.MaxBatchBytes in every pass, and stop all collection.
func TestEmptyPartsCountTowardsTheBatchSize(t *testing.T) {
	f := newFixture(t)
	upload := f.createUpload("key")
	for number := range freedRecordsPerTurn + 5 {
		f.uploadPart(upload, number+1)
	}
	require.NoError(t, applyUpdate(f, abortUpload, upload))
	f.collectOneBatch()
	require.Equal(t, 5, f.countRecords()[string(rune(partTable))])
	f.requireNoLeak()
}

func TestExpiredPinsOfLiveContentAreDeleted(t *testing.T) {
	f := newFixture(t)
	address := f.putObject("key", 100)
	require.NoError(t, f.updatePin(address, 1, false))
	betweenExpiries := time.Now().Add(LeaseDuration)
	require.NoError(t, f.updatePin(address, 2, false))
	require.NoError(t, ExpirePins(t.Context(), f.leader, betweenExpiries))
	require.Equal(t, 1, f.countRecords()[string(rune(pinTable))], "an unexpired pin was deleted")
	require.NoError(t, f.updatePin(address, 2, true))
	require.Zero(t, f.countRecords()[string(rune(pinTable))], "the expired pin was kept")

	require.NoError(t, f.updatePin(address, 3, false))
	require.NoError(t, ExpirePins(t.Context(), f.leader, getFutureTime()))
	require.Zero(t, f.countRecords()[string(rune(pinTable))])
	f.requireLiveBytes(100)
}
