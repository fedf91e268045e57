package storage_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore/memfs"
)

// readWholeRow reads row with its digest. It fails the test if the read succeeds with wrong bytes.
func (volume *testVolume) readWholeRow(row testRow, digest shard.RowDigest, sources []storage.Location) (corrupt []shard.ID, err error) {
	volume.t.Helper()
	buffers, err := storage.NewClient(volume.gateway.Client).ReadData(volume.ctx, storage.DataRequest{
		Sources: sources, Slots: listIndexes(len(row.chunks)), UsedSlots: len(row.chunks), Blocks: row.blocks, Chunk: row.blocks, Digest: digest,
		ReportCorrupt: func(id shard.ID) { corrupt = append(corrupt, id) },
	})
	for slot, buffer := range buffers {
		require.True(volume.t, bytes.Equal(row.chunks[slot].GetPayload(), buffer.GetPayload()), "slot %d differs in the row at block %d", slot, row.blocks.Start)
	}
	return corrupt, err
}

// The sources allow only one plan, so that no hedge adds a read.
func TestWholeRowTakesOneDiskReadPerChunk(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	volume.nextBlock = 250
	// The second row ends with two blocks of padding, and the third spans two segments.
	rows := []testRow{volume.appendFullRow(1), volume.appendRow(34 * shard.BlockSize), volume.appendFullRow(11)}
	var readCount atomic.Int64
	for _, node := range volume.nodes {
		node.disk.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				readCount.Add(1)
			}
			return nil
		})
	}
	for _, shards := range [][]shard.ID{volume.shards[:dataSlots], volume.shards[paritySlots:]} {
		for _, row := range rows {
			readCount.Store(0)
			_, err := volume.readWholeRow(row, shard.ComputeRowDigest(row.chunks), volume.locateShards(shards))
			require.NoError(t, err)
			require.EqualValues(t, dataSlots, readCount.Load(), "row at block %d", row.blocks.Start)
		}
		readCount.Store(0)
		_, err := volume.readWholeRow(rows[0], nil, volume.locateShards(shards))
		require.NoError(t, err)
		require.EqualValues(t, 2*dataSlots, readCount.Load(), "a row without a digest needs its checksum pages")
	}
}

func TestWholeRowIsDecodedAroundDamage(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		punchBlock := func(id shard.ID, blockIndex int64) {
			require.NoError(t, volume.getNode(id).store.Punch(volume.ctx, id, shard.NewRanges(blockIndex, 1)))
		}
		for name, damageBlock := range map[string]func(shard.ID, int64){"flipped byte": volume.corruptBlock, "hole": punchBlock} {
			for position := range int64(3) {
				row := volume.appendFullRow(3)
				digest, damaged := shard.ComputeRowDigest(row.chunks), []shard.ID{volume.shards[1], volume.listShardsOn(12)[0]}
				for _, id := range damaged {
					damageBlock(id, row.blocks.Start+position)
				}
				// With these two nodes failed, every plan needs one of the damaged shards.
				_, err := volume.readWholeRow(row, digest, volume.locateShards(volume.shards, 13, 14))
				require.Error(t, err, "%s at position %d", name, position)
				corrupt, err := volume.readWholeRow(row, digest, volume.locateShards(volume.shards))
				require.NoError(t, err, "%s at position %d", name, position)
				require.Subset(t, damaged, corrupt)

				corrupt, _ = volume.readWholeRow(row, digest, volume.locateShards(volume.shards[:dataSlots]))
				require.Contains(t, corrupt, damaged[0], "%s at position %d", name, position)
			}
		}
	})
}

func TestWholeRowIsDecodedAroundForeignChunks(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		for _, length := range []int64{dataSlots * 3 * shard.BlockSize, 13 * shard.BlockSize, 1} {
			for _, foreign := range [][]int{{0}, {0, 1, 2}, {0, 12, 13}, listIndexes(slotCount)} {
				row := volume.appendRow(length)
				volume.replaceRow(row, len(row.chunks), foreign...)
				_, err := volume.readWholeRow(row, shard.ComputeRowDigest(row.chunks), volume.locateShards(volume.shards))
				if len(foreign) == slotCount {
					require.Equal(t, errkind.Corrupt, errkind.GetKind(err))
				} else {
					require.NoError(t, err, "length %d, foreign nodes %v", length, foreign)
				}
			}
		}
	})
}

func TestRowChecksumCoversContentAndOrder(t *testing.T) {
	t.Parallel()
	row := newVolume(t, erasure.Nested, wideProfile).appendFullRow(2)
	digest := shard.ComputeRowDigest(row.chunks)
	require.True(t, digest.MatchesPayloads(row.chunks))
	swapped := slices.Clone(row.chunks)
	swapped[3], swapped[4] = swapped[4], swapped[3]
	require.False(t, digest.MatchesPayloads(swapped))
	require.False(t, digest.MatchesPayloads(row.chunks[1:]))
	for _, chunk := range row.chunks {
		lastByte := &chunk.GetPayload()[2*shard.BlockSize-1]
		*lastByte ^= 1
		require.False(t, digest.MatchesPayloads(row.chunks))
		*lastByte ^= 1
	}
}
