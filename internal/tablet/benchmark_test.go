package tablet

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/routing"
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

var (
	tabletCount = flag.Int("tablets", 100, "number of tablets in BenchmarkManyTablets")
	hostCount   = flag.Int("hosts", 20, "number of hosts in BenchmarkManyTablets, at least 7")
)

// callAllTablets returns the time until every tablet has committed an increment to the expected count.
func callAllTablets(b *testing.B, router *routing.Router, ids []ID, expected int64) time.Duration {
	start := time.Now()
	var group errgroup.Group
	for _, id := range ids {
		group.Go(func() error {
			count, err := incrementMethod.Call(b.Context(), router, id, "key")
			if err == nil && count != expected {
				b.Errorf("tablet %d counts %d, expected %d", id, count, expected)
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	return time.Since(start)
}

func getLiveMemory() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}

// BenchmarkManyTablets creates tablets of 7 on random hosts, lets them idle, and crashes 3 hosts. Run it with
// -benchtime 1x.
func BenchmarkManyTablets(b *testing.B) {
	c := startCluster(b, *hostCount, 7, HostOptions{FileSystem: vfs.Default})
	initialMemory, start := getLiveMemory(), time.Now()
	var ids []ID
	members := map[ID][]topology.Peer{}
	for id := testTablet + 1; len(ids) < *tabletCount; id++ {
		for _, index := range rand.Perm(*hostCount)[:7] {
			members[id] = append(members[id], c.peers[index])
		}
		ids = append(ids, id)
	}
	var group errgroup.Group
	group.SetLimit(32)
	for _, id := range ids {
		group.Go(func() error { return Bootstrap(b.Context(), c.client, id, members[id]) })
	}
	require.NoError(b, group.Wait())
	router := routing.NewRouter(c.client, func(id ID) []topology.Peer { return members[id] })
	callAllTablets(b, router, ids, 1)
	b.ReportMetric(time.Since(start).Seconds(), "create-s")

	const settleDuration, idleDuration = 7 * time.Second, 8 * time.Second
	time.Sleep(settleDuration)
	processorTime := getProcessorTime(b)
	time.Sleep(idleDuration)
	b.ReportMetric(
		100*(getProcessorTime(b)-processorTime).Seconds()/idleDuration.Seconds()/float64(*hostCount), "idle-%core/host",
	)
	b.ReportMetric((getLiveMemory()-initialMemory)/1024/float64(7*len(ids)), "KiB/replica")

	var orphanedIDs []ID
	for _, node := range c.nodes[:3] {
		for _, id := range ids {
			if node.host.GetLeader(id) != nil {
				orphanedIDs = append(orphanedIDs, id)
			}
		}
	}
	c.crashNodes(c.nodes[:3]...)
	b.ReportMetric(float64(callAllTablets(b, router, orphanedIDs, 2).Milliseconds()), "failover-ms")
	b.ReportMetric(float64(len(orphanedIDs)), "failovers")
}
