package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardservice"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
)

// quarantineFixture is a leader whose cached map has a quarantine, and one shard file of an empty volume.
type quarantineFixture struct {
	*volumeConverter
	orphans *orphanSelector
	root    *stubRoot
	store   *shardstore.Store
	node    cluster.Node
	state   metadata.VolumeState
}

func newQuarantineFixture(t *testing.T) *quarantineFixture {
	root := &stubRoot{}
	c, endpoint := startConfirmedTerm(t, root)
	store, err := shardstore.Open(shardstore.Options{Directory: "shards", FileSystem: memfs.New()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	shardservice.Register(endpoint.Server, endpoint.Client, endpoint.Peer.ID, store,
		shardservice.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }))
	fixture := &quarantineFixture{volumeConverter: newTestConverter(t, c), orphans: newOrphanSelector(newSweeperDependencies(c)), root: root, store: store, node: cluster.Node{
		NodeInfo: cluster.NodeInfo{ID: endpoint.Peer.ID, Address: endpoint.Peer.Address, Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp,
	}}

	role := erasure.Code{DataSlots: 12, ParitySlots: 3, Basis: erasure.Nested}.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3})[0]
	volume := metadata.Volume{Shards: []metadata.Shard{{Role: role, Node: endpoint.Peer.ID}}, ShardCount: 1}
	require.NoError(t, metadata.UpdateLocally(t.Context(), c.leader, "", func(transaction *tablet.Transaction) error {
		_, err := metadata.CreateVolume(transaction, 1, 0, &volume, 1)
		return err
	}))
	fixture.state, err = tablet.View(t.Context(), c.leader, func(reader tablet.Reader) (metadata.VolumeState, error) {
		return metadata.ReadVolumeState(reader, volume.ID)
	})
	require.NoError(t, err)
	id, blocks, buffer := volume.GetShardID(volume.Shards[0]), shard.NewRanges(0, 1), make(shard.Buffer, shard.GetBufferSize(1))
	buffer[0] = 1
	buffer.SetDataTags(id.Volume, id.Role, blocks)
	require.NoError(t, c.storage.WriteShards(t.Context(), endpoint.Peer, []shard.ID{id}, blocks, []shard.Buffer{buffer}))

	fixture.setRootMap(1, true)
	clusterMap, err := c.cluster.SyncMap(t.Context())
	require.NoError(t, err)
	require.True(t, clusterMap.Restore.IsQuarantined(id))
	return fixture
}

func (fixture *quarantineFixture) setRootMap(version uint64, hasQuarantine bool) {
	fixture.root.delta.Store(&cluster.Delta{
		Version: version, Nodes: []cluster.Node{fixture.node},
		Config: &cluster.Config{FormatVersion: cluster.FormatVersion, Restore: cluster.Restore{HasQuarantine: hasQuarantine, HasLostMoves: hasQuarantine}},
	})
}

// deleteVolume runs a step that was decided under the cached map, and the pass that finishes its deletions.
func (fixture *quarantineFixture) deleteVolume(t *testing.T) {
	environment := planner.Environment{Map: fixture.cluster.GetMap()}
	runner := fixture.newStepRunner(fixture.state, environment, planner.Step{Action: planner.Delete})
	require.NoError(t, runner.runStep(t.Context(), t.Context()))
	require.NoError(t, fixture.deletions.finishDeletions(t.Context()))
	require.False(t, fixture.deletions.hasPendingDeletions())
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
	query := orphanQuery{Shards: ids, Nodes: []topology.NodeID{fixture.node.ID}}
	reply, err := fixture.orphans.selectConfirmedOrphans(t.Context(), query)
	require.NoError(t, err)
	require.Empty(t, reply.Orphans)

	fixture.setRootMap(2, false)
	reply, err = fixture.orphans.selectConfirmedOrphans(t.Context(), query)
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
