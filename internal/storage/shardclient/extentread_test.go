package shardclient_test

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
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/storage/storagetest"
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

func getPackedMember(row storagetest.Row, offset, length int64) testMember {
	var payload []byte
	for _, chunk := range row.Chunks {
		payload = append(payload, chunk.GetPayload()...)
	}
	data := payload[offset:][:length]
	return testMember{data: data, Extent: shard.Extent{
		Volume:   storagetest.VolumeID,
		Block:    row.Blocks.Start,
		Length:   length,
		Offset:   offset,
		Checksum: shard.ComputeMemberChecksum(data),
		Shape:    shard.RowShape{ChunkBlocks: row.Blocks.Count, UsedSlots: len(row.Chunks)},
	}}
}

func getLargeMember(row storagetest.Row, offset, length int64) testMember {
	member := getPackedMember(row, offset, length)
	member.Checksum, member.Digest = 0, shard.ComputeRowDigest(row.Chunks)
	return member
}

// readMember reads the bytes [start, end) of member. It fails the test if the read succeeds with wrong bytes.
func readMember(
	volume *storagetest.Volume,
	member testMember,
	start, end int64,
	sources []storage.Location,
) (corrupt []shard.ID, err error) {
	volume.T.Helper()
	var mutex sync.Mutex
	data, err := shardclient.New(volume.Gateway.Client).ReadExtent(volume.Context, shardclient.ExtentRequest{
		Extent: member.Extent, Start: start, End: end, DataSlots: storagetest.DataSlots, Sources: sources,
		ReportCorrupt: func(id shard.ID) {
			mutex.Lock()
			defer mutex.Unlock()
			corrupt = append(corrupt, id)
		},
	})
	defer data.ReleaseBuffers()
	if err == nil {
		require.True(
			volume.T,
			bytes.Equal(member.data[start:end], bytes.Join(data.Parts, nil)),
			"bytes [%d, %d) of %+v differ",
			start,
			end,
			member.Extent,
		)
	}
	return corrupt, err
}

// countDiskWork returns the disk reads of all nodes during a successful read, and the blocks that those have fetched.
func countDiskWork(
	volume *storagetest.Volume,
	member testMember,
	start, end int64,
	shards []shard.ID,
) (readCount, blockCount int64) {
	var count atomic.Int64
	sumReadBytes := func() (byteCount int64) {
		for _, node := range volume.Nodes {
			readBytes, _ := node.Store.GetByteCounts(qos.ClassClient)
			byteCount += readBytes
		}
		return byteCount
	}
	for _, node := range volume.Nodes {
		node.Disk.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				count.Add(1)
			}
			return nil
		})
	}
	earlierBytes := sumReadBytes()
	_, err := readMember(volume, member, start, end, volume.LocateShards(shards))
	require.NoError(volume.T, err)
	return count.Load(), (sumReadBytes() - earlierBytes) / shard.BlockSize
}

// The sources allow only one plan, so that no hedge adds a read.
func TestMovedMemberTakesOneDiskReadPerChunk(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := volume.AppendFullRow(packedChunkBlocks)
	inOneChunk, inTwoChunks := getPackedMember(
		row,
		packedChunkSize+5000,
		9000,
	), getPackedMember(
		row,
		2*packedChunkSize-5000,
		9000,
	)
	dataShards, withoutSlotOne := volume.Shards[:storagetest.DataSlots], slices.Delete(
		slices.Clone(volume.Shards[:storagetest.DataSlots+1]),
		1,
		2,
	)
	for name, test := range map[string]struct {
		member                testMember
		start, end            int64
		shards                []shard.ID
		readCount, blockCount int64
	}{
		"one chunk":            {inOneChunk, 0, 9000, dataShards, 1, 3},
		"range":                {inOneChunk, 10, 20, dataShards, 1, 3},
		"two chunks":           {inTwoChunks, 0, 9000, dataShards, 2, 3},
		"one chunk, degraded":  {inOneChunk, 0, 9000, withoutSlotOne, storagetest.DataSlots, 3 * storagetest.DataSlots},
		"two chunks, degraded": {inTwoChunks, 0, 9000, withoutSlotOne, storagetest.DataSlots + 1, 2*storagetest.DataSlots + 1},
		"large member":         {getLargeMember(row, 100, 12*packedChunkSize-200), 0, 12*packedChunkSize - 200, dataShards, storagetest.DataSlots, storagetest.DataSlots * packedChunkBlocks},
	} {
		readCount, blockCount := countDiskWork(volume, test.member, test.start, test.end, test.shards)
		require.Equal(t, []int64{test.readCount, test.blockCount}, []int64{readCount, blockCount}, name)
	}
}

func TestMovedMemberIsReadInAnyRangeAroundFailedNodes(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		row := volume.AppendFullRow(packedChunkBlocks)
		for _, member := range []testMember{
			getPackedMember(row, 100, 1), getPackedMember(row, 6*packedChunkSize-1, packedChunkSize), getPackedMember(row, 11*packedChunkSize, packedChunkSize),
			getLargeMember(row, 100, 11*packedChunkSize),
		} {
			for _, failedNodes := range [][]int{nil, {0, 5, 6}, {6, 11, 12}} {
				for _, bounds := range [][2]int64{{0, member.Length}, {0, 1}, {member.Length - 1, member.Length}, {member.Length / 4, member.Length}} {
					corrupt, err := readMember(
						volume,
						member,
						bounds[0],
						bounds[1],
						volume.LocateShards(volume.Shards, failedNodes...),
					)
					require.NoError(t, err)
					require.Empty(t, corrupt)
				}
			}
			for _, bounds := range [][2]int64{{-1, 1}, {1, 1}, {0, member.Length + 1}} {
				_, err := readMember(volume, member, bounds[0], bounds[1], volume.LocateShards(volume.Shards))
				require.ErrorIs(t, err, errkind.Invalid)
			}
		}
	})
}

func TestPackedMemberIsDecodedAroundDamage(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		for name, damageRow := range map[string]func(storagetest.Row){
			"flipped byte": func(row storagetest.Row) { volume.CorruptBlock(volume.Shards[2], row.Blocks.Start) },
			"hole": func(row storagetest.Row) {
				require.NoError(t, volume.Nodes[2].Store.Punch(volume.Context, volume.Shards[2], shard.NewRanges(row.Blocks.Start+1, 1)))
			},
			"foreign chunk": func(row storagetest.Row) { replaceRow(volume, row, storagetest.DataSlots, 2) },
		} {
			row := volume.AppendFullRow(packedChunkBlocks)
			member := getPackedMember(row, 2*packedChunkSize-5000, 10_000)
			damageRow(row)
			for _, end := range []int64{1, member.Length} {
				_, err := readMember(volume, member, 0, end, volume.LocateShards(volume.Shards))
				require.NoError(t, err, name)
				corrupt, err := readMember(volume, member, 0, end, volume.LocateShards(volume.Shards[:storagetest.DataSlots]))
				require.Equal(t, errkind.Corrupt, errkind.GetKind(err), name)
				require.Equal(t, name != "foreign chunk", slices.Contains(corrupt, volume.Shards[2]), name)
			}
		}
		row := volume.AppendFullRow(packedChunkBlocks)
		replaceRow(volume, row, storagetest.DataSlots, storagetest.ListIndexes(storagetest.SlotCount)...)
		_, err := readMember(volume, getPackedMember(row, 100, 5000), 0, 1, volume.LocateShards(volume.Shards))
		require.Equal(t, errkind.Corrupt, errkind.GetKind(err))
	})
}

func TestPackedMemberIsDecodedAroundAHungNode(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	member := getPackedMember(volume.AppendFullRow(packedChunkBlocks), 2*packedChunkSize-5000, 10_000)
	volume.HangNodes(2)
	_, err := readMember(volume, member, 0, member.Length, volume.LocateShards(volume.Shards))
	require.NoError(t, err)
}

func TestMemberIsCachedByItsSecondRead(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := volume.AppendFullRow(packedChunkBlocks)
	direct, decoded := getPackedMember(row, 100, 5000), getPackedMember(row, packedChunkSize+100, 5000)
	client := shardclient.NewCaching(volume.Gateway.Client, 1<<20)
	readFrom := func(member testMember, shards ...shard.ID) error {
		data, err := client.ReadExtent(volume.Context, shardclient.ExtentRequest{
			Extent:    member.Extent,
			Start:     10,
			End:       member.Length,
			DataSlots: storagetest.DataSlots,
			Sources:   volume.LocateShards(shards),
		})
		defer data.ReleaseBuffers()
		require.True(t, err != nil || bytes.Equal(member.data[10:], bytes.Join(data.Parts, nil)))
		return err
	}
	unrelatedShard := volume.Shards[5]
	require.NoError(t, readFrom(direct, volume.Shards[0]))
	require.Error(t, readFrom(direct, unrelatedShard))
	require.NoError(t, readFrom(direct, volume.Shards[0]))
	require.NoError(t, readFrom(direct, unrelatedShard))
	for range 2 {
		require.NoError(t, readFrom(decoded, volume.Shards[storagetest.ParitySlots:]...))
	}
	require.NoError(t, readFrom(decoded, unrelatedShard))
	decoded.Checksum++
	require.Error(t, readFrom(decoded, unrelatedShard), "another extent at the same address")
}

// At the largest chunk size, a member that is not aligned covers more blocks than one call may read.
func TestLargestPackedMemberIsReadInSeveralCalls(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := storagetest.Row{
		Blocks: shard.Range{Count: storage.MaxPieceBlocks + 1},
		Chunks: shard.AllocateBuffers(1, storage.MaxPieceBlocks+1),
	}
	_, _ = volume.Random.Read(row.Chunks[0])
	row.Chunks[0].SetDataTags(storagetest.VolumeID, erasure.NewDataRole(0), shard.Ranges{row.Blocks})
	write := storage.NodeWrite{Shards: volume.Shards[:1], Buffers: row.Chunks}
	require.NoError(
		t,
		volume.Client.WriteShardsWhileHealthy(volume.Context, volume.Nodes[0].Peer, write, shard.Ranges{row.Blocks}),
	)
	member := getPackedMember(row, 100, storage.MaxPieceBlocks*shard.BlockSize)
	_, err := readMember(volume, member, 0, member.Length, volume.LocateShards(volume.Shards[:1]))
	require.NoError(t, err)
}
