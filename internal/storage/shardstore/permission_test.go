package shardstore_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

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
