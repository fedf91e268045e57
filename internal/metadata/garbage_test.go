package metadata

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func (f *fixture) updatePin(address ContentAddress, pin uint64, isRelease bool) error {
	return applyUpdate(f, updatePin, PinRequest{ContentAddress: address, Pin: pin, IsRelease: isRelease})
}

// collectOneBatch runs only the first transaction of a collection pass.
func (f *fixture) collectOneBatch() {
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		entries, err := volumemeta.GarbageTable.List(transaction, table.Span{}, math.MaxInt)
		if err == nil {
			_, err = collectEntries(transaction, entries, freedRecordsPerTurn, time.Time{}, map[ContentID]bool{})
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
	for index := range table.PageSize + 10 {
		key := fmt.Sprint(index)
		if address := f.putObject(key, 1); index < table.PageSize {
			require.NoError(t, f.updatePin(address, 1, false))
		}
		f.deleteKeys(key)
	}
	f.collectGarbage(time.Time{})
	f.requireLiveBytes(table.PageSize)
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

func TestProcessWithoutClientsFreesAPageInOneCommit(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", slices.Repeat([]int64{1}, table.PageSize)...)
	f.deleteKeys("key")
	ctx := budget.WithControlBudget(t.Context(), budget.NewControlBudget(1, &budget.ProcessDelayMeter{}))
	_, err := CollectGarbage(ctx, f.leader, Cutoffs{Garbage: getFutureTime()})
	require.NoError(t, err)
	freed, err := tablet.View(ctx, f.leader, func(reader tablet.Reader) ([]table.Row[volumemeta.RowRecord], error) {
		return volumemeta.FreedTable.List(reader, table.Span{}, math.MaxInt)
	})
	require.NoError(t, err)
	rowCountsByCommit := map[uint64]int{}
	for _, row := range freed {
		rowCountsByCommit[row.Version]++
	}
	require.Equal(t, []int{table.PageSize}, slices.Collect(maps.Values(rowCountsByCommit)))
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

func TestTimesOfAClockThatWasAheadKeepNoGarbage(t *testing.T) {
	f := newFixture(t)
	pinned := f.putObject("pinned", 100)
	f.putObject("unpinned", 7)
	f.deleteKeys("pinned", "unpinned")
	body, wrongTime := f.writeBody(f.newAddress("unfinished"), BodyID{}, 20, 1), time.Now().AddDate(1, 0, 0)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		entries, err := volumemeta.GarbageTable.List(transaction, table.Span{}, table.PageSize)
		for _, entry := range entries {
			volumemeta.GarbageTable.Delete(transaction, entry.Key)
			volumemeta.GarbageTable.Put(
				transaction,
				volumemeta.NewGarbageKey(wrongTime, entry.Key[volumemeta.TimeKeySize:]),
				Empty{},
			)
		}
		storePins(transaction, pinned.Content[:], pinSet{1: wrongTime})
		bodyLeaseTable.Put(transaction, body.getBodyKey(), bodyLease{ExpiresAt: wrongTime})
		return err
	})
	require.NoError(t, CorrectFutureTimes(t.Context(), f.leader))

	collectAfter := func(delay time.Duration) {
		cutoffs := Cutoffs{Garbage: time.Now().Add(delay), Lease: time.Now().Add(delay)}
		f.expireUploads(cutoffs)
		_, err := CollectGarbage(t.Context(), f.leader, cutoffs)
		require.NoError(t, err)
	}
	collectAfter(-time.Hour)
	f.requireLiveBytes(127)
	collectAfter(time.Second)
	f.requireLiveBytes(120)
	collectAfter(LeaseDuration)
	f.requireLiveBytes(0)
}

func TestTimesOfAClockThatWasAheadPostponeNoRewrite(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("deleted", 1000)
	f.putObject("kept", 1000)
	move := f.planMove(f.listMembers(f.volume)...)
	f.requireMove(move, 2)
	f.deleteKeys("deleted")
	f.collectGarbage(time.Time{})
	extent, wrongTime := move.Members[0].NewExtent, time.Now().AddDate(1, 0, 0)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		previous, _, err := volumemeta.MovedRowTable.Get(transaction, volumemeta.GetRowKey(extent))
		next := previous
		next.DirtySince, next.PartialSince = wrongTime, wrongTime
		volumemeta.StoreMovedRow(transaction, extent, previous, next)
		return err
	})
	require.NoError(t, CorrectFutureTimes(t.Context(), f.leader))

	for _, reason := range []volumemeta.RewriteReason{volumemeta.DirtyRow, volumemeta.SparseRow, volumemeta.PartialRow} {
		require.Equal(t, []int64{extent.Block}, f.listRewritableBlocks(reason))
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			return volumemeta.ScanRewritableRows(transaction, reason, func(row volumemeta.RewritableRow) (bool, error) {
				require.False(
					t,
					row.Since.After(f.leader.GetClock().GetTime()),
					"queue %d has the row from %s on",
					reason,
					row.Since,
				)
				return true, nil
			})
		})
	}
}

func TestRequestSelectsGarbageByItsIndex(t *testing.T) {
	f := newFixture(t)
	enqueueAt := func(key string, byteCount int64, skew time.Duration) (index uint64) {
		content := f.putObject(key, byteCount).Content
		garbageKey := volumemeta.NewGarbageKey(time.Now().Add(skew), content[:])
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			volumemeta.GarbageTable.Put(transaction, garbageKey, Empty{})
			return nil
		})
		f.requireUpdate(func(transaction *tablet.Transaction) (err error) {
			index, err = volumemeta.GarbageTable.GetVersion(transaction, garbageKey)
			return err
		})
		return index
	}
	// CorrectFutureTimes tolerates this skew.
	requestIndex := enqueueAt("earlier", 100, 4*time.Second) + 1
	enqueueAt("later", 7, -4*time.Second)
	hasGarbage := func() bool {
		isFound, err := HasGarbageWithoutReader(t.Context(), f.leader, requestIndex, time.Now())
		require.NoError(t, err)
		return isFound
	}
	require.True(t, hasGarbage())
	_, err := CollectGarbage(t.Context(), f.leader, Cutoffs{Index: requestIndex})
	require.NoError(t, err)
	require.False(t, hasGarbage())
	f.requireLiveBytes(7)
}
