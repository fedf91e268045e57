package tablet

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/routing"
)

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

// BenchmarkManyTablets creates tablets of 7 on random hosts, lets them idle, and crashes 3 hosts. Run it with -benchtime 1x.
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
	b.ReportMetric(100*(getProcessorTime(b)-processorTime).Seconds()/idleDuration.Seconds()/float64(*hostCount), "idle-%core/host")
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
