package crash

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func readManifest(t *testing.T, directory string) (manifest backup.Manifest) {
	encoded, err := os.ReadFile(filepath.Join(directory, "manifest.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &manifest))
	return manifest
}

// replaceRootFile gives the backup in directory the root of a later one.
func replaceRootFile(t *testing.T, directory, laterDirectory string) {
	manifest := readManifest(t, directory)
	manifest.Files[metadata.RootTablet] = readManifest(t, laterDirectory).Files[metadata.RootTablet]
	encoded, err := json.Marshal(manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "manifest.json"), encoded, 0o600))
	require.NoError(t, os.Rename(filepath.Join(laterDirectory, "tablet-0.v1"), filepath.Join(directory, "tablet-0.v1")))
}

func TestRestoreFreesBucketThatWasDeletedDuringTheBackup(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	client, bucket := c.newS3Client().Client, c.getTarget().Bucket
	c.putObjects("objects/", largeSizes)
	require.NoError(t, client.EnableVersioning(c.ctx, bucket))
	c.putObjects("objects/", largeSizes)
	directory := c.backUpMetadata()
	for version := range client.ListObjects(c.ctx, bucket, minio.ListObjectsOptions{WithVersions: true, Recursive: true}) {
		require.NoError(t, version.Err)
		require.NoError(t, client.RemoveObject(c.ctx, bucket, version.Key, minio.RemoveObjectOptions{VersionID: version.VersionID}))
	}
	require.NoError(t, client.RemoveBucket(c.ctx, bucket))

	// A backup exports the root last.
	replaceRootFile(t, directory, c.backUpMetadata())

	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.Zero(t, c.collectGarbage().LogicalBytes)
	for _, node := range c.storageNodes {
		require.False(t, node.hasShardBytes(), "node %s", node.settings.Name)
	}
}
