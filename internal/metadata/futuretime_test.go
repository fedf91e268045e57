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
