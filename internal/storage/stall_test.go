package storage_test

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
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore/memfs"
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
func (volume *testVolume) newLargestRow() testRow {
	row := testRow{blocks: shard.Range{Count: storage.MaxPieceBlocks}}
	row.chunks = []shard.Buffer{make(shard.Buffer, shard.GetBufferSize(row.blocks.Count))}
	row.chunks[0].SetDataTags(volumeID, volume.shards[0].Role, shard.Ranges{row.blocks})
	return row
}

func TestStalledCallerDoesNotHoldTransferBudget(t *testing.T) {
	// 15 transfers of the largest size fill the budget of a class.
	const stalledCount = 15
	for _, class := range []qos.Class{qos.ClassClient, qos.ClassRepair} {
		t.Run(class.String(), func(t *testing.T) {
			t.Parallel()
			volume := newVolume(t, erasure.Nested, wideProfile)
			row, ctx := volume.newLargestRow(), qos.WithClass(volume.ctx, class)
			writeRow := func(ctx context.Context, peer topology.Peer) error {
				return volume.client.WriteShards(ctx, peer, volume.shards[:1], shard.Ranges{row.blocks}, row.chunks)
			}
			stalled := make(chan struct{}, stalledCount)
			proxy := startStallingProxy(t, volume.nodes[0].Peer, stalled)
			for range stalledCount {
				go func() { _ = writeRow(ctx, proxy) }()
				<-stalled
			}
			ctx, cancel := context.WithTimeout(ctx, stallTestTimeout)
			defer cancel()
			require.NoError(t, writeRow(ctx, volume.nodes[0].Peer))
		})
	}
}

// At the cap the builders keep their receive windows closed for seconds, while others wait for the budget.
func TestThrottledBuilderIsNotDisconnected(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.newLargestRow()
	require.NoError(t, volume.nodes[0].store.Write(volume.ctx, volume.shards[0], shard.Ranges{row.blocks}, row.chunks[0]))
	volume.rows = []testRow{row}
	for _, builder := range volume.nodes[slotCount:] {
		builder.Meter.SetLimit(qos.ClassConversion, 64<<10)
		time.AfterFunc(4*time.Second, func() { builder.Meter.SetLimit(qos.ClassConversion, 0) })
	}
	var builds errgroup.Group
	for index := range 27 {
		target := volume.allocateShard(volume.shards[0].Role, slotCount+index%3)
		request := volume.newBuildRequest([]shard.ID{target})
		request.Sources = request.Sources[:1]
		builds.Go(func() error {
			_, err := storage.BuildShards(t.Context(), volume.client, request)
			return err
		})
	}
	require.NoError(t, builds.Wait())
}

// runHungBuild splits a volume while the disk of one node hangs.
func runHungBuild(t *testing.T, hungNode int) (*testVolume, []shard.ID, storage.BuildReport, error) {
	volume := newVolume(t, erasure.Nested, wideProfile)
	volume.appendFullRow(3)
	_, pending := volume.planLayout(narrowProfile)
	volume.hangNodes(hungNode)
	ctx, cancel := context.WithTimeout(t.Context(), stallTestTimeout)
	defer cancel()
	report, err := storage.BuildShards(ctx, volume.client, volume.newBuildRequest(pending))
	require.NoError(t, ctx.Err())
	return volume, pending, report, err
}

func TestBuildBypassesSourceWithHungDisk(t *testing.T) {
	t.Parallel()
	volume, pending, report, err := runHungBuild(t, 7)
	require.NoError(t, err)
	require.Zero(t, report)
	volume.requireDurable(pending)
}

// The root's probe marks such a target as down, and the leader then stops the job.
func TestBuildKeepsItsInputsWhileTheDiskOfATargetHangs(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	const chunkBlocks = 64
	volume.appendFullRow(chunkBlocks)
	_, pending := volume.planLayout(narrowProfile)
	resumeTime := time.Now().Add(12 * time.Second)
	volume.nodes[13].disk.SetInjector(func(memfs.Operation, string) error {
		time.Sleep(time.Until(resumeTime))
		return nil
	})
	_, err := volume.buildShards(pending)
	require.NoError(t, err)
	volume.requireDurable(pending)
	for _, node := range volume.nodes[dataSlots/2 : dataSlots] {
		readBytes, _ := node.store.GetByteCounts(qos.ClassConversion)
		require.InEpsilon(t, chunkBlocks*shard.BlockSize, readBytes, 0.05)
	}
}

// Each blocked file system call holds a thread, and each waiting write holds a goroutine and a socket.
func TestHungDiskBoundsItsCallsAndRefusesTheRest(t *testing.T) {
	t.Parallel()
	const maxBlockedCount, excessCount = 256, 20
	// The store holds a mutex while it gets the disk space, and one per shard while it opens a file. All admitted writes
	// therefore reach the file system only if they have distinct shards and OperationGetDiskSpace returns.
	for _, shardCount := range []int{1, maxBlockedCount + excessCount} {
		t.Run(fmt.Sprintf("shardCount=%d", shardCount), func(t *testing.T) {
			t.Parallel()
			volume := newVolume(t, erasure.Nested, wideProfile)
			shards := make([]shard.ID, shardCount)
			for index := range shards {
				shards[index] = volume.allocateShard(volume.shards[0].Role, 0)
			}
			var blockedCount atomic.Int64
			volume.nodes[0].disk.SetInjector(func(operation memfs.Operation, _ string) error {
				if operation == memfs.OperationGetDiskSpace && shardCount > 1 {
					return nil
				}
				blockedCount.Add(1)
				<-volume.ctx.Done()
				return nil
			})
			var writes sync.WaitGroup
			t.Cleanup(writes.Wait)
			failures := make(chan error, maxBlockedCount+excessCount)
			for index := range cap(failures) {
				writes.Go(func() { failures <- volume.writeBlock(qos.ClassClient, shards[index%shardCount], int64(index)) })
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
			assert.Eventually(t, func() bool { return blockedCount.Load() >= expectedCount }, stallTestTimeout, 10*time.Millisecond)
			require.Equal(t, expectedCount, blockedCount.Load(), "blocked file system calls")
		})
	}
}

func TestReadWaitsForSlowNodesThatAnswerChecks(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.appendFullRow(1)
	resumeTime := time.Now().Add(health.UnreachableTimeout + 2*time.Second)
	for _, node := range volume.nodes {
		node.disk.SetInjector(func(memfs.Operation, string) error {
			time.Sleep(time.Until(resumeTime))
			return nil
		})
	}
	_, err := volume.readRow(row, volume.locateShards(volume.shards))
	require.NoError(t, err)
	require.False(t, time.Now().Before(resumeTime), "the read did not touch a disk")
}
