package display

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

func TestPrintConversion(t *testing.T) {
	const chunkBytes = 16 << 20
	report := &waveadmin.ConversionReport{
		State: waveadmin.ConversionFinished, Targets: map[string]erasure.Profile{"c0": {DataCount: 6, ParityCount: 3}},
		LogicalBytes: 12 * chunkBytes, StoredBytesChange: 3 * chunkBytes, DurationSeconds: 1.5,
		Measured: volumemeta.Traffic{
			DiskReadBytes: 6 * chunkBytes, DiskWriteBytes: 3 * chunkBytes, NetworkBytes: 8.25 * chunkBytes,
		},
		Minimum: volumemeta.Traffic{
			DiskReadBytes: 6 * chunkBytes, DiskWriteBytes: 3 * chunkBytes, NetworkBytes: 8 * chunkBytes,
		},
		FullRewrite: volumemeta.Traffic{
			DiskReadBytes: 12 * chunkBytes, DiskWriteBytes: 18 * chunkBytes, NetworkBytes: 30 * chunkBytes,
		},
		Scrub: volumemeta.Traffic{DiskReadBytes: chunkBytes},
	}
	var output strings.Builder
	PrintConversion(&output, report)
	require.Equal(t, `Conversion of c0 to 6+3: finished, 192 MiB in 1.5s
                 DISK READ   DISK WRITE   NETWORK   CHUNKS PER 12 (READ, WRITE, NETWORK)
  measured       96.0 MiB    48.0 MiB     132 MiB    6.00   3.00   8.25
  minimum        96.0 MiB    48.0 MiB     128 MiB    6.00   3.00   8.00
  full rewrite   192 MiB     288 MiB      480 MiB   12.00  18.00  30.00
  scrub          16.0 MiB    0 B          0 B        1.00   0.00   0.00
  change in stored bytes: 48.0 MiB
`, output.String())

	report.State, report.ProgressFraction, report.RemainingVolumeCount = waveadmin.ConversionRunning, 0.5, 1
	require.Equal(t, "Conversion of c0 to 6+3: running, 50% of 192 MiB done, 1 volume remaining after 1.5s",
		FormatConversionSummary(report))

	output.Reset()
	PrintConversion(&output, &waveadmin.ConversionReport{State: waveadmin.ConversionPlanned})
	require.NotContains(t, output.String(), "measured")
	require.NotContains(t, output.String(), "NaN")
}

func TestPlannedDurationHasNoFigureWithoutTransfers(t *testing.T) {
	require.Contains(t, describePlannedDuration(&waveadmin.ConversionReport{}), "not estimated")
	require.Contains(t, describePlannedDuration(&waveadmin.ConversionReport{DurationSeconds: 40}), "about 40")
}
