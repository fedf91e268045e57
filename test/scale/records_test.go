package scale

import (
	"context"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/server"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// importFunc is tablet.ImportRecords on all replicas of a tablet.
type importFunc func(id tablet.ID, fill func(*tablet.ImportBatch) error) error

// importRecords stops the metadata servers, runs load on their databases, and starts them again.
func (c *scaleCluster) importRecords(load func(importFunc) error) {
	c.measurePhase("import-s", func(ctx context.Context) error {
		defer debug.SetGCPercent(debug.SetGCPercent(400))
		clusterMap, err := c.client.SyncMap(ctx)
		require.NoError(c.tb, err)
		for _, stopped := range c.servers {
			stopped.terminateNodes()
		}
		databases := map[topology.NodeID]*tablet.OfflineDatabase{}
		for _, stopped := range c.servers {
			stopped.waitForSuccessfulExit()
			id := findNode(clusterMap, stopped).ID
			databases[id], err = tablet.OpenOfflineDatabase(filepath.Join(stopped.nodes[0].Directory,
				server.MetadataSubdirectory), id)
			require.NoError(c.tb, err)
			defer func() { require.NoError(c.tb, databases[id].Close()) }()
		}
		return load(func(id tablet.ID, fill func(*tablet.ImportBatch) error) error {
			var replicas []*tablet.OfflineDatabase
			for _, member := range clusterMap.Tablets[id].Members {
				replicas = append(replicas, databases[member.ID])
			}
			return tablet.ImportRecords(ctx, id, replicas, fill)
		})
	})
	for _, stopped := range c.servers {
		stopped.startNodes()
	}
}

// runOnAllCores calls task with each index below taskCount.
func runOnAllCores(taskCount int, task func(index int) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for index := range taskCount {
		tasks.Go(func() error { return task(index) })
	}
	return tasks.Wait()
}

// createVolume imports an open, audited volume with the default profile and one slot on each of slotNodes.
func createVolume(
	batch *tablet.ImportBatch, id tablet.ID, settings metadata.Settings, slotNodes []cluster.Node,
) (volumemeta.Volume, error) {
	now := time.Now()
	volume := volumemeta.Volume{
		Code: settings.Code, Profile: settings.DefaultProfile, CreatedAt: now,
		Verified: volumemeta.ScrubMark{Time: now},
	}
	for _, role := range volume.Code.ListRoles(volume.Profile) {
		node := slotNodes[volume.Code.GetSlot(role)]
		volume.Shards = append(volume.Shards, volumemeta.Shard{
			Number: volume.ShardCount, Role: role, Node: node.ID, AuditedEpoch: node.Epoch, IsTrimmed: true,
		})
		volume.ShardCount++
	}
	volume.SortShards()
	err := batch.RunTransaction(func(transaction *tablet.Transaction) error {
		_, err := volumemeta.CreateVolume(transaction, id, 0, &volume, 1)
		return err
	})
	return volume, err
}

func sealVolume(batch *tablet.ImportBatch, volume volumemeta.Volume) error {
	return batch.RunTransaction(func(transaction *tablet.Transaction) error {
		current, err := volumemeta.ReadVolume(transaction, volume.ID)
		if volume.IsSealed = true; err != nil {
			return err
		}
		return volumemeta.SwapVolume(transaction, current, &volume)
	})
}

// formatKey returns 44 bytes that sort by index and end in a hash, like the keys of a backup client.
func formatKey(index int) string {
	return fmt.Sprintf("%03x/%07x-%x", index>>20, index&(1<<20-1),
		md5.Sum(binary.BigEndian.AppendUint64(nil, uint64(index))))
}

// importObject imports the object formatKey(index). It is empty if extent is nil.
func importObject(batch *tablet.ImportBatch, bucket bucketmeta.BucketID, index int, extent *shard.Extent) error {
	request := metadata.CommitObjectRequest{}
	request.Bucket = bucket
	request.Key = formatKey(index)
	request.Content = metadata.NewContentID()
	request.Extent = extent
	// The time in a content ID is the first 6 bytes.
	copy(request.Content[:6], binary.BigEndian.AppendUint64(nil, uint64(index))[2:])
	if extent != nil {
		request.EndOffset = extent.Length
	}
	digest := md5.Sum(request.Content[:])
	request.Object = metadata.Object{
		Content: request.Content, Size: request.EndOffset, ETag: hex.EncodeToString(digest[:]),
		ModifiedAt: time.Now().UTC(),
	}
	return batch.RunTransaction(func(transaction *tablet.Transaction) error {
		return metadata.ImportObject(transaction, request)
	})
}

// listPage checks the page of pageSize keys that follows the key of index, among objectCount imported objects.
func (c *scaleCluster) listPage(ctx context.Context, index, objectCount int) error {
	const pageSize = 1000
	page, err := c.gateway.ListObjects(ctx, bucketName, metadata.ListQuery{After: formatKey(index), Limit: pageSize})
	if err != nil {
		return err
	}
	expectedCount := min(pageSize, objectCount-1-index)
	if len(page.Entries) < expectedCount ||
		expectedCount > 0 && page.Entries[expectedCount-1].Key != formatKey(index+expectedCount) {
		return fmt.Errorf("the page after object %d has %d entries, and does not end with object %d", index,
			len(page.Entries), index+expectedCount)
	}
	return nil
}
