package shardstore_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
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
		return store.ReserveSpace(shard.ID{Volume: volume, Number: 20, Role: parityID.Role}, shard.ReplacementUse, 10*shard.BlockSize)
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
	var violation error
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
		if freeBytes := getSpace(t, store).FreeBytes; freeBytes < 20*shard.BlockSize {
			violation = fmt.Errorf("clients have %d of their 20 blocks", freeBytes/shard.BlockSize)
		}
	})
	knownbug.ExpectFailure(t, "K21", violation)
}
