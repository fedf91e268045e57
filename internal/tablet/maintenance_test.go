package tablet

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/rpc"
	"restripe/internal/tablet/pebblefs"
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

	options.FileSystem, options.Server = lowFS{
		disk,
		8<<20 - 256<<10,
	}, rpc.NewServer(
		options.Self.ID, c.credentials, &rpc.Meter{},
	)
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
	waitUntil(
		t, "a compaction has freed one value",
		func() bool { return host.database.Metrics().Table.Local.LiveSize < tableBytes },
	)
	deleteLeadingKeys(t, leader, 8)
	waitForEndOfShortage(t, host)
}

// smallFS reports a disk of 256 MiB, which is low on space below 64 MiB. Its tables may use capacityBytes.
type smallFS struct {
	vfs.FS
	capacityBytes atomic.Int64
	// wasFull is set if less than reserveFileBytes were ever free.
	wasFull atomic.Bool
}

func (disk *smallFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	usage, err := lowFS{disk.FS, disk.capacityBytes.Load() - minWorkingBytes}.GetDiskUsage(directory)
	availableBytes := int64(usage.AvailBytes)
	return vfs.DiskUsage{TotalBytes: 256 << 20, AvailBytes: uint64(max(availableBytes, 0))}, err
}

// Remove samples the free space, since each of its minima precedes a removal.
func (disk *smallFS) Remove(name string) error {
	if usage, err := disk.GetDiskUsage(disk.PathDir(name)); err == nil && usage.AvailBytes < reserveFileBytes {
		disk.wasFull.Store(true)
	}
	return disk.FS.Remove(name)
}

// deleteDuringShortage stores tableMiB of values, leaves availableMiB free, and deletes every fourth key.
func deleteDuringShortage(t *testing.T, disk *smallFS, tableMiB, availableMiB int) *Host {
	const valuesPerMiB = 16
	disk.capacityBytes.Store(1 << 30)
	_, leader := startCluster(t, 1, 1, HostOptions{Retention: time.Second, FileSystem: disk}).waitForLeader()
	host := leader.driver.host
	// Each maintenance pass starts by taking this mutex.
	host.maintainer.reserve.mutex.Lock()
	defer host.maintainer.reserve.mutex.Unlock()
	getKey := func(index int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(index)) }
	for batchIndex := range tableMiB {
		applyWrites(t, leader, func(transaction *Transaction) {
			for index := range valuesPerMiB {
				transaction.Put(getKey(batchIndex*valuesPerMiB+index), newRandomValue())
			}
		})
	}
	// LogBytes omits the first entry, so that one must be small.
	applyWrites(t, leader, func(transaction *Transaction) { transaction.Put([]byte("last"), []byte("value")) })
	waitUntil(t, "the log is truncated", func() bool { return leader.driver.status.Load().LogBytes == 0 })
	require.NoError(t, host.database.compactDatabase())
	waitUntil(t, "obsolete tables are removed", func() bool {
		tables := host.database.Metrics().Table
		return tables.ObsoleteCount == 0 && tables.ZombieCount == 0
	})
	disk.capacityBytes.Store(int64(host.database.Metrics().Table.Local.LiveSize) + int64(availableMiB)<<20)
	waitUntil(t, "the host is low on space", host.space.isLow.Load)
	applyWrites(t, leader, func(transaction *Transaction) {
		for index := 0; index < tableMiB*valuesPerMiB; index += 4 {
			transaction.Delete(getKey(index))
		}
	})
	return host
}

func TestDeletionEndsAShortageIfTheTablesExceedTheFreeSpace(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	disk := &smallFS{FS: vfs.NewMem()}
	host := deleteDuringShortage(t, disk, 56, 54)
	waitUntil(t, "the host is no longer low on space", func() bool { return !host.space.isLow.Load() })
	require.False(t, disk.wasFull.Load())
}

func TestDeletionEndsAShortageIfTheLiveBytesExceedTheFreeSpace(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	disk := &smallFS{FS: vfs.NewMem()}
	host := deleteDuringShortage(t, disk, 96, 54)
	waitUntil(t, "the host is no longer low on space", func() bool { return !host.space.isLow.Load() })
	require.False(t, disk.wasFull.Load())
}

// The deletions fit in the memtable, so Pebble compacts nothing by itself.
func TestDeletedBytesAreReclaimedWithLittleFreeSpace(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const tableMiB, availableMiB = 32, 22
	const maxTableBytes = tableMiB << 20 / 8 * 7
	disk := &smallFS{FS: vfs.NewMem()}
	host := deleteDuringShortage(t, disk, tableMiB, availableMiB)
	waitUntil(t, "the tables have shrunk", func() bool {
		return host.database.Metrics().Table.Local.LiveSize <= maxTableBytes
	})
	require.False(t, disk.wasFull.Load())
}

func TestCompactionThatDoesNotFitIsAbortedBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	disk := &smallFS{FS: vfs.NewMem()}
	disk.capacityBytes.Store(64 << 20)
	fileSystem := newTestFileSystem(t, disk, func(err error) { t.Error(err) })
	fileSystem.StartServing()
	options := newPebbleOptions()
	options.FS, options.DisableAutomaticCompactions = fileSystem, true
	database, err := pebble.Open("database", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	// 36 MiB under random keys form overlapping tables in level 0, which are compacted in one step.
	for range 36 * 16 {
		value := newRandomValue()
		require.NoError(t, database.Set(append(getTabletPrefix(testTablet), value[:8]...), value, pebble.NoSync))
	}
	require.NoError(t, database.Flush())

	db := &hostDatabase{DB: database, tasks: newTaskGroup("database"), fileSystem: fileSystem, directory: "database"}
	compactAsPebbleDoes := func() error { return database.Compact(t.Context(), nil, []byte{tabletTag + 1}, false) }
	for _, compact := range []func() error{db.compactTables, compactAsPebbleDoes} {
		require.ErrorIs(t, compact(), pebblefs.ErrCompactionTooLarge)
		waitUntil(t, "the output is removed", func() bool {
			usage, err := disk.GetDiskUsage("database")
			return err == nil && usage.AvailBytes > 27<<20
		})
		require.False(t, disk.wasFull.Load())
	}
}

func TestAbortedCompactionsAreLimitedUntilThereIsNewGarbage(t *testing.T) {
	var counter garbageCounter
	for sampleIndex := range uint64(2) {
		counter.recordSample((sampleIndex+1)*minGarbageBytes, 0)
		for range maxAbortedCompactions {
			require.EqualValues(t, minGarbageBytes, counter.byteCount)
			counter.recordCompaction(pebblefs.ErrCompactionTooLarge)
		}
		require.Zero(t, counter.byteCount)
	}
}

// hasStoredText reports whether a file of the node contains text. It is also true if the files change meanwhile.
func (node *testNode) hasStoredText(t *testing.T, text string) bool {
	names, err := node.disk.List("metadata")
	require.NoError(t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := node.disk.Open(node.disk.PathJoin("metadata", name))
		if err != nil {
			return true
		}
		defer file.Close()
		content, _ := io.ReadAll(file)
		return bytes.Contains(content, []byte(text))
	})
}

func TestErasureKeyRemovesOverwrittenValuesFromEveryDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{Retention: time.Second, ErasureKey: []byte("erase")})
	putValue := func(key, value string) {
		waitUntil(t, "the write is committed", func() bool {
			_, leader := c.findLeader()
			if leader == nil {
				return false
			}
			_, err := Update(t.Context(), leader, RequestID{}, "", func(transaction *Transaction) (bool, error) {
				transaction.Put([]byte(key), []byte(value))
				return true, nil
			})
			return err == nil
		})
	}
	secret := rand.Text()
	putValue("key", secret)
	for _, node := range c.nodes {
		waitUntil(t, "the node has stored the value", func() bool { return node.hasStoredText(t, secret) })
	}
	_, followers := c.waitForCurrentMembers()
	c.crashNodes(followers[0])
	putValue("key", "sealed")
	putValue("erase", "requested")
	c.startNode(followers[0])
	for _, node := range c.nodes {
		waitUntil(t, "the node has erased the value", func() bool { return !node.hasStoredText(t, secret) })
	}
}
