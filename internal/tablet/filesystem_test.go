package tablet

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/rpc"
	"restripe/internal/tablet/pebblefs"
	"restripe/internal/tablet/vfstest"
)

func needsDescriptor(operation errorfs.Op) bool {
	return slices.Contains(
		[]errorfs.OpKind{errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpReuseForWrite, errorfs.OpList},
		operation.Kind,
	)
}

func needsSpace(operation errorfs.Op) bool {
	return slices.Contains(
		[]errorfs.OpKind{errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFilePreallocate},
		operation.Kind,
	)
}

func (c *testCluster) requireCountAfterCrash(expected int64) {
	node := c.nodes[0]
	require.Empty(c.t, node.host.Failed())
	node.onOperation.Store(nil)
	c.crashNodes(node)
	c.startNode(node)
	c.waitForLeader()
	c.requireCall(getCountMethod, "key", expected)
}

func TestTransientLackOfResourcesIsRetried(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for name, test := range map[string]struct {
		errno      syscall.Errno
		isAffected func(errorfs.Op) bool
	}{
		"EMFILE": {syscall.EMFILE, needsDescriptor},
		"ENOSPC": {syscall.ENOSPC, needsSpace},
		"ENOSPC in syncs": {syscall.ENOSPC, func(operation errorfs.Op) bool {
			return isSync(operation) && strings.HasSuffix(operation.Path, tableSuffix)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 1, HostOptions{})
			var operationCount atomic.Int64
			var isCompacting atomic.Bool
			c.nodes[0].onOperation.Store(new(func(operation errorfs.Op) error {
				if !test.isAffected(operation) {
					return nil
				}
				if number := operationCount.Add(1); number%2 == 1 && (number == 1 || !isCompacting.Load()) {
					return test.errno
				}
				return nil
			}))
			for count := int64(1); count <= 3; count++ {
				c.requireCall(incrementMethod, "key", count)
				require.NoError(t, c.nodes[0].host.database.Flush())
			}
			require.GreaterOrEqual(t, operationCount.Swap(0), int64(6))
			isCompacting.Store(true)
			// Pebble reports a failed manual compaction instead of repeating it.
			waitUntil(t, "a compaction succeeds", func() bool {
				return c.nodes[0].host.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false) == nil
			})
			c.requireCountAfterCrash(3)
		})
	}
}

func TestIOErrorInAFlushStopsTheHostAndLosesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, suffix := range []string{logSuffix, tableSuffix} {
		c := startCluster(t, 1, 1, HostOptions{})
		c.incrementRange("key", 1, 3)
		node := c.nodes[0]
		host := node.host
		node.onOperation.Store(new(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, suffix) {
				return syscall.EIO
			}
			return nil
		}))
		host.startTask(func() { _, _ = host.database.AsyncFlush() })
		require.ErrorIs(t, <-host.Failed(), syscall.EIO)
		c.requireCountAfterCrash(3)
	}
}

// fullFS is a file system on which only the deletion of a reserve file makes space.
type fullFS struct {
	vfs.FS
	isFull atomic.Bool
}

func (full *fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if full.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}, nil
}

func (full *fullFS) Remove(name string) error {
	err := full.FS.Remove(name)
	if err == nil && strings.HasPrefix(full.PathBase(name), "reserve") {
		full.isFull.Store(false)
	}
	return err
}

// ReuseForWrite injects errors into the recycled file, which errorfs.FS returns unwrapped.
func (full *fullFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := full.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	return errorfs.WrapFile(file, errorfs.InjectorFunc(full.checkSpace)), nil
}

func (full *fullFS) checkSpace(operation errorfs.Op) error {
	if full.isFull.Load() && needsSpace(operation) {
		return syscall.ENOSPC
	}
	return nil
}

func (full *fullFS) injectErrors() vfs.FS {
	return errorfs.Wrap(full, errorfs.InjectorFunc(full.checkSpace))
}

func TestReserveLetsWritesCommitOnAFullFileSystem(t *testing.T) {
	t.Parallel()
	for name, flushCount := range map[string]int64{"new log": 0, "recycled log": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			full := &fullFS{FS: vfs.NewMem()}
			c := startCluster(t, 1, 1, HostOptions{Retention: time.Second, FileSystem: full.injectErrors()})
			host := c.nodes[0].host
			for index := range flushCount {
				c.requireCall(incrementMethod, "flushed", index+1)
				require.NoError(t, host.database.Flush())
			}
			for count := int64(1); count <= reserveFileCount+2; count++ {
				waitUntil(t, "the reserve is complete", func() bool {
					_, err := full.Stat(host.maintainer.reserve.getPath(reserveFileCount - 1))
					return err == nil
				})
				full.isFull.Store(true)
				c.requireCall(incrementMethod, "key", count)
				require.False(t, full.isFull.Load())
			}
		})
	}
}

func TestFailedCompactionLeavesTheReserveAlone(t *testing.T) {
	t.Parallel()
	full := &fullFS{FS: vfs.NewMem()}
	reserve := &spaceReserve{fileSystem: full, directory: "metadata"}
	fileSystem := pebblefs.NewRetryingFS(t.Context(), full.injectErrors(), nil, reserve.releaseFile)
	fileSystem.StartServing()
	database, err := pebble.Open(
		"metadata", &pebble.Options{FS: fileSystem, DisableAutomaticCompactions: true, Logger: pebbleLogger{}},
	)
	require.NoError(t, err)
	defer database.Close()
	reserve.allocateFiles()
	for range 2 {
		require.NoError(t, errors.Join(database.Set([]byte("key"), nil, nil), database.Flush()))
	}
	full.isFull.Store(true)
	require.ErrorIs(t, database.Compact(t.Context(), []byte{0}, []byte{0xff}, false), syscall.ENOSPC)
	require.True(t, full.isFull.Swap(false), "no reserve file was released")
}

// readStoredCount opens a host on fileSystem, and returns the count in its only replica.
func (c *testCluster) readStoredCount(options HostOptions, fileSystem vfs.FS) (int64, error) {
	t := c.t
	options.FileSystem, options.Server = fileSystem, rpc.NewServer(options.Self.ID, c.credentials, &rpc.Meter{})
	host, err := OpenHost(options)
	if err != nil {
		return 0, err
	}
	// Close takes seconds after a failure.
	defer func() { go host.Close() }()
	require.Equal(t, []ID{testTablet}, host.ListTablets())
	waitUntil(
		t, "the replica leads or fails",
		func() bool { return host.GetLeader(testTablet) != nil || host.ctx.Err() != nil },
	)
	if leader := host.GetLeader(testTablet); leader != nil {
		return getCount(t.Context(), leader, RequestID{}, "key")
	}
	return 0, <-host.Failed()
}

// Each operation of a start fails in turn. The start must fail or see all data, and so must the next one.
func TestErrorAtStartupLosesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	node := c.nodes[0]
	c.incrementRange("key", 1, 3)
	require.NoError(t, node.host.database.Flush())
	c.incrementRange("key", 4, 6)
	options := node.host.options
	c.crashNodes(node)
	for errno, isAffected := range map[syscall.Errno]func(errorfs.Op) bool{syscall.EIO: func(errorfs.Op) bool { return true }, syscall.EMFILE: needsDescriptor} {
		for failedNumber := int64(1); ; failedNumber++ {
			disk := node.copyDisk()
			var operationCount atomic.Int64
			count, err := c.readStoredCount(options, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isAffected(operation) && operationCount.Add(1) == failedNumber {
					return errno
				}
				return nil
			})))
			require.True(t, err != nil || count == 6, "%v in operation %d gave the count %d", errno, failedNumber, count)
			if operationCount.Load() < failedNumber {
				require.NoError(t, err)
				break
			}
			count, err = c.readStoredCount(
				options,
				vfstest.CrashClone(disk, vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: mathrand.New(mathrand.NewPCG(1, 1))}),
			)
			require.NoError(t, err, "after %v in operation %d", errno, failedNumber)
			require.EqualValues(t, 6, count, "after %v in operation %d", errno, failedNumber)
		}
	}
}

func TestIdleDatabaseShrinksAfterDeletes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{Retention: time.Second})
	node, leader := c.waitForLeader()
	const valueCount, valueBytes = 24, 256 << 10
	value := make([]byte, valueBytes)
	for index := range valueCount {
		_, _ = rand.Read(value)
		writeKeys(t, leader, fmt.Sprint("large", index), string(value))
		if index%8 == 0 {
			require.NoError(t, node.host.database.Flush())
		}
	}
	sumFileSizes := func(suffix string) (total, largest int64) {
		names, _ := node.disk.List("metadata")
		for _, name := range names {
			if information, err := node.disk.Stat(
				node.disk.PathJoin("metadata", name),
			); err == nil &&
				strings.HasSuffix(name, suffix) {
				total, largest = total+information.Size(), max(largest, information.Size())
			}
		}
		return total, largest
	}
	peakBytes, _ := sumFileSizes("")
	require.Greater(t, peakBytes, int64(valueCount*valueBytes))
	applyWrites(t, leader, func(transaction *Transaction) { transaction.DeleteRange(nil, nil) })
	waitUntil(t, "one write-ahead log and the tolerated garbage remain", func() bool {
		totalBytes, _ := sumFileSizes("")
		_, logBytes := sumFileSizes(logSuffix)
		return totalBytes-logBytes < minGarbageBytes+valueBytes
	})
	c.incrementRange("key", 1, 2)
	require.NoError(t, node.host.database.Flush())
	c.incrementRange("key", 3, 4)
	c.requireCountAfterCrash(4)
}

func runWithTimeout(t *testing.T, function func() error) error {
	t.Helper()
	results := make(chan error, 1)
	go func() { results <- function() }()
	select {
	case err := <-results:
		return err
	case <-time.After(waitTimeout):
		require.FailNow(t, "the call has not returned")
		return nil
	}
}

func TestReadOfACorruptTableReturnsAndReportsTheFailure(t *testing.T) {
	t.Parallel()
	var hasFailed atomic.Bool
	options := HostOptions{Directory: t.TempDir(), CacheBytes: 1}
	fail := func(error) { hasFailed.Store(true) }
	database, err := openDatabase(options, newTestFileSystem(t, vfs.Default, fail), fail)
	require.NoError(t, err)
	require.NoError(t, database.Flush())
	paths, err := filepath.Glob(filepath.Join(options.Directory, "*"+tableSuffix))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteString("corrupt")
	require.NoError(t, err)
	require.NoError(t, file.Close())

	err = runWithTimeout(t, func() error { return checkIdentity(database, options.Self.ID) })
	require.True(t, pebble.IsCorruptionError(err), "%v", err)
	require.True(t, hasFailed.Load())
	require.NoError(t, database.Close())
}

func TestCloseReturnsWhileWritesWaitForAFlushOnAFullDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	node, _ := c.waitForLeader()
	var failureCount atomic.Int32
	node.onOperation.Store(new(func(operation errorfs.Op) error {
		if isSync(operation) && strings.HasSuffix(operation.Path, tableSuffix) {
			failureCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	defer node.onOperation.Store(nil)
	node.host.startTask(func() {
		for range 32 {
			_ = node.host.database.Set([]byte("filler"), make([]byte, memTableBytes/4), pebble.NoSync)
		}
	})
	waitUntil(t, "a flush fails", func() bool { return failureCount.Load() > 0 })
	_ = runWithTimeout(t, node.host.Close)
	require.ErrorIs(t, <-node.host.Failed(), syscall.ENOSPC)
}
