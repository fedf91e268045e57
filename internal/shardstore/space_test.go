package shardstore_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/errkind"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/shardstore/memfs"
)

func TestLeaseKeepsSpaceUntilDeletionOrExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const payloadBytes = 80 * shard.BlockSize
		options := newMemoryOptions(memfs.New())
		options.CapacityBytes, options.ReservedBytes = 104*shard.BlockSize, 4*shard.BlockSize
		store := openStore(t, options)
		requireKind(t, errkind.Invalid, store.ReserveSpace(parityID, rpc.ClassConversion, -1))
		require.NoError(t, store.ReserveSpace(parityID, rpc.ClassConversion, payloadBytes))
		requireKind(t, errkind.NoSpace, store.ReserveSpace(dataID, rpc.ClassRepair, payloadBytes))
		requireKind(t, errkind.NoSpace, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 30)))

		conversionContext := rpc.WithClass(t.Context(), rpc.ClassConversion)
		require.NoError(t, writeBlocks(conversionContext, store, parityID, shard.NewRanges(0, 40)))
		require.NoError(t, store.ReserveSpace(parityID, rpc.ClassConversion, payloadBytes), "a renewal needs no further space")
		require.NoError(t, writeBlocks(conversionContext, store, parityID, shard.NewRanges(40, 40)))
		requireKind(t, errkind.NoSpace, writeBlocks(conversionContext, store, parityID, shard.NewRanges(80, 30)))

		require.NoError(t, store.Delete(parityID))
		require.NoError(t, store.ReserveSpace(dataID, rpc.ClassRepair, payloadBytes))
		time.Sleep(time.Minute + time.Second)
		require.NoError(t, store.ReserveSpace(parityID, rpc.ClassConversion, payloadBytes))
	})
}
