package storage_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/erasure"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore/memfs"
)

// readSlot uses the volume's client, which keeps its health table and its decode memory between reads.
func (volume *testVolume) readSlot(row testRow, slot int) error {
	buffers, err := volume.client.ReadData(volume.ctx, storage.DataRequest{
		Sources: volume.locateShards(volume.shards), Slots: []int{slot}, UsedSlots: len(row.chunks), Blocks: row.blocks,
	})
	if err == nil && !slices.Equal(row.chunks[slot], buffers[0]) {
		err = fmt.Errorf("slot %d differs in the row at block %d", slot, row.blocks.Start)
	}
	return err
}

func TestNodeIsAvoidedOnlyWhileItHangs(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row, node := volume.appendFullRow(1), volume.nodes[2]
	readUntil := func(isAvoided bool) {
		deadline := time.Now().Add(time.Minute)
		for slices.Contains(volume.client.ListAvoidedNodes(), node.Peer.ID) != isAvoided {
			require.True(t, time.Now().Before(deadline), "expected isAvoided to become %t", isAvoided)
			require.NoError(t, volume.readSlot(row, 2))
			time.Sleep(20 * time.Millisecond)
		}
	}
	hang, endHang := context.WithCancel(volume.ctx)
	node.disk.SetInjector(func(memfs.Operation, string) error {
		<-hang.Done()
		return nil
	})
	readUntil(true)
	endHang()
	readUntil(false)
}

// The inputs of all reads together are 144 MiB, so some reads wait for the decode memory that others release.
func TestDegradedReadsShareDecodeMemory(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.appendFullRow(256)
	volume.hangNodes(2)
	var reads errgroup.Group
	for range 12 {
		reads.Go(func() error { return volume.readSlot(row, 2) })
	}
	require.NoError(t, reads.Wait())
}
