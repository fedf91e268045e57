package dashboard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/metadata/volumemeta"
)

// F1542.
func TestWaveRateOmitsAWaitForANode(t *testing.T) {
	// A sample follows each 5 seconds. An outage covers all samples but the first and the last two.
	for name, test := range map[string]struct {
		networkBytes []int64
		hasOutage    bool
		expectedRate float64
	}{
		"during the wait":           {[]int64{0, 100, 100, 100, 100}, true, 0},
		"after the wait":            {[]int64{0, 100, 100, 100, 100, 100, 200}, true, 20},
		"slow batches":              {[]int64{0, 100, 100, 100, 200}, false, 10},
		"progress beside an outage": {[]int64{0, 100, 100, 200, 200}, true, 10},
	} {
		var window []sample
		for index, byteCount := range test.networkBytes {
			window = append(window, sample{
				time:        time.Unix(5*int64(index), 0),
				hasDownNode: test.hasOutage && index > 0 && index < len(test.networkBytes)-2,
				wave: &waveadmin.ConversionReport{
					State: waveadmin.ConversionRunning, Measured: volumemeta.Traffic{NetworkBytes: byteCount},
					Minimum: volumemeta.Traffic{NetworkBytes: 1000},
				},
			})
		}
		derived := derivePoint(window)
		require.InDelta(t, test.expectedRate, *derived.ConversionBytesPerSecond, 1e-9, name)
		require.Equal(t, test.expectedRate == 0, derived.RemainingSeconds == nil, name)
	}
}
