package storage_test

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore/memfs"
)

const (
	packedChunkBlocks = 8
	packedChunkSize   = packedChunkBlocks * shard.BlockSize
)

// testMember is an extent within a test row, and the bytes that it must yield.
type testMember struct {
	shard.Extent
	data []byte
}

func (row testRow) getPackedMember(offset, length int64) testMember {
	var payload []byte
	for _, chunk := range row.chunks {
		payload = append(payload, chunk.GetPayload()...)
	}
	data := payload[offset:][:length]
	return testMember{data: data, Extent: shard.Extent{
		Volume: volumeID, Block: row.blocks.Start, Length: length, Offset: offset, Checksum: shard.ComputeMemberChecksum(data),
		Shape: shard.RowShape{ChunkBlocks: row.blocks.Count, UsedSlots: len(row.chunks)},
	}}
}

func (row testRow) getLargeMember(offset, length int64) testMember {
	member := row.getPackedMember(offset, length)
	member.Checksum, member.Digest = 0, shard.ComputeRowDigest(row.chunks)
	return member
}

// readMember reads the bytes [start, end) of member. It fails the test if the read succeeds with wrong bytes.
func (volume *testVolume) readMember(member testMember, start, end int64, sources []storage.Location) (corrupt []shard.ID, err error) {
	volume.t.Helper()
	var mutex sync.Mutex
	data, err := storage.NewClient(volume.gateway.Client).ReadExtent(volume.ctx, storage.ExtentRequest{
		Extent: member.Extent, Start: start, End: end, DataSlots: dataSlots, Sources: sources,
		ReportCorrupt: func(id shard.ID) {
			mutex.Lock()
			defer mutex.Unlock()
			corrupt = append(corrupt, id)
		},
	})
	defer data.ReleaseBuffers()
	if err == nil {
		require.True(volume.t, bytes.Equal(member.data[start:end], bytes.Join(data.Parts, nil)), "bytes [%d, %d) of %+v differ", start, end, member.Extent)
	}
	return corrupt, err
}

// countDiskWork returns the disk reads of all nodes during a successful read, and the blocks that those have fetched.
func (volume *testVolume) countDiskWork(member testMember, start, end int64, shards []shard.ID) (readCount, blockCount int64) {
	var count atomic.Int64
	sumReadBytes := func() (byteCount int64) {
		for _, node := range volume.nodes {
			readBytes, _ := node.store.GetByteCounts(qos.ClassClient)
			byteCount += readBytes
		}
		return byteCount
	}
	for _, node := range volume.nodes {
		node.disk.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				count.Add(1)
			}
			return nil
		})
	}
	earlierBytes := sumReadBytes()
	_, err := volume.readMember(member, start, end, volume.locateShards(shards))
	require.NoError(volume.t, err)
	return count.Load(), (sumReadBytes() - earlierBytes) / shard.BlockSize
}

// The sources allow only one plan, so that no hedge adds a read.
func TestMovedMemberTakesOneDiskReadPerChunk(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.appendFullRow(packedChunkBlocks)
	inOneChunk, inTwoChunks := row.getPackedMember(packedChunkSize+5000, 9000), row.getPackedMember(2*packedChunkSize-5000, 9000)
	dataShards, withoutSlotOne := volume.shards[:dataSlots], slices.Delete(slices.Clone(volume.shards[:dataSlots+1]), 1, 2)
	for name, test := range map[string]struct {
		member                testMember
		start, end            int64
		shards                []shard.ID
		readCount, blockCount int64
	}{
		"one chunk":            {inOneChunk, 0, 9000, dataShards, 1, 3},
		"range":                {inOneChunk, 10, 20, dataShards, 1, 3},
		"two chunks":           {inTwoChunks, 0, 9000, dataShards, 2, 3},
		"one chunk, degraded":  {inOneChunk, 0, 9000, withoutSlotOne, dataSlots, 3 * dataSlots},
		"two chunks, degraded": {inTwoChunks, 0, 9000, withoutSlotOne, dataSlots + 1, 2*dataSlots + 1},
		"large member":         {row.getLargeMember(100, 12*packedChunkSize-200), 0, 12*packedChunkSize - 200, dataShards, dataSlots, dataSlots * packedChunkBlocks},
	} {
		readCount, blockCount := volume.countDiskWork(test.member, test.start, test.end, test.shards)
		require.Equal(t, []int64{test.readCount, test.blockCount}, []int64{readCount, blockCount}, name)
	}
}

func TestMovedMemberIsReadInAnyRangeAroundFailedNodes(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		row := volume.appendFullRow(packedChunkBlocks)
		for _, member := range []testMember{
			row.getPackedMember(100, 1), row.getPackedMember(6*packedChunkSize-1, packedChunkSize), row.getPackedMember(11*packedChunkSize, packedChunkSize),
			row.getLargeMember(100, 11*packedChunkSize),
		} {
			for _, failedNodes := range [][]int{nil, {0, 5, 6}, {6, 11, 12}} {
				for _, bounds := range [][2]int64{{0, member.Length}, {0, 1}, {member.Length - 1, member.Length}, {member.Length / 4, member.Length}} {
					corrupt, err := volume.readMember(member, bounds[0], bounds[1], volume.locateShards(volume.shards, failedNodes...))
					require.NoError(t, err)
					require.Empty(t, corrupt)
				}
			}
			for _, bounds := range [][2]int64{{-1, 1}, {1, 1}, {0, member.Length + 1}} {
				_, err := volume.readMember(member, bounds[0], bounds[1], volume.locateShards(volume.shards))
				require.ErrorIs(t, err, errkind.Invalid)
			}
		}
	})
}

func TestPackedMemberIsDecodedAroundDamage(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		for name, damageRow := range map[string]func(testRow){
			"flipped byte": func(row testRow) { volume.corruptBlock(volume.shards[2], row.blocks.Start) },
			"hole": func(row testRow) {
				require.NoError(t, volume.nodes[2].store.Punch(volume.ctx, volume.shards[2], shard.NewRanges(row.blocks.Start+1, 1)))
			},
			"foreign chunk": func(row testRow) { volume.replaceRow(row, dataSlots, 2) },
		} {
			row := volume.appendFullRow(packedChunkBlocks)
			member := row.getPackedMember(2*packedChunkSize-5000, 10_000)
			damageRow(row)
			for _, end := range []int64{1, member.Length} {
				_, err := volume.readMember(member, 0, end, volume.locateShards(volume.shards))
				require.NoError(t, err, name)
				corrupt, err := volume.readMember(member, 0, end, volume.locateShards(volume.shards[:dataSlots]))
				require.Equal(t, errkind.Corrupt, errkind.GetKind(err), name)
				require.Equal(t, name != "foreign chunk", slices.Contains(corrupt, volume.shards[2]), name)
			}
		}
		row := volume.appendFullRow(packedChunkBlocks)
		volume.replaceRow(row, dataSlots, listIndexes(slotCount)...)
		_, err := volume.readMember(row.getPackedMember(100, 5000), 0, 1, volume.locateShards(volume.shards))
		require.Equal(t, errkind.Corrupt, errkind.GetKind(err))
	})
}

func TestPackedMemberIsDecodedAroundAHungNode(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	member := volume.appendFullRow(packedChunkBlocks).getPackedMember(2*packedChunkSize-5000, 10_000)
	volume.hangNodes(2)
	_, err := volume.readMember(member, 0, member.Length, volume.locateShards(volume.shards))
	require.NoError(t, err)
}

func TestMemberIsCachedByItsSecondRead(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.appendFullRow(packedChunkBlocks)
	direct, decoded := row.getPackedMember(100, 5000), row.getPackedMember(packedChunkSize+100, 5000)
	client := storage.NewCachingClient(volume.gateway.Client, 1<<20)
	readFrom := func(member testMember, shards ...shard.ID) error {
		data, err := client.ReadExtent(volume.ctx, storage.ExtentRequest{
			Extent: member.Extent, Start: 10, End: member.Length, DataSlots: dataSlots, Sources: volume.locateShards(shards),
		})
		defer data.ReleaseBuffers()
		require.True(t, err != nil || bytes.Equal(member.data[10:], bytes.Join(data.Parts, nil)))
		return err
	}
	unrelatedShard := volume.shards[5]
	require.NoError(t, readFrom(direct, volume.shards[0]))
	require.Error(t, readFrom(direct, unrelatedShard))
	require.NoError(t, readFrom(direct, volume.shards[0]))
	require.NoError(t, readFrom(direct, unrelatedShard))
	for range 2 {
		require.NoError(t, readFrom(decoded, volume.shards[paritySlots:]...))
	}
	require.NoError(t, readFrom(decoded, unrelatedShard))
	decoded.Checksum++
	require.Error(t, readFrom(decoded, unrelatedShard), "another extent at the same address")
}

// At the largest chunk size, a member that is not aligned covers more blocks than one call may read.
func TestLargestPackedMemberIsReadInSeveralCalls(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := testRow{blocks: shard.Range{Count: storage.MaxPieceBlocks + 1}, chunks: shard.AllocateBuffers(1, storage.MaxPieceBlocks+1)}
	_, _ = volume.random.Read(row.chunks[0])
	row.chunks[0].SetDataTags(volumeID, erasure.NewDataRole(0), shard.Ranges{row.blocks})
	write := storage.NodeWrite{Shards: volume.shards[:1], Buffers: row.chunks}
	require.NoError(t, volume.client.WriteShardsWhileHealthy(volume.ctx, volume.nodes[0].Peer, write, shard.Ranges{row.blocks}))
	member := row.getPackedMember(100, storage.MaxPieceBlocks*shard.BlockSize)
	_, err := volume.readMember(member, 0, member.Length, volume.locateShards(volume.shards[:1]))
	require.NoError(t, err)
}
