package shardservice_test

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
	"restripe/internal/storage/storagetest"
)

const jobChunkBlocks = 64

// testJob is a split of a volume with one row, which the first parity node builds.
type testJob struct {
	*storagetest.Volume
	pending []shard.ID
	job     build.Job
	layout  atomic.Pointer[storage.BuildLayout]
	caller  build.Nodes
}

func newTestJob(t *testing.T) *testJob {
	split := &testJob{Volume: storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)}
	row := split.AppendFullRow(jobChunkBlocks)
	_, split.pending = split.PlanLayout(storagetest.NarrowProfile)
	split.job = build.Job{
		Class:       qos.ClassConversion,
		Span:        row.Blocks,
		Rows:        shard.RowSet{storagetest.DataSlots: {row.Blocks}},
		BatchBlocks: jobChunkBlocks,
	}
	split.caller = split.Client.NewJobNodes(1, func() storage.BuildLayout { return *split.layout.Load() })
	split.setFailedNodes()
	return split
}

func (split *testJob) setFailedNodes(failedNodes ...int) {
	split.layout.Store(
		&storage.BuildLayout{
			Sources:         split.LocateShards(split.Shards, failedNodes...),
			Targets:         split.LocateShards(split.pending),
			WaitsForSources: true,
		},
	)
}

// runJob submits the job unless the builder has it, and returns its final status.
func (split *testJob) runJob(ctx context.Context, nonce uint64) (status build.Status, err error) {
	for !status.IsFinished && err == nil {
		status, err = split.caller.PollJob(
			ctx,
			split.Nodes[storagetest.DataSlots].Peer.ID,
			build.JobID{Nonce: nonce},
			&split.job,
		)
	}
	return status, err
}

func (split *testJob) countBytes() (read, received int64) {
	for _, node := range split.Nodes {
		nodeRead, _ := node.Store.GetByteCounts(qos.ClassConversion)
		read += nodeRead
	}
	_, received = split.Nodes[storagetest.DataSlots].Meter.GetByteCounts(qos.ClassConversion)
	return read, received
}

func TestConversionWaitsForASourceAndKeepsItsOtherInputs(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const chunkBytes = jobChunkBlocks * shard.BlockSize
	split := newTestJob(t)
	split.setFailedNodes(storagetest.DataSlots - 1)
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
	require.Equal(
		t,
		build.Status{ID: status.ID, EndBlock: jobChunkBlocks, IsFinished: true, InterruptedBlocks: jobChunkBlocks},
		status,
	)
	status, err = split.runJob(t.Context(), 2)
	require.NoError(t, err)
	require.EqualValues(t, jobChunkBlocks, status.NextBlock)
	split.RequireDurable(split.pending)
	read, received := split.countBytes()
	require.InEpsilon(t, 6*chunkBytes, read, 0.05)
	require.InEpsilon(t, 6*chunkBytes, received, 0.05)
}

func TestRepeatedBatchWritesOnlyTheTargetThatItHasWaitedFor(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const chunkBytes = jobChunkBlocks * shard.BlockSize
	split := newTestJob(t)
	countWrittenBytes := func() (total int64) {
		for _, node := range split.Nodes {
			_, written := node.Store.GetByteCounts(qos.ClassConversion)
			total += written
		}
		return total
	}
	layout := *split.layout.Load()
	layout.Targets = split.LocateShards(split.pending, storagetest.DataSlots+2)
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
	split.RequireDurable(split.pending)
	// On an overloaded machine, the remote target may not have answered before the interruption.
	require.Less(t, countWrittenBytes(), int64(4.5*chunkBytes))
}

func TestJobThatMeetsAPunchedRowStoresNothingAndNamesItsBlocks(t *testing.T) {
	t.Parallel()
	split := newTestJob(t)
	for _, id := range split.Shards {
		require.NoError(t, split.Client.PunchRanges(split.Context, split.LocateShard(id), shard.Ranges{split.job.Span}))
	}
	status, err := split.runJob(t.Context(), 1)
	require.NoError(t, err)
	require.Zero(t, status.NextBlock)
	require.ErrorIs(t, status.Report.Failure.DecodeError(), errkind.Corrupt)
	require.Equal(t, shard.Ranges{split.job.Span}, status.Report.Blocks)
	for _, id := range split.pending {
		require.ErrorIs(
			t,
			split.GetNode(id).Store.Read(split.Context, id, shard.NewRanges(0, 1), shard.AllocateBuffer(1)),
			errkind.Corrupt,
		)
	}
}

func TestJobOfAnAbortedOperationLeavesNoFile(t *testing.T) {
	t.Parallel()
	split := newTestJob(t)
	for _, id := range split.pending {
		require.NoError(t, split.Client.DeleteShard(split.Context, split.LocateShard(id)))
	}
	status, err := split.runJob(t.Context(), 1)
	require.NoError(t, err)
	require.ErrorIs(t, status.Report.Failure.DecodeError(), errkind.Conflict)
	for _, id := range split.pending {
		shards, err := split.Client.ListShards(split.Context, split.GetNode(id).Peer, storagetest.VolumeID.GetTablet())
		require.NoError(t, err)
		require.NotContains(t, shards, id)
	}
}

func TestNodeHoldsOnlyTheJobsOfPausedCohorts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	split := newTestJob(t)
	split.Nodes[storagetest.DataSlots].Service.SetConversionPaused(func(cohort string) bool { return cohort == "paused" })
	split.layout.Load().Cohorts = []string{"running", "paused"}
	// The caller gives up, as a failed leader does.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	status, _ := split.runJob(ctx, 1)
	require.False(t, status.IsFinished)
	read, _ := split.countBytes()
	require.Zero(t, read)

	split.layout.Load().Cohorts = []string{"running"}
	status, err := split.runJob(t.Context(), 2)
	require.NoError(t, err)
	require.EqualValues(t, jobChunkBlocks, status.NextBlock)
}

func TestLateJobCannotRestorePunchedBlocks(t *testing.T) {
	t.Parallel()
	for _, isAudit := range []bool{true, false} {
		split := newTestJob(t)
		_, err := split.runJob(t.Context(), 1)
		require.NoError(t, err)
		ctx := storage.WithRootLineage(split.Context, storage.Lineage{})
		for _, location := range split.LocateShards(split.pending) {
			if isAudit {
				require.NoError(t, split.Client.AuditShard(ctx, location, nil))
			} else {
				require.NoError(t, split.Client.PunchBuiltShard(ctx, location, shard.Ranges{split.job.Span}))
			}
		}
		_, err = split.runJob(t.Context(), 2)
		require.NoError(t, err)
		for _, location := range split.LocateShards(split.pending) {
			allocated, err := split.Client.ListAllocatedRanges(ctx, location)
			require.NoError(t, err)
			require.Empty(t, allocated)
		}
	}
}

func TestLateJobCannotWriteFreedBlocksOfPendingShard(t *testing.T) {
	t.Parallel()
	for _, isOverlapping := range []bool{true, false} {
		split := newTestJob(t)
		ctx := storage.WithRootLineage(split.Context, storage.Lineage{})
		for _, location := range split.LocateShards(split.pending) {
			if isOverlapping {
				require.NoError(t, split.Client.PunchPendingShard(ctx, location, shard.Ranges{split.job.Span}))
			}
			require.NoError(t, split.Client.PunchPendingShard(ctx, location, shard.NewRanges(split.job.Span.GetEnd(), 100)))
		}
		_, err := split.runJob(t.Context(), 1)
		require.NoError(t, err)
		var blockCount int64
		for _, location := range split.LocateShards(split.pending) {
			allocated, err := split.Client.ListAllocatedRanges(ctx, location)
			require.NoError(t, err)
			blockCount += allocated.CountBlocks()
		}
		require.Equal(t, isOverlapping, blockCount == 0, "the pending shards have %d blocks", blockCount)
	}
}

func TestRepairSkipsMissingRangeWithoutBisectingIt(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := volume.AppendFullRow(jobChunkBlocks)
	for _, id := range volume.ListShardsOn(0, 1, 2, 3) {
		require.NoError(t, volume.GetNode(id).Store.Delete(id))
	}
	layout := storage.BuildLayout{
		Sources: volume.LocateShards(volume.Shards),
		Targets: volume.LocateShards(volume.PlanRepair(0)),
	}
	undecodable, err := volume.Client.RebuildBlocksOnNode(
		volume.Context,
		layout.Targets[0].Peer,
		layout,
		shard.RowSet{storagetest.DataSlots: {row.Blocks}},
	)
	require.NoError(t, err)
	require.Equal(t, shard.Ranges{row.Blocks}, undecodable)
	for _, node := range volume.Nodes {
		readBytes, _ := node.Store.GetByteCounts(qos.ClassRepair)
		require.Less(t, readBytes, int64(2*jobChunkBlocks*shard.BlockSize))
	}
}

func TestJobOfAnEarlierGenerationWritesOnlyReservedShards(t *testing.T) {
	t.Parallel()
	for _, isReserved := range []bool{true, false} {
		split := newTestJob(t)
		ctx, targets := storage.WithRootLineage(split.Context, storage.Lineage{}), split.layout.Load().Targets
		for index, target := range targets {
			targets[index].Generation = 1
			if isReserved {
				require.NoError(t, split.Client.ReserveSpace(ctx, target, shard.GrowthUse, shard.BlockSize))
			}
			require.NoError(t, split.Client.AnnounceGeneration(ctx, target.Peer, 2))
		}
		_, err := split.runJob(t.Context(), 1)
		require.NoError(t, err)
		for _, target := range targets {
			allocated, err := split.Client.ListAllocatedRanges(ctx, target)
			require.NoError(t, err)
			require.Equal(t, isReserved, len(allocated) > 0)
		}
	}
}

func TestGatewayWithAStaleMapCreatesShards(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	target, ranges := volume.LocateShard(volume.Shards[0]), shard.NewRanges(0, 1)
	target.Generation = 1
	require.NoError(
		t,
		volume.Client.AnnounceGeneration(storage.WithRootLineage(volume.Context, storage.Lineage{}), target.Peer, 2),
	)
	writes, _ := storage.EncodeRow(
		[]storage.Location{target},
		ranges,
		[]shard.Buffer{make(shard.Buffer, shard.GetBufferSize(1))},
	)
	require.NoError(
		t,
		volume.Client.WriteClientShards(volume.Context, target.Peer, writes[target.Peer], ranges[0], time.Minute),
	)
	require.NoError(t, volume.Client.VerifyShard(volume.Context, target, ranges))
}
