package converter

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/controltest"
	"restripe/internal/control/planner"
	"restripe/internal/control/volumeindex"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardservice"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
)

func TestBatchWithAFreedRowProvesNoDamage(t *testing.T) {
	live := shard.Ranges{{Start: 0, Count: 10}, {Start: 12, Count: 10}}
	corrupt := []shard.ID{{Number: 7}}
	damaged := build.Report{Blocks: shard.Ranges{{Start: 8, Count: 2}, {Start: 12, Count: 4}}, CorruptSources: corrupt}
	punched := build.Report{Blocks: shard.NewRanges(8, 8), CorruptSources: corrupt}
	require.Equal(t, []build.Report{damaged}, selectValidReports([]build.Report{punched, damaged}, live))
}

// F290: a leader whose first step is an Abort has no driver for the jobs of the previous leader.
func TestAbortCancelsTheJobsOfAnEarlierLeader(t *testing.T) {
	t.Parallel()
	root := &controltest.StubRoot{}
	c, endpoint := controltest.StartConfirmedTerm(t, root)
	store, err := shardstore.Open(shardstore.Options{Directory: "shards", FileSystem: memfs.New()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	service := shardservice.Register(endpoint.Server, endpoint.Client, endpoint.Peer.ID, store,
		shardservice.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }))
	// The job starts no batch, so only a cancellation finishes it while it is polled.
	service.SetConversionPaused(func(string) bool { return true })
	root.Delta.Store(&cluster.Delta{Version: 1, Config: &cluster.Config{FormatVersion: cluster.FormatVersion},
		Nodes: []cluster.Node{{
			NodeInfo: cluster.NodeInfo{ID: endpoint.Peer.ID, Address: endpoint.Peer.Address,
				Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp,
		}}})
	clusterMap, err := c.Cluster.SyncMap(t.Context())
	require.NoError(t, err)

	roles := erasure.Code{DataSlots: 12, ParitySlots: 3,
		Basis: erasure.Nested}.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3})
	volume := volumemeta.Volume{
		Shards: []volumemeta.Shard{{Role: roles[0], Node: endpoint.Peer.ID}}, ShardCount: 2,
		Operation: &volumemeta.Operation{
			Class: qos.ClassConversion, Pending: []volumemeta.Shard{{
				Number: 1, Role: roles[12], Node: endpoint.Peer.ID,
			}},
		},
	}
	require.NoError(t, tablet.UpdateLocally(t.Context(), c.Leader, "", func(transaction *tablet.Transaction) error {
		_, err := volumemeta.CreateVolume(transaction, 1, 0, &volume, 1)
		return err
	}))
	state, err := readVolumeState(c.Leader, volume.ID)
	require.NoError(t, err)

	earlierTerm := c.Leader.GetFirstTerm() - 1
	nodes := c.Storage.NewJobNodes(earlierTerm, func() storage.BuildLayout {
		return storage.BuildLayout{Sources: clusterMap.LocateSources(&volume), Cohorts: []string{"paused"}}
	})
	id, span := build.JobID{Key: build.Key{Volume: volume.ID, ShardNumber: 1}}, shard.Range{Count: 1}
	job := build.Job{
		Class: qos.ClassConversion, Span: span, Rows: shard.RowSet{1: {span}}, BatchBlocks: 1,
	}
	statuses := make(chan build.Status, 1)
	go func() {
		defer close(statuses)
		// The polls also keep the job from expiring.
		for range 4 {
			if status, _ := nodes.PollJob(t.Context(), endpoint.Peer.ID, id, &job); status.IsFinished {
				statuses <- status
				return
			}
		}
	}()
	require.Eventually(t, func() bool {
		jobs, _ := nodes.ListJobs(t.Context(), endpoint.Peer.ID, id.Key)
		return len(jobs) == 1 && !jobs[0].IsFinished
	}, 3*build.PollDuration, build.PollDuration/1000)

	next := state.CloneVolume()
	next.Operation = nil
	step := planner.Step{Action: planner.Abort, Next: &next}
	runner := newTestConverter(t, c).newStepRunner(state, planner.Environment{Map: clusterMap}, step)
	runner.mayHaveJobs = true
	require.NoError(t, runner.runStep(t.Context(), t.Context()))
	require.True(t, (<-statuses).IsFinished, "the job has outlived its operation")

	// The previous leader resumes from a pause, and submits the job again before it has learned of its successor.
	id.Nonce++
	_, err = nodes.PollJob(t.Context(), endpoint.Peer.ID, id, &job)
	require.ErrorIs(t, err, errkind.Conflict, "the node has accepted a job of an aborted build")
}

func TestFailingRepairSkipsRowsOnlyIfNoBuilderReachesTheExcludedNode(t *testing.T) {
	t.Parallel()
	const isolationMethod rpc.Method[[]topology.Peer, bool] = "storage.CheckIsolation"
	state, environment := controltest.NewCappedSplit(t)
	state.IsSealed, environment.Map.Policies = true, nil
	credentials := rpctest.NewCredentials(t)
	delta := cluster.Delta{Version: environment.Map.Version + 1}
	lastIndex := len(state.Shards) - 1
	var isLastNodeConnected atomic.Bool
	for _, node := range environment.Map.Nodes {
		endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: node.ID})
		isolationMethod.Handle(endpoint.Server, func(context.Context, []topology.Peer) (bool, error) {
			return node.ID != state.Shards[lastIndex].Node || !isLastNodeConnected.Load(), nil
		})
		switch node.Address = endpoint.Peer.Address; node.ID {
		case state.Shards[0].Node:
			node.State, node.DownReason = cluster.NodeLost, cluster.BrokenLink
		case state.Shards[1].Node, state.Shards[2].Node, state.Shards[3].Node:
			node.State = cluster.NodeLost
		}
		delta.Nodes = append(delta.Nodes, node)
	}
	environment.Map = environment.Map.ApplyDelta(delta)
	step := planner.Decide(state, environment)
	require.Equal(t, planner.Begin, step.Action, step.Err)
	state.Volume = *step.Next

	leader := rpctest.StartEndpoint(t, credentials, topology.Peer{})
	failure := &volumeindex.StepFailure{}
	blocks := shard.NewRanges(0, 1)
	runner := newTestRunner(t, &controltest.Term{Storage: shardclient.New(leader.Client)})
	runner.state, runner.environment = state, environment
	runner.Index.Backoffs.SetBackoff(state.ID, time.Second, environment.Map, failure)
	current := &volumeBuild{stepRunner: runner, rows: shard.RowSet{state.Code.DataSlots: blocks}}
	require.Empty(t, current.selectSkippedRows(t.Context()), "the failure is not persistent")
	failure.IsPersistent = true
	require.Equal(t, blocks, current.selectSkippedRows(t.Context()), "no builder reaches the excluded node")
	isLastNodeConnected.Store(true)
	require.Empty(t, current.selectSkippedRows(t.Context()), "one builder reaches the excluded node")
}

func TestProgressCommitsOfAllBuildsHaveOneRate(t *testing.T) {
	for buildCount, expected := range map[int]time.Duration{
		1: recordInterval, 250: recordInterval, 1000: 20 * time.Second, 20_000: time.Minute,
	} {
		interval := recordInterval
		for !isProgressCommitDue(buildCount, interval) {
			interval += recordInterval
		}
		require.Equal(t, expected, interval, "%d builds", buildCount)
	}
}

// F1120: a small volume has jobs only for its first builders, so the node with the lowest ID built all of its repairs.
func TestRepairsBeginWithDifferentBuilders(t *testing.T) {
	state, environment := controltest.NewCappedSplit(t)
	state.IsSealed, environment.Map.Policies = true, nil
	lost := environment.Map.Nodes[state.Shards[0].Node]
	lost.State = cluster.NodeLost
	environment.Map = environment.Map.ApplyDelta(cluster.Delta{Version: environment.Map.Version + 1, Nodes: []cluster.Node{lost}})
	step := planner.Decide(state, environment)
	require.Equal(t, planner.Begin, step.Action, step.Err)
	state.Volume = *step.Next
	require.True(t, state.Operation.IsRepair())

	firstBuilders := map[topology.NodeID]bool{}
	for range 200 {
		current := &volumeBuild{
			stepRunner: &stepRunner{state: state, environment: environment}, rows: shard.RowSet{state.Code.DataSlots: shard.NewRanges(0, 1)},
		}
		require.NoError(t, current.updateLayout())
		firstBuilders[current.builders[0]] = true
	}
	require.Greater(t, len(firstBuilders), state.Code.DataSlots/2)
}

// F773: a node replaces a job whose digest differs from that of a poll.
func TestJobsFollowTheCohortsWhosePauseHoldsTheirVolume(t *testing.T) {
	state, environment := controltest.NewCappedSplit(t)
	steps := controltest.RunStepsUntil(t, state, environment, planner.Begin)
	state.Volume = *steps[len(steps)-1].Next
	current := &volumeBuild{stepRunner: &stepRunner{state: state, environment: environment}}
	require.NoError(t, current.updateLayout())
	before := current.layout.Load()
	require.Equal(t, []string{"0"}, before.Cohorts)

	delta := cluster.Delta{Version: environment.Map.Version + 1}
	for _, node := range environment.Map.Nodes {
		node.Cohort = "new"
		delta.Nodes = append(delta.Nodes, node)
	}
	current.environment.Map = environment.Map.ApplyDelta(delta)
	require.NoError(t, current.updateLayout())
	require.Equal(t, []string{"new"}, current.layout.Load().Cohorts)
	require.NotEqual(t, before.ComputeDigest(), current.layout.Load().ComputeDigest())
}
