package backup

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
	"restripe/internal/shard"
)

func TestRestoreMemoryIsIndependentOfTheMovedRows(t *testing.T) {
	const rowCount, maxGrowthBytes = 200_000, 1 << 20
	t.Setenv("TMPDIR", t.TempDir())
	volume := &metadata.Volume{ID: 1, Profile: wideProfile}
	scratch, err := createScratchDatabase()
	require.NoError(t, err)
	search := &copySearch{sought: newScratchTable[*soughtExtent](scratch)}
	s := &tabletSurvey{
		survey: &survey{}, volumes: map[shard.VolumeID]*metadata.Volume{volume.ID: volume}, impairedRows: newScratchTable[impairedRow](scratch),
		inspectVolume: func(shard.VolumeID) ([]shard.Ranges, error) { return nil, nil },
	}
	initialBytes := getLiveHeapBytes()
	for block := range int64(rowCount) {
		_, err := s.IsRowLost(volume.ID, shard.Range{Start: block, Count: 1}, 1)
		require.NoError(t, err)
		address := metadata.RowAddress{Volume: packedVolume, Block: block}
		require.NoError(t, search.sought.putEntry(encodeRowAddress(address), &soughtExtent{tolerance: -1}))
		require.NoError(t, search.offerCopy(encodeRowAddress(address), &foundRow{RowAddress: address}, shard.Extent{Volume: packedVolume, Block: block}))
	}
	// Pebble's bounded cache and memtables are on the Go heap without cgo, and in half of the runs with the race detector.
	scratch.removeFiles()
	scratch.database = nil
	require.Less(t, getLiveHeapBytes()-initialBytes, float64(maxGrowthBytes))
	runtime.KeepAlive(s)
	runtime.KeepAlive(search)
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
