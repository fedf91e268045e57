package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func TestTimesOfAClockThatWasAheadKeepNoGarbage(t *testing.T) {
	f := newFixture(t)
	pinned := f.putObject("pinned", 100)
	f.putObject("unpinned", 7)
	f.deleteKeys("pinned", "unpinned")
	body, wrongTime := f.writeBody(f.newAddress("unfinished"), BodyID{}, 20, 1), time.Now().AddDate(1, 0, 0)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		entries, err := garbageTable.List(transaction, table.Span{}, collectionBatchSize)
		for _, entry := range entries {
			garbageTable.Delete(transaction, entry.Key)
			garbageTable.Put(transaction, newGarbageKey(wrongTime, entry.Key[timeKeySize:]), Empty{})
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
		previous, _, err := movedRowTable.Get(transaction, getRowKey(extent))
		next := previous
		next.DirtySince, next.PartialSince = wrongTime, wrongTime
		storeMovedRow(transaction, extent, previous, next)
		return err
	})
	require.NoError(t, CorrectFutureTimes(t.Context(), f.leader))

	for _, reason := range []RewriteReason{DirtyRow, SparseRow, PartialRow} {
		require.Equal(t, []int64{extent.Block}, f.listRewritableBlocks(reason))
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			return ScanRewritableRows(transaction, reason, func(row RewritableRow) (bool, error) {
				require.False(t, row.Since.After(f.leader.GetClock().GetTime()), "queue %d has the row from %s on", reason, row.Since)
				return true, nil
			})
		})
	}
}

func TestRequestSelectsGarbageByItsIndex(t *testing.T) {
	f := newFixture(t)
	enqueueAt := func(key string, byteCount int64, skew time.Duration) (index uint64) {
		content := f.putObject(key, byteCount).Content
		garbageKey := newGarbageKey(time.Now().Add(skew), content[:])
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			garbageTable.Put(transaction, garbageKey, Empty{})
			return nil
		})
		f.requireUpdate(func(transaction *tablet.Transaction) (err error) {
			index, err = garbageTable.GetVersion(transaction, garbageKey)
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
