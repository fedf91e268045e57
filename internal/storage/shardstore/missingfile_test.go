package shardstore_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// crashWithJournaledWrites leaves blocks 0 and 1 of dataID durable only in the journal. It returns options with that journal and an empty shard directory.
func crashWithJournaledWrites(t *testing.T, fileSystem *memfs.FileSystem) shardstore.Options {
	options := newJournalOptions(fileSystem)
	store := openStore(t, options)
	for blockIndex := range int64(2) {
		require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(blockIndex, 1)))
	}
	fileSystem.Crash()
	options.Directory = "/mountpoint"
	return options
}

func TestJournalSurvivesStartsOnAnEmptyMountPoint(t *testing.T) {
	fileSystem, journaled := memfs.New(), shard.NewRanges(0, 2)
	options := crashWithJournaledWrites(t, fileSystem)
	for blockIndex := range int64(3) {
		store := openStore(t, options)
		requireAllocatedRanges(t, store, dataID, nil)
		requireKind(t, errkind.Corrupt, readBlocks(clientContext, store, dataID, journaled))
		require.NoError(t, store.Punch(clientContext, dataID, shard.NewRanges(0, 1)))
		require.NoError(t, writeBlocks(clientContext, store, parityID, shard.NewRanges(blockIndex, 1)))
		requireAllocatedRanges(t, store, parityID, shard.NewRanges(0, blockIndex+1))
		requireKind(t, errkind.Unavailable, writeBlocks(clientContext, store, dataID, shard.NewRanges(2, 1)))
		require.ErrorContains(t, store.EraseJournal(), dataID.String())
		require.NoError(t, store.Close())
	}
	store := openStore(t, newJournalOptions(fileSystem))
	require.NoError(t, readBlocks(scrubContext, store, dataID, shard.NewRanges(1, 1)))
	require.NoError(t, store.EraseJournal())
}

func TestRecordsOfAMissingFileLeaveTheJournal(t *testing.T) {
	for name, changeShard := range map[string]func(*shardstore.Store) error{
		"deletion": func(store *shardstore.Store) error { return store.Delete(dataID) },
		"creation": func(store *shardstore.Store) error { return store.CreateShardFile(dataID) },
		"repair": func(store *shardstore.Store) error {
			return writeBlocks(repairContext, store, dataID, shard.NewRanges(2, 1))
		},
		"punch": func(store *shardstore.Store) error {
			return errors.Join(store.Punch(clientContext, dataID, shard.NewRanges(1, 5)), store.Punch(clientContext, dataID, shard.NewRanges(0, 1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memfs.New()
			store := openStore(t, crashWithJournaledWrites(t, fileSystem))
			// A sweep deletes only what is listed.
			ids, err := store.ListSweepCandidates()
			require.NoError(t, err)
			require.Equal(t, []shard.ID{dataID}, ids)
			for _, tabletID := range []uint32{shardstore.AllTablets, dataID.Volume.GetTablet()} {
				ids, err = store.ListShards(tabletID)
				require.NoError(t, err)
				require.Empty(t, ids)
			}

			require.NoError(t, changeShard(store))
			require.NoError(t, store.EraseJournal())
			require.EqualValues(t, shard.BlockSize, fileSystem.ListFileStates()[firstJournalName].AllocatedBytes)
			requireKind(t, errkind.Corrupt, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(3, 1)))
		})
	}
}
