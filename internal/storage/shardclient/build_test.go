package shardclient_test

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/storage/storagetest"
)

// countDataChanges counts the calls that modify a file on a data node from now on.
func countDataChanges(volume *storagetest.Volume) *atomic.Int64 {
	var changeCount atomic.Int64
	for _, node := range volume.Nodes[:storagetest.DataSlots] {
		node.Disk.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationWrite || operation == memfs.OperationPunch || operation == memfs.OperationRemove {
				changeCount.Add(1)
			}
			return nil
		})
	}
	return &changeCount
}

func convertLayout(volume *storagetest.Volume, profile erasure.Profile, reencode bool) {
	layout, pending := volume.PlanLayout(profile)
	request := volume.NewBuildRequest(pending)
	request.Reencode = reencode
	report, err := storagetest.BuildShards(volume.T.Context(), volume.Client, request)
	require.NoError(volume.T, err)
	require.Zero(volume.T, report)
	volume.CommitLayout(layout)
	volume.RequireDurable(layout[storagetest.DataSlots:])
}

func TestConvertedParityEqualsEncodedParity(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const rowBlocks = 2 * storagetest.DataSlots
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, otherProfile erasure.Profile) {
		for blockCount := range int64(rowBlocks + storagetest.DataSlots + 1) {
			for _, offset := range []int64{-1, 0, 1} {
				for size := blockCount*shard.BlockSize + offset; size > 0; size -= rowBlocks * shard.BlockSize {
					volume.AppendRow(min(size, rowBlocks*shard.BlockSize))
				}
			}
			// A freed row leaves a hole.
			volume.NextBlock += blockCount % 3
		}
		require.Len(t, volume.NewBuildRequest(nil).Rows, storagetest.DataSlots)
		changeCount := countDataChanges(volume)
		for _, profile := range []erasure.Profile{
			otherProfile, storagetest.WideProfile, storagetest.NarrowProfile, storagetest.WideProfile, storagetest.NarrowProfile,
			{DataCount: 4, ParityCount: 3}, {DataCount: 3, ParityCount: 2}, storagetest.NarrowProfile,
		} {
			convertLayout(volume, profile, false)
		}
		convertLayout(volume, storagetest.WideProfile, true)
		convertLayout(volume, storagetest.NarrowProfile, true)
		require.Zero(t, changeCount.Load())
		volume.RequireDurable(volume.Shards[:storagetest.DataSlots])
		volume.RequireReadable(volume.LocateShards(volume.Shards, 0, 5, 6))
	})
}

func TestBuildSpansSeveralPieces(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Separate, storagetest.NarrowProfile)
	// Rows with one used slot keep the test small.
	row := storagetest.Row{Blocks: shard.Range{Start: 7, Count: 2*storage.MaxPieceBlocks + 1}}
	chunk := make(shard.Buffer, shard.GetBufferSize(row.Blocks.Count))
	_, _ = volume.Random.Read(chunk)
	chunk.SetDataTags(storagetest.VolumeID, volume.Shards[0].Role, shard.Ranges{row.Blocks})
	require.NoError(t, volume.Nodes[0].Store.Write(volume.Context, volume.Shards[0], shard.Ranges{row.Blocks}, chunk))
	row.Chunks = []shard.Buffer{chunk}
	volume.Rows, volume.Shards = []storagetest.Row{row}, volume.Shards[:storagetest.DataSlots]
	targets := []shard.ID{volume.AllocateShard(erasure.NewParityRole(1, 0, storagetest.DataSlots), storagetest.SlotCount)}
	_, err := volume.BuildShards(targets)
	require.NoError(t, err)
	volume.RequireDurable(targets)
}

func TestConversionTrafficIsWithinStatedBound(t *testing.T) {
	const chunkBlocks = 256
	type cost struct{ read, written, network int64 }
	expectedCosts := map[erasure.Basis]map[erasure.Profile]cost{
		erasure.Nested:   {storagetest.WideProfile: {0, 0, 0}, storagetest.NarrowProfile: {6, 3, 8}},
		erasure.Separate: {storagetest.WideProfile: {6, 3, 0}, storagetest.NarrowProfile: {9, 6, 8}},
	}
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, otherProfile erasure.Profile) {
		volume.AppendFullRow(chunkBlocks)
		convertLayout(volume, otherProfile, false)
		var actual cost
		for _, node := range volume.Nodes {
			read, written := node.Store.GetByteCounts(qos.ClassConversion)
			_, received := node.Meter.GetByteCounts(qos.ClassConversion)
			actual = cost{actual.read + read, actual.written + written, actual.network + received}
		}
		requireWithinBound := func(chunkCount, byteCount int64) {
			minBytes := chunkCount * chunkBlocks * shard.BlockSize
			require.GreaterOrEqual(t, byteCount, minBytes)
			require.LessOrEqual(t, byteCount, minBytes*105/100+256<<10)
		}
		expected := expectedCosts[volume.Code.Basis][otherProfile]
		requireWithinBound(expected.read, actual.read)
		requireWithinBound(expected.written, actual.written)
		requireWithinBound(expected.network, actual.network)
	})
}

func TestRepairRebuildsThreeNodes(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		for _, blockCount := range []int64{1, 6, 7, 40} {
			volume.AppendRow(blockCount * shard.BlockSize)
		}
		for _, failedNodes := range [][]int{{0, 1, 2}, {0, 6, 12}, {9, 13, 14}, {12, 13, 14}} {
			targets := volume.PlanRepair(failedNodes...)
			_, err := volume.BuildShards(targets, failedNodes...)
			require.NoError(t, err)
			volume.RequireDurable(targets)
		}
		_, err := volume.BuildShards(volume.PlanRepair(0), 0, 1, 2, 3)
		// The kind depends on whether a source's call or the builder's ping of that source fails first.
		require.Contains(t, []errkind.Kind{errkind.Unavailable, build.ErrBrokenLink}, errkind.GetKind(err))
		require.ErrorContains(t, err, "4 are unreachable and 0 are corrupt")
	})
}

// zeroFile overwrites a whole shard file, its checksums included, with zeros.
func zeroFile(volume *storagetest.Volume, id shard.ID) {
	directory, err := volume.GetNode(id).Disk.OpenDirectory(storagetest.ShardDirectory)
	require.NoError(volume.T, err)
	file, err := directory.OpenFile(shardstore.GetFileName(id), shardstore.OpenExisting)
	require.NoError(volume.T, err)
	_, err = file.WriteVectors([][]byte{make([]byte, shardstore.GetBlockOffset(volume.NextBlock))}, 0)
	require.NoError(volume.T, errors.Join(err, file.Sync(), file.Close(), directory.Close()))
}

// listBuildSources returns two shards, of which a conversion to profile reads at least one.
func listBuildSources(volume *storagetest.Volume, profile erasure.Profile) []shard.ID {
	if profile == storagetest.WideProfile {
		return []shard.ID{volume.ListShardsOn(12)[0], volume.ListShardsOn(14)[1]}
	}
	return volume.ListShardsOn(5, 6)
}

// runBuilds runs test on each conversion that builds shards.
func runBuilds(t *testing.T, test func(t *testing.T, volume *storagetest.Volume, profile erasure.Profile)) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, otherProfile erasure.Profile) {
		if volume.Code.Basis == erasure.Nested && otherProfile == storagetest.WideProfile {
			// A nested merge builds nothing, so convert to another width instead.
			otherProfile = erasure.Profile{DataCount: 4, ParityCount: storagetest.ParitySlots}
		}
		test(t, volume, otherProfile)
	})
}

func TestDamagedSourceNeverReachesNewParity(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, damageShard := range map[string]func(*storagetest.Volume, shard.ID){
		"corrupt": func(volume *storagetest.Volume, id shard.ID) { volume.CorruptBlock(id, 4) },
		"zeroed":  zeroFile,
		"punched": func(volume *storagetest.Volume, id shard.ID) {
			require.NoError(volume.T, volume.Client.PunchRanges(volume.Context, volume.LocateShard(id), shard.NewRanges(2, 5)))
		},
		"missing": func(volume *storagetest.Volume, id shard.ID) {
			require.NoError(volume.T, volume.GetNode(id).Store.Delete(id))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBuilds(t, func(t *testing.T, volume *storagetest.Volume, profile erasure.Profile) {
				volume.AppendFullRow(9)
				damaged := listBuildSources(volume, profile)
				for _, id := range damaged {
					damageShard(volume, id)
				}
				_, pending := volume.PlanLayout(profile)
				report, err := volume.BuildShards(pending)
				require.NoError(t, err)
				require.NotEmpty(t, report.CorruptSources)
				require.Subset(t, damaged, report.CorruptSources)
				volume.RequireDurable(pending)
			})
		})
	}
}

func TestBuildFailsOnUndecodableBlock(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.AppendFullRow(9)
	damaged := volume.ListShardsOn(0, 6, 7, 8)
	for _, id := range damaged {
		volume.CorruptBlock(id, 4)
	}
	_, pending := volume.PlanLayout(storagetest.NarrowProfile)
	report, err := volume.BuildShards(pending)
	require.ErrorIs(t, err, errkind.Corrupt)
	require.ElementsMatch(t, damaged, report.CorruptSources)
	for _, id := range pending {
		err := volume.GetNode(id).Store.Read(volume.Context, id, shard.NewRanges(4, 1), shard.AllocateBuffer(1))
		require.ErrorIs(t, err, errkind.Corrupt)
	}
}

func TestRepairBypassesInconsistentParity(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		row := volume.AppendFullRow(4)
		volume.FalsifyParity(12, row, 1)
		for _, repairedNodes := range [][]int{{3}, {3, 14}, {14}} {
			targets := volume.PlanRepair(repairedNodes...)
			_, err := volume.BuildShards(targets, 3, 14)
			require.NoError(t, err)
			volume.RequireDurable(targets)
		}
	})
}

func TestDegradedSplitDoesNotSpreadInconsistentParity(t *testing.T) {
	t.Parallel()
	for _, basis := range []erasure.Basis{erasure.Nested, erasure.Separate} {
		for _, failedNodes := range [][]int{{1}, {7}, {1, 7}} {
			volume := storagetest.NewVolume(t, basis, storagetest.WideProfile)
			volume.FalsifyParity(12, volume.AppendFullRow(3), 1)
			_, pending := volume.PlanLayout(storagetest.NarrowProfile)
			_, err := volume.BuildShards(pending, failedNodes...)
			require.NoError(t, err)
			// A node derives its new parity from its old parity, and this error is one that the linear digest misses.
			volume.RequireDurable(slices.DeleteFunc(pending, func(id shard.ID) bool { return volume.NodeIndexes[id] == 12 }))
		}
	}
}

func TestBuildReportsFailedTarget(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.AppendFullRow(3)
	volume.Nodes[13].Disk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	_, pending := volume.PlanLayout(storagetest.NarrowProfile)
	report, err := volume.BuildShards(pending)
	require.ErrorIs(t, err, errkind.NoSpace)
	require.Equal(t, volume.Nodes[13].Peer.ID, report.FailedTarget)
}

// buildWithCrash cuts the power of a node at one of its file system calls, and retries the build if it fails.
// It reports whether the node made that many calls.
func buildWithCrash(
	volume *storagetest.Volume,
	targets []shard.ID,
	nodeIndex int,
	callIndex int64,
	crashDisk func(*memfs.FileSystem),
) bool {
	var callCount atomic.Int64
	disk := volume.Nodes[nodeIndex].Disk
	disk.SetInjector(func(memfs.Operation, string) error {
		if callCount.Add(1) == callIndex+1 {
			crashDisk(disk)
		}
		return nil
	})
	_, err := volume.BuildShards(targets)
	disk.SetInjector(nil)
	if callCount.Load() <= callIndex {
		require.NoError(volume.T, err)
		return false
	}
	volume.RestartNode(nodeIndex)
	if err != nil {
		_, err = volume.BuildShards(targets)
		require.NoError(volume.T, err, "retry after a crash of node %d at call %d", nodeIndex, callIndex)
	}
	return true
}

func TestCrashAtEveryCallOfBuild(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runBuilds(t, func(t *testing.T, volume *storagetest.Volume, profile erasure.Profile) {
		volume.AppendFullRow(3)
		random, crashCount := rand.New(volume.Random), 0
		for nodeIndex := range storagetest.SlotCount {
			for callIndex, hasCrashed := int64(0), true; hasCrashed; callIndex++ {
				crashModes := []func(*memfs.FileSystem){(*memfs.FileSystem).Crash}
				if nodeIndex == storagetest.DataSlots {
					crashModes = append(crashModes, func(disk *memfs.FileSystem) { disk.CrashPartially(uint64(callIndex)) })
				}
				for _, crashDisk := range crashModes {
					layout, pending := volume.PlanLayout(profile)
					hasCrashed = buildWithCrash(volume, pending, nodeIndex, callIndex, crashDisk)
					if hasCrashed {
						crashCount++
					}
					volume.RequireDurable(slices.Concat(pending, volume.ListShardsOn(nodeIndex)))
					volume.RequireReadable(volume.LocateShards(layout, random.Perm(storagetest.SlotCount)[:3]...))
					for _, id := range pending {
						require.NoError(t, volume.Client.DeleteShard(volume.Context, volume.LocateShard(id)))
					}
				}
			}
		}
		require.Greater(t, crashCount, storagetest.SlotCount)
	})
}

// From 6+2 to 12+3, each old parity node both sends a combination of its shards and merges them.
func TestMergeWithAnAddedParitySharesItsReads(t *testing.T) {
	const parityNodeIndex = storagetest.DataSlots
	for name, test := range map[string]struct {
		isCorrupt          bool
		failedWriteCount   int64
		expectedReadFactor int64
	}{
		"healthy":        {expectedReadFactor: 1},
		"refused write":  {failedWriteCount: 1, expectedReadFactor: 3},
		"corrupt source": {isCorrupt: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			volume := storagetest.NewVolume(t, erasure.Separate, erasure.Profile{DataCount: 6, ParityCount: 2})
			volume.AppendFullRow(9)
			oldParity := volume.ListShardsOn(parityNodeIndex)
			if test.isCorrupt {
				volume.CorruptBlock(oldParity[0], 4)
			}
			var parityReadCount, dataReadCount, writeCount atomic.Int64
			for index, readCount := range map[int]*atomic.Int64{0: &dataReadCount, parityNodeIndex: &parityReadCount} {
				volume.Nodes[index].Disk.SetInjector(func(operation memfs.Operation, path string) error {
					if operation == memfs.OperationRead && !strings.Contains(path, "-00-12") {
						readCount.Add(1)
					}
					if operation == memfs.OperationWrite && writeCount.Add(1) <= test.failedWriteCount {
						return syscall.EAGAIN
					}
					return nil
				})
			}
			_, pending := volume.PlanLayout(storagetest.WideProfile)
			report, err := volume.BuildShards(pending)
			require.NoError(t, err)
			if test.isCorrupt {
				require.Equal(t, oldParity[:1], report.CorruptSources)
			} else {
				require.Positive(t, dataReadCount.Load())
				require.Equal(t, test.expectedReadFactor*int64(len(oldParity))*dataReadCount.Load(), parityReadCount.Load())
			}
			volume.RequireDurable(pending)
		})
	}
}

// sumConversionTraffic returns the bytes that all nodes have moved in qos.ClassConversion.
func sumConversionTraffic(volume *storagetest.Volume) (total volumemeta.Traffic) {
	for _, node := range volume.Nodes {
		readBytes, writtenBytes := node.Store.GetByteCounts(qos.ClassConversion)
		_, receivedBytes := node.Meter.GetByteCounts(qos.ClassConversion)
		total = total.AddTraffic(
			volumemeta.Traffic{DiskReadBytes: readBytes, DiskWriteBytes: writtenBytes, NetworkBytes: receivedBytes},
		)
	}
	return total
}

func TestConversionOfMixedUsedSlotCountsIsWithinStatedBound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	// Each cycle has rows of 1 to maxRowBlocks blocks, which have every used slot count.
	const cycleCount, maxRowBlocks = 3, 3 * storagetest.DataSlots
	for _, basis := range []erasure.Basis{erasure.Nested, erasure.Separate} {
		t.Run(string(basis), func(t *testing.T) {
			t.Parallel()
			volume, from := storagetest.NewVolume(t, basis, storagetest.WideProfile), storagetest.WideProfile
			for index := range int64(cycleCount * maxRowBlocks) {
				volume.AppendRow((index%maxRowBlocks + 1) * shard.BlockSize)
			}
			for _, to := range []erasure.Profile{
				storagetest.NarrowProfile, {DataCount: 4, ParityCount: 3}, storagetest.WideProfile, {DataCount: 4, ParityCount: 3}, storagetest.NarrowProfile,
				{DataCount: 3, ParityCount: 2}, storagetest.WideProfile, {DataCount: 3, ParityCount: 3}, storagetest.WideProfile,
			} {
				var minimum volumemeta.Traffic
				for _, row := range volume.Rows {
					minimum = minimum.AddTraffic(
						volumemeta.NewTraffic(volume.Code.GetConversionCost(from, to, len(row.Chunks)), row.Blocks.Count),
					)
				}
				before := sumConversionTraffic(volume)
				convertLayout(volume, to, false)
				after := sumConversionTraffic(volume)
				assertWithinBound := func(name string, byteCount, minBytes int64) {
					assert.LessOrEqual(t, byteCount, minBytes*105/100+256<<10, "%s to %s: %s", from, to, name)
				}
				assertWithinBound("disk read", after.DiskReadBytes-before.DiskReadBytes, minimum.DiskReadBytes)
				assertWithinBound("disk write", after.DiskWriteBytes-before.DiskWriteBytes, minimum.DiskWriteBytes)
				assertWithinBound("network", after.NetworkBytes-before.NetworkBytes, minimum.NetworkBytes)
				from = to
			}
		})
	}
}

// After its first transfer, a disk this slow gets slices of 128 blocks, which end inside the ranges.
func TestSlicedBuildStoresTheSameBytes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	for range 5 {
		volume.AppendFullRow(101)
		volume.NextBlock += 3
	}
	for _, node := range volume.Nodes {
		node.Service.SetCaps(0.1, 0.3, 1e9)
		node.Disk.SetInjector(func(memfs.Operation, string) error {
			time.Sleep(10 * time.Millisecond)
			return nil
		})
	}
	for range 2 {
		_, pending := volume.PlanLayout(storagetest.NarrowProfile)
		pending = append(pending, volume.AllocateShard(volume.Shards[0].Role, storagetest.SlotCount))
		for _, targets := range [][]shard.ID{pending[:storagetest.ParitySlots], pending[storagetest.ParitySlots:]} {
			_, err := volume.BuildShards(targets)
			require.NoError(t, err)
		}
		volume.RequireDurable(pending)
	}
}

func TestTargetIsIsolatedOnlyIfItCannotReachMostSources(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	request := volume.NewBuildRequest(volume.PlanRepair(0))
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	for _, unreachableCount := range []int{0, 3, len(request.Sources)} {
		for index := range unreachableCount {
			request.Sources[index].Peer.Address = listener.Addr().String()
		}
		isIsolated := volume.Client.IsTargetIsolated(t.Context(), request.Targets[0].Peer, request.Sources)
		require.Equal(t, unreachableCount == len(request.Sources), isIsolated, "%d sources are unreachable", unreachableCount)
	}
}
