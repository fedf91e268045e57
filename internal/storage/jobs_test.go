package storage_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
)

const jobChunkBlocks = 64

// testJob is a split of a volume with one row, which the first parity node builds.
type testJob struct {
	*testVolume
	pending []shard.ID
	job     build.Job
	layout  atomic.Pointer[storage.BuildLayout]
	caller  build.Nodes
}

func newTestJob(t *testing.T) *testJob {
	split := &testJob{testVolume: newVolume(t, erasure.Nested, wideProfile)}
	row := split.appendFullRow(jobChunkBlocks)
	_, split.pending = split.planLayout(narrowProfile)
	split.job = build.Job{Class: qos.ClassConversion, Span: row.blocks, Rows: shard.RowSet{dataSlots: {row.blocks}}, BatchBlocks: jobChunkBlocks}
	split.caller = split.client.NewJobNodes(1, func() storage.BuildLayout { return *split.layout.Load() })
	split.setFailedNodes()
	return split
}

func (split *testJob) setFailedNodes(failedNodes ...int) {
	split.layout.Store(&storage.BuildLayout{Sources: split.locateShards(split.shards, failedNodes...), Targets: split.locateShards(split.pending), WaitsForSources: true})
}

// runJob submits the job unless the builder has it, and returns its final status.
func (split *testJob) runJob(ctx context.Context, nonce uint64) (status build.Status, err error) {
	for !status.IsFinished && err == nil {
		status, err = split.caller.PollJob(ctx, split.nodes[dataSlots].Peer.ID, build.JobID{Nonce: nonce}, &split.job)
	}
	return status, err
}

func (split *testJob) countBytes() (read, received int64) {
	for _, node := range split.nodes {
		nodeRead, _ := node.store.GetByteCounts(qos.ClassConversion)
		read += nodeRead
	}
	_, received = split.nodes[dataSlots].Meter.GetByteCounts(qos.ClassConversion)
	return read, received
}

func TestConversionWaitsForASourceAndKeepsItsOtherInputs(t *testing.T) {
	t.Parallel()
	const chunkBytes = jobChunkBlocks * shard.BlockSize
	split := newTestJob(t)
	split.setFailedNodes(dataSlots - 1)
	go func() { _, _ = split.runJob(t.Context(), 1) }()
	require.Eventually(t, func() bool {
		_, received := split.countBytes()
		return received > 5*chunkBytes
	}, time.Minute, 10*time.Millisecond)
	time.Sleep(time.Second)

	// A poll with the new address of the source ends the job.
	split.setFailedNodes()
	status, err := split.runJob(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, build.Status{ID: status.ID, EndBlock: jobChunkBlocks, IsFinished: true, InterruptedBlocks: jobChunkBlocks}, status)
	status, err = split.runJob(t.Context(), 2)
	require.NoError(t, err)
	require.EqualValues(t, jobChunkBlocks, status.NextBlock)
	split.requireDurable(split.pending)
	read, received := split.countBytes()
	require.InEpsilon(t, 6*chunkBytes, read, 0.05)
	require.InEpsilon(t, 6*chunkBytes, received, 0.05)
}

func TestRepeatedBatchWritesOnlyTheTargetThatItHasWaitedFor(t *testing.T) {
	t.Parallel()
	const chunkBytes = jobChunkBlocks * shard.BlockSize
	split := newTestJob(t)
	countWrittenBytes := func() (total int64) {
		for _, node := range split.nodes {
			_, written := node.store.GetByteCounts(qos.ClassConversion)
			total += written
		}
		return total
	}
	layout := *split.layout.Load()
	layout.Targets = split.locateShards(split.pending, dataSlots+2)
	split.layout.Store(&layout)
	go func() { _, _ = split.runJob(t.Context(), 1) }()
	require.Eventually(t, func() bool { return countWrittenBytes() >= 2*chunkBytes }, time.Minute, 10*time.Millisecond)
	time.Sleep(time.Second)

	// A poll with the new address of the target ends the job.
	split.setFailedNodes()
	status, err := split.runJob(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, jobChunkBlocks, status.InterruptedBlocks)
	status, err = split.runJob(t.Context(), 2)
	require.NoError(t, err)
	require.EqualValues(t, jobChunkBlocks, status.NextBlock)
	split.requireDurable(split.pending)
	// On an overloaded machine, the remote target may not have answered before the interruption.
	require.Less(t, countWrittenBytes(), int64(4.5*chunkBytes))
}

func TestJobThatMeetsAPunchedRowStoresNothingAndNamesItsBlocks(t *testing.T) {
	t.Parallel()
	split := newTestJob(t)
	for _, id := range split.shards {
		require.NoError(t, split.client.PunchRanges(split.ctx, split.locateShard(id), shard.Ranges{split.job.Span}))
	}
	status, err := split.runJob(t.Context(), 1)
	require.NoError(t, err)
	require.Zero(t, status.NextBlock)
	require.ErrorIs(t, status.Report.Failure.DecodeError(), errkind.Corrupt)
	require.Equal(t, shard.Ranges{split.job.Span}, status.Report.Blocks)
	for _, id := range split.pending {
		require.ErrorIs(t, split.getNode(id).store.Read(split.ctx, id, shard.NewRanges(0, 1), shard.AllocateBuffer(1)), errkind.Corrupt)
	}
}

func TestJobOfAnAbortedOperationLeavesNoFile(t *testing.T) {
	t.Parallel()
	split := newTestJob(t)
	for _, id := range split.pending {
		require.NoError(t, split.client.DeleteShard(split.ctx, split.locateShard(id)))
	}
	status, err := split.runJob(t.Context(), 1)
	require.NoError(t, err)
	require.ErrorIs(t, status.Report.Failure.DecodeError(), errkind.Conflict)
	for _, id := range split.pending {
		shards, err := split.client.ListShards(split.ctx, split.getNode(id).Peer, volumeID.GetTablet())
		require.NoError(t, err)
		require.NotContains(t, shards, id)
	}
}
