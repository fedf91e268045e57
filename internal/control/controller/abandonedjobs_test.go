package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
	"restripe/internal/storage/shardservice"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
)

// F290: a leader whose first step is an Abort has no driver for the jobs of the previous leader.
func TestAbortCancelsTheJobsOfAnEarlierLeader(t *testing.T) {
	t.Parallel()
	root := &stubRoot{}
	c, endpoint := startConfirmedTerm(t, root)
	store, err := shardstore.Open(shardstore.Options{Directory: "shards", FileSystem: memfs.New()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	service := shardservice.Register(endpoint.Server, endpoint.Client, endpoint.Peer.ID, store,
		shardservice.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }))
	// The job starts no batch, so only a cancellation finishes it while it is polled.
	service.SetConversionPaused(func(string) bool { return true })
	root.delta.Store(&cluster.Delta{Version: 1, Config: &cluster.Config{FormatVersion: cluster.FormatVersion}, Nodes: []cluster.Node{{
		NodeInfo: cluster.NodeInfo{ID: endpoint.Peer.ID, Address: endpoint.Peer.Address, Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp,
	}}})
	clusterMap, err := c.cluster.SyncMap(t.Context())
	require.NoError(t, err)

	roles := erasure.Code{DataSlots: 12, ParitySlots: 3, Basis: erasure.Nested}.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3})
	volume := metadata.Volume{
		Shards: []metadata.Shard{{Role: roles[0], Node: endpoint.Peer.ID}}, ShardCount: 2,
		Operation: &metadata.Operation{Class: qos.ClassConversion, Pending: []metadata.Shard{{Number: 1, Role: roles[12], Node: endpoint.Peer.ID}}},
	}
	require.NoError(t, metadata.UpdateLocally(t.Context(), c.leader, "", func(transaction *tablet.Transaction) error {
		_, err := metadata.CreateVolume(transaction, 1, 0, &volume, 1)
		return err
	}))
	state, err := readVolumeState(c.leader, volume.ID)
	require.NoError(t, err)

	earlierTerm := c.leader.GetFirstTerm() - 1
	nodes := c.storage.NewJobNodes(earlierTerm, func() storage.BuildLayout { return storage.BuildLayout{Sources: clusterMap.LocateSources(&volume)} })
	id, span := build.JobID{Key: build.Key{Volume: volume.ID, ShardNumber: 1}}, shard.Range{Count: 1}
	job := build.Job{Class: qos.ClassConversion, Span: span, Rows: shard.RowSet{1: {span}}, BatchBlocks: 1, Cohorts: []string{"paused"}}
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
