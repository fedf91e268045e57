package controller

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardservice"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func (root *stubRoot) getDelta(context.Context, *tablet.Leader, tablet.RequestID, uint64) (cluster.Delta, error) {
	if delta := root.delta.Load(); delta != nil {
		return *delta, nil
	}
	return cluster.Delta{}, errkind.Invalid.Errorf("the root has no map")
}

func (root *stubRoot) confirmLineages(context.Context, *tablet.Leader, tablet.RequestID, []LineageClaim) (LineageConfirmation, error) {
	root.callCount.Add(1)
	head := root.head.Load()
	if head == nil {
		return LineageConfirmation{}, errkind.Unavailable.Errorf("the root has no quorum")
	}
	return LineageConfirmation{Heads: map[tablet.ID]storage.Lineage{1: *head}, HasLostMoves: root.hasLostMoves.Load()}, nil
}

// testTerm is what the components of one term of leadership share.
type testTerm struct {
	leader  *tablet.Leader
	cluster *mapclient.Client
	storage *shardclient.Client
	lineage *lineageKeeper
}

// stubRoot answers ConfirmLineages with head for tablet 1, and fails while head is nil.
type stubRoot struct {
	head         atomic.Pointer[storage.Lineage]
	callCount    atomic.Int32
	hasLostMoves atomic.Bool
	delta        atomic.Pointer[cluster.Delta]
}

// startConfirmedTerm returns the term of a new tablet's leader, and the endpoint of its root.
func startConfirmedTerm(t *testing.T, root *stubRoot) (*testTerm, *rpctest.Endpoint) {
	endpoint := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 2})
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: endpoint.Peer, Server: endpoint.Server, Client: endpoint.Client,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	ConfirmLineages.Handle(host, root.confirmLineages)
	mapclient.GetDelta.Handle(host, root.getDelta)
	require.NoError(t, tablet.Bootstrap(t.Context(), endpoint.Client, metadata.RootTablet, []topology.Peer{endpoint.Peer}))
	client := mapclient.New(endpoint.Client, []string{endpoint.Peer.Address})
	c := &testTerm{leader: tablettest.StartLeader(t), cluster: client, storage: shardclient.New(client.RPC)}
	c.lineage = newLineageConfirmer(client).newKeeper(c.leader)
	root.head.Store(&storage.Lineage{})
	require.NoError(t, c.lineage.loadLineage(t.Context(), 0))
	return c, endpoint
}

func TestLineageGrowsOnlyWithTheMembership(t *testing.T) {
	root := &stubRoot{}
	c, _ := startConfirmedTerm(t, root)
	before, after := []topology.Peer{{ID: 1}}, []topology.Peer{{ID: 2}}
	for _, step := range [][2][]topology.Peer{{before, before}, {before, before}, {before, after}, {before, after}, {after, after}} {
		require.NoError(t, c.lineage.extendLineage(t.Context(), step[0], step[1]))
	}
	require.Len(t, readTestLineage(t, c.leader).Tokens, 3)
	require.EqualValues(t, 1+3, root.callCount.Load())

	lineage, successor := readTestLineage(t, c.leader), newLineageConfirmer(c.cluster).newKeeper(c.leader)
	// The root now refuses any claim that lacks one of the tokens.
	root.head.Store(new(lineage.GetHead()))
	require.NoError(t, successor.loadLineage(t.Context(), 0))
	require.NoError(t, successor.extendLineage(t.Context(), after, after))
	require.Equal(t, lineage, readTestLineage(t, c.leader))
}

// The leader was confirmed at its start, as one is that has since been paused and replaced. The node accepts its root.
func TestUnconfirmedLeaderDestroysNothing(t *testing.T) {
	root := &stubRoot{}
	c, endpoint := startConfirmedTerm(t, root)
	store, err := shardstore.Open(shardstore.Options{Directory: "shards", FileSystem: memfs.New()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	shardservice.Register(endpoint.Server, endpoint.Client, endpoint.Peer.ID, store,
		shardservice.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }))

	role := erasure.Code{DataSlots: 12, ParitySlots: 3, Basis: erasure.Nested}.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3})[0]
	volume := metadata.Volume{Shards: []metadata.Shard{{Role: role, Node: endpoint.Peer.ID}}, ShardCount: 1}
	require.NoError(t, metadata.UpdateLocally(t.Context(), c.leader, "", func(transaction *tablet.Transaction) error {
		// The record has dropped the shard, so a sweep would delete its file.
		dropped := metadata.Volume{ShardCount: 1}
		_, err := metadata.CreateVolume(transaction, 1, 0, &dropped, 1)
		volume.ID = dropped.ID
		return err
	}))
	id, blocks, buffer := volume.GetShardID(volume.Shards[0]), shard.NewRanges(0, 1), make(shard.Buffer, shard.GetBufferSize(1))
	buffer[0] = 1
	buffer.SetDataTags(id.Volume, id.Role, blocks)
	require.NoError(t, c.storage.WriteShards(t.Context(), endpoint.Peer, []shard.ID{id}, blocks, []shard.Buffer{buffer}))
	node := cluster.Node{NodeInfo: cluster.NodeInfo{ID: endpoint.Peer.ID, Address: endpoint.Peer.Address}, State: cluster.NodeUp}
	selector := newOrphanSelector(newSweeperDependencies(c))
	runner := newTestRunner(t, c)
	runner.state.Volume, runner.step.Shards = volume, volume.Shards
	runner.environment.Map = new(cluster.Map).ApplyDelta(cluster.Delta{Nodes: []cluster.Node{node}})

	for expectedError, head := range map[error]*storage.Lineage{storage.ErrObsoleteLeader: {Tokens: []uint64{7}}, errkind.Unavailable: nil} {
		root.head.Store(head)
		_, err = runner.auditShards(t.Context())
		require.ErrorIs(t, err, expectedError)
		require.ErrorIs(t, runner.punchFreedRows(t.Context()).err, expectedError)
		require.ErrorIs(t, runner.buildShards(t.Context(), t.Context()).err, expectedError)
		_, err = selector.selectConfirmedOrphans(t.Context(), orphanQuery{Shards: []shard.ID{id}, Nodes: []topology.NodeID{node.ID}})
		require.ErrorIs(t, err, expectedError)
		require.ErrorIs(t, c.lineage.extendLineage(t.Context(), []topology.Peer{{ID: 1}}, nil), expectedError)
		runner.deleteShards(t.Context(), volume.Shards)
		allocated, err := store.ListAllocatedRanges(id)
		require.NoError(t, err)
		require.Equal(t, blocks, allocated)
	}

	root.head.Store(&storage.Lineage{})
	_, err = selector.selectConfirmedOrphans(t.Context(), orphanQuery{Shards: []shard.ID{id}, Nodes: []topology.NodeID{node.ID}, RootLineage: storage.Lineage{Tokens: []uint64{9}}})
	require.ErrorIs(t, err, storage.ErrObsoleteLeader, "the sweep of another root")

	root.hasLostMoves.Store(true)
	_, err = runner.auditShards(t.Context())
	require.ErrorContains(t, err, "have been quarantined")
	require.ErrorContains(t, runner.punchFreedRows(t.Context()).err, "have been quarantined")
	runner.deleteShards(t.Context(), volume.Shards)
	node.Roles = []config.Role{config.RoleStorage}
	root.delta.Store(&cluster.Delta{Version: 1, Nodes: []cluster.Node{node}, Config: &cluster.Config{
		FormatVersion: cluster.FormatVersion, Restore: cluster.Restore{HasQuarantine: true, HasLostMoves: true},
	}})
	require.NoError(t, metadata.UpdateLocally(t.Context(), c.leader, "", func(transaction *tablet.Transaction) error {
		recordDroppedShards(transaction, &volume, volume.Shards)
		return nil
	}))
	require.NoError(t, runner.deletions.finishDeletions(t.Context()))
	allocated, err := store.ListAllocatedRanges(id)
	require.NoError(t, err)
	require.Equal(t, blocks, allocated)
	reply, err := selector.selectConfirmedOrphans(t.Context(), orphanQuery{Shards: []shard.ID{id}, Nodes: []topology.NodeID{node.ID}})
	require.NoError(t, err)
	require.Empty(t, reply.Orphans)

	root.hasLostMoves.Store(false)
	runner.deleteShards(t.Context(), volume.Shards)
	shards, err := store.ListShards(shardstore.AllTablets)
	require.NoError(t, err)
	require.Empty(t, shards)
}

func TestChangeOfMembersEndsWithItsSecondTokenAtTheRoot(t *testing.T) {
	root := &stubRoot{}
	c, _ := startConfirmedTerm(t, root)
	desired := []topology.Peer{{ID: 1, Address: "127.0.0.1:1"}}
	require.NoError(t, c.lineage.extendLineage(t.Context(), c.leader.GetMembership().Peers, desired))
	callCount := root.callCount.Load()
	require.NoError(t, c.lineage.changeMembers(t.Context(), desired))
	require.Len(t, readTestLineage(t, c.leader).Tokens, 2)
	require.Equal(t, callCount+1, root.callCount.Load())
}

func readTestLineage(t *testing.T, leader *tablet.Leader) storage.Lineage {
	lineage, err := tablet.View(t.Context(), leader, func(reader tablet.Reader) (storage.Lineage, error) {
		return ReadLineage(reader, 0)
	})
	require.NoError(t, err)
	return lineage
}
