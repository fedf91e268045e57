package shardstore_test

import (
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

const (
	journalDirectory = "/journal"
	// journalFileBytes holds a header and 5 writes of one block.
	journalFileBytes = 11 * shard.BlockSize
)

func newJournalOptions(fileSystem *memfs.FileSystem) shardstore.Options {
	options := newMemoryOptions(fileSystem)
	options.JournalDirectory, options.ReservedBytes = journalDirectory, 8*journalFileBytes
	return options
}

// journalScript fills both journal files, removes journaled blocks, and ends with records that need a replay.
var journalScript = []scriptStep{
	{stepWrite, dataID, shard.NewRanges(0, 2)},
	{stepWrite, parityID, shard.NewRanges(254, 4)},
	{stepWrite, dataID, shard.NewRanges(2, 3)},
	{stepWrite, dataID, shard.NewRanges(5, 17)},
	{stepWrite, parityID, shard.NewRanges(258, 5)},
	{stepWrite, dataID, shard.NewRanges(22, 2)},
	{stepPunch, dataID, shard.NewRanges(20, 3)},
	{stepWrite, dataID, shard.NewRanges(30, 1)},
	{stepDelete, dataID, shard.NewRanges(0, blocksPerSegment)},
	{stepWrite, dataID, shard.NewRanges(50, 2)},
	{stepEraseJournal, dataID, nil},
	{stepWrite, parityID, shard.NewRanges(300, 1)},
	{stepPunch, parityID, shard.NewRanges(254, 2)},
}

func TestJournalSurvivesFaultAtEveryCallOfWritesAndReplay(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runWithFaultAtEveryCall(t, 10*len(journalScript), func(fileSystem *memfs.FileSystem) func(*testing.T) {
		outcomes := runCrashScript(newJournalOptions(fileSystem), journalScript)
		runCrashScript(newJournalOptions(fileSystem), nil)
		return func(t *testing.T) { verifyOutcomes(t, newJournalOptions(fileSystem), outcomes) }
	})
}

func TestWritesToDifferentShardsShareJournalSync(t *testing.T) {
	const shardCount = 4
	fileSystem := memfs.New()
	store := openStore(t, newJournalOptions(fileSystem))
	var shardSyncCount atomic.Int64
	fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationSync && filepath.Dir(path) == memoryDirectory {
			shardSyncCount.Add(1)
		}
		return nil
	})
	var writes errgroup.Group
	for number := range uint32(shardCount) {
		writes.Go(func() error {
			return writeBlocks(clientContext, store, shard.ID{Number: number}, shard.NewRanges(0, 1))
		})
	}
	require.NoError(t, writes.Wait())
	require.Zero(t, shardSyncCount.Load())
	fileSystem.Crash()
	store = openStore(t, newJournalOptions(fileSystem))
	for number := range uint32(shardCount) {
		require.NoError(t, readBlocks(scrubContext, store, shard.ID{Number: number}, shard.NewRanges(0, 1)))
	}
}

func TestJournalRestoresWritesThatFailedSyncDiscarded(t *testing.T) {
	for name, verify := range map[string]func(*shardstore.Store){
		"read": func(store *shardstore.Store) {
			require.NoError(t, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
		},
		"audit": func(store *shardstore.Store) { requireAllocatedRanges(t, store, dataID, shard.NewRanges(0, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memfs.New()
			store := openStore(t, newJournalOptions(fileSystem))
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
			fileSystem.SetInjector(failOperation(memfs.OperationSync, syscall.EIO))
			requireKind(t, errkind.Unavailable, writeBlocks(clientContext, store, dataID, shard.NewRanges(1, 100)))
			fileSystem.SetInjector(nil)
			verify(store)
		})
	}
}

func TestDamagedShardDoesNotMakeOtherJournaledShardsCorrupt(t *testing.T) {
	fileSystem, ranges := memfs.New(), shard.NewRanges(0, 1)
	store := openStore(t, newJournalOptions(fileSystem))
	require.NoError(
		t,
		errors.Join(writeBlocks(clientContext, store, dataID, ranges), writeBlocks(clientContext, store, parityID, ranges)),
	)
	fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationSync && filepath.Base(path) == shardstore.GetFileName(dataID) {
			return syscall.EIO
		}
		return nil
	})
	_, err := store.ListAllocatedRanges(dataID)
	requireKind(t, errkind.Corrupt, err)
	require.NoError(t, store.Punch(clientContext, parityID, ranges))
	require.NoError(t, store.Delete(dataID))
	require.NoError(t, store.Punch(clientContext, parityID, ranges))
}

func TestJournalIsBoundedAndEmptiedWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 101
		fileSystem := memfs.New()
		store := openStore(t, newJournalOptions(fileSystem))
		for blockIndex := range int64(blockCount) {
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(blockIndex, 1)))
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		for name, state := range fileSystem.ListFileStates() {
			require.Equal(t, state.AllocatedBytes, state.DurableBytes, name)
			require.True(t, !strings.HasPrefix(name, "journal") || state.AllocatedBytes <= journalFileBytes, name)
		}
	})
}

func TestOpenRefusesUnknownJournalFormat(t *testing.T) {
	fileSystem := memfs.New()
	directory, err := fileSystem.OpenDirectory(journalDirectory)
	require.NoError(t, err)
	_, err = directory.OpenFile("journal-0.v2", shardstore.OpenOrCreate)
	require.NoError(t, err)
	_, err = shardstore.Open(newJournalOptions(fileSystem))
	requireKind(t, errkind.Invalid, err)
	require.ErrorContains(t, err, "journal-0.v2")
}

func TestErasedJournalKeepsOnlyHeadersAndLosesNoWrite(t *testing.T) {
	const blockCount = 8
	fileSystem := memfs.New()
	store := openStore(t, newJournalOptions(fileSystem))
	require.NoError(t, store.EraseJournal())
	for blockIndex := range int64(blockCount) {
		require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(blockIndex, 1)))
	}
	require.NoError(t, store.EraseJournal())
	for _, name := range []string{"journal-0.v1", "journal-1.v1"} {
		require.Equal(
			t,
			memfs.FileState{AllocatedBytes: shard.BlockSize, DurableBytes: shard.BlockSize},
			fileSystem.ListFileStates()[name],
		)
	}
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(blockCount, 1)))
	fileSystem.Crash()
	store = openStore(t, newJournalOptions(fileSystem))
	require.NoError(t, readBlocks(scrubContext, store, dataID, shard.NewRanges(0, blockCount+1)))
}

// F821.
func TestJournalFileWithoutHeaderIsErasedOnAFullDisk(t *testing.T) {
	fileSystem := memfs.New()
	store := openStore(t, newJournalOptions(fileSystem))
	fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && strings.Contains(path, "journal-") {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
	require.NoError(t, store.EraseJournal())
	fileSystem.SetInjector(nil)
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(1, 1)))
	fileSystem.Crash()
	store = openStore(t, newJournalOptions(fileSystem))
	require.NoError(t, readBlocks(scrubContext, store, dataID, shard.NewRanges(0, 2)))
}

func TestClientWriteKeepsRecordsAfterFailedOpen(t *testing.T) {
	fileSystem := memfs.New()
	store := openStore(t, crashWithJournaledWrites(t, fileSystem))
	var hasFailed atomic.Bool
	fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationOpen && strings.HasPrefix(path, "/mountpoint/") &&
			hasFailed.CompareAndSwap(false, true) {
			return syscall.EMFILE
		}
		return nil
	})
	require.Error(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(2, 1)))
	fileSystem.SetInjector(nil)
	require.NoError(t, store.Close())
	require.NoError(
		t,
		readBlocks(scrubContext, openStore(t, newJournalOptions(fileSystem)), dataID, shard.NewRanges(0, 2)),
	)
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
	require.NoError(
		t,
		readBlocks(scrubContext, openStore(t, newJournalOptions(fileSystem)), parityID, shard.NewRanges(0, blockCount)),
	)
}

// writeBackRecorder sends the end offset of each WriteBack to a channel.
type writeBackRecorder struct {
	shardstore.FileSystem
	shardstore.Directory
	endOffsets chan int64
}

func (recorder writeBackRecorder) OpenDirectory(path string) (_ shardstore.Directory, err error) {
	recorder.Directory, err = recorder.FileSystem.OpenDirectory(path)
	return recorder, err
}

func (recorder writeBackRecorder) OpenFile(name string, mode shardstore.OpenMode) (shardstore.File, error) {
	file, err := recorder.Directory.OpenFile(name, mode)
	if err != nil {
		return nil, err
	}
	return recordedFile{file, recorder.endOffsets}, nil
}

type recordedFile struct {
	shardstore.File
	endOffsets chan int64
}

func (file recordedFile) WriteBack(offset, length int64) { file.endOffsets <- offset + length }

func TestCheckpointWritesALargeShardBackInSlices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkBlocks, chunkCount, sliceCount = 32, 32, 4
		fileSystem := memfs.New()
		recorder := writeBackRecorder{FileSystem: fileSystem, endOffsets: make(chan int64, chunkCount)}
		options := newJournalOptions(fileSystem)
		options.FileSystem, options.ReservedBytes = recorder, 64<<20
		store := openStore(t, options)
		for index := int64(chunkCount - 1); index >= 0; index-- {
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(index*chunkBlocks, chunkBlocks)))
		}
		time.Sleep(time.Minute)
		require.Len(t, recorder.endOffsets, sliceCount-1, "the sync takes the last slice")
		for slice := int64(1); slice < sliceCount; slice++ {
			require.Equal(t, shardstore.GetBlockOffset(slice*chunkCount*chunkBlocks/sliceCount), <-recorder.endOffsets)
		}
		for name, state := range fileSystem.ListFileStates() {
			require.Equal(t, state.AllocatedBytes, state.DurableBytes, name)
		}
	})
}
