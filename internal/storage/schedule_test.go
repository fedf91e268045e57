package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore/memfs"
)

// After its first transfer, a disk this slow gets slices of 128 blocks, which end inside the ranges.
func TestSlicedBuildStoresTheSameBytes(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	for range 5 {
		volume.appendFullRow(101)
		volume.nextBlock += 3
	}
	for _, node := range volume.nodes {
		node.service.SetCaps(0.1, 0.3, 1e9)
		node.disk.SetInjector(func(memfs.Operation, string) error {
			time.Sleep(10 * time.Millisecond)
			return nil
		})
	}
	for range 2 {
		_, pending := volume.planLayout(narrowProfile)
		pending = append(pending, volume.allocateShard(volume.shards[0].Role, slotCount))
		for _, targets := range [][]shard.ID{pending[:paritySlots], pending[paritySlots:]} {
			_, err := volume.buildShards(targets)
			require.NoError(t, err)
		}
		volume.requireDurable(pending)
	}
}
