package dashboard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/timewindow"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/telemetry"
)

// newLatency has fastCount reads in the first bucket, and slowCount in the one from 40 to 50 ms.
func newLatency(startNanoseconds int64, fastCount, slowCount uint64) telemetry.ReadLatency {
	const slowIndex = 11
	latency := telemetry.ReadLatency{StartNanoseconds: startNanoseconds}
	for index := range latency.CumulativeCounts {
		latency.CumulativeCounts[index] = fastCount
		if index >= slowIndex {
			latency.CumulativeCounts[index] += slowCount
		}
	}
	return latency
}

func TestReadP99CoversAllGatewaysInWindow(t *testing.T) {
	var past history
	addSample := func(seconds int64, first, second telemetry.ReadLatency) point {
		points := past.addSample(sample{time: time.Unix(seconds, 0)},
			map[string]telemetry.ReadLatency{"a": first, "b": second})
		return points[len(points)-1]
	}
	require.Nil(t, addSample(0, newLatency(1, 0, 5000), newLatency(1, 0, 5000)).ReadP99Seconds,
		"reads before the first poll")
	afterRestart := addSample(30, newLatency(1, 98, 5000), newLatency(2, 0, 2))
	require.EqualValues(t, 100, afterRestart.ReadCount)
	require.InDelta(t, 0.045, *afterRestart.ReadP99Seconds, 1e-9)
	require.InDelta(t, 0.000495, *addSample(70, newLatency(1, 198, 5000), newLatency(2, 0, 2)).ReadP99Seconds, 1e-9)
	for seconds := range int64(2 * maxPointCount) {
		addSample(100+seconds, newLatency(1, 198, 5000), newLatency(2, 0, 2))
	}
	require.Len(t, past.points, maxPointCount)
	require.Nil(t, past.points[maxPointCount-1].ReadP99Seconds)
}

func TestWaveRateAndTimeLeft(t *testing.T) {
	const running = waveadmin.ConversionRunning
	newWave := func(
		id uint64, state string, convertedBytes, networkBytes, minimumBytes int64,
	) *waveadmin.ConversionReport {
		return &waveadmin.ConversionReport{
			WaveID: id, State: state, LogicalBytes: 1000, ConvertedBytes: convertedBytes,
			Measured: volumemeta.Traffic{NetworkBytes: networkBytes},
			Minimum:  volumemeta.Traffic{NetworkBytes: minimumBytes},
		}
	}
	withVolumes := func(wave *waveadmin.ConversionReport, volumeCount int) *waveadmin.ConversionReport {
		wave.RemainingVolumeCount = volumeCount
		return wave
	}
	// The window closes 50 seconds after the later sample.
	inWindow := newWave(1, running, 0, 150, 600)
	inWindow.Window = timewindow.Window{StartMinute: 23 * 60, EndMinute: 1}
	for name, test := range map[string]struct {
		earlier, later                *waveadmin.ConversionReport
		expectedRate, expectedSeconds *float64
	}{
		"split":             {newWave(1, running, 0, 100, 600), newWave(1, running, 0, 200, 600), new(10.0), new(40.0)},
		"merge":             {newWave(1, running, 100, 0, 0), newWave(1, running, 400, 0, 0), new(0.0), new(20.0)},
		"above the minimum": {newWave(1, running, 400, 600, 600), newWave(1, running, 500, 800, 600), new(20.0), nil},
		"stalled":           {newWave(1, running, 0, 100, 600), newWave(1, running, 0, 100, 600), new(0.0), nil},
		"paused": {
			newWave(1, running, 0, 100, 600), newWave(1, waveadmin.ConversionPaused, 0, 200, 600), new(10.0), nil,
		},
		"finished": {
			newWave(1, running, 0, 100, 600), newWave(1, waveadmin.ConversionFinished, 1000, 600, 600), nil, nil,
		},
		"next wave": {newWave(1, running, 0, 100, 600), newWave(2, running, 0, 200, 600), nil, nil},
		"window":    {newWave(1, running, 0, 100, 600), inWindow, new(5.0), new(90.0 + (23*60-1)*60)},
		"last volumes": {
			withVolumes(newWave(1, running, 600, 560, 600), 4), withVolumes(newWave(1, running, 800, 600, 600), 2),
			new(4.0), new(10.0),
		},
		"last volume is building": {
			withVolumes(newWave(1, running, 900, 580, 600), 1), withVolumes(newWave(1, running, 900, 610, 600), 1),
			new(3.0), new(20.0),
		},
		"partly built volumes": {
			withVolumes(newWave(1, running, 0, 400, 600), 10), withVolumes(newWave(1, running, 100, 580, 600), 9),
			new(18.0), new(30.0),
		},
		"retirements of a merge": {
			withVolumes(newWave(1, running, 900, 0, 0), 8), withVolumes(newWave(1, running, 1000, 0, 0), 6), new(0.0),
			new(30.0),
		},
		"first wave": {nil, newWave(1, running, 0, 200, 600), nil, nil},
	} {
		derived := derivePoint([]sample{
			{time: time.Unix(0, 0), wave: test.earlier}, {time: time.Unix(10, 0), wave: test.later},
		})
		require.Equal(t, test.expectedRate, derived.ConversionBytesPerSecond, name)
		require.Equal(t, test.expectedSeconds, derived.RemainingSeconds, name)
	}
}
