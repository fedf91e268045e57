package test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
)

type nodeShard struct {
	nodeName, path string
	isGateway      bool
}

// listVolumeShards returns the non-empty shards of a cluster that has data in one volume.
func (cluster *testCluster) listVolumeShards() (dataShards, parityShards []nodeShard) {
	for _, node := range cluster.readManifest().Nodes {
		for _, file := range listShardFiles(cluster.t, node) {
			switch entry := (nodeShard{node.Name, file.path, node.S3Address != ""}); {
			case file.status.Size == 0:
			case dataShardPattern.MatchString(filepath.Base(file.path)):
				dataShards = append(dataShards, entry)
			default:
				parityShards = append(parityShards, entry)
			}
		}
	}
	require.Len(cluster.t, dataShards, 12)
	require.Len(cluster.t, parityShards, 3)
	return dataShards, parityShards
}

func flipByte(t *testing.T, path string, offset int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	content := make([]byte, 1)
	_, err = file.ReadAt(content, offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^content[0]}, offset)
	require.NoError(t, err)
}

func TestScrubRepairsDamagedShards(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startFaultCluster(t, "--parity-basis", string(basis), "--profile", "12+3", "--repair-delay", "1h")
		objects := cluster.putObjects("objects/", []int64{12 * mebibyte})
		cluster.collectAbandonedRows()
		cluster.waitUntilHealthy()
		dataShards, parityShards := cluster.listVolumeShards()
		damagedShards := []nodeShard{dataShards[0], dataShards[1], parityShards[0]}
		flipByte(t, dataShards[0].path, shardstore.GetBlockOffset(7)+100)
		flipByte(t, parityShards[0].path, shardstore.GetBlockOffset(200)+100)
		require.NoError(t, os.Remove(dataShards[1].path))

		// No read precedes the scrub, so only the scrub can find the damage.
		cluster.runAdminCommand("scrub", "--wait")
		require.Equal(t, maxFaultyNodeCount, cluster.getStatus().MinFaultTolerance)
		// A node can read a deleted file that it has open, but not after a restart.
		require.NoError(t, cluster.openProcessControl().KillNodes(dataShards[1].nodeName))
		requireSuccess(t, cluster.newDevCommand("start-node", dataShards[1].nodeName))

		// Without 3 undamaged shards, a 12+3 stripe needs every repaired one.
		intactShards := slices.DeleteFunc(dataShards, func(entry nodeShard) bool { return entry.isGateway || slices.Contains(damagedShards, entry) })
		require.NoError(t, cluster.openProcessControl().KillNodes(intactShards[0].nodeName, intactShards[1].nodeName, intactShards[2].nodeName))
		cluster.verifyObjects(objects)
	})
}

func TestMergeKeepsOldParityUntilNewLayoutIsComplete(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startFaultCluster(t, "--parity-basis", string(basis), "--profile", "12+3", "--repair-delay", "1h")
		objects := cluster.putObjects("objects/", []int64{12 * mebibyte})
		cluster.collectAbandonedRows()
		dataShards, _ := cluster.listVolumeShards()
		dataShards = slices.DeleteFunc(dataShards, func(entry nodeShard) bool { return entry.isGateway })

		// The split has to decode around a corrupt source, whichever half of the row it reads.
		allDataFiles := selectDataShards(listShardFiles(t, cluster.readManifest().Nodes...))
		for _, file := range allDataFiles {
			if name := filepath.Base(file.path); strings.Contains(name, "-d00") || strings.Contains(name, "-d11") {
				flipByte(t, file.path, shardstore.GetBlockOffset(7))
			}
		}
		cluster.convertAndWait("6+3")
		cluster.runAdminCommand("scrub", "--wait")
		narrowFiles := listShardFiles(t, cluster.readManifest().Nodes...)
		parityFiles := slices.DeleteFunc(narrowFiles, func(file regularFile) bool {
			return file.status.Size == 0 || dataShardPattern.MatchString(filepath.Base(file.path))
		})
		require.Len(t, parityFiles, 6)

		require.NoError(t, cluster.openProcessControl().KillNodes(dataShards[2].nodeName))
		cluster.runConversion("12+3")
		time.Sleep(3 * time.Second)
		require.NotEqual(t, admin.ConversionFinished, cluster.getConversion().State)
		for _, file := range parityFiles {
			require.FileExists(t, file.path)
		}

		// The nested merge reads no parity, so only its audit can find that a file of the new layout is missing.
		index := slices.IndexFunc(parityFiles, func(file regularFile) bool { return strings.Contains(filepath.Base(file.path), "-p0-00-") })
		require.NoError(t, os.Remove(parityFiles[index].path))
		requireSuccess(t, cluster.newDevCommand("start-node", dataShards[2].nodeName))
		cluster.convertAndWait("12+3")
		cluster.listVolumeShards()
		cluster.killDataNodes()
		cluster.verifyObjects(objects)
	})
}

func TestGarbageCollectionFreesDeletedObjects(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startFaultCluster(t, "--parity-basis", string(basis))
		nodes := cluster.readManifest().Nodes
		objects := cluster.putObjects("converted/", mixedSizes)
		cluster.convertAndWait("12+3")
		cluster.convertAndWait("6+3")
		// These are in open volumes, and their first versions are overwritten.
		cluster.putObjects("open/", mixedSizes)
		objects = append(objects, cluster.putObjects("open/", mixedSizes)...)
		peakBytes := sumAllocatedBytes(listShardFiles(t, nodes...))

		require.NoError(t, cluster.client.DeleteObjects(t.Context(), objects))
		cluster.runAdminCommand("gc", "--wait")
		assertInRange(t, "bytes in shard directories", sumAllocatedBytes(listShardFiles(t, nodes...)), 0, peakBytes/100)
		require.Zero(t, cluster.getStatus().LogicalBytes)
		cluster.verifyObjects(cluster.putObjects("new/", mixedSizes))
	})
}

func TestSlowReadSurvivesOverwriteDeleteAndGarbageCollection(t *testing.T) {
	cluster := startFaultCluster(t, "--chunk-size", "128KiB", "--volume-size", "48MiB", "--garbage-delay", "1s")
	manifest := cluster.readManifest()
	// The object is far larger than the read-ahead window and the socket buffers.
	objects := cluster.putObjects("large/", []int64{160 * mebibyte})
	object := objects[0]
	peakBytes := sumAllocatedBytes(listShardFiles(t, manifest.Nodes...))
	core, err := minio.NewCore(strings.TrimPrefix(manifest.S3Endpoints[0], "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(manifest.AccessKey, manifest.SecretKey, ""), Region: "us-east-1", MaxRetries: 1,
	})
	require.NoError(t, err)
	body, _, _, err := core.GetObject(t.Context(), bucketName, object.Key, minio.GetObjectOptions{})
	require.NoError(t, err)
	defer body.Close()

	var prefix bytes.Buffer
	collectGarbageWhileReading := func() {
		cluster.runAdminCommand("gc", "--wait")
		time.Sleep(time.Second)
		_, err := io.CopyN(&prefix, body, mebibyte)
		require.NoError(t, err)
	}
	replacement := []workload.Object{{Key: object.Key, Version: object.Version + 1, Size: mebibyte}}
	require.NoError(t, cluster.client.PutObjects(t.Context(), replacement))
	collectGarbageWhileReading()
	cluster.verifyObjects(replacement)
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), replacement))
	collectGarbageWhileReading()
	cluster.convertAndWait("12+3")
	collectGarbageWhileReading()
	require.NoError(t, object.VerifyContent(io.MultiReader(&prefix, body), workload.Range{Length: object.Size}))

	waitUntil(t, "the end of the read releases the object's space", func() bool {
		cluster.runAdminCommand("gc", "--wait")
		return sumAllocatedBytes(listShardFiles(t, manifest.Nodes...)) < peakBytes/100
	})
}
