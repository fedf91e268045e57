package storage_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// countDataChanges counts the calls that modify a file on a data node from now on.
func (volume *testVolume) countDataChanges() *atomic.Int64 {
	var changeCount atomic.Int64
	for _, node := range volume.nodes[:dataSlots] {
		node.disk.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationWrite || operation == memfs.OperationPunch || operation == memfs.OperationRemove {
				changeCount.Add(1)
			}
			return nil
		})
	}
	return &changeCount
}

func (volume *testVolume) convertLayout(profile erasure.Profile, reencode bool) {
	layout, pending := volume.planLayout(profile)
	request := volume.newBuildRequest(pending)
	request.Reencode = reencode
	report, err := storage.BuildShards(volume.t.Context(), volume.client, request)
	require.NoError(volume.t, err)
	require.Zero(volume.t, report)
	volume.commitLayout(layout)
	volume.requireDurable(layout[dataSlots:])
}

func TestConvertedParityEqualsEncodedParity(t *testing.T) {
	const rowBlocks = 2 * dataSlots
	runLayouts(t, func(t *testing.T, volume *testVolume, otherProfile erasure.Profile) {
		for blockCount := range int64(rowBlocks + dataSlots + 1) {
			for _, offset := range []int64{-1, 0, 1} {
				for size := blockCount*shard.BlockSize + offset; size > 0; size -= rowBlocks * shard.BlockSize {
					volume.appendRow(min(size, rowBlocks*shard.BlockSize))
				}
			}
			// A freed row leaves a hole.
			volume.nextBlock += blockCount % 3
		}
		require.Len(t, volume.newBuildRequest(nil).Rows, dataSlots)
		changeCount := volume.countDataChanges()
		for _, profile := range []erasure.Profile{
			otherProfile, wideProfile, narrowProfile, wideProfile, narrowProfile,
			{DataCount: 4, ParityCount: 3}, {DataCount: 3, ParityCount: 2}, narrowProfile,
		} {
			volume.convertLayout(profile, false)
		}
		volume.convertLayout(wideProfile, true)
		volume.convertLayout(narrowProfile, true)
		require.Zero(t, changeCount.Load())
		volume.requireDurable(volume.shards[:dataSlots])
		volume.requireReadable(volume.locateShards(volume.shards, 0, 5, 6))
	})
}

func TestBuildSpansSeveralPieces(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Separate, narrowProfile)
	// Rows with one used slot keep the test small.
	row := testRow{blocks: shard.Range{Start: 7, Count: 2*storage.MaxPieceBlocks + 1}}
	chunk := make(shard.Buffer, shard.GetBufferSize(row.blocks.Count))
	_, _ = volume.random.Read(chunk)
	chunk.SetDataTags(volumeID, volume.shards[0].Role, shard.Ranges{row.blocks})
	require.NoError(t, volume.nodes[0].store.Write(volume.ctx, volume.shards[0], shard.Ranges{row.blocks}, chunk))
	row.chunks = []shard.Buffer{chunk}
	volume.rows, volume.shards = []testRow{row}, volume.shards[:dataSlots]
	targets := []shard.ID{volume.allocateShard(erasure.NewParityRole(1, 0, dataSlots), slotCount)}
	_, err := volume.buildShards(targets)
	require.NoError(t, err)
	volume.requireDurable(targets)
}

func TestConversionTrafficIsWithinStatedBound(t *testing.T) {
	const chunkBlocks = 256
	type cost struct{ read, written, network int64 }
	expectedCosts := map[erasure.Basis]map[erasure.Profile]cost{
		erasure.Nested:   {wideProfile: {0, 0, 0}, narrowProfile: {6, 3, 8}},
		erasure.Separate: {wideProfile: {6, 3, 0}, narrowProfile: {9, 6, 8}},
	}
	runLayouts(t, func(t *testing.T, volume *testVolume, otherProfile erasure.Profile) {
		volume.appendFullRow(chunkBlocks)
		volume.convertLayout(otherProfile, false)
		var actual cost
		for _, node := range volume.nodes {
			read, written := node.store.GetByteCounts(qos.ClassConversion)
			_, received := node.Meter.GetByteCounts(qos.ClassConversion)
			actual = cost{actual.read + read, actual.written + written, actual.network + received}
		}
		requireWithinBound := func(chunkCount, byteCount int64) {
			minBytes := chunkCount * chunkBlocks * shard.BlockSize
			require.GreaterOrEqual(t, byteCount, minBytes)
			require.LessOrEqual(t, byteCount, minBytes*105/100+256<<10)
		}
		expected := expectedCosts[volume.code.Basis][otherProfile]
		requireWithinBound(expected.read, actual.read)
		requireWithinBound(expected.written, actual.written)
		requireWithinBound(expected.network, actual.network)
	})
}

// planRepair returns replacements, on the spare nodes, for the shards of failedNodes.
func (volume *testVolume) planRepair(failedNodes ...int) (targets []shard.ID) {
	for index, nodeIndex := range failedNodes {
		for _, id := range volume.listShardsOn(nodeIndex) {
			targets = append(targets, volume.allocateShard(id.Role, slotCount+index))
		}
	}
	return targets
}

func TestRepairRebuildsThreeNodes(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		for _, blockCount := range []int64{1, 6, 7, 40} {
			volume.appendRow(blockCount * shard.BlockSize)
		}
		for _, failedNodes := range [][]int{{0, 1, 2}, {0, 6, 12}, {9, 13, 14}, {12, 13, 14}} {
			targets := volume.planRepair(failedNodes...)
			_, err := volume.buildShards(targets, failedNodes...)
			require.NoError(t, err)
			volume.requireDurable(targets)
		}
		_, err := volume.buildShards(volume.planRepair(0), 0, 1, 2, 3)
		// The kind depends on whether a source's call or the builder's ping of that source fails first.
		require.Contains(t, []errkind.Kind{errkind.Unavailable, build.ErrBrokenLink}, errkind.GetKind(err))
		require.ErrorContains(t, err, "4 are unreachable and 0 are corrupt")
	})
}

// zeroFile overwrites a whole shard file, its checksums included, with zeros.
func (volume *testVolume) zeroFile(id shard.ID) {
	directory, err := volume.getNode(id).disk.OpenDirectory(shardDirectory)
	require.NoError(volume.t, err)
	file, err := directory.OpenFile(shardstore.GetFileName(id), shardstore.OpenExisting)
	require.NoError(volume.t, err)
	_, err = file.WriteVectors([][]byte{make([]byte, shardstore.GetBlockOffset(volume.nextBlock))}, 0)
	require.NoError(volume.t, errors.Join(err, file.Sync(), file.Close(), directory.Close()))
}

// listBuildSources returns two shards, of which a conversion to profile reads at least one.
func (volume *testVolume) listBuildSources(profile erasure.Profile) []shard.ID {
	if profile == wideProfile {
		return []shard.ID{volume.listShardsOn(12)[0], volume.listShardsOn(14)[1]}
	}
	return volume.listShardsOn(5, 6)
}

// runBuilds runs test on each conversion that builds shards.
func runBuilds(t *testing.T, test func(t *testing.T, volume *testVolume, profile erasure.Profile)) {
	runLayouts(t, func(t *testing.T, volume *testVolume, otherProfile erasure.Profile) {
		if volume.code.Basis == erasure.Nested && otherProfile == wideProfile {
			// A nested merge builds nothing, so convert to another width instead.
			otherProfile = erasure.Profile{DataCount: 4, ParityCount: paritySlots}
		}
		test(t, volume, otherProfile)
	})
}

func TestDamagedSourceNeverReachesNewParity(t *testing.T) {
	for name, damageShard := range map[string]func(*testVolume, shard.ID){
		"corrupt": func(volume *testVolume, id shard.ID) { volume.corruptBlock(id, 4) },
		"zeroed":  (*testVolume).zeroFile,
		"punched": func(volume *testVolume, id shard.ID) {
			require.NoError(volume.t, volume.client.PunchRanges(volume.ctx, volume.locateShard(id), shard.NewRanges(2, 5)))
		},
		"missing": func(volume *testVolume, id shard.ID) { require.NoError(volume.t, volume.getNode(id).store.Delete(id)) },
	} {
		t.Run(name, func(t *testing.T) {
			runBuilds(t, func(t *testing.T, volume *testVolume, profile erasure.Profile) {
				volume.appendFullRow(9)
				damaged := volume.listBuildSources(profile)
				for _, id := range damaged {
					damageShard(volume, id)
				}
				_, pending := volume.planLayout(profile)
				report, err := volume.buildShards(pending)
				require.NoError(t, err)
				require.NotEmpty(t, report.CorruptSources)
				require.Subset(t, damaged, report.CorruptSources)
				volume.requireDurable(pending)
			})
		})
	}
}

func TestBuildFailsOnUndecodableBlock(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	volume.appendFullRow(9)
	damaged := volume.listShardsOn(0, 6, 7, 8)
	for _, id := range damaged {
		volume.corruptBlock(id, 4)
	}
	_, pending := volume.planLayout(narrowProfile)
	report, err := volume.buildShards(pending)
	require.ErrorIs(t, err, errkind.Corrupt)
	require.ElementsMatch(t, damaged, report.CorruptSources)
	for _, id := range pending {
		err := volume.getNode(id).store.Read(volume.ctx, id, shard.NewRanges(4, 1), shard.AllocateBuffer(1))
		require.ErrorIs(t, err, errkind.Corrupt)
	}
}

func TestRepairBypassesInconsistentParity(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		row := volume.appendFullRow(4)
		volume.falsifyParity(12, row, 1)
		for _, repairedNodes := range [][]int{{3}, {3, 14}, {14}} {
			targets := volume.planRepair(repairedNodes...)
			_, err := volume.buildShards(targets, 3, 14)
			require.NoError(t, err)
			volume.requireDurable(targets)
		}
	})
}

func TestDegradedSplitDoesNotSpreadInconsistentParity(t *testing.T) {
	t.Parallel()
	for _, basis := range []erasure.Basis{erasure.Nested, erasure.Separate} {
		for _, failedNodes := range [][]int{{1}, {7}, {1, 7}} {
			volume := newVolume(t, basis, wideProfile)
			volume.falsifyParity(12, volume.appendFullRow(3), 1)
			_, pending := volume.planLayout(narrowProfile)
			_, err := volume.buildShards(pending, failedNodes...)
			require.NoError(t, err)
			// A node derives its new parity from its old parity, and this error is one that the linear digest misses.
			volume.requireDurable(slices.DeleteFunc(pending, func(id shard.ID) bool { return volume.nodeIndexes[id] == 12 }))
		}
	}
}

func TestBuildReportsFailedTarget(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	volume.appendFullRow(3)
	volume.nodes[13].disk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	_, pending := volume.planLayout(narrowProfile)
	report, err := volume.buildShards(pending)
	require.ErrorIs(t, err, errkind.NoSpace)
	require.Equal(t, volume.nodes[13].Peer.ID, report.FailedTarget)
}

// buildWithCrash cuts the power of a node at one of its file system calls, and retries the build if it fails.
// It reports whether the node made that many calls.
func (volume *testVolume) buildWithCrash(targets []shard.ID, nodeIndex int, callIndex int64, crashDisk func(*memfs.FileSystem)) bool {
	var callCount atomic.Int64
	disk := volume.nodes[nodeIndex].disk
	disk.SetInjector(func(memfs.Operation, string) error {
		if callCount.Add(1) == callIndex+1 {
			crashDisk(disk)
		}
		return nil
	})
	_, err := volume.buildShards(targets)
	disk.SetInjector(nil)
	if callCount.Load() <= callIndex {
		require.NoError(volume.t, err)
		return false
	}
	volume.restartNode(nodeIndex)
	if err != nil {
		_, err = volume.buildShards(targets)
		require.NoError(volume.t, err, "retry after a crash of node %d at call %d", nodeIndex, callIndex)
	}
	return true
}

func TestCrashAtEveryCallOfBuild(t *testing.T) {
	runBuilds(t, func(t *testing.T, volume *testVolume, profile erasure.Profile) {
		volume.appendFullRow(3)
		random, crashCount := rand.New(volume.random), 0
		for nodeIndex := range slotCount {
			for callIndex, hasCrashed := int64(0), true; hasCrashed; callIndex++ {
				crashModes := []func(*memfs.FileSystem){(*memfs.FileSystem).Crash}
				if nodeIndex == dataSlots {
					crashModes = append(crashModes, func(disk *memfs.FileSystem) { disk.CrashPartially(uint64(callIndex)) })
				}
				for _, crashDisk := range crashModes {
					layout, pending := volume.planLayout(profile)
					if hasCrashed = volume.buildWithCrash(pending, nodeIndex, callIndex, crashDisk); hasCrashed {
						crashCount++
					}
					volume.requireDurable(slices.Concat(pending, volume.listShardsOn(nodeIndex)))
					volume.requireReadable(volume.locateShards(layout, random.Perm(slotCount)[:3]...))
					for _, id := range pending {
						require.NoError(t, volume.client.DeleteShard(volume.ctx, volume.locateShard(id)))
					}
				}
			}
		}
		require.Greater(t, crashCount, slotCount)
	})
}

// From 6+2 to 12+3, each old parity node both sends a combination of its shards and merges them.
func TestMergeWithAnAddedParitySharesItsReads(t *testing.T) {
	const parityNodeIndex = dataSlots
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
			volume := newVolume(t, erasure.Separate, erasure.Profile{DataCount: 6, ParityCount: 2})
			volume.appendFullRow(9)
			oldParity := volume.listShardsOn(parityNodeIndex)
			if test.isCorrupt {
				volume.corruptBlock(oldParity[0], 4)
			}
			var parityReadCount, dataReadCount, writeCount atomic.Int64
			for index, readCount := range map[int]*atomic.Int64{0: &dataReadCount, parityNodeIndex: &parityReadCount} {
				volume.nodes[index].disk.SetInjector(func(operation memfs.Operation, path string) error {
					if operation == memfs.OperationRead && !strings.Contains(path, "-00-12") {
						readCount.Add(1)
					}
					if operation == memfs.OperationWrite && writeCount.Add(1) <= test.failedWriteCount {
						return syscall.EAGAIN
					}
					return nil
				})
			}
			_, pending := volume.planLayout(wideProfile)
			report, err := volume.buildShards(pending)
			require.NoError(t, err)
			if test.isCorrupt {
				require.Equal(t, oldParity[:1], report.CorruptSources)
			} else {
				require.Positive(t, dataReadCount.Load())
				require.Equal(t, test.expectedReadFactor*int64(len(oldParity))*dataReadCount.Load(), parityReadCount.Load())
			}
			volume.requireDurable(pending)
		})
	}
}
