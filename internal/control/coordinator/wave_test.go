package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/reporting"
)

func TestWaveEndsAfterItsCatchUpPasses(t *testing.T) {
	var pass wavePass
	wave := cluster.Wave{ID: 1}
	advancePass := func(oldestUnconverted time.Time, nowSecond int64) bool {
		summary := reporting.Summary{Conversion: reporting.Backlog{VolumeCount: 1}, OldestUnconverted: oldestUnconverted}
		return pass.advancePass(wave, summary, time.Unix(nowSecond, 0))
	}
	require.False(t, advancePass(time.Time{}, 5), "a volume precedes the wave")
	require.False(t, advancePass(time.Unix(1, 0), 10), "the first catch-up pass starts")
	require.False(t, advancePass(time.Unix(9, 0), 15))
	require.False(t, advancePass(time.Unix(11, 0), 20), "the second catch-up pass starts")
	require.False(t, advancePass(time.Unix(19, 0), 25))
	require.True(t, advancePass(time.Unix(21, 0), 30))
	require.False(t, advancePass(time.Time{}, 35), "a volume that precedes the wave is always awaited")
	wave.JoinCount++
	require.False(t, advancePass(time.Unix(21, 0), 40), "a new request covers the volumes that precede it")
	require.True(t, pass.advancePass(wave, reporting.Summary{}, time.Unix(45, 0)))
}
