package scale

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/cluster"
	"restripe/internal/cluster/voterplan"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// growthStage is a size of the metadata service.
type growthStage struct{ serverCount, tabletCount int }

var growthClientCount = flag.Int("clients", 512, "concurrent PUTs of BenchmarkGrowth")

// BenchmarkGrowth measures PUTs into a new bucket after each addition of tablets or one-core metadata servers. The
// objects are empty, so that the storage nodes are not the limit.
func BenchmarkGrowth(b *testing.B) {
	runGrowth(b, []growthStage{{7, 1}, {7, 14}, {14, 28}, {21, 42}}, *growthClientCount, 10*time.Second)
}

func TestGrowth(t *testing.T) { runGrowth(t, []growthStage{{7, 1}, {9, 6}}, 4, time.Second/5) }

// runGrowth writes to the previous bucket while the cluster grows, and then finds every key that was acknowledged.
func runGrowth(tb testing.TB, stages []growthStage, clientCount int, windowDuration time.Duration) {
	c := startCluster(tb, clusterOptions{
		rackCount: 7, storageNodesPerRack: 3, cohortCount: 1, serverCount: stages[0].serverCount, serverCoreCount: 1,
		tabletCount: stages[0].tabletCount,
	})
	var mutex sync.Mutex
	var bucket bucketmeta.Bucket
	keysByBucket := map[string][]string{}
	putObject := func(ctx context.Context) error {
		key, err := c.putObject(ctx, bucket.Name, rand.Int(), 0)
		mutex.Lock()
		defer mutex.Unlock()
		keysByBucket[bucket.Name] = append(keysByBucket[bucket.Name], key)
		return err
	}
	for index, stage := range stages {
		name := fmt.Sprintf("%d-servers-%d-tablets", stage.serverCount, stage.tabletCount)
		if index > 0 {
			stopWrites := c.startLoad(name+"-growing-put", 2, putObject)
			c.runAsAdmin(name+"-growth-s", func(ctx context.Context, client *admin.Client) error {
				return c.growCluster(ctx, client, stage)
			})
			stopWrites()
		}
		bucket = c.createBucket(name)
		require.Len(tb, bucket.Tablets, stage.tabletCount)
		c.measureLoad(name+"-put", clientCount, windowDuration, putObject)
	}
	for name, keys := range keysByBucket {
		slices.Sort(keys)
		require.Equal(tb, keys, c.listKeys(name))
	}
}

// growCluster returns once every server has replicas, and no replica is left to move.
func (c *scaleCluster) growCluster(ctx context.Context, client *admin.Client, stage growthStage) error {
	c.addServers(stage.serverCount - len(c.servers))
	require.NoError(c.tb, c.waitUntilHealthy(ctx, client))
	require.NoError(c.tb, c.updateSettings(ctx, client, func(settings *metadata.Settings) {
		settings.TabletCount = stage.tabletCount
	}))
	require.NoError(c.tb, c.waitForMap(ctx, func(clusterMap *cluster.Map) bool {
		replicaCounts := map[string]int{}
		for _, entry := range clusterMap.Tablets {
			if entry.Move != (cluster.ReplicaMove{}) {
				return false
			}
			for _, member := range entry.Members {
				replicaCounts[member.Address]++
			}
		}
		return len(clusterMap.ListObjectTablets()) == stage.tabletCount && len(replicaCounts) == stage.serverCount &&
			len(voterplan.PlanReplicaMoves(clusterMap)) == 0
	}))
	return client.WaitUntilHealthy(ctx)
}

func (c *scaleCluster) listKeys(bucket string) (keys []string) {
	for page, after := (metadata.ListPage{IsTruncated: true}), ""; page.IsTruncated; {
		var err error
		page, err = c.gateway.ListObjects(c.tb.Context(), bucket, metadata.ListQuery{After: after, Limit: 1000})
		require.NoError(c.tb, err)
		for _, entry := range page.Entries {
			keys, after = append(keys, entry.Key), entry.Key
		}
	}
	return keys
}
