package shardstore_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

type stepKind int

const (
	stepWrite stepKind = iota
	stepPunch
	stepDelete
	stepEraseJournal
)

type scriptStep struct {
	kind   stepKind
	id     shard.ID
	ranges shard.Ranges
}

// crashScript makes neighbours share checksum pages, and frees and reallocates one page.
var crashScript = []scriptStep{
	{stepWrite, dataID, shard.NewRanges(0, 2)},
	{stepWrite, dataID, shard.NewRanges(2, 40)},
	{stepWrite, parityID, shard.Ranges{{Start: 5, Count: 1}, {Start: 250, Count: 10}}},
	{stepWrite, dataID, shard.NewRanges(1, 3)},
	{stepPunch, dataID, shard.NewRanges(10, 25)},
	{stepPunch, parityID, shard.NewRanges(254, 600)},
	{stepWrite, parityID, shard.NewRanges(300, 2)},
	{stepDelete, dataID, shard.NewRanges(0, blocksPerSegment)},
	{stepWrite, dataID, shard.NewRanges(50, 2)},
}

// scriptOutcome holds the blocks that must be readable and the blocks that may be.
type scriptOutcome struct{ required, allowed blockSet }

// runCrashScript continues after errors, so it also shows that a failed store acknowledges nothing wrongly.
func runCrashScript(options shardstore.Options, script []scriptStep) map[shard.ID]*scriptOutcome {
	outcomes := map[shard.ID]*scriptOutcome{dataID: {}, parityID: {}}
	store, err := shardstore.Open(options)
	if err != nil {
		return outcomes
	}
	defer store.Close()
	// Close would empty the journal.
	defer options.FileSystem.(*memfs.FileSystem).Crash()
	for _, step := range script {
		outcome := outcomes[step.id]
		hasCrashed := errors.Is(err, memfs.ErrCrashed)
		switch step.kind {
		case stepWrite:
			err = writeBlocks(clientContext, store, step.id, step.ranges)
		case stepPunch:
			err = store.Punch(clientContext, step.id, step.ranges)
		case stepDelete:
			err = store.Delete(step.id)
		case stepEraseJournal:
			err = store.EraseJournal()
		}
		if hasCrashed && err != nil {
			continue
		}
		isWrite := step.kind == stepWrite
		if isWrite || err == nil {
			outcome.allowed.setBlocks(step.ranges, isWrite)
		}
		if !isWrite || err == nil {
			outcome.required.setBlocks(step.ranges, isWrite)
		}
	}
	return outcomes
}

func verifyOutcomes(t *testing.T, options shardstore.Options, outcomes map[shard.ID]*scriptOutcome) {
	store := openStore(t, options)
	defer store.Close()
	for id, outcome := range outcomes {
		require.NoError(t, readBlocks(clientContext, store, id, outcome.required.getRanges()))
		allocated, err := store.ListAllocatedRanges(id)
		require.NoError(t, err)
		require.Empty(t, outcome.required.getRanges().SubtractRanges(allocated))
		require.Empty(t, allocated.SubtractRanges(outcome.allowed.getRanges()))
		for _, blockIndex := range outcome.allowed.getRanges().SubtractRanges(outcome.required.getRanges()).IterateBlocks {
			if err := readBlocks(clientContext, store, id, shard.NewRanges(blockIndex, 1)); err != nil {
				requireKind(t, errkind.Corrupt, err)
			}
		}
	}
}

func TestFaultAtEveryCallLosesNoAcknowledgedWrite(t *testing.T) {
	runWithFaultAtEveryCall(t, 5*len(crashScript), func(fileSystem *memfs.FileSystem) func(*testing.T) {
		outcomes := runCrashScript(newMemoryOptions(fileSystem), crashScript)
		return func(t *testing.T) { verifyOutcomes(t, newMemoryOptions(fileSystem), outcomes) }
	})
}

// runWithFaultAtEveryCall calls scenario once per kind of fault and file system call, and verify after a final crash.
func runWithFaultAtEveryCall(
	t *testing.T,
	minCallCount int,
	scenario func(*memfs.FileSystem) (verify func(*testing.T)),
) {
	faults := map[string]func(*memfs.FileSystem) error{
		"crash":  func(fileSystem *memfs.FileSystem) error { fileSystem.Crash(); return nil },
		"EIO":    func(*memfs.FileSystem) error { return syscall.EIO },
		"EMFILE": func(*memfs.FileSystem) error { return syscall.EMFILE },
	}
	for seed := range uint64(8) {
		faults[fmt.Sprint("partial crash ", seed)] = func(fileSystem *memfs.FileSystem) error { fileSystem.CrashPartially(seed); return nil }
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			var callCount atomic.Int64
			for faultIndex := int64(0); faultIndex <= callCount.Load(); faultIndex++ {
				fileSystem := memfs.New()
				callCount.Store(0)
				fileSystem.SetInjector(func(memfs.Operation, string) error {
					if callCount.Add(1)-1 == faultIndex {
						return injectFault(fileSystem)
					}
					return nil
				})
				verify := scenario(fileSystem)
				fileSystem.SetInjector(nil)
				fileSystem.Crash()
				verify(t)
			}
			require.Greater(t, callCount.Load(), int64(minCallCount))
		})
	}
}

func TestWriteSyncsDirectoryEntryOfKilledProcess(t *testing.T) {
	fileSystem := memfs.New()
	directory, err := fileSystem.OpenDirectory(memoryDirectory)
	require.NoError(t, err)
	_, err = directory.OpenFile(shardstore.GetFileName(dataID), shardstore.OpenOrCreate)
	require.NoError(t, err)

	store := openStore(t, newMemoryOptions(fileSystem))
	requireKind(t, errkind.Corrupt, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
	fileSystem.Crash()
	require.NoError(
		t,
		readBlocks(clientContext, openStore(t, newMemoryOptions(fileSystem)), dataID, shard.NewRanges(0, 1)),
	)
}

// runWritesDuringSync blocks the sync of a write of block 0, runs one write for each of the blocks [1,writeCount),
// and then ends that sync with syncErr. It returns the error of each write and the number of syncs.
func runWritesDuringSync(
	t *testing.T,
	fileSystem *memfs.FileSystem,
	writeCount int,
	syncErr error,
) (errs []error, syncCount int64) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, newMemoryOptions(fileSystem))
		var startedCount atomic.Int64
		syncResult := make(chan error)
		fileSystem.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync && startedCount.Add(1) == 1 {
				return <-syncResult
			}
			return nil
		})
		errs = make([]error, writeCount)
		for index := range errs {
			go func() { errs[index] = writeBlocks(clientContext, store, dataID, shard.NewRanges(int64(index), 1)) }()
			synctest.Wait()
		}
		syncResult <- syncErr
		synctest.Wait()
		syncCount = startedCount.Load()
		require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(100, 1)))
	})
	return errs, syncCount
}

func TestWritesDuringSyncShareNextSync(t *testing.T) {
	errs, syncCount := runWritesDuringSync(t, memfs.New(), 10, nil)
	require.NoError(t, errors.Join(errs...))
	require.EqualValues(t, 2, syncCount)
}

func TestFailedSyncFailsEveryOverlappingWrite(t *testing.T) {
	fileSystem := memfs.New()
	errs, _ := runWritesDuringSync(t, fileSystem, 10, syscall.EIO)
	for _, err := range errs {
		requireKind(t, errkind.Unavailable, err)
	}
	fileSystem.Crash()
	require.NoError(
		t,
		readBlocks(clientContext, openStore(t, newMemoryOptions(fileSystem)), dataID, shard.NewRanges(100, 1)),
	)
}

func TestFailedOpenChangesNothing(t *testing.T) {
	fileSystem := memfs.New()
	options, ranges := newMemoryOptions(fileSystem), shard.NewRanges(0, 3)
	require.NoError(t, writeBlocks(clientContext, openStore(t, options), dataID, ranges))
	for _, operation := range []memfs.Operation{memfs.OperationOpenDirectory, memfs.OperationListFiles, memfs.OperationOpen, memfs.OperationGetInfo} {
		for _, errno := range []syscall.Errno{syscall.EIO, syscall.EMFILE} {
			fileSystem.SetInjector(failOperation(operation, errno))
			store, err := shardstore.Open(options)
			if affectsOneFile := operation == memfs.OperationOpen ||
				operation == memfs.OperationGetInfo; affectsOneFile &&
				errno == syscall.EIO {
				require.NoError(t, err)
				require.NoError(t, store.Close())
			} else {
				requireKind(t, errkind.Unavailable, err)
			}
			fileSystem.SetInjector(nil)
			require.NoError(t, readBlocks(clientContext, openStore(t, options), dataID, ranges))
		}
	}
}
