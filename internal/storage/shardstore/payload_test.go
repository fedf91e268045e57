package shardstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

func TestPayloadReadDistinguishesZerosFromHole(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, options shardstore.Options) {
		store := openStore(t, options)
		// Block 6 is all zeros.
		ranges := shard.NewRanges(4, 4)
		require.NoError(t, writeBlocks(repairContext, store, dataID, ranges))
		buffer := make(shard.Buffer, shard.GetBufferSize(ranges.CountBlocks()))
		require.NoError(t, store.ReadPayload(clientContext, dataID, ranges, buffer))
		require.Equal(t, generateBuffer(dataID, ranges).GetPayload(), buffer.GetPayload())
		if options.FileSystem != nil || !isOnTmpfs(t, options.Directory) {
			readBytes, _ := store.GetByteCounts(qos.ClassClient)
			require.EqualValues(t, len(buffer.GetPayload()), readBytes)
		}

		require.NoError(t, store.Punch(repairContext, dataID, shard.NewRanges(6, 1)))
		requireKind(t, errkind.Corrupt, store.ReadPayload(clientContext, dataID, ranges, buffer))
	})
}

// isOnTmpfs identifies the file system that reports no extents.
func isOnTmpfs(t *testing.T, path string) bool {
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &status))
	return status.Type == unix.TMPFS_MAGIC
}
