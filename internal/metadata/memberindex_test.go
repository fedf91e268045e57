package metadata

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
	"restripe/internal/tablet/tablettest"
)

func isNeverInterrupted() bool { return false }

func TestMemberScanStopsWhenInterruptedAndResumes(t *testing.T) {
	const extentCount = 3 * table.PageSize
	f := newFixture(t)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		for block := range int64(extentCount) {
			volumemeta.ExtentTable.Put(
				transaction,
				newBodyKey(NewContentID(), BodyID{}),
				shard.Extent{Volume: 1, Block: block, Length: 10},
			)
		}
		return nil
	})
	countMembers := func() int { return f.countRecords()[string(rune(volumemeta.MemberTable))] }
	_, err := volumemeta.IndexMembers(t.Context(), f.leader, 100, func() bool { return countMembers() > 0 })
	require.NoError(t, err)
	require.Equal(t, table.PageSize, countMembers())
	_, err = volumemeta.IndexMembers(t.Context(), f.leader, 100, isNeverInterrupted)
	require.NoError(t, err)
	require.Equal(t, extentCount, countMembers())
}

// lowSpaceFileSystem reports less than the reserve as available while isLow is true.
type lowSpaceFileSystem struct {
	vfs.FS
	isLow atomic.Bool
}

func (fileSystem *lowSpaceFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes = 1 << 40
	if fileSystem.isLow.Load() {
		return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes / 100}, nil
	}
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes}, nil
}

// setLowSpace returns once leader has sampled the change.
func (fileSystem *lowSpaceFileSystem) setLowSpace(t *testing.T, leader *tablet.Leader, isLow bool) {
	fileSystem.isLow.Store(isLow)
	require.Eventually(t, func() bool { return isLow == (len(leader.ListMembersLowOnSpace()) > 0) }, time.Minute,
		time.Millisecond)
}

func TestScanAddsNoMemberRecordWhileMetadataDisksAreLowOnSpace(t *testing.T) {
	t.Parallel()
	fileSystem := &lowSpaceFileSystem{FS: vfs.NewMem()}
	f := &fixture{t: t, leader: tablettest.StartLeaderOnFileSystem(t, fileSystem)}
	setLowSpace := func(isLow bool) { fileSystem.setLowSpace(t, f.leader, isLow) }
	countMembers := func() int {
		rows, err := tablet.View(
			t.Context(),
			f.leader,
			func(reader tablet.Reader) ([]table.Row[volumemeta.MemberRecord], error) {
				return volumemeta.MemberTable.List(reader, table.Span{}, 2)
			},
		)
		require.NoError(t, err)
		return len(rows)
	}
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		volumemeta.ExtentTable.Put(transaction, newBodyKey(NewContentID(), BodyID{}), shard.Extent{Volume: 1, Length: 10})
		return nil
	})

	setLowSpace(true)
	_, err := volumemeta.IndexMembers(t.Context(), f.leader, maxSmallLength, isNeverInterrupted)
	require.ErrorIs(t, err, errkind.NoSpace)
	require.Zero(t, countMembers())

	setLowSpace(false)
	_, err = volumemeta.IndexMembers(t.Context(), f.leader, maxSmallLength, isNeverInterrupted)
	require.NoError(t, err)
	require.Equal(t, 1, countMembers())

	// The scan that follows a restore adds nothing, so it must not delay the moves that free space.
	setLowSpace(true)
	f.requireUpdate(func(transaction *tablet.Transaction) error { return restoreBatch(transaction, 1, RestoreBatch{}) })
	_, err = volumemeta.IndexMembers(t.Context(), f.leader, maxSmallLength, isNeverInterrupted)
	require.NoError(t, err)
}
