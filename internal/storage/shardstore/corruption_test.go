package shardstore_test

import (
	"context"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func TestDamagedBlockIsCorrupt(t *testing.T) {
	const entrySize = 16
	getBlock := func(file []byte, index int64) []byte {
		return file[shardstore.GetBlockOffset(index):][:shard.BlockSize]
	}
	getEntry := func(file []byte, index int) []byte { return file[index*entrySize:][:entrySize] }
	// Each function damages block 2 and no block before it.
	damages := map[string]func(file []byte) []byte{
		"flipped payload bit":  func(file []byte) []byte { getBlock(file, 2)[4095] ^= 1; return file },
		"flipped tag bit":      func(file []byte) []byte { getEntry(file, 2)[0] ^= 1; return file },
		"flipped checksum bit": func(file []byte) []byte { getEntry(file, 2)[15] ^= 1; return file },
		"zeroed payload":       func(file []byte) []byte { clear(getBlock(file, 2)); return file },
		"zeroed payload and entry": func(file []byte) []byte {
			clear(getBlock(file, 2))
			clear(getEntry(file, 2))
			return file
		},
		"misplaced payload and entry": func(file []byte) []byte {
			copy(getBlock(file, 2), getBlock(file, 1))
			copy(getEntry(file, 2), getEntry(file, 1))
			return file
		},
		"truncated file": func(file []byte) []byte { return file[:shardstore.GetBlockOffset(3)-1] },
	}
	for name, applyDamage := range damages {
		for _, id := range []shard.ID{dataID, parityID} {
			t.Run(name+" of "+id.Role.String(), func(t *testing.T) {
				options := newDiskOptions(t)
				store := openStore(t, options)
				require.NoError(t, writeBlocks(clientContext, store, id, shard.NewRanges(0, 4)))
				contents, err := os.ReadFile(getPath(options, id))
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(getPath(options, id), applyDamage(contents), 0o600))
				for _, ctx := range []context.Context{clientContext, scrubContext} {
					requireKind(t, errkind.Corrupt, readBlocks(ctx, store, id, shard.NewRanges(0, 3)))
					require.NoError(t, readBlocks(ctx, store, id, shard.NewRanges(0, 2)))
				}
				require.NoError(t, writeBlocks(repairContext, store, id, shard.NewRanges(2, 2)))
				require.NoError(t, readBlocks(scrubContext, store, id, shard.NewRanges(0, 4)))
			})
		}
	}
}

func TestRenamedFileIsCorrupt(t *testing.T) {
	otherIDs := []shard.ID{
		{Volume: parityID.Volume + 1, Number: parityID.Number, Role: parityID.Role},
		{Volume: parityID.Volume, Number: parityID.Number, Role: erasure.NewParityRole(2, 0, 12)},
		{Volume: parityID.Volume, Number: parityID.Number, Role: erasure.NewParityRole(1, 6, 12)},
	}
	for _, otherID := range otherIDs {
		options := newDiskOptions(t)
		store := openStore(t, options)
		require.NoError(t, writeBlocks(clientContext, store, parityID, shard.NewRanges(0, 1)))
		require.NoError(t, os.Rename(getPath(options, parityID), getPath(options, otherID)))
		requireKind(t, errkind.Corrupt, readBlocks(clientContext, store, otherID, shard.NewRanges(0, 1)))
	}
}

func TestExternallyRemovedFileIsNotUsed(t *testing.T) {
	options := newDiskOptions(t)
	store := openStore(t, options)
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
	require.NoError(t, os.Remove(getPath(options, dataID)))
	requireKind(t, errkind.Corrupt, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(1, 1)))
	require.NoError(t, store.Close())
	require.NoError(t, readBlocks(clientContext, openStore(t, options), dataID, shard.NewRanges(1, 1)))
}

func TestReadErrorKinds(t *testing.T) {
	expectedKinds := map[syscall.Errno]errkind.Kind{
		syscall.EIO: errkind.Corrupt, syscall.EUCLEAN: errkind.Corrupt,
		syscall.EMFILE: errkind.Unavailable, syscall.ENOMEM: errkind.Unavailable, syscall.EACCES: errkind.Corrupt,
	}
	for errno, expectedKind := range expectedKinds {
		for _, operation := range []memfs.Operation{memfs.OperationOpen, memfs.OperationRead} {
			fileSystem := memfs.New()
			require.NoError(
				t,
				writeBlocks(clientContext, openStore(t, newMemoryOptions(fileSystem)), dataID, shard.NewRanges(0, 1)),
			)
			store := openStore(t, newMemoryOptions(fileSystem))
			fileSystem.SetInjector(failOperation(operation, errno))
			requireKind(t, expectedKind, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
			requireKind(t, expectedKind, readBlocks(scrubContext, store, dataID, shard.NewRanges(0, 1)))
		}
	}
}

func TestWriteRefusesWrongDataTag(t *testing.T) {
	store := openStore(t, newMemoryOptions(memfs.New()))
	ranges := shard.NewRanges(250, 10)
	buffer := generateBuffer(dataID, ranges)
	flipped := slices.Clone(buffer)
	flipped.GetBlock(9)[0] ^= 1
	requireKind(t, errkind.Corrupt, store.Write(clientContext, dataID, ranges, flipped))
	requireKind(t, errkind.Corrupt, store.Write(clientContext, dataID, shard.NewRanges(251, 10), buffer))
	ids, err := store.ListShards(dataID.Volume.GetTablet())
	require.NoError(t, err)
	require.Empty(t, ids)
}

func TestTruncatedBlockIsNotListedAsAllocated(t *testing.T) {
	options := newDiskOptions(t)
	store := openStore(t, options)
	require.NoError(t, writeBlocks(repairContext, store, dataID, shard.NewRanges(0, 4)))
	for _, missingBytes := range []int64{1, 512, shard.BlockSize - 1, shard.BlockSize} {
		require.NoError(t, os.Truncate(getPath(options, dataID), shardstore.GetBlockOffset(4)-missingBytes))
		allocated, err := store.ListAllocatedRanges(dataID)
		require.NoError(t, err)
		require.Equal(t, shard.NewRanges(0, 3), allocated, "%d bytes are missing", missingBytes)
	}
}
