package shardstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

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
