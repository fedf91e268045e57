package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

// overwriteBlock allocates a block of a data slot's file with zeros, and leaves its checksum entry as it is.
func (volume *testVolume) overwriteBlock(slot int, block int64) {
	directory, err := volume.disks[slot].OpenDirectory(shardDirectory)
	require.NoError(volume.t, err)
	file, err := directory.OpenFile(shardstore.GetFileName(volume.shards[slot].Shard), shardstore.OpenOrCreate)
	require.NoError(volume.t, err)
	_, err = file.WriteVectors([][]byte{make([]byte, shard.BlockSize)}, shardstore.GetBlockOffset(block))
	require.NoError(volume.t, err)
}

func TestPartialRowIsFoundAlthoughAnUnusedSlotHasAllocatedItsBlock(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	members := volume.newMembers(3, testChunkSize-100)
	expected := volume.appendRow(members)
	for _, slot := range []int{11, 8, 5} {
		volume.overwriteBlock(slot, 0)
		volume.requireCopies(members, expected, 0)
		volume.requireCopies(members, expected, 0, 1, 12)
	}
}

func TestCorruptBlockLowersTheToleranceOfACopiedRow(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	extent := volume.appendRow(volume.newMembers(3, testChunkSize-100))[0]
	volume.overwriteBlock(0, volume.nextBlock-1)
	found, err := newSurvey(volume.ctx, volume.client, volume.nodes)
	require.NoError(t, err)
	s := &tabletSurvey{
		survey: found, impairedRows: newScratchTable[impairedRow](volume.scratch),
		volumes: map[shard.VolumeID]*volumemeta.Volume{packedVolume: {ID: packedVolume, Code: volume.code, Profile: wideProfile}},
	}
	require.NoError(t, s.verifyCopiedRow(volume.ctx, extent, newScratchTable[struct{}](volume.scratch)))
	impaired, _, err := s.impairedRows.getEntry(encodeRowAddress(volumemeta.GetRowAddress(extent)))
	require.NoError(t, err)
	require.Equal(t, 2, impaired.Tolerance)
}

func TestSearchReadsOnlyTheChecksumsOfFilledHoles(t *testing.T) {
	const holeBlocks = 1000
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	members := volume.newMembers(6, testChunkSize-100)
	expected := volume.appendRow(members[:3])
	for range holeBlocks {
		volume.overwriteBlock(0, volume.nextBlock)
		volume.nextBlock++
	}
	// Only the parities show the second row's first block.
	secondBlock := volume.nextBlock
	expected = append(expected, volume.appendRow(members[3:])...)
	volume.punchBlock(secondBlock, 0)
	volume.overwriteBlock(0, secondBlock)
	volume.requireCopies(members, expected)
	readBytes, _ := volume.stores[0].GetByteCounts(qos.ClassClient)
	require.Less(t, readBytes, int64(holeBlocks*shard.BlockSize/10))
}
