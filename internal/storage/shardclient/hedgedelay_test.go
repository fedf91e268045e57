package shardclient

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An early hedge must not add more calls when the nodes slow down, or an overload would feed itself.
func TestEarlyHedgesAreAFixedShareOfCallsAtAnyLoad(t *testing.T) {
	const sampleCount = 20_000
	random := rand.New(rand.NewPCG(1, 2))
	var latencies readLatencies
	for _, median := range []time.Duration{3 * time.Millisecond, 60 * time.Millisecond, 10 * time.Millisecond} {
		hedgeCount := 0
		for range sampleCount {
			latency := time.Duration(float64(median) * math.Exp(0.7*random.NormFloat64()))
			if latency > latencies.getEarlyHedgeDelay(1) {
				hedgeCount++
			}
			latencies.recordLatency(1, latency, false)
		}
		require.InDelta(t, 1-earlyHedgeQuantile, float64(hedgeCount)/sampleCount, 0.01, "median %s", median)
	}
}

func TestHungNodesDoNotPostponeEarlyHedges(t *testing.T) {
	const latency = 4 * time.Millisecond
	var latencies readLatencies
	for index := range 10_000 {
		if index%4 == 0 {
			latencies.recordLatency(1, time.Second, true)
		} else {
			latencies.recordLatency(1, latency, false)
		}
	}
	require.LessOrEqual(t, latencies.getEarlyHedgeDelay(1), hedgeLatencyFactor*latency)
}

func TestOnlySmallReadsAreHedgedEarly(t *testing.T) {
	var latencies readLatencies
	_, earlyHedgeDelay := latencies.getDelaysOfRead(12, 32)
	require.Zero(t, earlyHedgeDelay)
	_, earlyHedgeDelay = latencies.getDelaysOfRead(8, 32)
	require.Positive(t, earlyHedgeDelay, "a staged row of 1 MiB")
}

func TestFirstSamplesSetTheHedgeDelay(t *testing.T) {
	const latency = 15 * time.Millisecond
	var latencies readLatencies
	latencies.recordLatency(1, latency, false)
	require.Equal(t, hedgeLatencyFactor*latency, latencies.getHedgeDelay(1))
}
