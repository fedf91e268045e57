package shardstore_test

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

const firstJournalName = "journal-0.v1"

// fileDamage fails some operations on one file with EIO, until that file is removed.
type fileDamage struct {
	name      string
	operation memfs.Operation
	// offset is the byte whose reads or writes fail.
	offset   int64
	isActive atomic.Bool
}

func (damage *fileDamage) getError(operation memfs.Operation, vectors [][]byte, offset int64) error {
	endOffset := offset
	for _, vector := range vectors {
		endOffset += int64(len(vector))
	}
	if damage.isActive.Load() && operation == damage.operation &&
		(vectors == nil || offset <= damage.offset && damage.offset < endOffset) {
		return syscall.EIO
	}
	return nil
}

func (damage *fileDamage) newOptions(fileSystem *memfs.FileSystem) shardstore.Options {
	options := newJournalOptions(fileSystem)
	options.FileSystem = damagedDirectory{FileSystem: fileSystem, damage: damage}
	return options
}

type damagedDirectory struct {
	shardstore.FileSystem
	shardstore.Directory
	damage *fileDamage
}

func (directory damagedDirectory) OpenDirectory(path string) (_ shardstore.Directory, err error) {
	directory.Directory, err = directory.FileSystem.OpenDirectory(path)
	return directory, err
}

func (directory damagedDirectory) OpenFile(name string, mode shardstore.OpenMode) (shardstore.File, error) {
	if name != directory.damage.name {
		return directory.Directory.OpenFile(name, mode)
	}
	if err := directory.damage.getError(memfs.OperationOpen, nil, 0); err != nil {
		return nil, err
	}
	file, err := directory.Directory.OpenFile(name, mode)
	return damagedFile{file, directory.damage}, err
}

func (directory damagedDirectory) RemoveFile(name string) error {
	err := directory.Directory.RemoveFile(name)
	if err == nil && name == directory.damage.name {
		directory.damage.isActive.Store(false)
	}
	return err
}

type damagedFile struct {
	shardstore.File
	damage *fileDamage
}

func (file damagedFile) ReadVectors(vectors [][]byte, offset int64) (int, error) {
	if err := file.damage.getError(memfs.OperationRead, vectors, offset); err != nil {
		return 0, err
	}
	return file.File.ReadVectors(vectors, offset)
}

func (file damagedFile) WriteVectors(vectors [][]byte, offset int64) (int, error) {
	if err := file.damage.getError(memfs.OperationWrite, vectors, offset); err != nil {
		return 0, err
	}
	return file.File.WriteVectors(vectors, offset)
}

func (file damagedFile) Sync() error {
	if err := file.damage.getError(memfs.OperationSync, nil, 0); err != nil {
		return err
	}
	return file.File.Sync()
}

func TestDamagedShardKeepsItsRecordsAndBlocksNoOtherShard(t *testing.T) {
	fileSystem, firstBlock := memfs.New(), shard.NewRanges(0, 1)
	damage := &fileDamage{name: shardstore.GetFileName(dataID), operation: memfs.OperationSync}
	store := openStore(t, damage.newOptions(fileSystem))
	require.NoError(t, writeBlocks(clientContext, store, dataID, firstBlock))
	damage.isActive.Store(true)
	for blockIndex := range int64(20) {
		require.NoError(t, writeBlocks(clientContext, store, parityID, shard.NewRanges(blockIndex, 1)))
		if blockIndex%3 == 2 {
			fileSystem.Crash()
			store = openStore(t, damage.newOptions(fileSystem))
		}
		requireAllocatedRanges(t, store, parityID, shard.NewRanges(blockIndex, 1))
		require.NoError(t, store.Punch(clientContext, parityID, shard.NewRanges(blockIndex, 1)))
		requireKind(t, errkind.Unavailable, writeBlocks(clientContext, store, dataID, shard.NewRanges(1+blockIndex, 1)))
	}
	requireKind(t, errkind.Corrupt, store.Punch(clientContext, dataID, firstBlock))
	require.ErrorContains(t, store.EraseJournal(), dataID.String())

	fileSystem.Crash()
	store = openStore(t, newJournalOptions(fileSystem))
	require.NoError(t, readBlocks(scrubContext, store, dataID, firstBlock))
	requireAllocatedRanges(t, store, parityID, nil)
}

func TestMoveOfRecordsSurvivesFaultAtEveryCall(t *testing.T) {
	firstBlock := shard.NewRanges(0, 1)
	runWithFaultAtEveryCall(t, 40, func(fileSystem *memfs.FileSystem) func(*testing.T) {
		damage := &fileDamage{name: shardstore.GetFileName(dataID), operation: memfs.OperationSync}
		damage.isActive.Store(true)
		var isWritten, isPunched bool
		if store, err := shardstore.Open(damage.newOptions(fileSystem)); err == nil {
			isWritten = writeBlocks(clientContext, store, dataID, firstBlock) == nil
			isPunched = errors.Join(
				writeBlocks(clientContext, store, parityID, firstBlock),
				store.Punch(clientContext, parityID, firstBlock),
			) == nil
			_ = store.Close()
		}
		return func(t *testing.T) {
			fileSystem.Crash()
			store := openStore(t, newJournalOptions(fileSystem))
			if isWritten {
				require.NoError(t, readBlocks(scrubContext, store, dataID, firstBlock))
			}
			if isPunched {
				requireAllocatedRanges(t, store, parityID, nil)
			}
		}
	})
}

// crashWithJournaledBlocks returns a disk that has three blocks of dataID only in its first journal file, in batches of
// two pages.
func crashWithJournaledBlocks(t *testing.T) *memfs.FileSystem {
	fileSystem := memfs.New()
	store := openStore(t, newJournalOptions(fileSystem))
	for blockIndex := range int64(3) {
		require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(blockIndex, 1)))
	}
	fileSystem.Crash()
	return fileSystem
}

func TestDamagedJournalFileCostsOnlyItsUnreadableRecords(t *testing.T) {
	for name, test := range map[string]struct {
		operation memfs.Operation
		pageIndex int64
		expected  shard.Ranges
	}{
		"unreadable batch header": {memfs.OperationRead, 1, shard.NewRanges(1, 2)},
		"unreadable payload":      {memfs.OperationRead, 4, shard.Ranges{{Start: 0, Count: 1}, {Start: 2, Count: 1}}},
		"unreadable padding":      {memfs.OperationRead, 7, shard.NewRanges(0, 3)},
		"unreadable salt":         {memfs.OperationRead, 0, nil},
		"unwritable salt":         {memfs.OperationWrite, 0, shard.NewRanges(0, 3)},
		"failing sync":            {memfs.OperationSync, 0, shard.NewRanges(0, 3)},
		"failing open":            {memfs.OperationOpen, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, laterBlock := crashWithJournaledBlocks(t), shard.NewRanges(9, 1)
			damage := &fileDamage{name: firstJournalName, operation: test.operation, offset: test.pageIndex * shard.BlockSize}
			damage.isActive.Store(true)
			store := openStore(t, damage.newOptions(fileSystem))
			requireAllocatedRanges(t, store, dataID, test.expected)
			require.NoError(t, readBlocks(scrubContext, store, dataID, test.expected))

			require.NoError(t, store.Punch(clientContext, dataID, shard.NewRanges(0, 3)))
			require.NoError(t, writeBlocks(clientContext, store, dataID, laterBlock))
			fileSystem.Crash()
			requireAllocatedRanges(t, openStore(t, newJournalOptions(fileSystem)), dataID, laterBlock)
		})
	}
}

func TestUnwritableJournalFileBlocksNoPunch(t *testing.T) {
	damage, firstBlock := &fileDamage{name: firstJournalName, operation: memfs.OperationWrite}, shard.NewRanges(0, 1)
	store := openStore(t, damage.newOptions(memfs.New()))
	require.NoError(t, writeBlocks(clientContext, store, dataID, firstBlock))
	damage.isActive.Store(true)
	require.NoError(t, store.Punch(clientContext, dataID, firstBlock))
}

func TestFailureOfTheWholeDiskDiscardsNoRecord(t *testing.T) {
	fileSystem := crashWithJournaledBlocks(t)
	fileSystem.SetInjector(failOperation(memfs.OperationRead, syscall.EIO))
	_, err := shardstore.Open(newJournalOptions(fileSystem))
	require.ErrorIs(t, err, syscall.EIO)
	fileSystem.SetInjector(nil)
	require.NoError(
		t,
		readBlocks(scrubContext, openStore(t, newJournalOptions(fileSystem)), dataID, shard.NewRanges(0, 3)),
	)
}
