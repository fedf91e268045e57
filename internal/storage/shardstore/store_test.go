package shardstore_test

import (
	"encoding/hex"
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// A change of these values makes existing files unreadable, and needs a new format number.
func TestFormatOneIsStable(t *testing.T) {
	options := newDiskOptions(t)
	ranges := shard.NewRanges(257, 1)
	buffer := make(shard.Buffer, shard.GetBufferSize(1))
	copy(buffer, "restripe")
	buffer.SetDataTags(dataID.Volume, dataID.Role, ranges)
	require.NoError(t, openStore(t, options).Write(clientContext, dataID, ranges, buffer))
	contents, err := os.ReadFile(filepath.Join(options.Directory, "7-1-1-d03.v1"))
	require.NoError(t, err)
	require.Equal(t, buffer.GetPayload(), contents[259*4096:])
	require.Equal(t, "745e6de000dffe636dfdd9dfd90d9e01", hex.EncodeToString(contents[257*4096+16:][:16]))
}

func TestOpenIgnoresForeignFilesAndRefusesUnknownFormat(t *testing.T) {
	options := newDiskOptions(t)
	foreignNames := []string{"notes.txt", "7-1-1-d03", "07-1-1-d03.v1", "7-1-1-d03.v1.bak"}
	for _, name := range foreignNames {
		require.NoError(t, os.WriteFile(filepath.Join(options.Directory, name), []byte(name), 0o600))
	}
	store := openStore(t, options)
	ids, err := store.ListShards(7)
	require.NoError(t, err)
	require.Empty(t, ids)
	require.NoError(t, store.Delete(dataID))
	for _, name := range foreignNames {
		require.FileExists(t, filepath.Join(options.Directory, name))
	}

	require.NoError(t, store.Close())
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, "7-1-1-d03.v2"), nil, 0o600))
	_, err = shardstore.Open(options)
	requireKind(t, errkind.Invalid, err)
	require.ErrorContains(t, err, "7-1-1-d03.v2 has shard format 2")
}

func TestListShardsSelectsTablet(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, options shardstore.Options) {
		options.Directory = filepath.Join(options.Directory, "missing", "parents")
		store := openStore(t, options)
		laterID, otherTabletID := shard.ID{Volume: shard.NewVolumeID(7, 10)}, shard.ID{Volume: shard.NewVolumeID(70, 1)}
		for _, id := range []shard.ID{laterID, otherTabletID, parityID, dataID} {
			require.NoError(t, writeBlocks(clientContext, store, id, shard.NewRanges(0, 1)))
		}
		ids, err := store.ListShards(7)
		require.NoError(t, err)
		require.Equal(t, []shard.ID{dataID, parityID, laterID}, ids)
	})
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	store := openStore(t, newMemoryOptions(memfs.New()))
	buffer := generateBuffer(parityID, shard.NewRanges(0, 2))
	for _, ranges := range []shard.Ranges{
		{{Start: -1, Count: 2}},
		{{Start: 0, Count: 1}},
		{{Start: 0, Count: 3}, {Start: 5, Count: -1}},
		{{Start: 4, Count: 1}, {Start: 4, Count: 1}},
		{{Start: math.MaxInt64 - 1, Count: 2}},
	} {
		requireKind(t, errkind.Invalid, store.Write(clientContext, parityID, ranges, buffer))
		requireKind(t, errkind.Invalid, store.Read(clientContext, parityID, ranges, buffer))
	}
	invalidID := shard.ID{Role: erasure.NewParityRole(0, 6, 3)}
	requireKind(t, errkind.Invalid, store.Write(clientContext, invalidID, shard.NewRanges(0, 2), buffer))
	requireKind(t, errkind.Invalid, store.Punch(clientContext, parityID, shard.NewRanges(-1, 2)))
	_, err := shardstore.Open(shardstore.Options{})
	requireKind(t, errkind.Invalid, err)
}

func TestClosedStoreIsUnavailable(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, options shardstore.Options) {
		store, ranges := openStore(t, options), shard.NewRanges(0, 1)
		require.NoError(t, writeBlocks(clientContext, store, dataID, ranges))
		require.NoError(t, store.Close())
		requireKind(t, errkind.Unavailable, writeBlocks(clientContext, store, dataID, ranges))
		requireKind(t, errkind.Unavailable, readBlocks(clientContext, store, dataID, ranges))
		requireKind(t, errkind.Unavailable, readBlocks(scrubContext, store, dataID, ranges))
		requireKind(t, errkind.Unavailable, store.Punch(clientContext, dataID, ranges))
		requireKind(t, errkind.Unavailable, store.Delete(dataID))
	})
}

func TestReserveIsSplitBetweenRepairAndMetadata(t *testing.T) {
	const pageSize = shard.BlockSize
	limitedFileSystem := memfs.New()
	limitedFileSystem.SetCapacity(100 * pageSize)
	for name, options := range map[string]shardstore.Options{
		"file system size": {Directory: memoryDirectory, FileSystem: limitedFileSystem, ReservedBytes: 20 * pageSize},
		"capacity option":  {Directory: memoryDirectory, FileSystem: memfs.New(), ReservedBytes: 20 * pageSize, CapacityBytes: 100 * pageSize},
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, options)
			requireKind(t, errkind.NoSpace, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 80)))
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 79)))
			store = openStore(t, options)
			require.Equal(
				t,
				shardstore.Space{CapacityBytes: 100 * pageSize, RepairFreeBytes: 10 * pageSize, ReservedBytes: 20 * pageSize},
				getSpace(t, store),
			)
			requireKind(t, errkind.NoSpace, writeBlocks(conversionContext, store, parityID, shard.NewRanges(0, 1)))
			requireKind(t, errkind.NoSpace, writeBlocks(repairContext, store, parityID, shard.NewRanges(0, 10)))
			require.NoError(t, writeBlocks(repairContext, store, parityID, shard.NewRanges(0, 9)))
			require.NoError(t, store.Delete(dataID))
			require.EqualValues(t, 70*pageSize, getSpace(t, store).FreeBytes)
		})
	}
}

func TestDefaultReserveIsTwoPercent(t *testing.T) {
	options := newMemoryOptions(memfs.New())
	options.CapacityBytes = 1000
	require.Equal(
		t,
		shardstore.Space{CapacityBytes: 1000, FreeBytes: 951, RepairFreeBytes: 990, ReservedBytes: 20},
		getSpace(t, openStore(t, options)),
	)
}

func TestDiskFillsDuringWrite(t *testing.T) {
	fileSystem := memfs.New()
	store := openStore(t, newMemoryOptions(fileSystem))
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 10)))
	fileSystem.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			fileSystem.SetCapacity(0)
		}
		return nil
	})
	requireKind(t, errkind.NoSpace, writeBlocks(clientContext, store, dataID, shard.NewRanges(10, 10)))
	require.NoError(t, store.Punch(clientContext, dataID, shard.NewRanges(5, 1000)))
	requireAllocatedRanges(t, store, dataID, shard.NewRanges(0, 5))
	require.NoError(t, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 5)))
}

func TestOpenFilesAreBounded(t *testing.T) {
	const shardCount = 600
	fileSystem := memfs.New()
	store := openStore(t, newMemoryOptions(fileSystem))
	for number := range uint32(shardCount) {
		require.NoError(t, writeBlocks(clientContext, store, shard.ID{Number: number}, shard.NewRanges(0, 1)))
	}
	for number := range uint32(shardCount) {
		require.NoError(t, readBlocks(clientContext, store, shard.ID{Number: number}, shard.NewRanges(0, 1)))
	}
	require.Equal(t, 256, fileSystem.CountOpenFiles())
	require.NoError(t, store.Close())
	require.Zero(t, fileSystem.CountOpenFiles())
}

func TestLargeRangesUseFewCallsAndAreCountedByClass(t *testing.T) {
	fileSystem := memfs.New()
	store := openStore(t, newMemoryOptions(fileSystem))
	callCounts := map[memfs.Operation]*atomic.Int64{
		memfs.OperationWrite: {}, memfs.OperationSync: {}, memfs.OperationRead: {},
	}
	fileSystem.SetInjector(func(operation memfs.Operation, _ string) error {
		if count := callCounts[operation]; count != nil {
			count.Add(1)
		}
		return nil
	})
	ranges := shard.NewRanges(100, 1024)
	require.NoError(t, writeBlocks(conversionContext, store, dataID, ranges))
	require.NoError(t, readBlocks(scrubContext, store, dataID, ranges))
	require.EqualValues(t, 3, callCounts[memfs.OperationWrite].Load())
	require.EqualValues(t, 1, callCounts[memfs.OperationSync].Load())
	require.EqualValues(t, 2, callCounts[memfs.OperationRead].Load())

	expectedCounts := map[qos.Class][2]int64{
		qos.ClassConversion: {0, 1024 * (4096 + 16)},
		qos.ClassScrub:      {(1024 + 5) * 4096, 0},
	}
	for class := range qos.ClassCount {
		read, written := store.GetByteCounts(class)
		require.Equal(t, expectedCounts[class], [2]int64{read, written}, class)
	}
}

func TestDirectReadAcceptsUnalignedBuffer(t *testing.T) {
	store, ranges := openStore(t, newDiskOptions(t)), shard.NewRanges(254, 4)
	require.NoError(t, writeBlocks(clientContext, store, dataID, ranges))
	buffer := make(shard.Buffer, 1+shard.GetBufferSize(4))[1:]
	require.NoError(t, store.Read(scrubContext, dataID, ranges, buffer))
	require.Equal(t, generateBuffer(dataID, ranges), buffer)
}

func TestSecondStoreCannotOpenADirectoryUnderAnotherPath(t *testing.T) {
	directory, alias := t.TempDir(), filepath.Join(t.TempDir(), "alias")
	require.NoError(t, os.Symlink(directory, alias))
	openStore := func(path string) (*shardstore.Store, error) {
		return shardstore.Open(
			shardstore.Options{Directory: path, FileSystem: shardstore.OSFileSystem{}, JournalDirectory: t.TempDir()},
		)
	}
	first, err := openStore(directory)
	require.NoError(t, err)
	_, err = openStore(alias)
	require.ErrorContains(t, err, "only one node may use")

	require.NoError(t, first.Close())
	second, err := openStore(alias)
	require.NoError(t, err)
	require.NoError(t, second.Close())
}

const sliceBlocks = 128

var slicedRanges = shard.NewRanges(100, 300).AppendRange(shard.Range{Start: 700, Count: 212})

// writeInSlices calls interrupt before the last slice.
func writeInSlices(store *shardstore.Store, interrupt func()) error {
	write := store.NewSlicedWrite(parityID, slicedRanges, generateBuffer(parityID, slicedRanges))
	err := errors.Join(
		write.WriteSlice(repairContext, 0, sliceBlocks),
		write.WriteSlice(repairContext, sliceBlocks, 2*sliceBlocks),
	)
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
