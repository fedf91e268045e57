package shardstore_test

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// pollRefusals calls store as the probes of 2 seconds do.
func pollRefusals(store *shardstore.Store) (refusals shardstore.Refusals) {
	for range 4 {
		time.Sleep(500 * time.Millisecond)
		refusals = store.CheckRefusals()
	}
	synctest.Wait()
	return refusals
}

func TestRefusalLastsUntilDirectoryAcceptsWrites(t *testing.T) {
	const journalPath = "/journal"
	for name, test := range map[string]struct {
		directory string
		operation memfs.Operation
		err       error
	}{
		"inode quota":         {memoryDirectory, memfs.OperationOpen, syscall.EDQUOT},
		"block quota":         {memoryDirectory, memfs.OperationWrite, syscall.EDQUOT},
		"full directory":      {memoryDirectory, memfs.OperationOpen, syscall.ENOSPC},
		"full thin pool":      {memoryDirectory, memfs.OperationSync, syscall.ENOSPC},
		"immutable directory": {memoryDirectory, memfs.OperationOpen, syscall.EPERM},
		"file size limit":     {memoryDirectory, memfs.OperationWrite, syscall.EFBIG},
		"journal quota":       {journalPath, memfs.OperationWrite, syscall.EDQUOT},
		"read-only journal":   {journalPath, memfs.OperationOpen, syscall.EROFS},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memfs.New()
				options := newMemoryOptions(fileSystem)
				expected := shardstore.Refusals{Shards: test.err}
				if test.directory == journalPath {
					options.JournalDirectory = journalPath
					expected = shardstore.Refusals{Journal: test.err}
				}
				store := openStore(t, options)
				fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
					if operation == test.operation && strings.HasPrefix(path, test.directory) {
						return test.err
					}
					return nil
				})
				require.ErrorIs(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)), expected.Shards)
				// The refusal must last without further writes.
				for range 2 {
					actual := pollRefusals(store)
					require.ErrorIs(t, actual.Shards, expected.Shards)
					require.ErrorIs(t, actual.Journal, expected.Journal)
				}

				fileSystem.SetInjector(nil)
				require.Zero(t, pollRefusals(store))
				require.NotContains(t, fileSystem.ListFileStates(), "write-trial.tmp")
			})
		})
	}
}

func TestIdleStoreDetectsRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memfs.New()
		store := openStore(t, newMemoryOptions(fileSystem))
		fileSystem.SetInjector(failOperation(memfs.OperationWrite, syscall.EDQUOT))
		time.Sleep(30 * time.Second)
		require.NoError(t, store.CheckDisk(t.Context()))
		require.ErrorIs(t, pollRefusals(store).Shards, syscall.EDQUOT)
	})
}
