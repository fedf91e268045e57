package shardstore_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

const regionBlocks = 16384

// deviceSet has the journal on a device of its own.
type deviceSet struct{ disk, flash *memfs.FileSystem }

func newDeviceSet() deviceSet { return deviceSet{memfs.New(), memfs.New()} }

func (devices deviceSet) OpenDirectory(path string) (shardstore.Directory, error) {
	if path == journalDirectory {
		return devices.flash.OpenDirectory(path)
	}
	return devices.disk.OpenDirectory(path)
}

// getOptions does not declare that device, as if it were mounted on the default directory of the journal.
func (devices deviceSet) getOptions() shardstore.Options {
	return shardstore.Options{Directory: memoryDirectory, JournalDirectory: journalDirectory, FileSystem: devices}
}

func (devices deviceSet) countIntents(t *testing.T) (intentCount int) {
	directory, err := devices.disk.OpenDirectory(memoryDirectory)
	require.NoError(t, err)
	names, err := directory.ListFiles()
	require.NoError(t, errors.Join(err, directory.Close()))
	for _, name := range names {
		if strings.HasPrefix(name, shardstore.IntentNamePrefix) {
			intentCount++
		}
	}
	return intentCount
}

// writeAndAbandon journals ranges, and leaves the store without a checkpoint, as a kill does.
func (devices deviceSet) writeAndAbandon(t *testing.T, ranges shard.Ranges) {
	store, err := shardstore.Open(devices.getOptions())
	require.NoError(t, err)
	for _, blocks := range ranges {
		require.NoError(t, writeBlocks(clientContext, store, dataID, shard.Ranges{blocks}))
	}
	for _, device := range []*memfs.FileSystem{devices.disk, devices.flash} {
		device.SetInjector(func(memfs.Operation, string) error { return memfs.ErrCrashed })
		defer device.SetInjector(nil)
	}
	_ = store.Close()
}

// listAuditedBlocks returns the blocks that an audit accepts.
func listAuditedBlocks(t *testing.T, store *shardstore.Store) shard.Ranges {
	allocated, withoutChecksums, err := store.InspectAllocation(dataID)
	require.NoError(t, err)
	return allocated.SubtractRanges(withoutChecksums)
}

func TestAuditAcceptsOnlyIntactBlocksWhateverJournalReturns(t *testing.T) {
	// The second write spans two regions.
	written := shard.Ranges{{Start: 0, Count: 20}, {Start: regionBlocks - 10, Count: 20}}
	for seed := range uint64(30) {
		devices := newDeviceSet()
		devices.writeAndAbandon(t, shard.NewRanges(40, 2))
		staleFlash := devices.flash.Clone()
		devices.writeAndAbandon(t, written)
		devices.disk.CrashPartially(seed)
		devices.flash.Crash()
		// The real journal returns last, as after the format of a bare mount point.
		for _, flash := range []*memfs.FileSystem{memfs.New(), staleFlash, devices.flash} {
			store := openStore(t, deviceSet{devices.disk, flash}.getOptions())
			audited := listAuditedBlocks(t, store)
			require.NoError(t, readBlocks(clientContext, store, dataID, audited), "seed %d", seed)
			if flash == devices.flash {
				require.Equal(t, written.AddRanges(shard.NewRanges(40, 2)), audited)
			}
			require.NoError(t, store.Close())
		}
		require.Zero(t, devices.countIntents(t))
	}
}

func TestAuditMakesCachedBlocksOfLostJournalDurable(t *testing.T) {
	devices, written := newDeviceSet(), shard.NewRanges(0, 4)
	devices.writeAndAbandon(t, written)
	devices.flash = memfs.New()
	require.Equal(t, written, listAuditedBlocks(t, openStore(t, devices.getOptions())))
	devices.disk = devices.disk.Clone()
	devices.flash = memfs.New()
	require.NoError(t, readBlocks(clientContext, openStore(t, devices.getOptions()), dataID, written))
}

func TestIntentLastsWhileItsRegionTakesWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newDeviceSet()
		store := openStore(t, devices.getOptions())
		for blockIndex := range int64(10) {
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(blockIndex, 1)))
			time.Sleep(15 * time.Second)
			require.Equal(t, 1, devices.countIntents(t))
		}
		time.Sleep(time.Minute)
		require.Zero(t, devices.countIntents(t))
	})
}

func TestFirstWriteSyncsDirectoryOnceAndDeletionRemovesIntent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newDeviceSet()
		store := openStore(t, devices.getOptions())
		var syncCount atomic.Int64
		devices.disk.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSyncDirectory {
				syncCount.Add(1)
			}
			return nil
		})
		for index, blockIndex := range []int64{0, regionBlocks} {
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(blockIndex, 1)))
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(blockIndex+1, 1)))
			require.EqualValues(t, index+1, syncCount.Load())
			require.Equal(t, index+1, deviceSet{disk: devices.disk.Clone()}.countIntents(t))
		}
		require.NoError(t, store.Delete(dataID))
		require.Zero(t, devices.countIntents(t))
	})
}

func TestWriteWithoutDurableIntentSyncsItsShardFile(t *testing.T) {
	devices, written := newDeviceSet(), shard.NewRanges(0, 4)
	store := openStore(t, devices.getOptions())
	require.NoError(t, store.CreateShardFile(dataID))
	devices.disk.SetInjector(failOperation(memfs.OperationSyncDirectory, syscall.EIO))
	require.NoError(t, writeBlocks(clientContext, store, dataID, written))
	restarted := deviceSet{devices.disk.Clone(), memfs.New()}
	require.NoError(t, readBlocks(clientContext, openStore(t, restarted.getOptions()), dataID, written))
}

func TestFailedFlashFailsDiskCheckAndKeepsItsRecords(t *testing.T) {
	devices, written := newDeviceSet(), shard.NewRanges(0, 4)
	devices.writeAndAbandon(t, written)
	devices.disk.Crash()
	devices.flash.SetInjector(failOperation(memfs.OperationRead, syscall.EIO))
	options := devices.getOptions()
	options.HasSeparateJournal = true
	_, err := shardstore.Open(options)
	require.ErrorIs(t, err, syscall.EIO)

	devices.flash.SetInjector(nil)
	store := openStore(t, options)
	require.NoError(t, readBlocks(clientContext, store, dataID, written))
	devices.flash.SetInjector(failOperation(memfs.OperationWrite, syscall.EIO))
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(4, 1)))
	require.ErrorIs(t, store.CheckDisk(t.Context()), syscall.EIO)
	devices.flash.SetInjector(nil)
	require.NoError(t, store.CheckDisk(t.Context()))
}

func TestOpenRefusesUnknownIntentFormat(t *testing.T) {
	devices := newDeviceSet()
	directory, err := devices.OpenDirectory(memoryDirectory)
	require.NoError(t, err)
	_, err = directory.OpenFile("intent-2-0-"+dataID.String(), shardstore.OpenOrCreate)
	require.NoError(t, err)
	_, err = shardstore.Open(devices.getOptions())
	requireKind(t, errkind.Invalid, err)
}
