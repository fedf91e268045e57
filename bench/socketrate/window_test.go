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
	require.Equal(t, []traffic{{ByteCount: 210, MaxBytesPerSecond: 200, MaxBytesInSecond: 200}}, summarizeTraffic([][]sample{samples}))
}

func TestBurstsOverASecondApartAreInDifferentSeconds(t *testing.T) {
	var samples []sample
	for _, point := range [][2]int64{{0, 0}, {10, 100}, {990, 100}, {1020, 200}} {
		samples = append(samples, sample{time.UnixMilli(point[0]), time.UnixMilli(point[0]), point[1]})
	}
	require.EqualValues(t, 100, findMaxBytes(samples))
	require.Greater(t, findMaxRate(samples), 190.0)
}

func TestDelayedSampleDoesNotRaiseRate(t *testing.T) {
	samples := []sample{{time.Unix(0, 0), time.Unix(0, 0), 0}, {time.Unix(1, 0), time.Unix(2, 0), 200}}
	require.InDelta(t, 100, findMaxRate(samples), 0.001)
}
