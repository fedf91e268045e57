package backup

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

func TestRowIsLostOnlyIfNoReturningNodeCanHelp(t *testing.T) {
	code := metadata.NewDefaultSettings().Code
	var listed []volumemeta.Shard
	for _, role := range code.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3}) {
		listed = append(listed, volumemeta.Shard{Role: role, Node: topology.NodeID(code.GetSlot(role))})
	}
	// Slots 0 to 11 hold data. Each string has one character per slot: the row is held, a hole, or on a missing node.
	for _, testCase := range []struct {
		slots     string
		usedSlots int
		isLost    bool
	}{
		{"hhhhhhhhhhhhhhh", 12, false},
		{"...hhhhhhhhhhhh", 12, false},
		{"....hhhhhhhhhhh", 12, true},
		{"...?hhhhhhhhhhh", 12, false},
		{"...............", 1, true},
		{"..............h", 1, false},
		{"?..............", 1, true},
		{"?...........???", 1, false},
	} {
		var holders []erasure.Shard
		reachedNodes := nodeSet{}
		for _, entry := range listed {
			if state := testCase.slots[entry.Node]; state != '?' {
				reachedNodes[entry.Node] = membership.RestoreState{}
				if state == 'h' {
					holders = append(holders, erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)})
				}
			}
		}
		require.Equal(t, testCase.isLost, estimateTolerance(listed, holders, testCase.usedSlots, reachedNodes) < 0,
			testCase)
	}
}

func TestContainsRangeAgreesWithSubtraction(t *testing.T) {
	ranges := shard.Ranges{{Start: 1, Count: 3}, {Start: 5, Count: 1}, {Start: 8, Count: 2}}
	for start := range int64(12) {
		for count := int64(1); count < 6; count++ {
			expected := len(shard.NewRanges(start, count).SubtractRanges(ranges)) == 0
			require.Equal(t, expected, containsRange(ranges, shard.Range{Start: start, Count: count}),
				"start %d, count %d", start, count)
		}
	}
}

func getLiveHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func TestSurveyMemoryPerFile(t *testing.T) {
	const volumeCount, filesPerVolume = 100_000, 18
	s, ids := &survey{files: map[shard.VolumeID][]shardFile{}}, make([]shard.ID, volumeCount)
	initialBytes := getLiveHeapBytes()
	for number := range uint32(filesPerVolume) {
		for index := range ids {
			ids[index] = shard.ID{Volume: shard.VolumeID(index), Number: number}
		}
		s.addFiles(topology.NodeID(number), ids)
	}
	bytesPerFile := (getLiveHeapBytes() - initialBytes) / volumeCount / filesPerVolume
	t.Logf("%.1f bytes per file", bytesPerFile)
	require.Less(t, bytesPerFile, 24.0)
	require.Len(t, s.files[ids[1].Volume], filesPerVolume)
}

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
		volumes: map[shard.VolumeID]*volumemeta.Volume{
			packedVolume: {ID: packedVolume, Code: volume.code, Profile: wideProfile},
		},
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

func TestInferredSlotsOfAStripeHaveDistinctNodes(t *testing.T) {
	volume := volumemeta.NewRecoveredVolume(packedVolume, metadata.NewDefaultSettings().Code, 1)
	volume.Profile = narrowProfile
	data, parity := erasure.NewDataRole, erasure.NewParityRole(0, 0, 12)
	// Node 1 has files of both stripes, node 2 a copy of one of them, and node 3 data and parity.
	files := []shardFile{
		{1, 0, data(0)}, {1, 21, data(1)}, {2, 1, data(1)}, {1, 22, data(2)}, {1, 6, data(6)}, {3, 7, data(7)},
		{3, 12, parity},
	}
	inferShards(&volume, files, nil, 99)
	require.Equal(t, []topology.NodeID{1, 2, 99, 99, 99, 99, 1, 3, 99, 99, 99, 99, 99, 99, 99}, volume.ListSlotNodes())
	require.Len(t, volume.Retiring, 3)
}

func TestRestoreMemoryIsIndependentOfTheMovedRows(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const rowCount, maxGrowthBytes = 200_000, 1 << 20
	// At this rate the heap profile has nearly every block of Pebble's cache. One that it lacks counts as growth.
	defer func(previousRate int) { runtime.MemProfileRate = previousRate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 512
	volume := &volumemeta.Volume{ID: 1, Profile: wideProfile}
	scratch := newTestScratchDatabase(t)
	search := &copySearch{sought: newScratchTable[*soughtExtent](scratch)}
	s := &tabletSurvey{
		survey: &survey{}, volumes: map[shard.VolumeID]*volumemeta.Volume{volume.ID: volume},
		impairedRows:  newScratchTable[impairedRow](scratch),
		inspectVolume: func(shard.VolumeID) ([]shard.Ranges, error) { return nil, nil },
	}
	initialBytes := measureUnboundedHeapBytes(t, scratch)
	for block := range int64(rowCount) {
		_, err := s.IsRowLost(volume.ID, shard.Range{Start: block, Count: 1}, 1)
		require.NoError(t, err)
		address := volumemeta.RowAddress{Volume: packedVolume, Block: block}
		require.NoError(t, search.sought.putEntry(encodeRowAddress(address), &soughtExtent{tolerance: -1}))
		require.NoError(t, search.offerCopy(encodeRowAddress(address), &foundRow{RowAddress: address},
			shard.Extent{Volume: packedVolume, Block: block}))
	}
	require.Less(t, measureUnboundedHeapBytes(t, scratch)-initialBytes, float64(maxGrowthBytes))
	runtime.KeepAlive(s)
	runtime.KeepAlive(search)
}

// pebbleBufferAllocators allocate the memtables and the cached blocks. They use the Go heap only without cgo, and in
// half of the runs with the race detector.
var pebbleBufferAllocators = []string{
	"github.com/cockroachdb/pebble/v2/internal/manual.New", "github.com/cockroachdb/pebble/v2/internal/cache.Alloc",
}

// measureUnboundedHeapBytes returns the live heap without the allocations of pebbleBufferAllocators, which must be
// within their limits.
func measureUnboundedHeapBytes(t *testing.T, scratch *scratchDatabase) float64 {
	// A flush or a compaction would allocate buffers between the two measurements.
	require.Eventually(t, func() bool {
		metrics := scratch.database.Metrics()
		return metrics.Flush.NumInProgress+metrics.Compact.NumInProgress == 0
	}, time.Minute, 10*time.Millisecond)
	heapBytes := getLiveHeapBytes()
	var records []runtime.MemProfileRecord
	recordCount, isComplete := runtime.MemProfile(nil, false)
	for !isComplete {
		records = make([]runtime.MemProfileRecord, 2*recordCount)
		recordCount, isComplete = runtime.MemProfile(records, false)
	}
	var bufferBytes int64
	for _, record := range records[:recordCount] {
		if slices.Contains(pebbleBufferAllocators, findAllocatingFunction(record.Stack())) {
			bufferBytes += record.InUseBytes()
		}
	}
	require.LessOrEqual(t, bufferBytes, int64(scratchCacheBytes+4*scratchMemTableBytes))
	t.Logf("the live heap has %.0f bytes, of which %d are Pebble's buffers", heapBytes, bufferBytes)
	return heapBytes - float64(bufferBytes)
}

// findAllocatingFunction returns the innermost function of stack outside the runtime.
func findAllocatingFunction(stack []uintptr) string {
	for frames := runtime.CallersFrames(stack); ; {
		if frame, hasMore := frames.Next(); !hasMore || !strings.HasPrefix(frame.Function, "runtime.") {
			return frame.Function
		}
	}
}

func newTestScratchDatabase(t *testing.T) *scratchDatabase {
	scratch, err := createScratchDatabase()
	require.NoError(t, err)
	t.Cleanup(func() {
		scratch.removeFiles()
		require.NoDirExists(t, scratch.directory)
	})
	return scratch
}
