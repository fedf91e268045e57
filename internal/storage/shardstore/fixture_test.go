package shardstore_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

const (
	blocksPerSegment = 256
	memoryDirectory  = "/shards"
)

var (
	dataID   = shard.ID{Volume: shard.NewVolumeID(7, 1), Number: 1, Role: erasure.NewDataRole(3)}
	parityID = shard.ID{Volume: shard.NewVolumeID(7, 1), Number: 2, Role: erasure.NewParityRole(1, 0, 12)}

	clientContext     = qos.WithClass(context.Background(), qos.ClassClient)
	repairContext     = qos.WithClass(context.Background(), qos.ClassRepair)
	conversionContext = qos.WithClass(context.Background(), qos.ClassConversion)
	scrubContext      = qos.WithClass(context.Background(), qos.ClassScrub)
)

func newMemoryOptions(fileSystem *memfs.FileSystem) shardstore.Options {
	return shardstore.Options{Directory: memoryDirectory, FileSystem: fileSystem}
}

// newDiskOptions sets a minimal reserve, so that tests pass on a nearly full disk.
func newDiskOptions(t testing.TB) shardstore.Options {
	return shardstore.Options{Directory: t.TempDir(), ReservedBytes: 1}
}

func runOnBothFileSystems(t *testing.T, test func(t *testing.T, options shardstore.Options)) {
	t.Run("memory", func(t *testing.T) { test(t, newMemoryOptions(memfs.New())) })
	t.Run("disk", func(t *testing.T) { test(t, newDiskOptions(t)) })
}

func openStore(t testing.TB, options shardstore.Options) *shardstore.Store {
	store, err := shardstore.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func getPath(options shardstore.Options, id shard.ID) string {
	return filepath.Join(options.Directory, shardstore.GetFileName(id))
}

// generateBuffer returns contents that depend only on id and the block index. Every seventh payload is all zeros.
func generateBuffer(id shard.ID, ranges shard.Ranges) shard.Buffer {
	buffer := make(shard.Buffer, shard.GetBufferSize(ranges.CountBlocks()))
	for position, blockIndex := range ranges.IterateBlocks {
		random := rand.NewPCG(shard.ComputeSeed(id.Volume, id.Role), uint64(blockIndex))
		binary.LittleEndian.PutUint64(buffer.GetTag(position), random.Uint64())
		if blockIndex%7 != 6 {
			copy(buffer.GetBlock(position), bytes.Repeat(buffer.GetTag(position), shard.BlockSize/shard.TagSize))
		}
	}
	if id.Role.IsData() {
		buffer.SetDataTags(id.Volume, id.Role, ranges)
	}
	return buffer
}

func writeBlocks(ctx context.Context, store *shardstore.Store, id shard.ID, ranges shard.Ranges) error {
	return store.Write(ctx, id, ranges, generateBuffer(id, ranges))
}

// readBlocks returns the error of Read, or an error without a kind if Read returns wrong contents.
func readBlocks(ctx context.Context, store *shardstore.Store, id shard.ID, ranges shard.Ranges) error {
	buffer := shard.AllocateBuffer(ranges.CountBlocks())
	defer shard.ReleaseBuffers(buffer)
	if err := store.Read(ctx, id, ranges, buffer); err != nil {
		return err
	}
	if !bytes.Equal(buffer, generateBuffer(id, ranges)) {
		return errkind.Kind("").Errorf("read of %s at %v returned wrong contents", id, ranges)
	}
	return nil
}

func requireKind(t testing.TB, expected errkind.Kind, err error) {
	require.Equal(t, expected, errkind.GetKind(err), "error: %v", err)
}

func requireAllocatedRanges(t testing.TB, store *shardstore.Store, id shard.ID, expected shard.Ranges) {
	actual, err := store.ListAllocatedRanges(id)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func getSpace(t testing.TB, store *shardstore.Store) shardstore.Space {
	space, err := store.GetSpace()
	require.NoError(t, err)
	return space
}

// failOperation returns an injector that fails every operation of one kind.
func failOperation(target memfs.Operation, err error) memfs.Injector {
	return func(operation memfs.Operation, _ string) error {
		if operation == target {
			return err
		}
		return nil
	}
}

// blockSet models the blocks of one shard.
type blockSet [4 * blocksPerSegment]bool

func (set *blockSet) setBlocks(ranges shard.Ranges, isPresent bool) {
	for _, blockIndex := range ranges.IterateBlocks {
		set[blockIndex] = isPresent
	}
}

func (set *blockSet) getRanges() (ranges shard.Ranges) {
	for blockIndex, isPresent := range set {
		if isPresent {
			ranges = ranges.AppendRange(shard.Range{Start: int64(blockIndex), Count: 1})
		}
	}
	return ranges
}
