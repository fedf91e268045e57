package shardstore_test

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

const sliceBlocks = 128

var slicedRanges = shard.NewRanges(100, 300).AppendRange(shard.Range{Start: 700, Count: 212})

// writeInSlices calls interrupt before the last slice.
func writeInSlices(store *shardstore.Store, interrupt func()) error {
	write := store.NewSlicedWrite(parityID, slicedRanges, generateBuffer(parityID, slicedRanges))
	err := errors.Join(write.WriteSlice(repairContext, 0, sliceBlocks), write.WriteSlice(repairContext, sliceBlocks, 2*sliceBlocks))
	interrupt()
	return errors.Join(err, write.WriteSlice(repairContext, 3*sliceBlocks, sliceBlocks))
}

func TestSlicedWriteIsDurableAfterOneSync(t *testing.T) {
	fileSystem := memfs.New()
	store := openStore(t, newMemoryOptions(fileSystem))
	var syncCount atomic.Int64
	fileSystem.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			syncCount.Add(1)
		}
		return nil
	})
	require.NoError(t, writeInSlices(store, func() {}))
	require.EqualValues(t, 1, syncCount.Load())
	fileSystem.Crash()
	require.NoError(t, readBlocks(clientContext, openStore(t, newMemoryOptions(fileSystem)), parityID, slicedRanges))
}

func TestSlicedWriteFailsAfterAnotherWritesFailedSync(t *testing.T) {
	fileSystem := memfs.New()
	store := openStore(t, newMemoryOptions(fileSystem))
	requireKind(t, errkind.Unavailable, writeInSlices(store, func() {
		fileSystem.SetInjector(failOperation(memfs.OperationSync, syscall.EIO))
		require.Error(t, writeBlocks(repairContext, store, parityID, shard.NewRanges(0, 1)))
		fileSystem.SetInjector(nil)
	}))
}

func TestSlicedWriteRepeatsItsBlocksInAReplacedFile(t *testing.T) {
	options := newDiskOptions(t)
	store := openStore(t, options)
	require.NoError(t, writeInSlices(store, func() {
		require.NoError(t, os.Remove(getPath(options, parityID)))
		require.NoError(t, writeBlocks(repairContext, store, parityID, shard.NewRanges(0, 1)))
	}))
	require.NoError(t, readBlocks(scrubContext, store, parityID, slicedRanges))
}
