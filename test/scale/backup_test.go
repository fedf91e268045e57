package scale

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/backup"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/server"
)

// BenchmarkBackup backs up and restores one tablet of a million objects on 7 servers. The imported objects have no
// shard data, so the restore records every row as lost.
func BenchmarkBackup(b *testing.B) {
	const volumeCount = 8
	options := clusterOptions{
		rackCount: 6, storageNodesPerRack: 3, cohortCount: 1, serverCount: 7, serverCoreCount: 2, tabletCount: 1,
	}
	c := &largeTablet{scaleCluster: startCluster(b, options), objectCount: volumeCount * objectsPerVolume}
	c.bucket = c.createBucket(bucketName)
	c.importObjects(volumeCount, objectsPerVolume)
	c.runAsAdmin("restart-s", c.waitUntilHealthy)
	directory := filepath.Join(b.TempDir(), "backup")
	c.runAsAdmin("backup-s", func(ctx context.Context, client *admin.Client) error {
		_, err := client.BackUpMetadata(ctx, directory)
		return err
	})
	reportMetric(b, float64(sumFileSizes(b, directory))/float64(c.objectCount), "backup-B/object")
	for _, stopped := range c.servers {
		stopped.killNodes()
	}
	for _, stopped := range c.servers {
		require.NoError(b, os.RemoveAll(filepath.Join(stopped.nodes[0].Directory, server.MetadataSubdirectory)))
		stopped.startNodes()
	}
	time.Sleep(membership.AnnouncementPeriod + time.Second)
	c.runAsAdmin("restore-s", func(ctx context.Context, client *admin.Client) error {
		_, err := client.RestoreMetadata(ctx, directory, backup.RestoreRisks{})
		return err
	})
	require.EqualValues(b, c.objectCount*smallObjectSize, c.measureStatus("status-s").LogicalBytes)
	c.reportPeakMemory("peak-server-MiB")
}
