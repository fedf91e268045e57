package storage_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore/memfs"
)

func TestReadThatNeedsFailedDisksIsUnavailable(t *testing.T) {
	volume := newVolume(t, erasure.Nested, erasure.Profile{DataCount: 12, ParityCount: 3})
	row := volume.appendFullRow(2)
	sources := volume.locateShards(volume.listShardsOn(listIndexes(15)...))
	for index := range 4 {
		sources[index].IsDown = true
		volume.getNode(sources[index].Shard).disk.SetInjector(func(memfs.Operation, string) error { return syscall.EIO })
	}
	_, err := volume.readRow(row, sources)
	require.Equal(t, errkind.Unavailable, errkind.GetKind(err), "error: %v", err)
	require.ErrorContains(t, err, "4 are unreachable and 0 are corrupt")
}
