package backup

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/metadata"
	"restripe/internal/shard"
)

func TestRestoreMemoryIsIndependentOfTheMovedRows(t *testing.T) {
	const rowCount, maxGrowthBytes = 200_000, 1 << 20
	volume := &metadata.Volume{ID: 1, Profile: wideProfile}
	s := &tabletSurvey{
		survey: &survey{}, volumes: map[shard.VolumeID]*metadata.Volume{volume.ID: volume}, impairedRows: map[metadata.RowAddress]impairedRow{},
		inspectVolume: func(shard.VolumeID) ([]shard.Ranges, error) { return nil, nil },
	}
	initialBytes := getLiveHeapBytes()
	for block := range int64(rowCount) {
		_, err := s.IsRowLost(volume.ID, shard.Range{Start: block, Count: 1}, 1)
		require.NoError(t, err)
	}
	var violation error
	if growthBytes := getLiveHeapBytes() - initialBytes; growthBytes > maxGrowthBytes {
		violation = fmt.Errorf("the survey holds %.0f bytes for each row that has left its files", growthBytes/rowCount)
	}
	runtime.KeepAlive(s)
	knownbug.ExpectFailure(t, "K25", violation)
}
