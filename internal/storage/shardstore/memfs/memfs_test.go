package memfs_test

import (
	"bytes"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func openFile(
	t *testing.T,
	fileSystem *memfs.FileSystem,
	mode shardstore.OpenMode,
) (shardstore.Directory, shardstore.File, error) {
	directory, err := fileSystem.OpenDirectory("/disk")
	require.NoError(t, err)
	file, err := directory.OpenFile("file", mode)
	return directory, file, err
}

func writePage(t *testing.T, file shardstore.File, value byte) {
	_, err := file.WriteVectors([][]byte{bytes.Repeat([]byte{value}, 4096)}, 0)
	require.NoError(t, err)
}

func readPage(t *testing.T, fileSystem *memfs.FileSystem) []byte {
	_, file, err := openFile(t, fileSystem, shardstore.OpenExisting)
	require.NoError(t, err)
	page := make([]byte, 4096)
	_, err = file.ReadVectors([][]byte{page}, 0)
	require.NoError(t, err)
	return page
}

// createDirtyFile returns a file whose durable page holds the value 1 and whose unsynced page holds the value 2.
func createDirtyFile(t *testing.T) (*memfs.FileSystem, shardstore.Directory, shardstore.File) {
	fileSystem := memfs.New()
	directory, file, err := openFile(t, fileSystem, shardstore.OpenOrCreate)
	require.NoError(t, err)
	writePage(t, file, 1)
	require.NoError(t, file.Sync())
	require.NoError(t, directory.Sync())
	writePage(t, file, 2)
	return fileSystem, directory, file
}

func TestCrashDropsUnsyncedChangesAndInvalidatesDescriptors(t *testing.T) {
	fileSystem, directory, file := createDirtyFile(t)
	require.NoError(t, directory.RemoveFile("file"))
	fileSystem.Crash()
	require.ErrorIs(t, file.PunchHole(0, 4096), memfs.ErrCrashed)
	require.ErrorIs(t, directory.RemoveFile("file"), memfs.ErrCrashed)
	require.Equal(t, bytes.Repeat([]byte{1}, 4096), readPage(t, fileSystem))
}

func TestCrashDropsUnsyncedDirectoryEntry(t *testing.T) {
	fileSystem := memfs.New()
	_, file, err := openFile(t, fileSystem, shardstore.OpenOrCreate)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	fileSystem.Crash()
	_, _, err = openFile(t, fileSystem, shardstore.OpenExisting)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestPartialCrashTearsPagesDeterministically(t *testing.T) {
	var pages [2][]byte
	for index := range pages {
		fileSystem, _, _ := createDirtyFile(t)
		fileSystem.CrashPartially(1)
		pages[index] = readPage(t, fileSystem)
	}
	require.Equal(t, pages[0], pages[1])
	require.Contains(t, pages[0], byte(1))
	require.Contains(t, pages[0], byte(2))
}

func TestFailedSyncDiscardsUnsyncedData(t *testing.T) {
	fileSystem, _, file := createDirtyFile(t)
	fileSystem.SetInjector(func(memfs.Operation, string) error { return syscall.EIO })
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	fileSystem.SetInjector(nil)
	require.NoError(t, file.Sync())
	require.EqualValues(t, 1, readPage(t, fileSystem)[0])
}

func TestCloneHoldsDurableStateAndIsIndependent(t *testing.T) {
	fileSystem, _, file := createDirtyFile(t)
	clone := fileSystem.Clone()
	require.NoError(t, file.Sync())
	require.NoError(t, fileSystem.CorruptByte("/disk/file", 1))
	require.ErrorIs(t, fileSystem.CorruptByte("/disk/file", 4096), syscall.ENXIO)
	fileSystem.Crash()
	require.Equal(t, []byte{2, ^byte(2), 2}, readPage(t, fileSystem)[:3])
	require.Equal(t, []byte{1, 1, 1}, readPage(t, clone)[:3])
}
