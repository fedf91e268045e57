package shardstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func TestDiskCheckFailsWhileDirectoryIsDetached(t *testing.T) {
	const expected = "removed, unmounted or replaced"
	path := filepath.Join(t.TempDir(), "shards")
	store := openStore(t, shardstore.Options{Directory: path})
	require.NoError(t, store.CheckDisk(t.Context()))

	require.NoError(t, os.Rename(path, path+".moved"))
	require.ErrorContains(t, store.CheckDisk(t.Context()), expected)
	require.NoError(t, os.Mkdir(path, 0o700))
	require.ErrorContains(t, store.CheckDisk(t.Context()), expected)

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Rename(path+".moved", path))
	require.NoError(t, store.CheckDisk(t.Context()))
	require.NoError(t, os.RemoveAll(path))
	require.ErrorContains(t, store.CheckDisk(t.Context()), expected)
}

// syncCountingFileSystem is that of the operating system. It counts the syncs of the file of dataID.
type syncCountingFileSystem struct{ syncCount *atomic.Int64 }

type syncCountingDirectory struct {
	shardstore.Directory
	syncCount *atomic.Int64
}

type syncCountingFile struct {
	shardstore.File
	syncCount *atomic.Int64
}

func (fileSystem syncCountingFileSystem) OpenDirectory(path string) (shardstore.Directory, error) {
	directory, err := shardstore.OSFileSystem{}.OpenDirectory(path)
	return syncCountingDirectory{directory, fileSystem.syncCount}, err
}

func (directory syncCountingDirectory) OpenFile(name string, mode shardstore.OpenMode) (shardstore.File, error) {
	file, err := directory.Directory.OpenFile(name, mode)
	if err == nil && name == shardstore.GetFileName(dataID) {
		file = syncCountingFile{file, directory.syncCount}
	}
	return file, err
}

func (file syncCountingFile) Sync() error {
	file.syncCount.Add(1)
	return file.File.Sync()
}

func TestWriteAfterRemovalOfJournalIsDurable(t *testing.T) {
	for name, detachFile := range map[string]func(path string) error{
		"removed":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"replaced": func(path string) error {
			content, err := os.ReadFile(path)
			return errors.Join(err, os.Rename(path, filepath.Dir(path)+".file"), os.WriteFile(path, content, 0o600))
		},
		"directory removed": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"directory renamed": func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+".moved") },
	} {
		t.Run(name, func(t *testing.T) {
			var syncCount atomic.Int64
			newOptions := func(nodeDirectory string) shardstore.Options {
				return shardstore.Options{
					FileSystem: syncCountingFileSystem{&syncCount}, ReservedBytes: 8 * journalFileBytes,
					Directory: filepath.Join(nodeDirectory, "shards"), JournalDirectory: filepath.Join(nodeDirectory, "journal"),
				}
			}
			nodeDirectory, crashDirectory, laterBlock := t.TempDir(), t.TempDir(), shard.NewRanges(1, 1)
			store := openStore(t, newOptions(nodeDirectory))
			require.NoError(t, writeBlocks(clientContext, store, parityID, shard.NewRanges(0, 1)))
			require.NoError(t, detachFile(filepath.Join(nodeDirectory, "journal", "journal-0.v1")))
			require.NoError(t, writeBlocks(clientContext, store, dataID, laterBlock))
			isShardSynced := syncCount.Load() > 0

			// A power loss keeps the journal, and the shard's blocks only if they were synced.
			require.NoError(t, os.CopyFS(crashDirectory, os.DirFS(nodeDirectory)))
			if !isShardSynced {
				require.NoError(t, os.Truncate(getPath(newOptions(crashDirectory), dataID), 0))
			}
			require.NoError(t, readBlocks(scrubContext, openStore(t, newOptions(crashDirectory)), dataID, laterBlock))
		})
	}
}

func TestChangeAfterRenameOfShardFileSurvivesRestart(t *testing.T) {
	for name, detachFile := range map[string]func(path, otherPath string) error{
		"renamed": os.Rename,
		"replaced by a copy": func(path, otherPath string) error {
			content, err := os.ReadFile(path)
			return errors.Join(err, os.Rename(path, otherPath), os.WriteFile(path, content, 0o600))
		},
		"removed beside a hard link": func(path, otherPath string) error { return errors.Join(os.Link(path, otherPath), os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			options, earlierBlock, laterBlock := newDiskOptions(t), shard.NewRanges(0, 1), shard.NewRanges(1, 1)
			store := openStore(t, options)
			require.NoError(t, writeBlocks(clientContext, store, dataID, earlierBlock))
			require.NoError(t, detachFile(getPath(options, dataID), filepath.Join(t.TempDir(), "other")))
			require.NoError(t, store.Punch(clientContext, dataID, earlierBlock))
			require.NoError(t, writeBlocks(clientContext, store, dataID, laterBlock))
			require.NoError(t, store.Close())

			store = openStore(t, options)
			require.NoError(t, readBlocks(clientContext, store, dataID, laterBlock))
			requireAllocatedRanges(t, store, dataID, laterBlock)
		})
	}
}

// crashWithJournaledWrites leaves blocks 0 and 1 of dataID durable only in the journal. It returns options with that
// journal and an empty shard directory.
func crashWithJournaledWrites(t *testing.T, fileSystem *memfs.FileSystem) shardstore.Options {
	options := newJournalOptions(fileSystem)
	store := openStore(t, options)
	for blockIndex := range int64(2) {
		require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(blockIndex, 1)))
	}
	fileSystem.Crash()
	options.Directory = "/mountpoint"
	return options
}

func TestJournalSurvivesStartsOnAnEmptyMountPoint(t *testing.T) {
	fileSystem, journaled := memfs.New(), shard.NewRanges(0, 2)
	options := crashWithJournaledWrites(t, fileSystem)
	for blockIndex := range int64(3) {
		store := openStore(t, options)
		requireAllocatedRanges(t, store, dataID, nil)
		requireKind(t, errkind.Corrupt, readBlocks(clientContext, store, dataID, journaled))
		require.NoError(t, store.Punch(clientContext, dataID, shard.NewRanges(0, 1)))
		require.NoError(t, writeBlocks(clientContext, store, parityID, shard.NewRanges(blockIndex, 1)))
		requireAllocatedRanges(t, store, parityID, shard.NewRanges(0, blockIndex+1))
		requireKind(t, errkind.Unavailable, writeBlocks(clientContext, store, dataID, shard.NewRanges(2, 1)))
		require.ErrorContains(t, store.EraseJournal(), dataID.String())
		require.NoError(t, store.Close())
	}
	store := openStore(t, newJournalOptions(fileSystem))
	require.NoError(t, readBlocks(scrubContext, store, dataID, shard.NewRanges(1, 1)))
	require.NoError(t, store.EraseJournal())
}

func TestRecordsOfAMissingFileLeaveTheJournal(t *testing.T) {
	for name, changeShard := range map[string]func(*shardstore.Store) error{
		"deletion": func(store *shardstore.Store) error { return store.Delete(dataID) },
		"creation": func(store *shardstore.Store) error { return store.CreateShardFile(dataID) },
		"repair": func(store *shardstore.Store) error {
			return writeBlocks(repairContext, store, dataID, shard.NewRanges(2, 1))
		},
		"punch": func(store *shardstore.Store) error {
			return errors.Join(store.Punch(clientContext, dataID, shard.NewRanges(1, 5)), store.Punch(clientContext, dataID, shard.NewRanges(0, 1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memfs.New()
			store := openStore(t, crashWithJournaledWrites(t, fileSystem))
			// A sweep deletes only what is listed.
			ids, err := store.ListSweepCandidates()
			require.NoError(t, err)
			require.Equal(t, []shard.ID{dataID}, ids)
			for _, tabletID := range []uint32{shardstore.AllTablets, dataID.Volume.GetTablet()} {
				ids, err = store.ListShards(tabletID)
				require.NoError(t, err)
				require.Empty(t, ids)
			}

			require.NoError(t, changeShard(store))
			require.NoError(t, store.EraseJournal())
			require.EqualValues(t, shard.BlockSize, fileSystem.ListFileStates()[firstJournalName].AllocatedBytes)
			requireKind(t, errkind.Corrupt, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(3, 1)))
		})
	}
}
