package crash

import (
	"bytes"
	"path/filepath"
	"slices"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dataadmin"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/storage/shardstore"
)

const markedKey = "marked"

var (
	// memberSizes and the marked object need all 12 data slots of one packed row.
	memberSizes = append(slices.Repeat([]int64{chunkSize}, 10), 1, 4097, 5000)
	// marker is repeated in the marked object, so that a search of a disk finds any of its blocks.
	marker = []byte("<the bytes of the marked object>")
)

var (
	smallSizes = slices.Repeat([]int64{1, 3000, 4097, chunkSize - 1, chunkSize}, 12)
	largeSizes = []int64{chunkSize + 1, rowSize, rowSize + 1, 2*rowSize + 3*chunkSize}
)

func sumSizes(objects []workload.Object) (byteCount int64) {
	for _, object := range objects {
		byteCount += object.Size
	}
	return byteCount
}

func (c *testCluster) newS3Client() *minio.Core {
	target := c.getTarget()
	client, err := minio.NewCore(c.metadataNodes[0].settings.S3Address, &minio.Options{
		Creds: credentials.NewStaticV4(target.AccessKey, target.SecretKey, ""), Region: "us-east-1",
		BucketLookup: minio.BucketLookupPath,
	})
	require.NoError(c.t, err)
	return client
}

func (c *testCluster) putContent(key string, content []byte) {
	c.t.Helper()
	_, err := c.newS3Client().PutObject(c.ctx, c.getTarget().Bucket, key, bytes.NewReader(content),
		int64(len(content)), "", "", minio.PutObjectOptions{})
	require.NoError(c.t, err)
}

func (c *testCluster) deleteKey(key string) {
	c.t.Helper()
	require.NoError(c.t, c.s3.DeleteObjects(c.ctx, []workload.Object{{Key: key}}))
}

// deleteMostObjects returns the first of every period objects, and deletes the others.
func (c *testCluster) deleteMostObjects(objects []workload.Object, period int) (kept []workload.Object) {
	c.t.Helper()
	var deleted []workload.Object
	for group := range slices.Chunk(objects, period) {
		kept, deleted = append(kept, group[0]), append(deleted, group[1:]...)
	}
	require.NoError(c.t, c.s3.DeleteObjects(c.ctx, deleted))
	return kept
}

// putSealedRow stores one object of one full row in a sealed and audited volume.
func (c *testCluster) putSealedRow() (objects []workload.Object, volume *volumemeta.Volume, block int64) {
	objects = c.putObjects("objects/", []int64{rowSize})
	require.NoError(c.t, c.admin.FreeGarbage(c.ctx, true))
	volume, block = c.locateFirstRow(objects[0])
	return objects, volume, block
}

// listObjectVolumes returns the names of the volumes that hold the rows of objects.
func (c *testCluster) listObjectVolumes(objects ...workload.Object) (names []string) {
	c.t.Helper()
	for _, object := range objects {
		location, err := c.admin.LocateObject(c.ctx, c.getTarget().Bucket, object.Key, "")
		require.NoError(c.t, err)
		for _, row := range location.Rows {
			names = append(names, row.Volume)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// findMarker returns the shard and journal files whose durable content has the marker.
func (c *testCluster) findMarker() (names []string) {
	for _, node := range c.storageNodes {
		disk := node.shardDisk.Clone()
		for _, subdirectory := range []string{config.ShardSubdirectory, "journal"} {
			directory, err := disk.OpenDirectory(filepath.Join(node.settings.Directory, subdirectory))
			require.NoError(c.t, err)
			listed, err := directory.ListFiles()
			require.NoError(c.t, err)
			for _, name := range listed {
				file, err := directory.OpenFile(name, shardstore.OpenExisting)
				require.NoError(c.t, err)
				info, err := file.GetInfo()
				require.NoError(c.t, err)
				content := make([]byte, info.SizeBytes)
				_, err = file.ReadVectors([][]byte{content}, 0)
				require.NoError(c.t, err)
				if bytes.Contains(content, marker) {
					names = append(names, name)
				}
			}
		}
	}
	return names
}

// locateFirstRow returns the volume and the first block of the first row of object.
func (c *testCluster) locateFirstRow(object workload.Object) (*volumemeta.Volume, int64) {
	location, err := c.admin.LocateObject(c.ctx, c.getTarget().Bucket, object.Key, "")
	require.NoError(c.t, err)
	return c.getVolume(c.parseVolumeName(location.Rows[0].Volume)), location.Rows[0].Block
}

// locateRowHolders returns the first row of object, and the node of each of its chunks.
func (c *testCluster) locateRowHolders(object workload.Object) (dataadmin.RowLocation, []*testNode) {
	location, err := c.admin.LocateObject(c.ctx, c.getTarget().Bucket, object.Key, "")
	require.NoError(c.t, err)
	var holders []*testNode
	for _, chunk := range location.Rows[0].Chunks {
		holders = append(holders, c.storageNodes[slices.IndexFunc(c.storageNodes, func(node *testNode) bool {
			return node.settings.Name == chunk.Node
		})])
	}
	return location.Rows[0], holders
}

// moveObjects runs a collection, after which no row of objects may be in its earlier volume.
func (c *testCluster) moveObjects(objects []workload.Object) {
	c.t.Helper()
	earlier := c.listVolumeNames(objects)
	require.NoError(c.t, c.admin.CollectGarbage(c.ctx, true))
	for name := range c.listVolumeNames(objects) {
		require.NotContains(c.t, earlier, name)
	}
}

func (c *testCluster) requireUnreadable(expected []workload.Object) {
	c.t.Helper()
	report, err := c.admin.ListDamagedObjects(c.ctx, dataadmin.DamageRequest{
		MinCondition: redundancy.Degraded, Limit: 1000,
	})
	require.NoError(c.t, err)
	var keys, expectedKeys []string
	for _, object := range report.Objects {
		keys = append(keys, object.Key)
	}
	for _, object := range expected {
		expectedKeys = append(expectedKeys, object.Key)
	}
	require.ElementsMatch(c.t, expectedKeys, keys)
	for _, object := range expected[:min(1, len(expected))] {
		err := c.s3.VerifyObjects(c.ctx, []workload.Object{object})
		require.Error(c.t, err)
		require.NotErrorIs(c.t, err, workload.WrongAnswer)
	}
}
