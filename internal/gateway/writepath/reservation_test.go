package writepath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

func TestReservationsForFullRowsShrinkWithTheVolume(t *testing.T) {
	for volumeSize, expectedRowCount := range map[int64]int64{128 << 20: 1, 1 << 30: 1, 2 << 30: 2, 64 << 30: 4} {
		settings := metadata.NewDefaultSettings()
		settings.VolumeSize = volumeSize
		rowBlocks := settings.ChunkSize / shard.BlockSize
		blockCount := getReservationBlocks(settings, volumemeta.GeneralVolume, rowBlocks)
		require.Equal(t, expectedRowCount*rowBlocks, blockCount, "volume size %d", volumeSize)
	}
}
