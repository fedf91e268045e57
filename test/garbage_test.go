package test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
)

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
			_, err = core.PutObjectPart(t.Context(), bucketName, key, uploadIDs[key], 1, bytes.NewReader(make([]byte, size)), size, minio.PutObjectPartOptions{})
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

	// The largest objects are uploaded in parts, and their readers pin them.
	large := cluster.putObjects("large/", []int64{mebibyte, 5 * mebibyte, 13 * mebibyte, 25 * mebibyte, 37 * mebibyte})
	objects := slices.Concat(large, cluster.putObjects("small/", slices.Repeat([]int64{0, 1, 1000, 4 * kibibyte, 10 * kibibyte}, 900)))
	cluster.verifyObjects(large)
	abortUploads := cluster.startUploads(40)
	cluster.convertAndWait("12+3")
	waitUntil(t, "the bucket has split", func() bool { return cluster.getStatus().Ranges.RangeCount >= 4 })
	var replacements []workload.Object
	for _, object := range objects[:300] {
		replacements = append(replacements, workload.Object{Key: object.Key, Version: object.Version + 1, Size: object.Size/2 + 1})
	}
	require.NoError(t, cluster.client.PutObjects(t.Context(), replacements))
	peakShardBytes, peakMetadataBytes := sumAllocatedBytes(listShardFiles(t, nodes...)), cluster.getStatus().MetadataBytes

	abortUploads()
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), objects))
	cluster.runAdminCommand("gc", "--wait")

	shardBytes, status := sumAllocatedBytes(listShardFiles(t, nodes...)), cluster.getStatus()
	t.Logf("shards: %d of %d bytes; metadata: %d of %d bytes, and %d when empty", shardBytes, peakShardBytes, status.MetadataBytes, peakMetadataBytes, emptyMetadataBytes)
	assert.Less(t, shardBytes, peakShardBytes/100)
	// The audit log, the wave's report and the bucket's directory stay. They take 0.23% of the peak.
	assert.Less(t, status.MetadataBytes-emptyMetadataBytes, peakMetadataBytes*3/1000)
	assert.Positive(t, status.MetadataBytes)
	assert.Zero(t, status.LogicalBytes)
	assert.Zero(t, status.VolumeCount)
	assert.Contains(t, cluster.runAdminCommand("status"), "Metadata:")
}
