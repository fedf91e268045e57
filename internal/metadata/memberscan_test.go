package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
)

func isNeverInterrupted() bool { return false }

func TestMemberScanStopsWhenInterruptedAndResumes(t *testing.T) {
	const extentCount = 3 * collectionBatchSize
	f := newFixture(t)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		for block := range int64(extentCount) {
			extentTable.Put(transaction, newBodyKey(NewContentID(), BodyID{}), Extent{Volume: 1, Block: block, Length: 10})
		}
		return nil
	})
	countMembers := func() int { return f.countRecords()[string(rune(memberTable))] }
	_, err := IndexMembers(t.Context(), f.leader, 100, func() bool { return countMembers() > 0 })
	require.NoError(t, err)
	require.Equal(t, collectionBatchSize, countMembers())
	_, err = IndexMembers(t.Context(), f.leader, 100, isNeverInterrupted)
	require.NoError(t, err)
	require.Equal(t, extentCount, countMembers())
}
