package shardclient_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/storage/storagetest"
)

// newForeignRow returns another valid row for the blocks of row.
func newForeignRow(volume *storagetest.Volume, row storagetest.Row, usedSlots int) storagetest.Row {
	ranges, foreign := shard.Ranges{row.Blocks}, storagetest.Row{Blocks: row.Blocks}
	for slot := range usedSlots {
		chunk := make(shard.Buffer, shard.GetBufferSize(row.Blocks.Count))
		_, _ = volume.Random.Read(chunk)
		chunk.SetDataTags(storagetest.VolumeID, erasure.NewDataRole(slot), ranges)
		foreign.Chunks = append(foreign.Chunks, chunk)
	}
	return foreign
}

// replaceRow stores the chunks of another valid row at the blocks of row, on the given nodes.
func replaceRow(volume *storagetest.Volume, row storagetest.Row, usedSlots int, nodeIndexes ...int) {
	ranges, foreign := shard.Ranges{row.Blocks}, newForeignRow(volume, row, usedSlots)
	for _, id := range volume.ListShardsOn(nodeIndexes...) {
		if store := volume.GetNode(id).Store; id.Role.IsStored(usedSlots) {
			require.NoError(volume.T, store.Punch(volume.Context, id, ranges))
			require.NoError(volume.T, store.Write(volume.Context, id, ranges, foreign.EncodeChunk(id.Role)))
		}
	}
}

// readWithDigest reads BlockCount blocks from position on of a chunk. It fails the test if the read succeeds with wrong
// bytes.
func readWithDigest(
	volume *storagetest.Volume,
	row storagetest.Row,
	slot int,
	position, blockCount int64,
	failedNodes ...int,
) error {
	volume.T.Helper()
	buffers, err := shardclient.New(volume.Gateway.Client).ReadData(volume.Context, shardclient.DataRequest{
		Sources:   volume.LocateShards(volume.Shards, failedNodes...),
		Slots:     []int{slot},
		UsedSlots: len(row.Chunks),
		Blocks: shard.Range{
			Start: row.Blocks.Start + position,
			Count: blockCount,
		},
		Chunk:         row.Blocks,
		Digest:        shard.ComputeRowDigest(row.Chunks),
		ReportCorrupt: func(shard.ID) {},
	})
	if err == nil {
		expected := row.Chunks[slot].GetPayload()[position*shard.BlockSize:][:blockCount*shard.BlockSize]
		require.True(
			volume.T,
			bytes.Equal(expected, buffers[0].GetPayload()),
			"%d blocks at position %d of slot %d differ",
			blockCount,
			position,
			slot,
		)
	}
	return err
}

// listParts returns the position and block count of the whole chunk, its first block and its last one.
func listParts(row storagetest.Row) [][2]int64 {
	return [][2]int64{{0, row.Blocks.Count}, {0, 1}, {row.Blocks.Count - 1, 1}}
}

func TestReadDecodesAroundForeignChunks(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		// The first row with several blocks per chunk spans two segments.
		volume.NextBlock = 254
		for _, faults := range []struct{ foreign, failed []int }{
			{}, {failed: []int{0, 1, 12}}, {foreign: []int{0}}, {foreign: []int{0, 1, 2}}, {foreign: []int{0, 12, 13}},
			{foreign: []int{1, 12}, failed: []int{0}}, {foreign: []int{12, 14}, failed: []int{0}},
		} {
			for _, length := range []int64{storagetest.DataSlots * 3 * shard.BlockSize, 13 * shard.BlockSize, 1} {
				row := volume.AppendRow(length)
				replaceRow(volume, row, len(row.Chunks), faults.foreign...)
				for _, part := range listParts(row) {
					for _, slot := range []int{0, len(row.Chunks) - 1} {
						require.NoError(
							t,
							readWithDigest(volume, row, slot, part[0], part[1], faults.failed...),
							"%+v, length %d, part %v",
							faults,
							length,
							part,
						)
					}
				}
			}
		}
	})
}

func TestReadOfReplacedRowFails(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		for _, length := range []int64{storagetest.DataSlots * 3 * shard.BlockSize, 1} {
			for _, foreignSlots := range []int{1, storagetest.DataSlots} {
				row := volume.AppendRow(length)
				replaceRow(volume, row, foreignSlots, storagetest.ListIndexes(storagetest.SlotCount)...)
				for _, part := range listParts(row) {
					err := readWithDigest(volume, row, 0, part[0], part[1])
					require.Equal(
						t,
						errkind.Corrupt,
						errkind.GetKind(err),
						"length %d, %d foreign slots, part %v: %v",
						length,
						foreignSlots,
						part,
						err,
					)
					require.Error(t, readWithDigest(volume, row, 0, part[0], part[1], 0))
				}
			}
		}
	})
}

// Each hole changes the sum over the tags of its chunk, although no codeword has more than one erasure.
func TestHolesInEveryChunkDoNotFailPartialRead(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		row := volume.AppendFullRow(storagetest.DataSlots)
		for slot, id := range volume.Shards[:storagetest.DataSlots] {
			require.NoError(t, volume.GetNode(id).Store.Punch(volume.Context, id, shard.NewRanges(int64(slot), 1)))
		}
		for _, part := range slices.Concat(listParts(row), [][2]int64{{2, 3}}) {
			require.NoError(t, readWithDigest(volume, row, 3, part[0], part[1]), "part %v", part)
		}
	})
}

func TestPartialReadFetchesOnlyTagsOfOtherBlocks(t *testing.T) {
	t.Parallel()
	const chunkBlocks, entrySize = 256, 16
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := volume.AppendFullRow(chunkBlocks)
	// Without other sources, a late answer cannot add a hedge.
	volume.Shards = volume.Shards[5:6]
	require.NoError(t, readWithDigest(volume, row, 5, 100, 1))
	readBytes, _ := volume.Nodes[5].Store.GetByteCounts(qos.ClassClient)
	require.EqualValues(t, 2*shard.BlockSize+(chunkBlocks-1)*entrySize, readBytes)
}

// A refused row leaves chunks in the slots that the stored row does not use.
func TestRefusedRowDoesNotAffectStoredRow(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, otherProfile erasure.Profile) {
		for _, slotCounts := range [][2]int{{1, storagetest.DataSlots}, {7, storagetest.DataSlots}, {storagetest.DataSlots, 1}} {
			row := volume.AppendRow(int64(slotCounts[0]) * shard.BlockSize)
			refused := storagetest.Row{Blocks: row.Blocks}
			for slot := range slotCounts[1] {
				chunk := make(shard.Buffer, shard.GetBufferSize(1))
				chunk.SetDataTags(storagetest.VolumeID, erasure.NewDataRole(slot), shard.Ranges{row.Blocks})
				refused.Chunks = append(refused.Chunks, chunk)
			}
			for _, id := range volume.Shards {
				if !id.Role.IsStored(len(refused.Chunks)) {
					continue
				}
				err := volume.Client.WriteShards(
					volume.Context,
					volume.GetNode(id).Peer,
					[]shard.ID{id},
					shard.Ranges{row.Blocks},
					[]shard.Buffer{refused.EncodeChunk(id.Role)},
				)
				if id.Role.IsStored(len(row.Chunks)) {
					require.ErrorIs(t, err, shard.ErrReused)
				} else {
					require.NoError(t, err)
				}
			}
			require.NoError(t, readWithDigest(volume, row, 0, 0, 1, 0, 1, 12))
		}
		layout, pending := volume.PlanLayout(otherProfile)
		if len(pending) > 0 {
			_, err := volume.BuildShards(pending)
			require.NoError(t, err)
			volume.RequireDurable(pending)
		}
		volume.RequireReadable(volume.LocateShards(layout, 0, 6, 12))
	})
}

// readWholeRow reads row with its digest. It fails the test if the read succeeds with wrong bytes.
func readWholeRow(
	volume *storagetest.Volume,
	row storagetest.Row,
	digest shard.RowDigest,
	sources []storage.Location,
) (corrupt []shard.ID, err error) {
	volume.T.Helper()
	buffers, err := shardclient.New(volume.Gateway.Client).ReadData(volume.Context, shardclient.DataRequest{
		Sources:       sources,
		Slots:         storagetest.ListIndexes(len(row.Chunks)),
		UsedSlots:     len(row.Chunks),
		Blocks:        row.Blocks,
		Chunk:         row.Blocks,
		Digest:        digest,
		ReportCorrupt: func(id shard.ID) { corrupt = append(corrupt, id) },
	})
	for slot, buffer := range buffers {
		require.True(
			volume.T,
			bytes.Equal(row.Chunks[slot].GetPayload(), buffer.GetPayload()),
			"slot %d differs in the row at block %d",
			slot,
			row.Blocks.Start,
		)
	}
	return corrupt, err
}

// The sources allow only one plan, so that no hedge adds a read.
func TestWholeRowTakesOneDiskReadPerChunk(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.NextBlock = 250
	// The second row ends with two blocks of padding, and the third spans two segments.
	rows := []storagetest.Row{volume.AppendFullRow(1), volume.AppendRow(34 * shard.BlockSize), volume.AppendFullRow(11)}
	var readCount atomic.Int64
	for _, node := range volume.Nodes {
		node.Disk.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				readCount.Add(1)
			}
			return nil
		})
	}
	for _, shards := range [][]shard.ID{volume.Shards[:storagetest.DataSlots], volume.Shards[storagetest.ParitySlots:]} {
		for _, row := range rows {
			readCount.Store(0)
			_, err := readWholeRow(volume, row, shard.ComputeRowDigest(row.Chunks), volume.LocateShards(shards))
			require.NoError(t, err)
			require.EqualValues(t, storagetest.DataSlots, readCount.Load(), "row at block %d", row.Blocks.Start)
		}
		readCount.Store(0)
		_, err := readWholeRow(volume, rows[0], nil, volume.LocateShards(shards))
		require.NoError(t, err)
		require.EqualValues(t, 2*storagetest.DataSlots, readCount.Load(), "a row without a digest needs its checksum pages")
	}
}

func TestWholeRowIsDecodedAroundDamage(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		punchBlock := func(id shard.ID, blockIndex int64) {
			require.NoError(t, volume.GetNode(id).Store.Punch(volume.Context, id, shard.NewRanges(blockIndex, 1)))
		}
		for name, damageBlock := range map[string]func(shard.ID, int64){"flipped byte": volume.CorruptBlock, "hole": punchBlock} {
			for position := range int64(3) {
				row := volume.AppendFullRow(3)
				digest, damaged := shard.ComputeRowDigest(row.Chunks), []shard.ID{volume.Shards[1], volume.ListShardsOn(12)[0]}
				for _, id := range damaged {
					damageBlock(id, row.Blocks.Start+position)
				}
				// With these two nodes failed, every plan needs one of the damaged shards.
				_, err := readWholeRow(volume, row, digest, volume.LocateShards(volume.Shards, 13, 14))
				require.Error(t, err, "%s at position %d", name, position)
				corrupt, err := readWholeRow(volume, row, digest, volume.LocateShards(volume.Shards))
				require.NoError(t, err, "%s at position %d", name, position)
				require.Subset(t, damaged, corrupt)

				corrupt, _ = readWholeRow(volume, row, digest, volume.LocateShards(volume.Shards[:storagetest.DataSlots]))
				require.Contains(t, corrupt, damaged[0], "%s at position %d", name, position)
			}
		}
	})
}

func TestWholeRowIsDecodedAroundForeignChunks(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		for _, length := range []int64{storagetest.DataSlots * 3 * shard.BlockSize, 13 * shard.BlockSize, 1} {
			for _, foreign := range [][]int{{0}, {0, 1, 2}, {0, 12, 13}, storagetest.ListIndexes(storagetest.SlotCount)} {
				row := volume.AppendRow(length)
				replaceRow(volume, row, len(row.Chunks), foreign...)
				_, err := readWholeRow(volume, row, shard.ComputeRowDigest(row.Chunks), volume.LocateShards(volume.Shards))
				if len(foreign) == storagetest.SlotCount {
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
	row := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile).AppendFullRow(2)
	digest := shard.ComputeRowDigest(row.Chunks)
	require.True(t, digest.MatchesPayloads(row.Chunks))
	swapped := slices.Clone(row.Chunks)
	swapped[3], swapped[4] = swapped[4], swapped[3]
	require.False(t, digest.MatchesPayloads(swapped))
	require.False(t, digest.MatchesPayloads(row.Chunks[1:]))
	for _, chunk := range row.Chunks {
		lastByte := &chunk.GetPayload()[2*shard.BlockSize-1]
		*lastByte ^= 1
		require.False(t, digest.MatchesPayloads(row.Chunks))
		*lastByte ^= 1
	}
}

// A row of records format 1 has no digest, so only its nodes keep another row from taking its address.
func TestRowWithoutDigestCannotBeReplaced(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := volume.AppendFullRow(1)
	foreign := newForeignRow(volume, row, storagetest.DataSlots)
	for _, id := range volume.Shards {
		peer, chunks := volume.GetNode(id).Peer, []shard.Buffer{foreign.EncodeChunk(id.Role)}
		err := volume.Client.WriteShards(volume.Context, peer, []shard.ID{id}, shard.Ranges{row.Blocks}, chunks)
		require.ErrorIs(t, err, shard.ErrReused)
	}
	buffers, err := volume.Client.ReadData(volume.Context, shardclient.DataRequest{
		Sources: volume.LocateShards(
			volume.Shards,
		),
		Slots:         storagetest.ListIndexes(storagetest.DataSlots),
		UsedSlots:     storagetest.DataSlots,
		Blocks:        row.Blocks,
		ReportCorrupt: func(shard.ID) {},
	})
	require.NoError(t, err)
	require.Equal(t, row.Chunks, buffers)
}
