package tablet

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/rpc"
)

// startHostWith8MiBOfValues stores 128 values of 64 KiB in tables without garbage.
// No maintenance pass sees them before resumeMaintenance is called.
func startHostWith8MiBOfValues(t *testing.T, disk lowFS) (c *testCluster, leader *Leader, resumeMaintenance func()) {
	c = startCluster(t, 1, 1, HostOptions{Retention: time.Second, FileSystem: disk})
	_, leader = c.waitForLeader()
	host := leader.driver.host
	// Each pass starts by taking this mutex.
	host.maintainer.reserve.mutex.Lock()
	resumeMaintenance = sync.OnceFunc(host.maintainer.reserve.mutex.Unlock)
	t.Cleanup(resumeMaintenance)
	for index := range 128 {
		applyWrites(t, leader, func(transaction *Transaction) { transaction.Put([]byte{byte(index)}, newRandomValue()) })
	}
	waitUntil(t, "the log is truncated", func() bool { return leader.driver.status.Load().LogBytes == 0 })
	require.NoError(t, host.database.compactDatabase())
	return c, leader, resumeMaintenance
}

func deleteLeadingKeys(t *testing.T, leader *Leader, keyCount int) {
	applyWrites(t, leader, func(transaction *Transaction) {
		for index := range keyCount {
			transaction.Delete([]byte{byte(index)})
		}
	})
}

func waitForEndOfShortage(t *testing.T, host *Host) {
	waitUntil(t, "the disk is no longer low on space", func() bool {
		usage, err := host.database.fileSystem.GetDiskUsage(host.options.Directory)
		return err == nil && usage.AvailBytes >= minWorkingBytes && !host.space.isLow.Load()
	})
}

func TestGrowthAndDeletionBetweenTwoMaintenancePassesEndAShortageOfSpace(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	_, leader, resumeMaintenance := startHostWith8MiBOfValues(t, lowFS{vfs.NewMem(), 7 << 20})
	host := leader.driver.host
	waitUntil(t, "the host is low on space", host.space.isLow.Load)
	deleteLeadingKeys(t, leader, 32)
	resumeMaintenance()
	waitForEndOfShortage(t, host)
}

func TestDeletionBeforeARestartEndsAShortageOfSpace(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	disk := vfs.NewMem()
	c, leader, resumeMaintenance := startHostWith8MiBOfValues(t, lowFS{disk, 64 << 20})
	resumeMaintenance()
	deleteLeadingKeys(t, leader, 8)
	options := leader.driver.host.options
	require.NoError(t, leader.driver.host.Close())

	options.FileSystem, options.Server = lowFS{disk, 8<<20 - 256<<10}, rpc.NewServer(options.Self.ID, c.credentials, &rpc.Meter{})
	host, err := OpenHost(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = host.Close() })
	waitForEndOfShortage(t, host)
}

func TestDeletionBelowMinGarbageBytesEndsASmallerShortageOfSpace(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	_, leader, resumeMaintenance := startHostWith8MiBOfValues(t, lowFS{vfs.NewMem(), 8<<20 - 256<<10})
	host := leader.driver.host
	waitUntil(t, "the host is low on space", host.space.isLow.Load)
	deleteLeadingKeys(t, leader, 1)
	tableBytes := host.database.Metrics().Table.Local.LiveSize
	resumeMaintenance()
	waitUntil(t, "a compaction has freed one value", func() bool { return host.database.Metrics().Table.Local.LiveSize < tableBytes })
	deleteLeadingKeys(t, leader, 8)
	waitForEndOfShortage(t, host)
}
