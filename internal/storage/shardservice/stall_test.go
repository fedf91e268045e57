package shardservice_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/storage/storagetest"
)

// stallTestTimeout is below the 30 seconds after which package rpc ends any stalled call.
const stallTestTimeout = 25 * time.Second

// startStallingProxy returns peer with the address of a proxy. Each direction of each connection stops after
// 256 KiB without being closed, and then sends a value to stalled.
func startStallingProxy(t *testing.T, peer topology.Peer, stalled chan<- struct{}) topology.Peer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	forwardBytes := func(destination, source net.Conn) {
		context.AfterFunc(t.Context(), func() { _ = source.Close() })
		if _, err := io.CopyN(destination, source, 256<<10); err == nil {
			stalled <- struct{}{}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", peer.Address); err == nil {
				go forwardBytes(server, client)
				go forwardBytes(client, server)
			}
		}
	}()
	return topology.Peer{ID: peer.ID, Address: listener.Addr().String()}
}

// newLargestRow returns a row with one used slot that has as many blocks as one transfer can carry.
func newLargestRow(volume *storagetest.Volume) storagetest.Row {
	row := storagetest.Row{Blocks: shard.Range{Count: storage.MaxPieceBlocks}}
	row.Chunks = []shard.Buffer{make(shard.Buffer, shard.GetBufferSize(row.Blocks.Count))}
	row.Chunks[0].SetDataTags(storagetest.VolumeID, volume.Shards[0].Role, shard.Ranges{row.Blocks})
	return row
}

func TestStalledCallerDoesNotHoldTransferBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	// 15 transfers of the largest size fill the budget of a class.
	const stalledCount = 15
	for _, class := range []qos.Class{qos.ClassClient, qos.ClassRepair} {
		t.Run(class.String(), func(t *testing.T) {
			t.Parallel()
			volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
			row, ctx := newLargestRow(volume), qos.WithClass(volume.Context, class)
			writeRow := func(ctx context.Context, peer topology.Peer) error {
				return volume.Client.WriteShards(ctx, peer, volume.Shards[:1], shard.Ranges{row.Blocks}, row.Chunks)
			}
			stalled := make(chan struct{}, stalledCount)
			proxy := startStallingProxy(t, volume.Nodes[0].Peer, stalled)
			for range stalledCount {
				go func() { _ = writeRow(ctx, proxy) }()
				<-stalled
			}
			ctx, cancel := context.WithTimeout(ctx, stallTestTimeout)
			defer cancel()
			require.NoError(t, writeRow(ctx, volume.Nodes[0].Peer))
		})
	}
}

// At the cap the builders keep their receive windows closed for seconds, while others wait for the budget.
func TestThrottledBuilderIsNotDisconnected(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := newLargestRow(volume)
	require.NoError(
		t,
		volume.Nodes[0].Store.Write(volume.Context, volume.Shards[0], shard.Ranges{row.Blocks}, row.Chunks[0]),
	)
	volume.Rows = []storagetest.Row{row}
	for _, builder := range volume.Nodes[storagetest.SlotCount:] {
		builder.Meter.SetLimit(qos.ClassConversion, 64<<10)
		time.AfterFunc(4*time.Second, func() { builder.Meter.SetLimit(qos.ClassConversion, 0) })
	}
	var builds errgroup.Group
	for index := range 27 {
		target := volume.AllocateShard(volume.Shards[0].Role, storagetest.SlotCount+index%3)
		request := volume.NewBuildRequest([]shard.ID{target})
		request.Sources = request.Sources[:1]
		builds.Go(func() error {
			_, err := storagetest.BuildShards(t.Context(), volume.Client, request)
			return err
		})
	}
	require.NoError(t, builds.Wait())
}

// runHungBuild splits a volume while the disk of one node hangs.
func runHungBuild(t *testing.T, hungNode int) (*storagetest.Volume, []shard.ID, storagetest.BuildReport, error) {
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.AppendFullRow(3)
	_, pending := volume.PlanLayout(storagetest.NarrowProfile)
	volume.HangNodes(hungNode)
	ctx, cancel := context.WithTimeout(t.Context(), stallTestTimeout)
	defer cancel()
	report, err := storagetest.BuildShards(ctx, volume.Client, volume.NewBuildRequest(pending))
	require.NoError(t, ctx.Err())
	return volume, pending, report, err
}

func TestBuildBypassesSourceWithHungDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	volume, pending, report, err := runHungBuild(t, 7)
	require.NoError(t, err)
	require.Zero(t, report)
	volume.RequireDurable(pending)
}

// The root's probe marks such a target as down, and the leader then stops the job.
func TestBuildKeepsItsInputsWhileTheDiskOfATargetHangs(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	const chunkBlocks = 64
	volume.AppendFullRow(chunkBlocks)
	_, pending := volume.PlanLayout(storagetest.NarrowProfile)
	resumeTime := time.Now().Add(12 * time.Second)
	volume.Nodes[13].Disk.SetInjector(func(memfs.Operation, string) error {
		time.Sleep(time.Until(resumeTime))
		return nil
	})
	_, err := volume.BuildShards(pending)
	require.NoError(t, err)
	volume.RequireDurable(pending)
	for _, node := range volume.Nodes[storagetest.DataSlots/2 : storagetest.DataSlots] {
		readBytes, _ := node.Store.GetByteCounts(qos.ClassConversion)
		require.InEpsilon(t, chunkBlocks*shard.BlockSize, readBytes, 0.05)
	}
}

// Each blocked file system call holds a thread, and each waiting write holds a goroutine and a socket.
func TestHungDiskBoundsItsCallsAndRefusesTheRest(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const maxBlockedCount, excessCount = 256, 20
	// The store holds a mutex while it gets the disk space, and one per shard while it opens a file. All admitted writes
	// therefore reach the file system only if they have distinct shards and OperationGetDiskSpace returns.
	for _, shardCount := range []int{1, maxBlockedCount + excessCount} {
		t.Run(fmt.Sprintf("shardCount=%d", shardCount), func(t *testing.T) {
			t.Parallel()
			volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
			shards := make([]shard.ID, shardCount)
			for index := range shards {
				shards[index] = volume.AllocateShard(volume.Shards[0].Role, 0)
			}
			var blockedCount atomic.Int64
			volume.Nodes[0].Disk.SetInjector(func(operation memfs.Operation, _ string) error {
				if operation == memfs.OperationGetDiskSpace && shardCount > 1 {
					return nil
				}
				blockedCount.Add(1)
				<-volume.Context.Done()
				return nil
			})
			var writes sync.WaitGroup
			t.Cleanup(writes.Wait)
			failures := make(chan error, maxBlockedCount+excessCount)
			for index := range cap(failures) {
				writes.Go(func() { failures <- writeBlock(volume, qos.ClassClient, shards[index%shardCount], int64(index)) })
			}
			timeout := time.After(stallTestTimeout)
			for range excessCount {
				select {
				case err := <-failures:
					require.ErrorContains(t, err, "disk")
				case <-timeout:
					require.FailNow(t, "writes are still waiting for the hung disk")
				}
			}
			// A write that was admitted may not have reached the file system yet.
			expectedCount := int64(min(shardCount, maxBlockedCount))
			assert.Eventually(
				t,
				func() bool { return blockedCount.Load() >= expectedCount },
				stallTestTimeout,
				10*time.Millisecond,
			)
			require.Equal(t, expectedCount, blockedCount.Load(), "blocked file system calls")
		})
	}
}

func TestDiskThatHangsInAnyOperationFailsItsCheck(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	ranges := shard.Ranges{volume.AppendFullRow(1).Blocks}
	operations := []func(storage.Location){
		func(location storage.Location) { _ = volume.Client.PunchRanges(volume.Context, location, ranges) },
		func(location storage.Location) { _ = volume.Client.DeleteShard(volume.Context, location) },
		func(location storage.Location) { _, _ = volume.Client.ListAllocatedRanges(volume.Context, location) },
		func(location storage.Location) {
			_, _ = volume.Client.ListShards(volume.Context, location.Peer, shardstore.AllTablets)
		},
	}
	for index, runOperation := range operations {
		blocked := volume.HangNodes(index)
		go runOperation(volume.LocateShard(volume.Shards[index]))
		<-blocked
	}
	for index := range operations {
		isHung := func() bool { return volume.Nodes[index].Service.CheckDisk(t.Context()) != nil }
		require.Eventually(t, isHung, stallTestTimeout, 100*time.Millisecond, "operation %d", index)
	}
	require.NoError(t, volume.Nodes[len(operations)].Service.CheckDisk(t.Context()))
}
