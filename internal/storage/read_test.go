package storage_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore/memfs"
)

func TestReadSurvivesAnyThreeNodes(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		fullRow := volume.appendFullRow(1)
		for usedSlots := int64(1); usedSlots < dataSlots; usedSlots++ {
			volume.appendRow(usedSlots * shard.BlockSize)
		}
		patternIndex := 0
		for third := range slotCount {
			for second := range third {
				for first := range second {
					sources := volume.locateShards(volume.shards, first, second, third)
					_, err := volume.readRow(fullRow, sources)
					require.NoError(t, err, "nodes %d, %d and %d failed", first, second, third)

					for index, source := range sources {
						sources[index].IsDown = source.Peer.Address == volume.gateway.Peer.Address
					}
					row := volume.rows[patternIndex%len(volume.rows)]
					_, err = volume.readRow(row, sources, first%len(row.chunks))
					require.NoError(t, err, "nodes %d, %d and %d are down", first, second, third)
					patternIndex++
				}
			}
		}
		_, err := volume.readRow(fullRow, volume.locateShards(volume.shards, 0, 1, 2, 3))
		require.Equal(t, errkind.Unavailable, errkind.GetKind(err))
	})
}

func TestReadUsesNodesMarkedDownAsLastResort(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	volume.appendFullRow(1)
	sources := volume.locateShards(volume.shards)
	for index := range 4 {
		sources[index].IsDown = true
	}
	volume.requireReadable(sources)
}

// hangNodes blocks the file system calls of some nodes until the test ends. It returns a channel that
// receives a value when a call blocks.
func (volume *testVolume) hangNodes(nodeIndexes ...int) <-chan struct{} {
	blocked := make(chan struct{}, 1)
	for _, index := range nodeIndexes {
		volume.nodes[index].disk.SetInjector(func(memfs.Operation, string) error {
			select {
			case blocked <- struct{}{}:
			default:
			}
			<-volume.ctx.Done()
			return nil
		})
	}
	return blocked
}

func TestReadHedgesAroundHungNodes(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		row := volume.appendFullRow(2)
		volume.hangNodes(2, 4, 12)
		// The deadline is below the read timeout of one node, so only a hedge can meet it.
		ctx, cancel := context.WithTimeout(volume.ctx, 14*time.Second)
		defer cancel()
		buffers, err := volume.client.ReadData(ctx, storage.DataRequest{
			Sources: volume.locateShards(volume.shards), Slots: []int{2}, UsedSlots: dataSlots, Blocks: row.blocks,
		})
		require.NoError(t, err)
		require.True(t, slices.Equal(row.chunks[2], buffers[0]))
		volume.requireReadable(volume.locateShards(volume.shards))
	})
}

func TestReadHedgesWithNodeMarkedDown(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.appendFullRow(1)
	volume.hangNodes(2, 4, 12)
	sources := volume.locateShards(volume.shards)
	sources[0].IsDown = true
	// The deadline is below the time at which a hung node fails its reads, so only a hedge can meet it.
	ctx, cancel := context.WithTimeout(volume.ctx, 9*time.Second)
	defer cancel()
	buffers, err := volume.client.ReadData(ctx, storage.DataRequest{Sources: sources, Slots: []int{2}, UsedSlots: dataSlots, Blocks: row.blocks})
	require.NoError(t, err)
	require.True(t, slices.Equal(row.chunks[2], buffers[0]))
}

func TestCanceledReadReturnsUnavailable(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.appendFullRow(1)
	blocked := volume.hangNodes(0, 1, 2, 3)
	ctx, cancel := context.WithCancel(volume.ctx)
	go func() {
		<-blocked
		cancel()
	}()
	_, err := volume.client.ReadData(ctx, storage.DataRequest{
		Sources: volume.locateShards(volume.shards), Slots: []int{0}, UsedSlots: dataSlots, Blocks: row.blocks,
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, errkind.Unavailable, errkind.GetKind(err))
}

func TestScatteredCorruptionDecodesAndIsReported(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		volume.nextBlock = 250
		row := volume.appendFullRow(11)
		// Every data shard is corrupt, and no codeword has more than 2 corrupt blocks.
		for slot, id := range volume.shards[:dataSlots] {
			volume.corruptBlock(id, row.blocks.Start+int64(slot/2*2))
		}
		corrupt, err := volume.readRow(row, volume.locateShards(volume.shards, 13))
		require.NoError(t, err)
		// A hedge may bypass a late shard before its corrupt block is read.
		require.Subset(t, volume.shards[:dataSlots], corrupt)
		require.Greater(t, len(corrupt), paritySlots)

		targets := volume.planRepair(0, 13)
		report, err := volume.buildShards(targets, 13)
		require.NoError(t, err)
		require.ElementsMatch(t, volume.shards[:dataSlots], report.CorruptSources)
		volume.requireDurable(targets)

		for _, id := range volume.shards[2:4] {
			volume.corruptBlock(id, row.blocks.Start)
		}
		_, err = volume.readRow(row, volume.locateShards(volume.shards))
		require.Equal(t, errkind.Corrupt, errkind.GetKind(err))
	})
}

func TestInconsistentParityNeverReachesReader(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		// Each case maps a parity node to the position of its wrong block.
		for _, positions := range []map[int]int{{12: 0}, {13: 3}, {12: 1, 13: 1}, {12: 1, 14: 1}, {12: 0, 13: 1, 14: 2}} {
			row := volume.appendFullRow(4)
			for nodeIndex, position := range positions {
				volume.falsifyParity(nodeIndex, row, position)
			}
			for _, slot := range []int{0, 7} {
				_, err := volume.readRow(row, volume.locateShards(volume.shards, slot))
				require.NoError(t, err, "slot %d with wrong blocks %v", slot, positions)
			}
		}
		row := volume.appendFullRow(4)
		for nodeIndex := dataSlots; nodeIndex < slotCount; nodeIndex++ {
			volume.falsifyParity(nodeIndex, row, 2)
		}
		_, err := volume.readRow(row, volume.locateShards(volume.shards, 0))
		require.Equal(t, errkind.Corrupt, errkind.GetKind(err))
	})
}

func TestReadRefusesInvalidRequests(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row, sources := volume.appendRow(2*shard.BlockSize), volume.locateShards(volume.shards)
	// The writes of the row may have been late, so the reads get a health table of their own.
	client := storage.NewClient(volume.nodes[len(volume.nodes)-1].Client)
	for name, request := range map[string]storage.DataRequest{
		"no sources":      {Slots: []int{0}, UsedSlots: 2, Blocks: row.blocks},
		"unused slot":     {Sources: sources, Slots: []int{2}, UsedSlots: 2, Blocks: row.blocks},
		"repeated slot":   {Sources: sources, Slots: []int{1, 1}, UsedSlots: 2, Blocks: row.blocks},
		"no blocks":       {Sources: sources, Slots: []int{0}, UsedSlots: 2},
		"too many blocks": {Sources: sources, Slots: []int{0}, UsedSlots: 2, Blocks: shard.Range{Count: 3*storage.MaxPieceBlocks + 1}},
	} {
		_, err := client.ReadData(volume.ctx, request)
		require.ErrorIs(t, err, errkind.Invalid, name)
	}
	require.Empty(t, client.ListAvoidedNodes())
}
