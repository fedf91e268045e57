package storage_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// newForeignRow returns another valid row for the blocks of row.
func (volume *testVolume) newForeignRow(row testRow, usedSlots int) testRow {
	ranges, foreign := shard.Ranges{row.blocks}, testRow{blocks: row.blocks}
	for slot := range usedSlots {
		chunk := make(shard.Buffer, shard.GetBufferSize(row.blocks.Count))
		_, _ = volume.random.Read(chunk)
		chunk.SetDataTags(volumeID, erasure.NewDataRole(slot), ranges)
		foreign.chunks = append(foreign.chunks, chunk)
	}
	return foreign
}

// replaceRow stores the chunks of another valid row at the blocks of row, on the given nodes.
func (volume *testVolume) replaceRow(row testRow, usedSlots int, nodeIndexes ...int) {
	ranges, foreign := shard.Ranges{row.blocks}, volume.newForeignRow(row, usedSlots)
	for _, id := range volume.listShardsOn(nodeIndexes...) {
		if store := volume.getNode(id).store; id.Role.IsStored(usedSlots) {
			require.NoError(volume.t, store.Punch(volume.ctx, id, ranges))
			require.NoError(volume.t, store.Write(volume.ctx, id, ranges, foreign.encodeChunk(id.Role)))
		}
	}
}

// readWithDigest reads blockCount blocks from position on of a chunk. It fails the test if the read succeeds with wrong bytes.
func (volume *testVolume) readWithDigest(row testRow, slot int, position, blockCount int64, failedNodes ...int) error {
	volume.t.Helper()
	buffers, err := storage.NewClient(volume.gateway.Client).ReadData(volume.ctx, storage.DataRequest{
		Sources: volume.locateShards(volume.shards, failedNodes...), Slots: []int{slot}, UsedSlots: len(row.chunks),
		Blocks: shard.Range{Start: row.blocks.Start + position, Count: blockCount}, Chunk: row.blocks, Digest: shard.ComputeRowDigest(row.chunks),
		ReportCorrupt: func(shard.ID) {},
	})
	if err == nil {
		expected := row.chunks[slot].GetPayload()[position*shard.BlockSize:][:blockCount*shard.BlockSize]
		require.True(volume.t, bytes.Equal(expected, buffers[0].GetPayload()), "%d blocks at position %d of slot %d differ", blockCount, position, slot)
	}
	return err
}

// listParts returns the position and block count of the whole chunk, its first block and its last one.
func (row testRow) listParts() [][2]int64 {
	return [][2]int64{{0, row.blocks.Count}, {0, 1}, {row.blocks.Count - 1, 1}}
}

func TestReadDecodesAroundForeignChunks(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		// The first row with several blocks per chunk spans two segments.
		volume.nextBlock = 254
		for _, faults := range []struct{ foreign, failed []int }{
			{}, {failed: []int{0, 1, 12}}, {foreign: []int{0}}, {foreign: []int{0, 1, 2}}, {foreign: []int{0, 12, 13}},
			{foreign: []int{1, 12}, failed: []int{0}}, {foreign: []int{12, 14}, failed: []int{0}},
		} {
			for _, length := range []int64{dataSlots * 3 * shard.BlockSize, 13 * shard.BlockSize, 1} {
				row := volume.appendRow(length)
				volume.replaceRow(row, len(row.chunks), faults.foreign...)
				for _, part := range row.listParts() {
					for _, slot := range []int{0, len(row.chunks) - 1} {
						require.NoError(t, volume.readWithDigest(row, slot, part[0], part[1], faults.failed...), "%+v, length %d, part %v", faults, length, part)
					}
				}
			}
		}
	})
}

func TestReadOfReplacedRowFails(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		for _, length := range []int64{dataSlots * 3 * shard.BlockSize, 1} {
			for _, foreignSlots := range []int{1, dataSlots} {
				row := volume.appendRow(length)
				volume.replaceRow(row, foreignSlots, listIndexes(slotCount)...)
				for _, part := range row.listParts() {
					err := volume.readWithDigest(row, 0, part[0], part[1])
					require.Equal(t, errkind.Corrupt, errkind.GetKind(err), "length %d, %d foreign slots, part %v: %v", length, foreignSlots, part, err)
					require.Error(t, volume.readWithDigest(row, 0, part[0], part[1], 0))
				}
			}
		}
	})
}

// Each hole changes the sum over the tags of its chunk, although no codeword has more than one erasure.
func TestHolesInEveryChunkDoNotFailPartialRead(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		row := volume.appendFullRow(dataSlots)
		for slot, id := range volume.shards[:dataSlots] {
			require.NoError(t, volume.getNode(id).store.Punch(volume.ctx, id, shard.NewRanges(int64(slot), 1)))
		}
		for _, part := range slices.Concat(row.listParts(), [][2]int64{{2, 3}}) {
			require.NoError(t, volume.readWithDigest(row, 3, part[0], part[1]), "part %v", part)
		}
	})
}

func TestPartialReadFetchesOnlyTagsOfOtherBlocks(t *testing.T) {
	t.Parallel()
	const chunkBlocks, entrySize = 256, 16
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.appendFullRow(chunkBlocks)
	// Without other sources, a late answer cannot add a hedge.
	volume.shards = volume.shards[5:6]
	require.NoError(t, volume.readWithDigest(row, 5, 100, 1))
	readBytes, _ := volume.nodes[5].store.GetByteCounts(qos.ClassClient)
	require.EqualValues(t, 2*shard.BlockSize+(chunkBlocks-1)*entrySize, readBytes)
}

// A refused row leaves chunks in the slots that the stored row does not use.
func TestRefusedRowDoesNotAffectStoredRow(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, otherProfile erasure.Profile) {
		for _, slotCounts := range [][2]int{{1, dataSlots}, {7, dataSlots}, {dataSlots, 1}} {
			row := volume.appendRow(int64(slotCounts[0]) * shard.BlockSize)
			refused := testRow{blocks: row.blocks}
			for slot := range slotCounts[1] {
				chunk := make(shard.Buffer, shard.GetBufferSize(1))
				chunk.SetDataTags(volumeID, erasure.NewDataRole(slot), shard.Ranges{row.blocks})
				refused.chunks = append(refused.chunks, chunk)
			}
			for _, id := range volume.shards {
				if !id.Role.IsStored(len(refused.chunks)) {
					continue
				}
				err := volume.client.WriteShards(volume.ctx, volume.getNode(id).Peer, []shard.ID{id}, shard.Ranges{row.blocks}, []shard.Buffer{refused.encodeChunk(id.Role)})
				if id.Role.IsStored(len(row.chunks)) {
					require.ErrorIs(t, err, shard.ErrReused)
				} else {
					require.NoError(t, err)
				}
			}
			require.NoError(t, volume.readWithDigest(row, 0, 0, 1, 0, 1, 12))
		}
		layout, pending := volume.planLayout(otherProfile)
		if len(pending) > 0 {
			_, err := volume.buildShards(pending)
			require.NoError(t, err)
			volume.requireDurable(pending)
		}
		volume.requireReadable(volume.locateShards(layout, 0, 6, 12))
	})
}
