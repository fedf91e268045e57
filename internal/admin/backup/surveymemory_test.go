package backup

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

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
		survey: &survey{}, volumes: map[shard.VolumeID]*volumemeta.Volume{volume.ID: volume}, impairedRows: newScratchTable[impairedRow](scratch),
		inspectVolume: func(shard.VolumeID) ([]shard.Ranges, error) { return nil, nil },
	}
	initialBytes := measureUnboundedHeapBytes(t, scratch)
	for block := range int64(rowCount) {
		_, err := s.IsRowLost(volume.ID, shard.Range{Start: block, Count: 1}, 1)
		require.NoError(t, err)
		address := volumemeta.RowAddress{Volume: packedVolume, Block: block}
		require.NoError(t, search.sought.putEntry(encodeRowAddress(address), &soughtExtent{tolerance: -1}))
		require.NoError(t, search.offerCopy(encodeRowAddress(address), &foundRow{RowAddress: address}, shard.Extent{Volume: packedVolume, Block: block}))
	}
	require.Less(t, measureUnboundedHeapBytes(t, scratch)-initialBytes, float64(maxGrowthBytes))
	runtime.KeepAlive(s)
	runtime.KeepAlive(search)
}

// pebbleBufferAllocators allocate the memtables and the cached blocks. They use the Go heap only without cgo, and in
// half of the runs with the race detector.
var pebbleBufferAllocators = []string{"github.com/cockroachdb/pebble/v2/internal/manual.New", "github.com/cockroachdb/pebble/v2/internal/cache.Alloc"}

// measureUnboundedHeapBytes returns the live heap without the allocations of pebbleBufferAllocators, which must be within their limits.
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
