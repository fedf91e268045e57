package shardclient_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/storage/storagetest"
)

// readSlot uses the volume's client, which keeps its health table and its decode memory between reads.
func readSlot(volume *storagetest.Volume, row storagetest.Row, slot int) error {
	buffers, err := volume.Client.ReadData(volume.Context, shardclient.DataRequest{
		Sources: volume.LocateShards(volume.Shards), Slots: []int{slot}, UsedSlots: len(row.Chunks), Blocks: row.Blocks,
	})
	if err == nil && !slices.Equal(row.Chunks[slot], buffers[0]) {
		err = fmt.Errorf("slot %d differs in the row at block %d", slot, row.Blocks.Start)
	}
	return err
}

func TestNodeIsAvoidedOnlyWhileItHangs(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row, node := volume.AppendFullRow(1), volume.Nodes[2]
	readUntil := func(isAvoided bool) {
		deadline := time.Now().Add(time.Minute)
		for slices.Contains(volume.Client.ListAvoidedNodes(), node.Peer.ID) != isAvoided {
			require.True(t, time.Now().Before(deadline), "expected isAvoided to become %t", isAvoided)
			require.NoError(t, readSlot(volume, row, 2))
			time.Sleep(20 * time.Millisecond)
		}
	}
	hang, endHang := context.WithCancel(volume.Context)
	node.Disk.SetInjector(func(memfs.Operation, string) error {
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
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := volume.AppendFullRow(256)
	volume.HangNodes(2)
	var reads errgroup.Group
	for range 12 {
		reads.Go(func() error { return readSlot(volume, row, 2) })
	}
	require.NoError(t, reads.Wait())
}

func TestSmallReadsDoNotWaitForTheMemoryOfLargeReads(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		extentLength, readLength int64
		failedNodes              []int
	}{
		"decode of 4 KiB":   {4 << 10, 4 << 10, []int{0}},
		"decode of 16 KiB":  {16 << 10, 16 << 10, []int{0}},
		"decode of 64 KiB":  {64 << 10, 64 << 10, []int{0}},
		"decode of 256 KiB": {256 << 10, 256 << 10, []int{0}},
		"short range":       {16 << 10, 100, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
			member := getPackedMember(volume.AppendFullRow(65), shard.BlockSize, testCase.extentLength)
			ctx, cancel := context.WithTimeout(volume.Context, time.Minute)
			defer cancel()
			volume.Client.ExhaustReadMemory(ctx)
			data, err := volume.Client.ReadExtent(ctx, shardclient.ExtentRequest{
				Extent: member.Extent, End: testCase.readLength, DataSlots: storagetest.DataSlots,
				Sources: volume.LocateShards(volume.Shards, testCase.failedNodes...), ReportCorrupt: func(shard.ID) {},
			})
			require.NoError(t, err)
			defer data.ReleaseBuffers()
			require.Equal(t, member.data[:testCase.readLength], bytes.Join(data.Parts, nil))
		})
	}
}
