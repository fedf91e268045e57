package shardstore_test

import (
	"bytes"
	"context"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// generateOtherBuffer differs from generateBuffer in every block.
func generateOtherBuffer(id shard.ID, ranges shard.Ranges) shard.Buffer {
	buffer := generateBuffer(id, ranges)
	for position := range buffer.CountBlocks() {
		buffer.GetBlock(position)[0]++
	}
	if id.Role.IsData() {
		buffer.SetDataTags(id.Volume, id.Role, ranges)
	}
	return buffer
}

func writeOtherBlocks(ctx context.Context, store *shardstore.Store, id shard.ID, ranges shard.Ranges) error {
	return store.Write(ctx, id, ranges, generateOtherBuffer(id, ranges))
}

func TestStoredBlockIsNeverOverwritten(t *testing.T) {
	stored := shard.NewRanges(254, 4)
	runOnBothFileSystems(t, func(t *testing.T, options shardstore.Options) {
		for _, id := range []shard.ID{dataID, parityID} {
			store := openStore(t, options)
			require.NoError(t, writeBlocks(clientContext, store, id, stored))
			require.NoError(t, store.Close())
			store = openStore(t, options)
			for _, ctx := range []context.Context{clientContext, repairContext} {
				for _, ranges := range []shard.Ranges{stored, shard.NewRanges(250, 5), shard.NewRanges(257, 600), {{Start: 0, Count: 3}, {Start: 256, Count: 1}}} {
					requireKind(t, shard.ErrReused, writeOtherBlocks(ctx, store, id, ranges))
					requireAllocatedRanges(t, store, id, stored)
				}
				require.NoError(t, writeBlocks(ctx, store, id, stored))
			}
			require.NoError(t, readBlocks(clientContext, store, id, stored))
			require.NoError(t, store.Punch(clientContext, id, stored))
			require.NoError(t, writeOtherBlocks(clientContext, store, id, stored))
			require.NoError(t, store.Close())
		}
	})
}

func TestBlockThatOnlyTheJournalHoldsIsNotOverwritten(t *testing.T) {
	fileSystem, ranges := memfs.New(), shard.NewRanges(0, 1)
	store := openStore(t, newJournalOptions(fileSystem))
	require.NoError(t, writeBlocks(clientContext, store, dataID, ranges))
	// The failed sync discards the cached copy of block 0.
	fileSystem.SetInjector(failOperation(memfs.OperationSync, syscall.EIO))
	requireKind(t, errkind.Unavailable, writeBlocks(clientContext, store, dataID, shard.NewRanges(1, 100)))
	fileSystem.SetInjector(nil)
	requireKind(t, shard.ErrReused, writeOtherBlocks(clientContext, store, dataID, ranges))
	require.NoError(t, readBlocks(clientContext, store, dataID, ranges))
}

func TestJournaledBlockIsNotOverwrittenAfterCrash(t *testing.T) {
	for seed := range uint64(16) {
		fileSystem, ranges := memfs.New(), shard.NewRanges(255, 2)
		crashed, err := shardstore.Open(newJournalOptions(fileSystem))
		require.NoError(t, err)
		require.NoError(t, writeBlocks(clientContext, crashed, dataID, ranges))
		fileSystem.CrashPartially(seed)
		_ = crashed.Close()
		store := openStore(t, newJournalOptions(fileSystem))
		requireKind(t, shard.ErrReused, writeOtherBlocks(clientContext, store, dataID, ranges))
		require.NoError(t, readBlocks(clientContext, store, dataID, ranges))
	}
}

func TestReplayDoesNotOverwriteStoredBlock(t *testing.T) {
	fileSystem, replaced := memfs.New(), shard.NewRanges(1, 1)
	require.NoError(
		t,
		writeBlocks(clientContext, openStore(t, newJournalOptions(fileSystem)), dataID, shard.NewRanges(0, 3)),
	)
	// A store without the journal changes the shard file, so the journal is then older than the file.
	fileSystem = fileSystem.Clone()
	store := openStore(t, newMemoryOptions(fileSystem))
	require.NoError(t, writeOtherBlocks(clientContext, store, dataID, replaced))
	require.NoError(t, store.Close())

	store = openStore(t, newJournalOptions(fileSystem))
	buffer := make(shard.Buffer, shard.GetBufferSize(1))
	require.NoError(t, store.Read(clientContext, dataID, replaced, buffer))
	require.True(t, bytes.Equal(generateOtherBuffer(dataID, replaced), buffer), "the replay has overwritten block 1")
	require.NoError(t, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 3).SubtractRanges(replaced)))
}

// The second write starts before the first has changed the file.
func TestOnlyOneOfConcurrentWritesOfBlockSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memfs.New()
		store := openStore(t, newMemoryOptions(fileSystem))
		require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
		canRead := make(chan struct{})
		fileSystem.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				<-canRead
			}
			return nil
		})
		var writes sync.WaitGroup
		var firstErr, secondErr error
		writes.Go(func() { firstErr = writeBlocks(clientContext, store, dataID, shard.NewRanges(1, 4)) })
		synctest.Wait()
		writes.Go(func() { secondErr = writeOtherBlocks(clientContext, store, dataID, shard.NewRanges(4, 2)) })
		synctest.Wait()
		close(canRead)
		writes.Wait()
		require.NoError(t, firstErr)
		requireKind(t, shard.ErrReused, secondErr)
		require.NoError(t, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 5)))
	})
}

func TestRetryCompletesTornWrite(t *testing.T) {
	ranges := shard.NewRanges(230, 50)
	for seed := range uint64(16) {
		fileSystem := memfs.New()
		crashed, err := shardstore.Open(newMemoryOptions(fileSystem))
		require.NoError(t, err)
		fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationSync && filepath.Base(path) == shardstore.GetFileName(dataID) {
				fileSystem.CrashPartially(seed)
			}
			return nil
		})
		require.Error(t, writeBlocks(repairContext, crashed, dataID, ranges))
		fileSystem.SetInjector(nil)
		_ = crashed.Close()
		store := openStore(t, newMemoryOptions(fileSystem))
		requireKind(t, errkind.Corrupt, readBlocks(clientContext, store, dataID, ranges))
		require.NoError(t, writeBlocks(repairContext, store, dataID, ranges))
		require.NoError(t, readBlocks(clientContext, store, dataID, ranges))
	}
}
