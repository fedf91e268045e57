package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata/volumemeta"
)

func TestProgressCountsTrafficOfUncommittedVolumes(t *testing.T) {
	for _, test := range []struct {
		state         cluster.WaveState
		measuredBytes int64
		expected      float64
	}{{cluster.WaveRunning, 40, 0.5}, {cluster.WaveRunning, 90, 0.99}, {cluster.WaveCancelled, 40, 0}, {cluster.WaveFinished, 40, 1}} {
		progress := wave.Progress{
			Wave: cluster.Wave{State: test.state}, Remaining: volumemeta.ConversionTotals{LogicalBytes: 120, Minimum: volumemeta.Traffic{NetworkBytes: 80}},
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

func TestDescriptionsAgreeInNumber(t *testing.T) {
	blocked := []reporting.BlockedVolume{{Volume: "v", Reason: "r"}}
	for count, expected := range map[int]string{1: "1 volume awaits a move, of which 1 is blocked", 2: "2 volumes await a move, of which 2 are blocked"} {
		require.Contains(t, describeBacklog(reporting.Backlog{VolumeCount: count, BlockedCount: count, Blocked: blocked}, "a move"), expected)
	}
	require.Equal(t, "would survive 1 further node loss", reporting.DescribeTolerance(1))
	require.Equal(t, "would survive 0 further node losses", reporting.DescribeTolerance(0))
}
