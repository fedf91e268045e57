package controller

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/rpc/health"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage/pack"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestBackgroundPassFailsNoRequest(t *testing.T) {
	leader, _ := tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
		metadata.RegisterHandlers(host, func(volume *metadata.Volume, extent metadata.Extent) (isGone bool, mayRecover bool) {
			return redundancy.IsExtentLost(new(cluster.Map), volume, extent)
		}, nil)
	})
	m := &mover{}
	getSummaryAfterPass := func(passErr error) PackingSummary {
		m.recordPassOutcome(passErr)
		summary, err := tablet.View(t.Context(), leader, func(reader tablet.Reader) (summary PackingSummary, err error) {
			err = m.readSummary(reader, &summary)
			return summary, err
		})
		require.NoError(t, err)
		return summary
	}
	require.Zero(t, getSummaryAfterPass(shard.ErrSealed.Errorf("volume 1-1p is sealed")))
	require.Equal(t, PackingSummary{Failure: "no space"}, getSummaryAfterPass(errors.New("no space")))
	require.Zero(t, getSummaryAfterPass(nil))
}

// A background move can commit after a request has freed the garbage, and leave the requested passes no work.
func TestRequestFreesOldCopyOfMoveThatPrecedesItsPasses(t *testing.T) {
	ctx := t.Context()
	leader, router := tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
		metadata.RegisterHandlers(host, func(volume *metadata.Volume, extent metadata.Extent) (isGone bool, mayRecover bool) {
			return redundancy.IsExtentLost(new(cluster.Map), volume, extent)
		}, nil)
	})
	_, err := metadata.UpdateMarker.Call(ctx, router, leader.GetID(), metadata.MarkerRequest{Action: metadata.CreateMarker})
	require.NoError(t, err)
	requireUpdate := func(update func(*tablet.Transaction) error) {
		require.NoError(t, metadata.UpdateLocally(ctx, leader, "", update))
	}
	createExtent := func(kind metadata.VolumeKind, offset int64) metadata.Extent {
		volume := metadata.Volume{Kind: kind, Code: metadata.NewDefaultSettings().Code, Profile: metadata.NewDefaultSettings().DefaultProfile}
		requireUpdate(func(transaction *tablet.Transaction) error {
			allocation, err := metadata.CreateVolume(transaction, leader.GetID(), 0, &volume, 100)
			metadata.ReserveBlocks(transaction, volume.ID, allocation, 1)
			return err
		})
		return metadata.Extent{Volume: volume.ID, Length: 10, Shape: shard.RowShape{ChunkBlocks: 1, UsedSlots: 1}, Offset: offset}
	}
	staged, packed := createExtent(metadata.StagingVolume, 0), createExtent(metadata.PackedVolume, 100)
	address := metadata.ContentAddress{ObjectAddress: metadata.ObjectAddress{Key: "key"}, Content: metadata.NewContentID()}
	requireUpdate(func(transaction *tablet.Transaction) error {
		return metadata.ImportObject(transaction, metadata.CommitObjectRequest{
			BodyRequest: metadata.BodyRequest{ContentAddress: address, Extent: &staged, EndOffset: staged.Length},
			Object:      metadata.Object{Content: address.Content, Size: staged.Length},
		})
	})
	requireUpdate(func(transaction *tablet.Transaction) error {
		members, err := metadata.ListRowMembers(transaction, staged.Volume, staged.Block)
		require.NoError(t, err)
		_, err = metadata.CommitMove(transaction, metadata.Move{Members: []metadata.MovedMember{{Member: members[0], NewExtent: packed}}})
		return err
	})
	getOldCopyBytes := func() int64 {
		state, err := tablet.View(ctx, leader, func(reader tablet.Reader) (metadata.VolumeState, error) {
			return metadata.ReadVolumeState(reader, staged.Volume)
		})
		require.NoError(t, err)
		return state.Usage.OldCopyBytes
	}
	require.Equal(t, staged.Length, getOldCopyBytes())

	failure, err := newTestMover(t, leader, newTestBudget()).runRequestedPasses(ctx, collectionID{})
	require.NoError(t, err)
	require.Empty(t, failure)
	require.Zero(t, getOldCopyBytes())
}

// newTestMover returns the compactor of leader, whose map has the default settings and no node.
func newTestMover(t *testing.T, leader *tablet.Leader, controlBudget *budget.ControlBudget) *mover {
	client := mapclient.New(nil, nil)
	client.GetMap().Settings = metadata.NewDefaultSettings()
	index := newVolumeIndex(t.Context(), leader, client, controlBudget)
	return newMover(moverDependencies{
		leader: leader, cluster: client, budget: controlBudget, logger: slog.Default(), index: index, shares: newWorkShares(),
		allocator: newBlockAllocator(leader, client, index.noteChanges),
		collector: newGarbageCollector(collectorDependencies{leader: leader, cluster: client, index: index}),
	})
}

const unreachableBuilder topology.NodeID = 11

// failMoveOnBrokenLink returns a compactor whose tablet prefers only unreachableBuilder, and the error of a move on that node.
func failMoveOnBrokenLink(t *testing.T) (*mover, error) {
	const nodeCount = 12
	credentials := rpctest.NewCredentials(t)
	self := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
	delta.Config.Settings.TabletCount = nodeCount
	for id := unreachableBuilder; id < unreachableBuilder+nodeCount; id++ {
		// A node that answers under another ID is unreachable.
		info := cluster.NodeInfo{ID: id, Address: self.Peer.Address, Roles: []config.Role{config.RoleStorage}}
		if id != unreachableBuilder {
			info.Address = rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id}).Peer.Address
		}
		delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
	}
	compactor := newTestMover(t, tablettest.StartLeader(t), newTestBudget())
	compactor.cluster = mapclient.New(self.Client, nil)
	*compactor.cluster.GetMap() = *new(cluster.Map).ApplyDelta(delta)
	_, err := compactor.buildRow(t.Context(), pack.Request{})
	require.Equal(t, []topology.NodeID{unreachableBuilder}, compactor.listFailedNodes())
	return compactor, err
}

func TestOnlyLinkErrorsOfMovesCountAsFailedWork(t *testing.T) {
	t.Parallel()
	compactor, linkErr := failMoveOnBrokenLink(t)
	// The decoded error is that of a builder's own link, which no other leader avoids.
	for passErr, isExpected := range map[error]bool{linkErr: true, errkind.EncodeError(linkErr).DecodeError(): false, errkind.NoSpace: false, nil: false} {
		compactor.recordPassOutcome(passErr)
		require.Equal(t, isExpected, isLinkError(compactor.getLastFailure()), "error %v", passErr)
	}
}

func TestLaterPassAvoidsAnUnreachableBuilder(t *testing.T) {
	t.Parallel()
	compactor, _ := failMoveOnBrokenLink(t)
	require.Eventually(t, func() bool {
		return compactor.cluster.RPC.Health.GetState(compactor.cluster.GetMap().Nodes[unreachableBuilder].GetPeer()) > health.Slow
	}, 30*time.Second, 10*time.Millisecond)
	// The default interval between passes exceeds failedNodeExclusion.
	clear(compactor.failedNodes)
	builder, err := compactor.acquireBuilder()
	require.NoError(t, err)
	require.NotEqual(t, unreachableBuilder, builder.ID)
}
