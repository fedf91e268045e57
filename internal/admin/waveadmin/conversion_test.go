package waveadmin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/metadata/volumemeta"
)

func TestProgressCountsTrafficOfUncommittedVolumes(t *testing.T) {
	for _, test := range []struct {
		state         cluster.WaveState
		measuredBytes int64
		expected      float64
	}{
		{cluster.WaveRunning, 40, 0.5}, {cluster.WaveRunning, 90, 0.99}, {cluster.WaveCancelled, 40, 0},
		{cluster.WaveFinished, 40, 1},
	} {
		progress := wave.Progress{
			Wave:      cluster.Wave{State: test.state},
			Remaining: volumemeta.ConversionTotals{LogicalBytes: 120, Minimum: volumemeta.Traffic{NetworkBytes: 80}},
		}
		progress.Measured.Conversion.NetworkBytes = test.measuredBytes
		require.InDelta(t, test.expected, newReport(progress, progress.Wave.StartedAt).ProgressFraction, 1e-9, test)
	}
}

func TestProgressOfAMergeWaitsForTheRetirements(t *testing.T) {
	progress := wave.Progress{
		Wave:      cluster.Wave{State: cluster.WaveRunning},
		Converted: volumemeta.ConversionTotals{LogicalBytes: 120}, RetiringBytes: 90,
	}
	require.InDelta(t, 0.25, newReport(progress, progress.Wave.StartedAt).ProgressFraction, 1e-9)
}
