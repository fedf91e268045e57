package shardstore_test

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/base/errkind"
	"restripe/internal/base/knownbug"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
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

// checkSparseRead fails if a conversion reads over 1.05 times its blocks from a shard with one row in each segment.
func checkSparseRead(t *testing.T, chunkBlocks int64, injector memfs.Injector) error {
	disk := memfs.New()
	store := openStore(t, shardstore.Options{Directory: "shards", FileSystem: disk})
	var ranges shard.Ranges
	for segment := range int64(8) {
		ranges = ranges.AppendRange(shard.Range{Start: segment * (256 + 32), Count: chunkBlocks})
	}
	require.NoError(t, writeBlocks(repairContext, store, dataID, ranges))
	disk.SetInjector(injector)
	require.NoError(t, readBlocks(qos.WithClass(t.Context(), qos.ClassConversion), store, dataID, ranges))
	minimumBytes := ranges.CountBlocks() * shard.BlockSize
	if readBytes, _ := store.GetByteCounts(qos.ClassConversion); readBytes > minimumBytes*105/100 {
		return fmt.Errorf("read %d bytes for a minimum of %d", readBytes, minimumBytes)
	}
	return nil
}

func TestConversionOfSparseShardStaysWithinTheReadBound(t *testing.T) {
	require.NoError(t, checkSparseRead(t, 4, nil))
	knownbug.ExpectFailure(t, "F82", checkSparseRead(t, 1, nil))
}

func TestConversionReadsWholePagesIfTheDiskRefusesSectors(t *testing.T) {
	var hasRefused atomic.Bool
	knownbug.ExpectFailure(t, "F82", checkSparseRead(t, 4, func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead && !hasRefused.Swap(true) {
			return syscall.EINVAL
		}
		return nil
	}))
}
