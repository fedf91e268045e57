package scale

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/admin"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

// BenchmarkBusyBucket compares ranges with hashing for one bucket that takes all requests. The objects are empty, so
// that the metadata servers are the limit.
func BenchmarkBusyBucket(b *testing.B) {
	b.Run("ranges", func(b *testing.B) { runBusyBucket(b, true) })
	b.Run("hashed", func(b *testing.B) { runBusyBucket(b, false) })
}

func runBusyBucket(b *testing.B, hasRanges bool) {
	const window = 8 * time.Second
	c := startCluster(b, clusterOptions{
		rackCount: 7, storageNodesPerRack: 3, cohortCount: 1, serverCount: 21, serverCoreCount: 1, tabletCount: 42,
	})
	createBucket := c.createBucket
	if hasRanges {
		c.setSplitObjects(metadata.NewDefaultSettings().RangeSplitObjects)
		createBucket = c.createRangeBucket
	}
	for order, getIndex := range newKeyOrders() {
		createBucket(order)
		putObject := func(ctx context.Context) error {
			_, err := c.putObject(ctx, order, getIndex(), 0)
			return err
		}
		for index := range 3 {
			phase := fmt.Sprint(order, "-", time.Duration(1+index)*window)
			c.measureServerTime(phase+"-put", 512, window, putObject)
			reportMetric(b, float64(len(c.fetchBucket(order).Tablets)), phase+"-tablets")
		}
		c.measureServerTime(order+"-list", 64, window/4, func(ctx context.Context) error {
			query := metadata.ListQuery{After: formatKey(rand.IntN(getIndex() + 1)), Limit: 10}
			_, err := c.gateway.ListObjects(ctx, order, query)
			return err
		})
	}
}

// BenchmarkSplitLatency offers a bucket a fixed rate that its tablet can take. Its first window has the splits, and the
// second shows the latency without them.
func BenchmarkSplitLatency(b *testing.B) {
	c := startCluster(b, clusterOptions{
		rackCount: 7, storageNodesPerRack: 3, cohortCount: 1, serverCount: 7, serverCoreCount: 2, tabletCount: 16,
	})
	c.setSplitObjects(metadata.NewDefaultSettings().RangeSplitObjects)
	for order, getIndex := range newKeyOrders() {
		c.createRangeBucket(order)
		for _, phase := range []string{"splitting", "split"} {
			name := order + "-" + phase
			c.measureOpenLoop(name+"-put", 2500, 15*time.Second, func(ctx context.Context) error {
				_, err := c.putObject(ctx, order, getIndex(), 0)
				return err
			})
			reportMetric(b, float64(len(c.fetchBucket(order).Tablets)), name+"-tablets")
		}
	}
}

// measureOpenLoop counts each latency from the time at which its request was due.
func (c *scaleCluster) measureOpenLoop(
	name string, rate int, duration time.Duration, request func(context.Context) error,
) {
	latencies := make([]time.Duration, rate*int(duration.Seconds()))
	var requests errgroup.Group
	startedAt := time.Now()
	for index := range latencies {
		dueAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(dueAt))
		requests.Go(func() error {
			defer func() { latencies[index] = time.Since(dueAt) }()
			return request(c.tb.Context())
		})
	}
	require.NoError(c.tb, requests.Wait(), name)
	c.reportLatencies(name, latencies)
}

func newKeyOrders() map[string]func() int {
	var nextIndex atomic.Int64
	return map[string]func() int{
		"ascending": func() int { return int(nextIndex.Add(1)) },
		"random":    func() int { return rand.IntN(1 << 32) },
	}
}

// BenchmarkConversion converts a large bucket of an earlier release beside requests, and then many small ones.
func BenchmarkConversion(b *testing.B) {
	const objectCount, smallBucketCount = 400_000, 16
	c := startCluster(b, clusterOptions{
		rackCount: 7, storageNodesPerRack: 3, cohortCount: 1, serverCount: 7, serverCoreCount: 2, tabletCount: 64,
	})
	bucket := c.createBucket(bucketName)
	indexes := map[tablet.ID][]int{}
	for index := range objectCount {
		id := bucket.SelectTablet(formatKey(index))
		indexes[id] = append(indexes[id], index)
	}
	c.importRecords(func(importBatch importFunc) error {
		return runOnAllCores(c.tabletCount, func(index int) error {
			return importBatch(bucket.Tablets[index], func(batch *tablet.ImportBatch) (err error) {
				for _, objectIndex := range indexes[bucket.Tablets[index]] {
					err = errors.Join(err, importObject(batch, bucket.ID, objectIndex, nil))
				}
				return err
			})
		})
	})
	c.runAsAdmin("restart-s", c.waitUntilHealthy)
	convertBuckets := func(phase string, names ...string) {
		defer c.startLoad(phase+"-head", 2, func(ctx context.Context) error {
			_, err := c.gateway.HeadObject(ctx, bucketName, formatKey(rand.IntN(objectCount)), "")
			return err
		})()
		// The large bucket has 16 ranges, as one of 200 million objects has by default.
		c.setSplitObjects(objectCount / 8)
		defer c.setSplitObjects(0)
		c.measurePhase(phase+"-s", func(ctx context.Context) error {
			return waitUntil(ctx, func() (bool, error) {
				return !slices.ContainsFunc(names, func(name string) bool {
					return c.fetchBucket(name).Directory.IsHashed()
				}), nil
			})
		})
	}
	convertBuckets("large", bucketName)
	require.Len(b, c.listKeys(bucketName), objectCount)
	var names []string
	for index := range smallBucketCount {
		names = append(names, c.createBucket(fmt.Sprint("small-", index)).Name)
	}
	convertBuckets("small", names...)
}

// BenchmarkTransfer measures how long the requests on a bucket wait while all its keys move.
func BenchmarkTransfer(b *testing.B) { runTransfer(b, 100_000, 64) }

func TestTransfer(t *testing.T) { runTransfer(t, 1100, 32) }

func runTransfer(tb testing.TB, objectCount, clientCount int) {
	c := startCluster(tb, clusterOptions{
		rackCount: 7, storageNodesPerRack: 3, cohortCount: 1, serverCount: 7, serverCoreCount: 2, tabletCount: 2,
	})
	bucket := c.createRangeBucket(bucketName)
	var writtenCount atomic.Int64
	putObject := func(ctx context.Context) error {
		_, err := c.putObject(ctx, bucketName, rand.IntN(objectCount), 0)
		writtenCount.Add(1)
		return err
	}
	stopFilling := c.startLoad("fill-put", clientCount, putObject)
	require.NoError(tb, waitUntil(tb.Context(), func() (bool, error) {
		return writtenCount.Load() >= int64(objectCount), nil
	}))
	stopFilling()
	listKeys := func(ctx context.Context) error {
		_, err := c.gateway.ListObjects(
			ctx, bucketName, metadata.ListQuery{After: formatKey(rand.IntN(objectCount)), Limit: 10})
		return err
	}
	measureRequests := func(phase string, action func(context.Context) error) {
		defer c.startLoad(phase+"-put", 4, putObject)()
		defer c.startLoad(phase+"-list", 4, listKeys)()
		c.measurePhase(phase+"-s", action)
	}
	destination, startedAt := 3-bucket.Tablets[0], time.Now()
	measureRequests("transfer", func(ctx context.Context) error {
		request := bucketmeta.TransferRequest{
			Name: bucketName, ID: bucket.ID, Destination: destination, Reason: bucketmeta.SizeSplit,
		}
		_, err := bucketmeta.BeginTransfer.Call(ctx, c.client.Router, metadata.RootTablet, request)
		require.NoError(tb, err)
		return waitUntil(ctx, func() (bool, error) { return !c.fetchBucket(bucketName).Directory.IsBusy(), nil })
	})
	measureRequests("idle", func(context.Context) error {
		time.Sleep(time.Since(startedAt))
		return nil
	})
	require.Equal(tb, bucketmeta.NewDirectory(destination).Ranges, c.fetchBucket(bucketName).Directory.Ranges)
	require.Len(tb, c.listKeys(bucketName), int(writtenCount.Load()))
}

func (c *scaleCluster) setSplitObjects(splitCount int64) {
	c.runAsAdmin("settings-s", func(ctx context.Context, client *admin.Client) error {
		return c.updateSettings(ctx, client, func(settings *metadata.Settings) {
			settings.RangeSplitObjects = splitCount
		})
	})
}

func (c *scaleCluster) fetchBucket(name string) bucketmeta.Bucket {
	bucket, err := bucketmeta.GetBucket.Call(c.tb.Context(), c.client.Router, metadata.RootTablet, name)
	require.NoError(c.tb, err)
	return bucket
}

// measureServerTime reports the CPU time per request of all metadata servers, and of the busiest, which limits the
// rate.
func (c *scaleCluster) measureServerTime(
	name string, clientCount int, duration time.Duration, request func(context.Context) error,
) {
	var before []time.Duration
	for _, server := range c.servers {
		before = append(before, server.readUsage().cpuTime)
	}
	var requestCount atomic.Int64
	c.measureLoad(name, clientCount, duration, func(ctx context.Context) error {
		requestCount.Add(1)
		return request(ctx)
	})
	var total, busiest time.Duration
	for index, server := range c.servers {
		used := server.readUsage().cpuTime - before[index]
		total, busiest = total+used, max(busiest, used)
	}
	for label, used := range map[string]time.Duration{"total": total, "busiest": busiest} {
		reportMetric(
			c.tb, float64(used.Microseconds())/float64(requestCount.Load()), fmt.Sprintf("%s-%s-cpu-us", name, label))
	}
}
