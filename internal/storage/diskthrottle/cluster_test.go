package diskthrottle_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/storage/diskthrottle"
)

const (
	partBytes     = 512 << 10
	partNodeCount = 9
	// computeDuration is how long a part occupies the processors that all nodes share.
	computeDuration = 20 * time.Millisecond
)

// simulatedCluster has fast disks, and read latencies with a log-normal tail even without a wave.
type simulatedCluster struct {
	throttles [18]diskthrottle.Throttle
	// Each of computingCount parts makes reads slower by the share slowdownPerPart.
	slowdownPerPart float64
	computingCount  atomic.Int64
}

// runClients reads from half of the nodes 1,000 times a second, and returns the p99 of the slowest node's latency.
func (cluster *simulatedCluster) runClients(ctx context.Context, duration time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(qos.WithClass(ctx, qos.ClassClient), duration)
	defer cancel()
	random := rand.New(rand.NewPCG(1, uint64(duration)))
	var latencies []time.Duration
	for clock.Sleep(ctx, time.Millisecond) == nil {
		var slowest time.Duration
		for _, node := range random.Perm(len(cluster.throttles))[:partNodeCount] {
			slowdown := 1 + cluster.slowdownPerPart*float64(cluster.computingCount.Load())
			latency := time.Duration(math.Exp(0.6*random.NormFloat64()) * slowdown * float64(time.Millisecond))
			cluster.throttles[node].ReportLatency(latency)
			_ = cluster.throttles[node].RunTransfer(ctx, true, readBytes, func(_, _ int64) error { return nil })
			slowest = max(slowest, latency)
		}
		latencies = append(latencies, slowest)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// buildPart waits for a slice on each of nodes, so the lowest limit among them sets its speed.
func (cluster *simulatedCluster) buildPart(ctx context.Context, nodes []int) {
	var transfers sync.WaitGroup
	for _, node := range nodes {
		transfers.Go(func() {
			_ = cluster.throttles[node].RunTransfer(ctx, true, partBytes, (&simulatedDisk{diskModel: solidStateDisk}).transferBytes)
		})
	}
	transfers.Wait()
	cluster.computingCount.Add(1)
	time.Sleep(computeDuration)
	cluster.computingCount.Add(-1)
}

// measureClusterWave returns the wave's disk bytes per second and node, and the ratio of the p99 to that before the wave.
func measureClusterWave(t *testing.T, slowdownPerPart float64) (bytesPerSecond, latencyRatio float64) {
	const duration = 30 * time.Second
	synctest.Test(t, func(t *testing.T) {
		cluster := &simulatedCluster{slowdownPerPart: slowdownPerPart}
		for index := range cluster.throttles {
			cluster.throttles[index].SetEnabled(true)
		}
		baseline := cluster.runClients(t.Context(), duration/2)
		ctx, cancel := context.WithTimeout(qos.WithClass(t.Context(), qos.ClassConversion), duration)
		defer cancel()
		var partCount atomic.Int64
		var workers sync.WaitGroup
		for seed := range uint64(len(cluster.throttles)) {
			workers.Go(func() {
				for random := rand.New(rand.NewPCG(2, seed)); ctx.Err() == nil; partCount.Add(1) {
					cluster.buildPart(ctx, random.Perm(len(cluster.throttles))[:partNodeCount])
				}
			})
		}
		latencyRatio = float64(cluster.runClients(t.Context(), duration)) / float64(baseline)
		workers.Wait()
		bytesPerSecond = float64(partCount.Load()*partNodeCount*partBytes) / duration.Seconds() / float64(len(cluster.throttles))
	})
	t.Logf("slowdown per part %g: %.1f MB/s per node, p99 ratio %.2f", slowdownPerPart, bytesPerSecond/1e6, latencyRatio)
	return bytesPerSecond, latencyRatio
}

func TestUnrelatedLatencyTailDoesNotThrottleWave(t *testing.T) {
	bytesPerSecond, _ := measureClusterWave(t, 0)
	assert.Greater(t, bytesPerSecond, networkCap/2)
}

func TestWaveKeepsReadLatencyOnSharedProcessors(t *testing.T) {
	for _, slowdownPerPart := range []float64{0.1, 0.3} {
		_, latencyRatio := measureClusterWave(t, slowdownPerPart)
		assert.Less(t, latencyRatio, 1.5)
	}
}
