package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

func TestNarrowCopyWithoutFirstChunkReplacesLessRedundantRow(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	members := volume.newMembers(1, 100)
	expected := volume.appendRow(members)
	copies, err := volume.searchCopies(members, func(sought *soughtExtent) { sought.tolerance = 0 }, 0)
	require.NoError(t, err)
	require.Equal(t, expected, copies)
}

func TestCopiesAreFoundInFilesThatStoreZerosAsHoles(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	members := []testMember{{"zeros", make([]byte, 12*testChunkSize)}}
	expected := volume.appendRow(members)
	for slot := 1; slot <= 6; slot++ {
		directory, err := volume.disks[slot].OpenDirectory(shardDirectory)
		require.NoError(t, err)
		file, err := directory.OpenFile(shardstore.GetFileName(volume.shards[slot].Shard), shardstore.OpenExisting)
		require.NoError(t, err)
		require.NoError(t, file.PunchHole(shardstore.GetBlockOffset(0), volume.nextBlock*shard.BlockSize))
	}
	volume.requireCopies(members, expected)
	volume.requireCopies(members, expected, 0, 12, 13)
}
