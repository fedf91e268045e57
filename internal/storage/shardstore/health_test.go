package shardstore_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func TestDiskCheckFailsFromDeviceErrorUntilDiskWorks(t *testing.T) {
	for _, operation := range []memfs.Operation{memfs.OperationWrite, memfs.OperationSync, memfs.OperationRead} {
		fileSystem, ranges := memfs.New(), shard.NewRanges(0, 1)
		store := openStore(t, newMemoryOptions(fileSystem))
		fileSystem.SetInjector(failOperation(operation, syscall.EIO))
		require.NoError(t, store.CheckDisk(t.Context()), "a check without an earlier error performs no I/O")
		_ = writeBlocks(clientContext, store, dataID, ranges)
		require.Error(t, readBlocks(clientContext, store, dataID, ranges))
		require.ErrorIs(t, store.CheckDisk(t.Context()), syscall.EIO)

		fileSystem.SetInjector(failOperation(memfs.OperationOpen, syscall.EMFILE))
		require.ErrorIs(t, store.CheckDisk(t.Context()), syscall.EIO, "an inconclusive check keeps the verdict")
		fileSystem.SetInjector(nil)
		require.NoError(t, store.CheckDisk(t.Context()))
		require.Len(t, fileSystem.ListFileStates(), 1)
	}
}

func TestDiskCheckPassesOnFullDiskWithDamagedFile(t *testing.T) {
	fileSystem, ranges := memfs.New(), shard.NewRanges(0, 1)
	store := openStore(t, newMemoryOptions(fileSystem))
	require.NoError(t, writeBlocks(clientContext, store, dataID, ranges))
	fileSystem.SetCapacity(0)
	fileSystem.SetInjector(failOperation(memfs.OperationRead, syscall.EIO))
	require.Error(t, readBlocks(clientContext, store, dataID, ranges))
	require.NoError(t, store.CheckDisk(t.Context()))
}

func TestDiskCheckPassesOnOperatingSystemFiles(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, shardstore.Options{Directory: directory, FileSystem: failingListFileSystem{new(atomic.Bool)}})
	_, err := store.ListShards(0)
	require.ErrorIs(t, err, syscall.EIO)
	require.NoError(t, store.CheckDisk(t.Context()))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// failingListFileSystem is the operating system's, except that every listing after the first fails with EIO.
type failingListFileSystem struct{ hasListed *atomic.Bool }

type failingListDirectory struct {
	shardstore.Directory
	failingListFileSystem
}

func (fileSystem failingListFileSystem) OpenDirectory(path string) (shardstore.Directory, error) {
	directory, err := shardstore.OSFileSystem{}.OpenDirectory(path)
	return failingListDirectory{directory, fileSystem}, err
}

func (directory failingListDirectory) ListFiles() ([]string, error) {
	if directory.hasListed.Swap(true) {
		return nil, syscall.EIO
	}
	return directory.Directory.ListFiles()
}

// probeDisk checks the disk once a second for 45 seconds, and returns the last result.
func probeDisk(t *testing.T, store *shardstore.Store) (err error) {
	for range 45 {
		time.Sleep(time.Second)
		err = store.CheckDisk(t.Context())
	}
	return err
}

func TestDiskWithoutRequestsIsSampled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memfs.New()
		store := openStore(t, shardstore.Options{Directory: "shards", FileSystem: fileSystem})
		require.NoError(t, probeDisk(t, store))
		require.Empty(t, fileSystem.ListFileStates())

		fileSystem.SetInjector(failOperation(memfs.OperationSync, syscall.EIO))
		require.ErrorIs(t, probeDisk(t, store), syscall.EIO)
		fileSystem.SetInjector(nil)
		require.NoError(t, probeDisk(t, store))

		fileSystem.SetInjector(func(memfs.Operation, string) error {
			<-t.Context().Done()
			return nil
		})
		require.NoError(t, probeDisk(t, store), "a probe does not wait for a sample")
		require.Greater(t, store.GetOldestCallAge(), 10*time.Second)
	})
}

func TestStoreOpensBesideShardFileWithoutPermission(t *testing.T) {
	fileSystem, ranges := memfs.New(), shard.NewRanges(0, 1)
	store := openStore(t, newMemoryOptions(fileSystem))
	require.NoError(t, writeBlocks(clientContext, store, dataID, ranges))
	require.NoError(t, writeBlocks(clientContext, store, parityID, ranges))
	require.NoError(t, store.Close())
	fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationOpen && filepath.Base(path) == shardstore.GetFileName(dataID) {
			return syscall.EACCES
		}
		return nil
	})
	store = openStore(t, newMemoryOptions(fileSystem))
	require.NoError(t, readBlocks(clientContext, store, parityID, ranges))
	requireKind(t, errkind.Corrupt, readBlocks(clientContext, store, dataID, ranges))
}

func TestStoreRefusesToOpenIfMostShardFilesLackPermission(t *testing.T) {
	fileSystem := memfs.New()
	store := openStore(t, newMemoryOptions(fileSystem))
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
	require.NoError(t, store.Close())
	fileSystem.SetInjector(failOperation(memfs.OperationOpen, syscall.EACCES))
	_, err := shardstore.Open(newMemoryOptions(fileSystem))
	require.ErrorContains(t, err, shardstore.GetFileName(dataID))
}
