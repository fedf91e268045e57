package shardstore_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
	"restripe/internal/storage/shardstore/memfs"
)

func TestClientWriteKeepsRecordsAfterFailedOpen(t *testing.T) {
	fileSystem := memfs.New()
	store := openStore(t, crashWithJournaledWrites(t, fileSystem))
	var hasFailed atomic.Bool
	fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationOpen && strings.HasPrefix(path, "/mountpoint/") && hasFailed.CompareAndSwap(false, true) {
			return syscall.EMFILE
		}
		return nil
	})
	require.Error(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(2, 1)))
	fileSystem.SetInjector(nil)
	require.NoError(t, store.Close())
	require.NoError(t, readBlocks(scrubContext, openStore(t, newJournalOptions(fileSystem)), dataID, shard.NewRanges(0, 2)))
}

func TestRepairProceedsAfterReserveShrinks(t *testing.T) {
	fileSystem := memfs.New()
	options := newJournalOptions(fileSystem)
	options.ReservedBytes *= 64
	store := openStore(t, options)
	blockCount := int64(3 * journalFileBytes / shard.BlockSize)
	for blockIndex := range blockCount {
		require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(blockIndex, 1)))
		require.NoError(t, writeBlocks(clientContext, store, parityID, shard.NewRanges(blockIndex, 1)))
	}
	fileSystem.Crash()
	options = newJournalOptions(fileSystem)
	options.Directory = "/mountpoint"
	store = openStore(t, options)
	require.NoError(t, writeBlocks(repairContext, store, dataID, shard.NewRanges(0, 1)))
	require.NoError(t, store.Close())
	require.NoError(t, readBlocks(scrubContext, openStore(t, newJournalOptions(fileSystem)), parityID, shard.NewRanges(0, blockCount)))
}
