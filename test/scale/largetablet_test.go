package scale

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/cluster"
	"restripe/internal/control/replicaset"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const (
	largeTabletID tablet.ID = 1
	// objectsPerVolume is about the number of 512 KiB objects in a volume of the default size.
	objectsPerVolume = 125_000
	smallObjectSize  = 4096
	clientCount      = 64
)

var objectCount = flag.Int("objects", 50_000_000, "objects of BenchmarkLargeTablet, a multiple of 125,000")

// BenchmarkLargeTablet loads one tablet on one server, copies it to two more under writes, and kills its leader.
// The imported objects have 4 KiB and no shard data.
func BenchmarkLargeTablet(b *testing.B) {
	runLargeTablet(b, *objectCount/objectsPerVolume, objectsPerVolume, 5*time.Second)
}

func TestLargeTablet(t *testing.T) { runLargeTablet(t, 3, 2000, time.Second/10) }

type largeTablet struct {
	*scaleCluster
	bucket      bucketmeta.Bucket
	objectCount int
}

func runLargeTablet(tb testing.TB, volumeCount, volumeObjectCount int, windowDuration time.Duration) {
	options := clusterOptions{
		rackCount: 6, storageNodesPerRack: 3, cohortCount: 1, serverCount: 1, serverCoreCount: 8, tabletCount: 1,
	}
	c := &largeTablet{scaleCluster: startCluster(tb, options), objectCount: volumeCount * volumeObjectCount}
	c.bucket = c.createBucket(bucketName)
	c.importObjects(volumeCount, volumeObjectCount)
	c.measurePhase("restart-s", func(ctx context.Context) error {
		return waitUntil(ctx, func() (bool, error) { return true, c.lookUpRandomObject(ctx) })
	})
	status := c.measureStatus("status-s")
	require.EqualValues(tb, c.objectCount*smallObjectSize, status.LogicalBytes)
	reportMetric(tb, float64(status.MetadataBytes)/float64(c.objectCount), "live-B/object")
	reportMetric(tb, float64(sumFileSizes(tb, c.servers[0].nodes[0].Directory))/float64(c.objectCount), "disk-B/object")

	c.measureLoad("get", clientCount, windowDuration, c.lookUpRandomObject)
	c.measureLoad("list", 1, windowDuration/5, func(ctx context.Context) error {
		return c.listPage(ctx, rand.IntN(c.objectCount), c.objectCount)
	})
	c.measureAudit(c.waitUntilHealthy)
	c.measureLoad("put", clientCount, windowDuration, c.putRandomObject)
	stopWrites := c.startLoad("put-in-snapshot", clientCount/8, c.putRandomObject)
	c.addServers(2)
	c.measurePhase("snapshots-s", c.waitForVoters)
	stopWrites()
	c.reportPeakMemory("peak-server-MiB")

	c.servers[c.findLeader(largeTabletID)].killNodes()
	c.measurePhase("failover-s", c.lookUpRandomObject)
	c.measurePhase("leader-start-s", func(ctx context.Context) error {
		return c.waitForSummary(ctx, func(summary reporting.Summary) bool {
			return summary.LogicalBytes > status.LogicalBytes
		})
	})
	c.measureLoad("get-after-failover", clientCount, windowDuration, c.lookUpRandomObject)
	c.runAsAdmin("gc-s", func(ctx context.Context, client *admin.Client) error { return client.FreeGarbage(ctx, true) })
}

// importObjects puts data slot 1 of every volume on c.singleNode. Its audit reads all rows, and expects no blocks.
func (c *largeTablet) importObjects(volumeCount, volumeObjectCount int) {
	clusterMap := c.client.GetMap()
	slotNodes := clusterMap.ListNodes(cluster.Node.IsUpStorage)
	slotNodes[0], slotNodes[1] = slotNodes[1], slotNodes[0]
	volumes := make([]volumemeta.Volume, volumeCount)
	c.importRecords(func(importBatch importFunc) error {
		updateVolumes := func(update func(*tablet.ImportBatch, *volumemeta.Volume) error) error {
			return importBatch(largeTabletID, func(batch *tablet.ImportBatch) (err error) {
				for index := range volumes {
					err = errors.Join(err, update(batch, &volumes[index]))
				}
				return err
			})
		}
		createErr := updateVolumes(func(batch *tablet.ImportBatch, volume *volumemeta.Volume) (err error) {
			if *volume, err = createVolume(batch, largeTabletID, clusterMap.Settings, slotNodes); err != nil {
				return err
			}
			return batch.RunTransaction(func(transaction *tablet.Transaction) error {
				volumemeta.ReserveBlocks(transaction, volume.ID, volumemeta.Allocation{}, int64(volumeObjectCount))
				return nil
			})
		})
		fillErr := runOnAllCores(volumeCount, func(volumeIndex int) error {
			return importBatch(largeTabletID, func(batch *tablet.ImportBatch) (err error) {
				for block := 0; block < volumeObjectCount && err == nil; block++ {
					extent := &shard.Extent{
						Volume: volumes[volumeIndex].ID, Block: int64(block), Length: smallObjectSize,
						Digest: make(shard.RowDigest, shard.GetRowDigestSize(1)),
					}
					err = importObject(batch, c.bucket.ID, volumeIndex*volumeObjectCount+block, extent)
				}
				return err
			})
		})
		return errors.Join(createErr, fillErr,
			updateVolumes(func(batch *tablet.ImportBatch, volume *volumemeta.Volume) error {
				return sealVolume(batch, *volume)
			}))
	})
}

// lookUpRandomObject makes the metadata call of a GET.
func (c *largeTablet) lookUpRandomObject(ctx context.Context) error {
	request := metadata.GetRequest{
		ObjectAddress: metadata.ObjectAddress{Bucket: c.bucket.ID, Key: formatKey(rand.IntN(c.objectCount))},
		IncludePieces: true,
	}
	response, err := metadata.GetObject.Call(ctx, c.client.Router, largeTabletID, request)
	if err == nil && len(response.Pieces) != 1 {
		err = fmt.Errorf("key %s has %d pieces, expected 1", request.Key, len(response.Pieces))
	}
	return err
}

func (c *largeTablet) putRandomObject(ctx context.Context) error {
	_, err := c.putObject(ctx, bucketName, rand.IntN(c.objectCount), smallObjectSize)
	return err
}

// waitForVoters waits until every server is a current voter of the root and of the large tablet.
func (c *largeTablet) waitForVoters(ctx context.Context) error {
	return waitUntil(ctx, func() (bool, error) {
		for _, id := range []tablet.ID{metadata.RootTablet, largeTabletID} {
			membership, err := replicaset.GetMembership.Call(ctx, c.client.Router, id, metadata.Empty{})
			voters := slices.DeleteFunc(membership.Members, func(member tablet.Member) bool {
				return !member.IsVoter || !member.IsCurrent
			})
			if err != nil || len(voters) < len(c.servers) {
				return false, err
			}
		}
		clusterMap, err := c.client.SyncMap(ctx)
		return err == nil && len(clusterMap.Tablets[largeTabletID].Members) == len(c.servers), err
	})
}

func sumFileSizes(tb testing.TB, directory string) (byteCount int64) {
	require.NoError(tb, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		// The server may have deleted the file since the listing.
		if info, err := entry.Info(); err == nil {
			byteCount += info.Size()
		}
		return nil
	}))
	return byteCount
}
