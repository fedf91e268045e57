package converter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/controltest"
	"restripe/internal/control/planner"
	"restripe/internal/control/sweeper"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardservice"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
)

// The leader was confirmed at its start, as one is that has since been paused and replaced. The node accepts its root.
func TestUnconfirmedLeaderDestroysNothing(t *testing.T) {
	root := &controltest.StubRoot{}
	c, endpoint := controltest.StartConfirmedTerm(t, root)
	store, err := shardstore.Open(shardstore.Options{Directory: "shards", FileSystem: memfs.New()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	shardservice.Register(endpoint.Server, endpoint.Client, endpoint.Peer.ID, store,
		shardservice.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }))

	role := erasure.Code{DataSlots: 12, ParitySlots: 3,
		Basis: erasure.Nested}.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3})[0]
	volume := volumemeta.Volume{Shards: []volumemeta.Shard{{Role: role, Node: endpoint.Peer.ID}}, ShardCount: 1}
	require.NoError(t, tablet.UpdateLocally(t.Context(), c.Leader, "", func(transaction *tablet.Transaction) error {
		// The record has dropped the shard, so a sweep would delete its file.
		dropped := volumemeta.Volume{ShardCount: 1}
		_, err := volumemeta.CreateVolume(transaction, 1, 0, &dropped, 1)
		volume.ID = dropped.ID
		return err
	}))
	id := volume.GetShardID(volume.Shards[0])
	blocks := shard.NewRanges(0, 1)
	buffer := make(shard.Buffer, shard.GetBufferSize(1))
	buffer[0] = 1
	buffer.SetDataTags(id.Volume, id.Role, blocks)
	require.NoError(t, c.Storage.WriteShards(t.Context(), endpoint.Peer, []shard.ID{id}, blocks,
		[]shard.Buffer{buffer}))
	node := cluster.Node{
		NodeInfo: cluster.NodeInfo{ID: endpoint.Peer.ID, Address: endpoint.Peer.Address}, State: cluster.NodeUp,
	}
	selector := sweeper.NewOrphanSelector(newSweeperDependencies(c))
	runner := newTestRunner(t, c)
	runner.state.Volume, runner.step.Shards = volume, volume.Shards
	runner.environment.Map = new(cluster.Map).ApplyDelta(cluster.Delta{Nodes: []cluster.Node{node}})

	for expectedError, head := range map[error]*storage.Lineage{
		storage.ErrObsoleteLeader: {Tokens: []uint64{7}}, errkind.Unavailable: nil,
	} {
		root.Head.Store(head)
		_, err = runner.auditShards(t.Context())
		require.ErrorIs(t, err, expectedError)
		require.ErrorIs(t, runner.punchFreedRows(t.Context()).err, expectedError)
		require.ErrorIs(t, runner.buildShards(t.Context(), t.Context()).err, expectedError)
		_, err = selector.SelectConfirmedOrphans(t.Context(),
			sweeper.OrphanQuery{Shards: []shard.ID{id}, Nodes: []topology.NodeID{node.ID}})
		require.ErrorIs(t, err, expectedError)
		require.ErrorIs(t, c.Lineage.ExtendLineage(t.Context(), []topology.Peer{{ID: 1}}, nil), expectedError)
		runner.deleteShards(t.Context(), volume.Shards)
		allocated, err := store.ListAllocatedRanges(id)
		require.NoError(t, err)
		require.Equal(t, blocks, allocated)
	}

	root.Head.Store(&storage.Lineage{})
	_, err = selector.SelectConfirmedOrphans(t.Context(), sweeper.OrphanQuery{
		Shards: []shard.ID{id}, Nodes: []topology.NodeID{node.ID}, RootLineage: storage.Lineage{Tokens: []uint64{9}},
	})
	require.ErrorIs(t, err, storage.ErrObsoleteLeader, "the sweep of another root")

	root.HasLostMoves.Store(true)
	_, err = runner.auditShards(t.Context())
	require.ErrorContains(t, err, "have been quarantined")
	require.ErrorContains(t, runner.punchFreedRows(t.Context()).err, "have been quarantined")
	runner.deleteShards(t.Context(), volume.Shards)
	node.Roles = []config.Role{config.RoleStorage}
	root.Delta.Store(&cluster.Delta{Version: 1, Nodes: []cluster.Node{node}, Config: &cluster.Config{
		FormatVersion: cluster.FormatVersion, Restore: cluster.Restore{HasQuarantine: true, HasLostMoves: true},
	}})
	require.NoError(t, tablet.UpdateLocally(t.Context(), c.Leader, "", func(transaction *tablet.Transaction) error {
		sweeper.RecordDroppedShards(transaction, &volume, volume.Shards)
		return nil
	}))
	require.NoError(t, runner.Deletions.FinishDeletions(t.Context()))
	allocated, err := store.ListAllocatedRanges(id)
	require.NoError(t, err)
	require.Equal(t, blocks, allocated)
	reply, err := selector.SelectConfirmedOrphans(t.Context(),
		sweeper.OrphanQuery{Shards: []shard.ID{id}, Nodes: []topology.NodeID{node.ID}})
	require.NoError(t, err)
	require.Empty(t, reply.Orphans)

	root.HasLostMoves.Store(false)
	runner.deleteShards(t.Context(), volume.Shards)
	shards, err := store.ListShards(shardstore.AllTablets)
	require.NoError(t, err)
	require.Empty(t, shards)
}

// quarantineFixture is a leader whose cached map has a quarantine, and one shard file of an empty volume.
type quarantineFixture struct {
	*Converter
	orphans *sweeper.OrphanSelector
	root    *controltest.StubRoot
	store   *shardstore.Store
	node    cluster.Node
	state   volumemeta.VolumeState
}

func newQuarantineFixture(t *testing.T) *quarantineFixture {
	root := &controltest.StubRoot{}
	c, endpoint := controltest.StartConfirmedTerm(t, root)
	store, err := shardstore.Open(shardstore.Options{Directory: "shards", FileSystem: memfs.New()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	shardservice.Register(endpoint.Server, endpoint.Client, endpoint.Peer.ID, store,
		shardservice.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }))
	fixture := &quarantineFixture{Converter: newTestConverter(t, c),
		orphans: sweeper.NewOrphanSelector(newSweeperDependencies(c)), root: root, store: store, node: cluster.Node{
			NodeInfo: cluster.NodeInfo{ID: endpoint.Peer.ID, Address: endpoint.Peer.Address,
				Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp,
		}}

	role := erasure.Code{DataSlots: 12, ParitySlots: 3,
		Basis: erasure.Nested}.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3})[0]
	volume := volumemeta.Volume{Shards: []volumemeta.Shard{{Role: role, Node: endpoint.Peer.ID}}, ShardCount: 1}
	require.NoError(t, tablet.UpdateLocally(t.Context(), c.Leader, "", func(transaction *tablet.Transaction) error {
		_, err := volumemeta.CreateVolume(transaction, 1, 0, &volume, 1)
		return err
	}))
	fixture.state, err = tablet.View(t.Context(), c.Leader, func(reader tablet.Reader) (volumemeta.VolumeState, error) {
		return volumemeta.ReadVolumeState(reader, volume.ID)
	})
	require.NoError(t, err)
	id := volume.GetShardID(volume.Shards[0])
	blocks := shard.NewRanges(0, 1)
	buffer := make(shard.Buffer, shard.GetBufferSize(1))
	buffer[0] = 1
	buffer.SetDataTags(id.Volume, id.Role, blocks)
	require.NoError(t, c.Storage.WriteShards(t.Context(), endpoint.Peer, []shard.ID{id}, blocks,
		[]shard.Buffer{buffer}))

	fixture.setRootMap(1, true)
	clusterMap, err := c.Cluster.SyncMap(t.Context())
	require.NoError(t, err)
	require.True(t, clusterMap.Restore.IsQuarantined(id))
	return fixture
}

func (fixture *quarantineFixture) setRootMap(version uint64, hasQuarantine bool) {
	fixture.root.Delta.Store(&cluster.Delta{
		Version: version, Nodes: []cluster.Node{fixture.node},
		Config: &cluster.Config{
			FormatVersion: cluster.FormatVersion,
			Restore:       cluster.Restore{HasQuarantine: hasQuarantine, HasLostMoves: hasQuarantine},
		},
	})
}

// deleteVolume runs a step that was decided under the cached map, and the pass that finishes its deletions.
func (fixture *quarantineFixture) deleteVolume(t *testing.T) {
	environment := planner.Environment{Map: fixture.Cluster.GetMap()}
	runner := fixture.newStepRunner(fixture.state, environment, planner.Step{Action: planner.Delete})
	require.NoError(t, runner.runStep(t.Context(), t.Context()))
	require.NoError(t, fixture.Deletions.FinishDeletions(t.Context()))
	require.False(t, fixture.Deletions.HasPendingDeletions())
}

func (fixture *quarantineFixture) listFiles(t *testing.T) []shard.ID {
	ids, err := fixture.store.ListShards(shardstore.AllTablets)
	require.NoError(t, err)
	return ids
}

func TestSweepFindsOrphansBeforeTheLeaderHasSeenTheRelease(t *testing.T) {
	fixture := newQuarantineFixture(t)
	fixture.deleteVolume(t)
	ids := fixture.listFiles(t)
	require.Len(t, ids, 1, "a quarantined file")
	query := sweeper.OrphanQuery{Shards: ids, Nodes: []topology.NodeID{fixture.node.ID}}
	reply, err := fixture.orphans.SelectConfirmedOrphans(t.Context(), query)
	require.NoError(t, err)
	require.Empty(t, reply.Orphans)

	fixture.setRootMap(2, false)
	reply, err = fixture.orphans.SelectConfirmedOrphans(t.Context(), query)
	require.NoError(t, err)
	require.Len(t, reply.Orphans, 1)
	require.Equal(t, ids[0], reply.Orphans[0].Shard)
	require.Equal(t, fixture.node.ID, reply.Orphans[0].Node)
}

// The sweeps of the release may have passed before the step commits.
func TestStepThatOutlastsTheQuarantineLeavesNoFile(t *testing.T) {
	fixture := newQuarantineFixture(t)
	fixture.setRootMap(2, false)
	fixture.deleteVolume(t)
	require.Empty(t, fixture.listFiles(t))
}

func TestScrubReadsOnlyTheBuiltBlocksOfEachTarget(t *testing.T) {
	first, second := volumemeta.Shard{Number: 1}, volumemeta.Shard{Number: 2}
	parts := splitByTargets(shard.NewRanges(0, 10), []planner.ScrubTarget{
		{Shard: first, Spans: shard.NewRanges(0, 6)}, {Shard: second, Spans: shard.NewRanges(0, 2)},
		{Shard: volumemeta.Shard{Number: 3}},
	})
	require.Equal(t, []scrubPart{
		{shard.NewRanges(0, 2), []volumemeta.Shard{first, second}}, {shard.NewRanges(2, 4), []volumemeta.Shard{first}},
		{ranges: shard.NewRanges(6, 4)},
	}, parts)
}
