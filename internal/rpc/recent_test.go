package rpc

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

// startControlCalls makes sender upload bytesPerSecond to receiver in the control class.
func (network *simulatedNetwork) startControlCalls(sender *simulatedNode, receiver string, bytesPerSecond int) {
	const callsPerSecond = 50
	network.tasks.Go(func() {
		for clock.Sleep(network.ctx, time.Second/callsPerSecond) == nil {
			payload := NewPayload(transferPayload[:bytesPerSecond/callsPerSecond])
			_, _ = transferMethod.CallStream(qos.WithClass(network.ctx, qos.ClassControl), sender.client, topology.Peer{Address: receiver}, true, payload, nil)
		}
	})
}

func TestLowCapIncludesControlTraffic(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		network.startControlCalls(network.nodes[0], "1", lowCapBytes/5)
		network.startControlCalls(network.nodes[1], "0", lowCapBytes/5)
		sent, received := network.startStar()
		for _, windows := range measureWindows(6, sent, received) {
			assert.LessOrEqual(t, slices.Max(windows[samplesPerSecond:]), int64(lowCapBytes))
			assert.Greater(t, getSteadyMean(windows), int64(lowCapBytes*80/100))
		}
	})
}

func TestControlTrafficAboveTheCapDoesNotStopConversion(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		network.startControlCalls(network.nodes[0], "1", 3*lowCapBytes)
		network.startStar()
		time.Sleep(10 * time.Second)
		sentBytes, _ := network.nodes[0].meter.GetByteCounts(qos.ClassConversion)
		require.Greater(t, sentBytes, int64(10*lowCapBytes*60/100))
	})
}

func TestRecentBytesInterpolatesBetweenSamples(t *testing.T) {
	recent, now := recentBytes{total: new(atomic.Int64)}, time.Now()
	for _, step := range []struct {
		elapsed       time.Duration
		addedBytes    int64
		expectedBytes int
	}{{0, 500, 0}, {time.Millisecond, 100, 100}, {499 * time.Millisecond, 100, 200}, {750 * time.Millisecond, 0, 100}, {10 * time.Second, 1000, 100}, {time.Second, 0, 0}} {
		now = now.Add(step.elapsed)
		recent.total.Add(step.addedBytes)
		require.Equal(t, step.expectedBytes, recent.countLastSecond(now), "%+v", step)
	}
}
