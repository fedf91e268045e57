package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstAcrossSecondBoundaryIsInOneWindow(t *testing.T) {
	var samples []sample
	for index, byteCount := range []int64{50, 50, 150, 250, 250, 260} {
		sampleTime := time.UnixMilli(int64(index) * 500)
		samples = append(samples, sample{sampleTime, sampleTime, byteCount})
	}
	require.Equal(t, []traffic{{ByteCount: 210, MaxBytesPerSecond: 200}}, summarizeTraffic([][]sample{samples}))
}

func TestDelayedSampleDoesNotRaiseRate(t *testing.T) {
	samples := []sample{{time.Unix(0, 0), time.Unix(0, 0), 0}, {time.Unix(1, 0), time.Unix(2, 0), 200}}
	require.InDelta(t, 100, findMaxRate(samples), 0.001)
}
