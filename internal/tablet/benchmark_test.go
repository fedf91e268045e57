package tablet

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const putMethod Method[string, int64] = "put"

// putRecord resembles an object commit: one condition and 400 bytes, under a request ID.
func putRecord(ctx context.Context, leader *Leader, id RequestID, key string) (int64, error) {
	return Update(ctx, leader, id, key, func(transaction *Transaction) (int64, error) {
		_, version, err := transaction.Get([]byte(key))
		transaction.Put([]byte(key), make([]byte, 400))
		return int64(version), err
	})
}

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCalls runs closed-loop clients against 7 hosts on the real file system. The processor
// time covers all hosts and the clients.
func BenchmarkCalls(b *testing.B) {
	for _, method := range []Method[string, int64]{putMethod, getCountMethod} {
		for _, clientCount := range []int{1, 16, 256} {
			b.Run(fmt.Sprintf("%s/clients=%d", method, clientCount), func(b *testing.B) {
				c := startCluster(b, 7, 7, HostOptions{FileSystem: vfs.Default})
				for _, node := range c.nodes {
					putMethod.Handle(node.host, putRecord)
				}
				c.waitForCurrentMembers()
				measureCalls(b, c, method, clientCount)
			})
		}
	}
}

func measureCalls(b *testing.B, c *testCluster, method Method[string, int64], clientCount int) {
	latencies := make([]time.Duration, b.N)
	var callCount atomic.Int64
	var group errgroup.Group
	processorTime := getProcessorTime(b)
	b.ResetTimer()
	for range clientCount {
		group.Go(func() error {
			for i := callCount.Add(1) - 1; i < int64(b.N); i = callCount.Add(1) - 1 {
				start := time.Now()
				if result, err := method.Call(b.Context(), c.router, testTablet, fmt.Sprint(i)); err != nil || result != 0 {
					return fmt.Errorf("new key %d has the result %d: %w", i, result, err)
				}
				latencies[i] = time.Since(start)
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	histogram := hdrhistogram.New(1, time.Minute.Microseconds(), 3)
	for _, latency := range latencies {
		require.NoError(b, histogram.RecordValue(latency.Microseconds()))
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(float64(histogram.ValueAtQuantile(50)), "p50-µs")
	b.ReportMetric(float64(histogram.ValueAtQuantile(99)), "p99-µs")
	b.ReportMetric(float64((getProcessorTime(b)-processorTime).Microseconds())/float64(b.N), "cpu-µs/op")
}

// BenchmarkIdleHosts reports the processor time of 18 hosts with 5 tablets of 7.
func BenchmarkIdleHosts(b *testing.B) {
	c := startCluster(b, 18, 7, HostOptions{FileSystem: vfs.Default})
	for i := 1; i < 5; i++ {
		require.NoError(b, Bootstrap(b.Context(), c.client, ID(i), c.peers[i*11/4:][:7]))
	}
	time.Sleep(3 * time.Second)
	processorTime := getProcessorTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*(getProcessorTime(b)-processorTime).Seconds()/b.Elapsed().Seconds(), "%core")
}

// BenchmarkFailover times the first write after a leader's crash.
func BenchmarkFailover(b *testing.B) {
	c := startCluster(b, 7, 7, HostOptions{})
	var total, longest time.Duration
	for count := int64(1); b.Loop(); count++ {
		node, _ := c.waitForCurrentMembers()
		start := time.Now()
		c.crashNodes(node)
		c.requireCall(incrementMethod, "key", count)
		total, longest = total+time.Since(start), max(longest, time.Since(start))
		c.startNode(node)
	}
	b.ReportMetric(float64(total.Milliseconds())/float64(b.N), "mean-ms")
	b.ReportMetric(float64(longest.Milliseconds()), "max-ms")
}
