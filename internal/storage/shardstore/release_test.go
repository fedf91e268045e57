package shardstore_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore/memfs"
)

func TestPreallocationIsReleasedWhenSpaceIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memfs.New()
		fileSystem.SetCapacity(1000 * shard.BlockSize)
		fileSystem.SetPreallocation(700 * shard.BlockSize)
		options := newMemoryOptions(fileSystem)
		options.CapacityBytes, options.ReservedBytes = 0, 10*shard.BlockSize
		store := openStore(t, options)
		require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 200)))
		getSpace(t, store)
		synctest.Wait()
		require.NoError(t, writeBlocks(clientContext, store, parityID, shard.NewRanges(0, 700)))
	})
}

func TestMergesLeaveClientsTheirSpaceOnNearlyFullNode(t *testing.T) {
	options := newMemoryOptions(memfs.New())
	options.CapacityBytes, options.ReservedBytes = 120*shard.BlockSize, 100*shard.BlockSize
	store := openStore(t, options)
	reserveParity := func(volume shard.VolumeID) error {
		return store.ReserveSpace(
			shard.ID{Volume: volume, Number: 20, Role: parityID.Role},
			shard.ReplacementUse,
			10*shard.BlockSize,
		)
	}
	require.NoError(t, reserveParity(1))
	require.NoError(t, reserveParity(2))
	require.EqualValues(t, 20*shard.BlockSize, getSpace(t, store).FreeBytes)
	require.ErrorContains(t, reserveParity(3), "other volumes have yet to free")
	require.NoError(t, store.Delete(shard.ID{Volume: 1, Number: 20, Role: parityID.Role}))
	require.NoError(t, reserveParity(3))
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 19)))
}

func TestMergesLeaveClientsTheirSpaceWhileRetirementsAreHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newMemoryOptions(memfs.New())
		options.CapacityBytes, options.ReservedBytes = 120*shard.BlockSize, 100*shard.BlockSize
		store := openStore(t, options)
		for volume := range shard.VolumeID(4) {
			id := shard.ID{Volume: volume + 1, Number: 20, Role: parityID.Role}
			if store.ReserveSpace(id, shard.ReplacementUse, 10*shard.BlockSize) == nil {
				require.NoError(t, writeBlocks(clientContext, store, id, shard.NewRanges(0, 8)))
			}
			time.Sleep(11 * time.Minute)
		}
		require.GreaterOrEqual(t, getSpace(t, store).FreeBytes, int64(20*shard.BlockSize))
	})
}

func TestHeldMergeLeavesClientsTheirSpaceAfterARestart(t *testing.T) {
	options := newMemoryOptions(memfs.New())
	options.CapacityBytes, options.ReservedBytes = 180*shard.BlockSize, 100*shard.BlockSize
	store := openStore(t, options)
	for number, span := range []erasure.Role{{Start: 0, End: 6}, {Start: 6, End: 12}, {Start: 0, End: 12}} {
		id := shard.ID{Volume: 1, Number: uint32(number), Role: parityID.Role}
		id.Role.Start, id.Role.End = span.Start, span.End
		if number == 2 {
			require.NoError(t, store.ReserveSpace(id, shard.ReplacementUse, 20*shard.BlockSize))
		}
		require.NoError(t, writeBlocks(clientContext, store, id, shard.NewRanges(0, 20)))
	}
	expected := getSpace(t, store)
	require.NoError(t, store.Close())
	store = openStore(t, options)
	require.Equal(t, expected, getSpace(t, store))
	require.ErrorIs(
		t,
		store.ReserveSpace(shard.ID{Volume: 2, Role: parityID.Role}, shard.ReplacementUse, 20*shard.BlockSize),
		shard.ErrAwaitsRetirement,
	)
}
