package test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/topology"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
	"restripe/internal/tablet"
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
		intactShards := slices.DeleteFunc(dataShards, func(entry nodeShard) bool {
			return entry.isGateway || slices.Contains(damagedShards, entry)
		})
		require.NoError(t, cluster.openProcessControl().KillNodes(intactShards[0].nodeName, intactShards[1].nodeName,
			intactShards[2].nodeName))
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
		require.NotEqual(t, waveadmin.ConversionFinished, cluster.getConversion().State)
		for _, file := range parityFiles {
			require.FileExists(t, file.path)
		}

		// The nested merge reads no parity, so only its audit can find that a file of the new layout is missing.
		index := slices.IndexFunc(parityFiles, func(file regularFile) bool {
			return strings.Contains(filepath.Base(file.path), "-p0-00-")
		})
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

// startUploads begins uploadCount multipart uploads with one part each, and returns a function that aborts them.
func (cluster *testCluster) startUploads(uploadCount int) (abortUploads func()) {
	t, manifest := cluster.t, cluster.readManifest()
	core, err := minio.NewCore(strings.TrimPrefix(manifest.S3Endpoints[0], "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(manifest.AccessKey, manifest.SecretKey, ""), Region: "us-east-1", MaxRetries: 1,
	})
	require.NoError(t, err)
	uploadIDs := map[string]string{}
	for index := range uploadCount {
		key := fmt.Sprint("aborted/", index)
		uploadIDs[key], err = core.NewMultipartUpload(t.Context(), bucketName, key, minio.PutObjectOptions{})
		require.NoError(t, err)
		// The second upload of the part replaces the first.
		for _, size := range []int64{100 * kibibyte, 200 * kibibyte} {
			_, err = core.PutObjectPart(t.Context(), bucketName, key, uploadIDs[key], 1,
				bytes.NewReader(make([]byte, size)), size, minio.PutObjectPartOptions{})
			require.NoError(t, err)
		}
	}
	return func() {
		for key, uploadID := range uploadIDs {
			require.NoError(t, core.AbortMultipartUpload(t.Context(), bucketName, key, uploadID))
		}
	}
}

func TestDeletingEverythingLeavesUnderOnePercent(t *testing.T) {
	cluster := startCluster(t, "--range-split-objects", "500")
	nodes := cluster.readManifest().Nodes
	emptyMetadataBytes := cluster.getStatus().MetadataBytes
	emptyRecordBytes, _ := cluster.measureRecords()

	// The largest objects are uploaded in parts, and their readers pin them.
	large := cluster.putObjects("large/", []int64{mebibyte, 5 * mebibyte, 13 * mebibyte, 25 * mebibyte, 37 * mebibyte})
	objects := slices.Concat(large,
		cluster.putObjects("small/", slices.Repeat([]int64{0, 1, 1000, 4 * kibibyte, 10 * kibibyte}, 900)))
	cluster.verifyObjects(large)
	abortUploads := cluster.startUploads(40)
	cluster.convertAndWait("12+3")
	waitUntil(t, "the bucket has split", func() bool { return cluster.getStatus().Ranges.RangeCount >= 4 })
	var replacements []workload.Object
	for _, object := range objects[:300] {
		replacements = append(replacements, workload.Object{
			Key: object.Key, Version: object.Version + 1, Size: object.Size/2 + 1,
		})
	}
	require.NoError(t, cluster.client.PutObjects(t.Context(), replacements))
	peakShardBytes := sumAllocatedBytes(listShardFiles(t, nodes...))
	peakMetadataBytes := cluster.getStatus().MetadataBytes

	abortUploads()
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), objects))
	cluster.runAdminCommand("gc", "--wait")

	shardBytes, status := sumAllocatedBytes(listShardFiles(t, nodes...)), cluster.getStatus()
	t.Logf("shards: %d of %d bytes; metadata: %d of %d bytes, and %d when empty", shardBytes, peakShardBytes,
		status.MetadataBytes, peakMetadataBytes, emptyMetadataBytes)
	assert.Less(t, shardBytes, peakShardBytes/100)
	// The audit log, the wave's report and the bucket's directory stay. They take 0.23% of the peak.
	maxRemainingBytes := peakMetadataBytes * 3 / 1000
	recordBytes, _ := cluster.measureRecords()
	assert.Less(t, recordBytes-emptyRecordBytes, maxRemainingBytes)
	assert.Less(t, status.MetadataBytes-emptyMetadataBytes, peakMetadataBytes/100)
	assert.Less(t, emptyMetadataBytes, peakMetadataBytes/100)
	assert.Positive(t, status.MetadataBytes)
	assert.Zero(t, status.LogicalBytes)
	assert.Zero(t, status.VolumeCount)
	assert.Contains(t, cluster.runAdminCommand("status"), "Metadata:")
	// MetadataBytes also counts the outcomes of requests, until their release or for 2 minutes.
	waitUntil(t, "the outcomes have been deleted", func() bool {
		// Each export adds an audit event, so the records are measured again.
		currentRecordBytes, checkpointBytes := cluster.measureRecords()
		outcomeBytes := cluster.getStatus().MetadataBytes - currentRecordBytes - checkpointBytes
		t.Logf("records have grown by %d bytes, and outcomes take %d", recordBytes-emptyRecordBytes, outcomeBytes)
		return recordBytes-emptyRecordBytes+outcomeBytes < maxRemainingBytes
	})
}

// measureRecords returns the size of the records of all tablets. That of the usage's checkpoint is separate: the root
// first stores it after a minute, with the same size whatever the cluster holds.
func (cluster *testCluster) measureRecords() (recordBytes, checkpointBytes int64) {
	const checkpointTable, maxCheckpointBytes = 0xc6, 2400
	// MetadataBytes also counts the tag and the version of each record.
	const overheadBytes = 9
	t, client := cluster.t, cluster.newClusterClient()
	defer client.RPC.Close()
	clusterMap, err := client.SyncMap(t.Context())
	require.NoError(t, err)
	for id, entry := range clusterMap.Tablets {
		var export bytes.Buffer
		waitUntil(t, "the leader has exported its tablet", func() bool {
			return slices.ContainsFunc(entry.Members, func(member topology.Peer) bool {
				export.Reset()
				return tablet.ExportRecords(t.Context(), client.RPC, member, id, &export) == nil
			})
		})
		require.NoError(t, tablet.ReadExport(&export, func(record tablet.Record) error {
			if size := int64(len(record.Key) + len(record.Value) + overheadBytes); record.Key[0] == checkpointTable {
				checkpointBytes += size
			} else {
				recordBytes += size
			}
			return nil
		}))
	}
	require.Less(t, checkpointBytes, int64(maxCheckpointBytes))
	return recordBytes, checkpointBytes
}

var storageRatios = map[string]float64{"6+3": 1.5, "12+3": 1.25}

func TestStorageOverheadOfLargeObjects(t *testing.T) {
	sizes := slices.Repeat([]int64{
		4 * mebibyte, 4 * mebibyte, 4*mebibyte + 1, 5*mebibyte + 123, 12*mebibyte + 1, 25 * mebibyte,
	}, 2)
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) { checkStorageOverhead(t, basis, sizes, 0.03, false) })
}

// The tolerance is that of 1.35 times the size at 12+3.
func TestStorageOverheadOfSmallObjects(t *testing.T) {
	sizes := slices.Repeat([]int64{
		4 * kibibyte, 4*kibibyte + 1, 20 * kibibyte, 64 * kibibyte, 130 * kibibyte, 512 * kibibyte,
		512 * kibibyte, mebibyte,
	}, 48)
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) { checkStorageOverhead(t, basis, sizes, 0.08, true) })
}

// checkStorageOverhead writes sizes in each profile, packs them if shouldPack is set, and converts them to the other
// profile.
func checkStorageOverhead(t *testing.T, basis erasure.Basis, sizes []int64, tolerance float64, shouldPack bool) {
	cluster := startCluster(t, "--parity-basis", string(basis), "--tablets", "2")
	nodes := cluster.readManifest().Nodes
	var logicalBytes, allocatedBytes int64
	measureStorage := func(profile string) {
		allocatedBytes = sumAllocatedBytes(listShardFiles(t, nodes...))
		status := cluster.getStatus()
		t.Logf("%s: %d logical bytes, %d allocated, %d in status", profile, logicalBytes, allocatedBytes,
			status.StoredBytes)
		assert.InEpsilon(t, storageRatios[profile], float64(allocatedBytes)/float64(logicalBytes), tolerance,
			"allocated bytes in %s", profile)
		assert.InEpsilon(t, storageRatios[profile], float64(status.StoredBytes)/float64(logicalBytes), tolerance,
			"stored_bytes in %s", profile)
		assert.InEpsilon(t, allocatedBytes, status.StoredBytes, 0.03,
			"stored_bytes against allocated bytes in %s", profile)
		assert.Equal(t, logicalBytes, status.LogicalBytes)
		assert.Equal(t, logicalBytes, status.LogicalBytesByProfile[profile])
	}
	for _, step := range []struct{ writeProfile, targetProfile string }{{"6+3", "12+3"}, {"12+3", "6+3"}} {
		previousAllocatedBytes := allocatedBytes
		writtenBytes := sumSizes(cluster.putObjects(step.writeProfile+"/", sizes))
		logicalBytes += writtenBytes
		if shouldPack {
			cluster.runAdminCommand("gc", "--wait")
		}
		measureStorage(step.writeProfile)
		assert.InEpsilon(t, storageRatios[step.writeProfile],
			float64(allocatedBytes-previousAllocatedBytes)/float64(writtenBytes), tolerance,
			"bytes allocated by direct writes in %s", step.writeProfile)
		cluster.convertAndWait(step.targetProfile)
		measureStorage(step.targetProfile)
	}
}
