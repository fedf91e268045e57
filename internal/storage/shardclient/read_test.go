package shardclient_test

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/storage/storagetest"
)

func TestReadSurvivesAnyThreeNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		fullRow := volume.AppendFullRow(1)
		for usedSlots := int64(1); usedSlots < storagetest.DataSlots; usedSlots++ {
			volume.AppendRow(usedSlots * shard.BlockSize)
		}
		patternIndex := 0
		for third := range storagetest.SlotCount {
			for second := range third {
				for first := range second {
					sources := volume.LocateShards(volume.Shards, first, second, third)
					_, err := volume.ReadRow(fullRow, sources)
					require.NoError(t, err, "nodes %d, %d and %d failed", first, second, third)

					for index, source := range sources {
						sources[index].IsDown = source.Peer.Address == volume.Gateway.Peer.Address
					}
					row := volume.Rows[patternIndex%len(volume.Rows)]
					_, err = volume.ReadRow(row, sources, first%len(row.Chunks))
					require.NoError(t, err, "nodes %d, %d and %d are down", first, second, third)
					patternIndex++
				}
			}
		}
		_, err := volume.ReadRow(fullRow, volume.LocateShards(volume.Shards, 0, 1, 2, 3))
		require.Equal(t, errkind.Unavailable, errkind.GetKind(err))
	})
}

func TestReadUsesNodesMarkedDownAsLastResort(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.AppendFullRow(1)
	sources := volume.LocateShards(volume.Shards)
	for index := range 4 {
		sources[index].IsDown = true
	}
	volume.RequireReadable(sources)
}

func TestReadHedgesAroundHungNodes(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		row := volume.AppendFullRow(2)
		volume.HangNodes(2, 4, 12)
		// The deadline is below the read timeout of one node, so only a hedge can meet it.
		ctx, cancel := context.WithTimeout(volume.Context, 14*time.Second)
		defer cancel()
		buffers, err := volume.Client.ReadData(ctx, shardclient.DataRequest{
			Sources: volume.LocateShards(volume.Shards), Slots: []int{2}, UsedSlots: storagetest.DataSlots, Blocks: row.Blocks,
		})
		require.NoError(t, err)
		require.True(t, slices.Equal(row.Chunks[2], buffers[0]))
		volume.RequireReadable(volume.LocateShards(volume.Shards))
	})
}

func TestReadHedgesWithNodeMarkedDown(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := volume.AppendFullRow(1)
	volume.HangNodes(2, 4, 12)
	sources := volume.LocateShards(volume.Shards)
	sources[0].IsDown = true
	// The deadline is below the time at which a hung node fails its reads, so only a hedge can meet it.
	ctx, cancel := context.WithTimeout(volume.Context, 9*time.Second)
	defer cancel()
	buffers, err := volume.Client.ReadData(
		ctx,
		shardclient.DataRequest{Sources: sources, Slots: []int{2}, UsedSlots: storagetest.DataSlots, Blocks: row.Blocks},
	)
	require.NoError(t, err)
	require.True(t, slices.Equal(row.Chunks[2], buffers[0]))
}

func TestCanceledReadReturnsUnavailable(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := volume.AppendFullRow(1)
	blocked := volume.HangNodes(0, 1, 2, 3)
	ctx, cancel := context.WithCancel(volume.Context)
	go func() {
		<-blocked
		cancel()
	}()
	_, err := volume.Client.ReadData(ctx, shardclient.DataRequest{
		Sources: volume.LocateShards(volume.Shards), Slots: []int{0}, UsedSlots: storagetest.DataSlots, Blocks: row.Blocks,
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, errkind.Unavailable, errkind.GetKind(err))
}

func TestScatteredCorruptionDecodesAndIsReported(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		volume.NextBlock = 250
		row := volume.AppendFullRow(11)
		// Every data shard is corrupt, and no codeword has more than 2 corrupt blocks.
		for slot, id := range volume.Shards[:storagetest.DataSlots] {
			volume.CorruptBlock(id, row.Blocks.Start+int64(slot/2*2))
		}
		corrupt, err := volume.ReadRow(row, volume.LocateShards(volume.Shards, 13))
		require.NoError(t, err)
		// A hedge may bypass a late shard before its corrupt block is read.
		require.Subset(t, volume.Shards[:storagetest.DataSlots], corrupt)
		require.Greater(t, len(corrupt), storagetest.ParitySlots)

		targets := volume.PlanRepair(0, 13)
		report, err := volume.BuildShards(targets, 13)
		require.NoError(t, err)
		require.ElementsMatch(t, volume.Shards[:storagetest.DataSlots], report.CorruptSources)
		volume.RequireDurable(targets)

		for _, id := range volume.Shards[2:4] {
			volume.CorruptBlock(id, row.Blocks.Start)
		}
		_, err = volume.ReadRow(row, volume.LocateShards(volume.Shards))
		require.Equal(t, errkind.Corrupt, errkind.GetKind(err))
	})
}

func TestInconsistentParityNeverReachesReader(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		// Each case maps a parity node to the position of its wrong block.
		for _, positions := range []map[int]int{{12: 0}, {13: 3}, {12: 1, 13: 1}, {12: 1, 14: 1}, {12: 0, 13: 1, 14: 2}} {
			row := volume.AppendFullRow(4)
			for nodeIndex, position := range positions {
				volume.FalsifyParity(nodeIndex, row, position)
			}
			for _, slot := range []int{0, 7} {
				_, err := volume.ReadRow(row, volume.LocateShards(volume.Shards, slot))
				require.NoError(t, err, "slot %d with wrong blocks %v", slot, positions)
			}
		}
		row := volume.AppendFullRow(4)
		for nodeIndex := storagetest.DataSlots; nodeIndex < storagetest.SlotCount; nodeIndex++ {
			volume.FalsifyParity(nodeIndex, row, 2)
		}
		_, err := volume.ReadRow(row, volume.LocateShards(volume.Shards, 0))
		require.Equal(t, errkind.Corrupt, errkind.GetKind(err))
	})
}

func TestReadRefusesInvalidRequests(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row, sources := volume.AppendRow(2*shard.BlockSize), volume.LocateShards(volume.Shards)
	// The writes of the row may have been late, so the reads get a health table of their own.
	client := shardclient.New(volume.Nodes[len(volume.Nodes)-1].Client)
	for name, request := range map[string]shardclient.DataRequest{
		"no sources":      {Slots: []int{0}, UsedSlots: 2, Blocks: row.Blocks},
		"unused slot":     {Sources: sources, Slots: []int{2}, UsedSlots: 2, Blocks: row.Blocks},
		"repeated slot":   {Sources: sources, Slots: []int{1, 1}, UsedSlots: 2, Blocks: row.Blocks},
		"no blocks":       {Sources: sources, Slots: []int{0}, UsedSlots: 2},
		"too many blocks": {Sources: sources, Slots: []int{0}, UsedSlots: 2, Blocks: shard.Range{Count: 3*storage.MaxPieceBlocks + 1}},
	} {
		_, err := client.ReadData(volume.Context, request)
		require.ErrorIs(t, err, errkind.Invalid, name)
	}
	require.Empty(t, client.ListAvoidedNodes())
}

func TestReadWaitsForNodeWhoseFormerAddressIsUnreachable(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row, moved, table := volume.AppendFullRow(1), volume.Nodes[12], volume.Gateway.Client.Health
	former := volume.LocateShards(volume.Shards, 12)[12].Peer
	require.Eventually(t, func() bool {
		table.ReportLate(volume.Context, former, time.Second)
		return slices.Contains(table.ListPeers(health.Unreachable), moved.Peer.ID)
	}, 5*time.Minute, 100*time.Millisecond)
	// The delay exceeds the longest hedge delay.
	delayOnce := sync.OnceFunc(func() { time.Sleep(time.Second) })
	moved.Disk.SetInjector(func(memfs.Operation, string) error {
		delayOnce()
		return nil
	})
	_, err := volume.ReadRow(row, volume.LocateShards(volume.Shards, 0, 1, 13))
	require.NoError(t, err)
}

func TestReadThatNeedsFailedDisksIsUnavailable(t *testing.T) {
	volume := storagetest.NewVolume(t, erasure.Nested, erasure.Profile{DataCount: 12, ParityCount: 3})
	row := volume.AppendFullRow(2)
	sources := volume.LocateShards(volume.ListShardsOn(storagetest.ListIndexes(15)...))
	for index := range 4 {
		sources[index].IsDown = true
		volume.GetNode(sources[index].Shard).Disk.SetInjector(func(memfs.Operation, string) error { return syscall.EIO })
	}
	_, err := volume.ReadRow(row, sources)
	require.Equal(t, errkind.Unavailable, errkind.GetKind(err), "error: %v", err)
	require.ErrorContains(t, err, "4 are unreachable and 0 are corrupt")
}

func TestReadWaitsForSlowNodesThatAnswerChecks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := volume.AppendFullRow(1)
	resumeTime := time.Now().Add(health.UnreachableTimeout + 2*time.Second)
	for _, node := range volume.Nodes {
		node.Disk.SetInjector(func(memfs.Operation, string) error {
			time.Sleep(time.Until(resumeTime))
			return nil
		})
	}
	_, err := volume.ReadRow(row, volume.LocateShards(volume.Shards))
	require.NoError(t, err)
	require.False(t, time.Now().Before(resumeTime), "the read did not touch a disk")
}
