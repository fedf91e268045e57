package tablet

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/tablet/pebblefs"
)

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
