package compactor

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/config"
	"restripe/internal/control/allocator"
	"restripe/internal/control/collector"
	"restripe/internal/control/controltest"
	"restripe/internal/control/packing"
	"restripe/internal/control/reporting"
	"restripe/internal/control/volumeindex"
	"restripe/internal/control/workload"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/pack"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

type overloadedMeter struct{}

func (overloadedMeter) MeasureDelay(time.Time) time.Duration { return time.Second }

func TestMovesOfAllTabletsShareOneBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const tabletCount, rowCount, burstCount, maxMovesPerSecond = 132, 12, 100, 50
	overloaded, leader := budget.NewControlBudget(1, overloadedMeter{}), tablettest.StartLeader(t)
	policy, startedAt := packing.Policy{Settings: metadata.NewDefaultSettings()}, time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var passes []*movePass
	var tablets sync.WaitGroup
	for range tabletCount {
		pass := newMovePass(newTestMover(t, leader, overloaded), policy, 0, time.Time{})
		passes = append(passes, pass)
		tablets.Go(func() {
			pass.startMoves(ctx, make([]packing.Row, rowCount))
			_ = pass.moves.Wait()
		})
	}
	tablets.Wait()
	startedCount := 0
	for _, pass := range passes {
		startedCount += pass.startedCount
	}
	require.Less(t, startedCount, burstCount+int(maxMovesPerSecond*time.Since(startedAt).Seconds()))
}

// A move can take a minute, and the root's answer to the backlog a fraction of a second.
func TestPassUsesAHigherLimitBeforeAnyMoveHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		compactor := newTestMover(t, nil, controltest.NewBudget())
		clusterMap := compactor.Cluster.GetMap()
		*clusterMap = *controltest.NewRackMap(12, 20, 20, 20, 20, 20)
		clusterMap.Settings.TabletCount = 50
		pass := newMovePass(compactor, packing.Policy{Settings: clusterMap.Settings}, 0, time.Time{})
		pass.runningCount = pass.getConcurrency()
		var waiter sync.WaitGroup
		var hasWorker atomic.Bool
		waiter.Go(func() {
			pass.waitForWorker()
			hasWorker.Store(true)
		})
		time.Sleep(time.Second)
		require.False(t, hasWorker.Load())
		startedAt := time.Now()
		// The root knows no other backlog.
		exchange := func(_ context.Context, own workload.Backlogs) (workload.Backlogs, error) { return own, nil }
		go compactor.Shares.RunReports(t.Context(), exchange, func() {})
		waiter.Wait()
		require.Less(t, time.Since(startedAt), time.Second)
	})
}

func TestNewLeaderResumesABackgroundPassWithoutItsInterval(t *testing.T) {
	t.Parallel()
	overloaded, leader := budget.NewControlBudget(1, overloadedMeter{}), tablettest.StartLeader(t)
	hasBacklog := func() bool {
		hasBacklog, err := (&passProgress{leader: leader}).loadBacklog(t.Context())
		return hasBacklog || err != nil
	}
	require.False(t, hasBacklog())
	policy := packing.Policy{Settings: metadata.NewDefaultSettings()}
	interrupted := newMovePass(newTestMover(t, leader, overloaded), policy, 0, time.Now().Add(time.Hour))
	interrupted.startMoves(t.Context(), make([]packing.Row, 1))
	require.NoError(t, interrupted.moves.Wait())
	require.True(t, hasBacklog())

	successor := newTestMover(t, leader, overloaded)
	var term sync.WaitGroup
	t.Cleanup(term.Wait)
	term.Go(func() { successor.Run(t.Context()) })
	timeout := packing.GetPassInterval(successor.Cluster.GetMap().Settings) / 2
	require.Eventually(t, func() bool { return !hasBacklog() }, timeout, 10*time.Millisecond)
}

func TestBackgroundPassFailsNoRequest(t *testing.T) {
	leader, _ := tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
		metadata.RegisterHandlers(host, func(volume *volumemeta.Volume, extent shard.Extent) (isGone bool,
			mayRecover bool) {
			return redundancy.IsExtentLost(new(cluster.Map), volume, extent)
		}, nil)
	})
	m := &Compactor{}
	getSummaryAfterPass := func(passErr error) reporting.PackingSummary {
		m.recordPassOutcome(passErr)
		summary, err := tablet.View(t.Context(), leader,
			func(reader tablet.Reader) (summary reporting.PackingSummary, err error) {
				err = m.ReadSummary(reader, &summary)
				return summary, err
			})
		require.NoError(t, err)
		return summary
	}
	require.Zero(t, getSummaryAfterPass(shard.ErrSealed.Errorf("volume 1-1p is sealed")))
	require.Equal(t, reporting.PackingSummary{Failure: "no space"}, getSummaryAfterPass(errors.New("no space")))
	require.Zero(t, getSummaryAfterPass(nil))
}

// A background move can commit after a request has freed the garbage, and leave the requested passes no work.
func TestRequestFreesOldCopyOfMoveThatPrecedesItsPasses(t *testing.T) {
	ctx := t.Context()
	leader, router := tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
		metadata.RegisterHandlers(host, func(volume *volumemeta.Volume, extent shard.Extent) (isGone bool,
			mayRecover bool) {
			return redundancy.IsExtentLost(new(cluster.Map), volume, extent)
		}, nil)
	})
	_, err := metadata.UpdateMarker.Call(ctx, router, leader.GetID(),
		metadata.MarkerRequest{Action: metadata.CreateMarker})
	require.NoError(t, err)
	requireUpdate := func(update func(*tablet.Transaction) error) {
		require.NoError(t, tablet.UpdateLocally(ctx, leader, "", update))
	}
	createExtent := func(kind volumemeta.VolumeKind, offset int64) shard.Extent {
		volume := volumemeta.Volume{
			Kind: kind, Code: metadata.NewDefaultSettings().Code, Profile: metadata.NewDefaultSettings().DefaultProfile,
		}
		requireUpdate(func(transaction *tablet.Transaction) error {
			allocation, err := volumemeta.CreateVolume(transaction, leader.GetID(), 0, &volume, 100)
			volumemeta.ReserveBlocks(transaction, volume.ID, allocation, 1)
			return err
		})
		return shard.Extent{
			Volume: volume.ID, Length: 10, Shape: shard.RowShape{ChunkBlocks: 1, UsedSlots: 1}, Offset: offset,
		}
	}
	staged, packed := createExtent(volumemeta.StagingVolume, 0), createExtent(volumemeta.PackedVolume, 100)
	address := metadata.ContentAddress{
		ObjectAddress: metadata.ObjectAddress{Key: "key"}, Content: metadata.NewContentID(),
	}
	requireUpdate(func(transaction *tablet.Transaction) error {
		return metadata.ImportObject(transaction, metadata.CommitObjectRequest{
			BodyRequest: metadata.BodyRequest{ContentAddress: address, Extent: &staged, EndOffset: staged.Length},
			Object:      metadata.Object{Content: address.Content, Size: staged.Length},
		})
	})
	requireUpdate(func(transaction *tablet.Transaction) error {
		members, err := volumemeta.ListRowMembers(transaction, staged.Volume, staged.Block)
		require.NoError(t, err)
		_, err = volumemeta.CommitMove(transaction,
			volumemeta.Move{Members: []volumemeta.MovedMember{{Member: members[0], NewExtent: packed}}})
		return err
	})
	getOldCopyBytes := func() int64 {
		state, err := tablet.View(ctx, leader, func(reader tablet.Reader) (volumemeta.VolumeState, error) {
			return volumemeta.ReadVolumeState(reader, staged.Volume)
		})
		require.NoError(t, err)
		return state.Usage.OldCopyBytes
	}
	require.Equal(t, staged.Length, getOldCopyBytes())

	failure, err := newTestMover(t, leader, controltest.NewBudget()).runRequestedPasses(ctx, collector.RequestID{})
	require.NoError(t, err)
	require.Empty(t, failure)
	require.Zero(t, getOldCopyBytes())
}

// newTestMover returns the compactor of leader, whose map has the default settings and no node.
func newTestMover(t *testing.T, leader *tablet.Leader, controlBudget *budget.ControlBudget) *Compactor {
	client := mapclient.New(nil, nil)
	client.GetMap().Settings = metadata.NewDefaultSettings()
	index := volumeindex.New(t.Context(), leader, client, controlBudget)
	return New(Dependencies{
		Leader: leader, Cluster: client, Budget: controlBudget, Logger: slog.Default(), Index: index,
		Shares:    workload.NewShares(),
		Allocator: allocator.New(t.Context(), leader, client, index.NoteChanges),
		Collector: collector.New(collector.Dependencies{Leader: leader, Cluster: client, Index: index}),
	})
}

const unreachableBuilder topology.NodeID = 11

// failMoveOnBrokenLink returns a compactor whose tablet prefers only unreachableBuilder, and the error of a move on
// that node.
func failMoveOnBrokenLink(t *testing.T) (*Compactor, error) {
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
	compactor := newTestMover(t, tablettest.StartLeader(t), controltest.NewBudget())
	compactor.Cluster = mapclient.New(self.Client, nil)
	*compactor.Cluster.GetMap() = *new(cluster.Map).ApplyDelta(delta)
	_, err := compactor.buildRow(t.Context(), pack.Request{Targets: make([]storage.Location, 1)})
	require.Equal(t, []topology.NodeID{unreachableBuilder}, compactor.listFailedNodes())
	return compactor, err
}

func TestOnlyLinkErrorsOfMovesCountAsFailedWork(t *testing.T) {
	t.Parallel()
	compactor, linkErr := failMoveOnBrokenLink(t)
	// The decoded error is that of a builder's own link, which no other leader avoids.
	for passErr, isExpected := range map[error]bool{
		linkErr: true, errkind.EncodeError(linkErr).DecodeError(): false, errkind.NoSpace: false, nil: false,
	} {
		compactor.recordPassOutcome(passErr)
		require.Equal(t, isExpected, compactor.HasLinkFailure(), "error %v", passErr)
	}
}

func TestLaterPassAvoidsAnUnreachableBuilder(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	compactor, _ := failMoveOnBrokenLink(t)
	require.Eventually(t, func() bool {
		return compactor.Cluster.RPC.Health.GetState(compactor.Cluster.GetMap().Nodes[unreachableBuilder].GetPeer()) > health.Slow
	}, 30*time.Second, 10*time.Millisecond)
	// The default interval between passes exceeds failedNodeExclusion.
	clear(compactor.failedNodes)
	builder, err := compactor.acquireBuilder()
	require.NoError(t, err)
	require.NotEqual(t, unreachableBuilder, builder.ID)
}

// F1110. The stub builder answers only after the move has been cancelled.
func TestMoveIsCancelledOnceItsDestinationIsSealed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	credentials, leader := rpctest.NewCredentials(t), tablettest.StartLeader(t)
	settings := metadata.NewDefaultSettings()
	destination := volumemeta.Volume{Kind: volumemeta.PackedVolume, Code: settings.Code, Profile: settings.DefaultProfile}
	member := shard.Extent{Volume: 1, Length: 10}
	require.NoError(t, tablet.UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
		volumemeta.LiveTable.Put(transaction, volumemeta.GetRowKey(member), volumemeta.RowRecord{})
		_, err := volumemeta.CreateVolume(transaction, leader.GetID(), 0, &destination, 100)
		return err
	}))
	request := pack.Request{
		Members: []pack.Member{{Extent: member}}, Targets: []storage.Location{{Shard: shard.ID{Volume: destination.ID}}},
	}
	cause, err := tablet.View(ctx, leader, func(reader tablet.Reader) (cause, err error) {
		return findCancelCause(reader, request)
	})
	require.NoError(t, errors.Join(cause, err), "a move into an open volume must continue")

	builder, hasStopped := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 2}), make(chan struct{})
	rpc.Method[pack.Request, pack.Result]("pack.BuildRow").Handle(builder.Server,
		func(ctx context.Context, _ pack.Request) (pack.Result, error) {
			defer close(hasStopped)
			assert.NoError(t, tablet.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
				_, err := allocator.SealVolume(transaction, destination.ID)
				return err
			}))
			<-ctx.Done()
			return pack.Result{}, ctx.Err()
		})
	compactor := newTestMover(t, leader, controltest.NewBudget())
	compactor.Cluster = mapclient.New(rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1}).Client, nil)
	_, err = compactor.callBuilder(ctx,
		cluster.Node{NodeInfo: cluster.NodeInfo{ID: builder.Peer.ID, Address: builder.Peer.Address}}, request)
	require.ErrorIs(t, err, shard.ErrSealed)
	select {
	case <-hasStopped:
	case <-ctx.Done():
		t.Fatal("the builder continues the cancelled move")
	}
}

// F299.
func TestMoveIsPostponedIfTheShardsOfAnUnreadableSourceHaveChanged(t *testing.T) {
	for name, test := range map[string]struct {
		changeVolume        func(*volumemeta.Volume)
		expectsPostponement bool
	}{
		"shard is replaced": {func(volume *volumemeta.Volume) {
			volume.Shards[0].Number, volume.Shards[0].Node = 1, 2
		}, true},
		"shards are unchanged": {func(volume *volumemeta.Volume) { volume.HasUnscrubbedDamage = true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			leader, router := tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
				metadata.RegisterHandlers(host,
					func(volume *volumemeta.Volume, extent shard.Extent) (isGone bool, mayRecover bool) {
						return redundancy.IsExtentLost(new(cluster.Map), volume, extent)
					}, nil)
			})
			_, err := metadata.UpdateMarker.Call(t.Context(), router, leader.GetID(),
				metadata.MarkerRequest{Action: metadata.CreateMarker})
			require.NoError(t, err)
			requireUpdate := func(update func(*tablet.Transaction) error) {
				require.NoError(t, tablet.UpdateLocally(t.Context(), leader, "", update))
			}
			settings := metadata.NewDefaultSettings()
			source := volumemeta.Volume{
				Kind: volumemeta.StagingVolume, Code: settings.Code, Profile: settings.DefaultProfile,
				Shards:     []volumemeta.Shard{{Role: settings.Code.ListRoles(settings.DefaultProfile)[0], Node: 1}},
				ShardCount: 2,
			}
			requireUpdate(func(transaction *tablet.Transaction) error {
				allocation, err := volumemeta.CreateVolume(transaction, leader.GetID(), 0, &source, 100)
				volumemeta.ReserveBlocks(transaction, source.ID, allocation, 1)
				return err
			})
			extent := shard.Extent{Volume: source.ID, Length: 10, Shape: shard.RowShape{ChunkBlocks: 1, UsedSlots: 1}}
			address := metadata.ContentAddress{
				ObjectAddress: metadata.ObjectAddress{Key: "key"}, Content: metadata.NewContentID(),
			}
			requireUpdate(func(transaction *tablet.Transaction) error {
				return metadata.ImportObject(transaction, metadata.CommitObjectRequest{
					BodyRequest: metadata.BodyRequest{
						ContentAddress: address, Extent: &extent, EndOffset: extent.Length,
					},
					Object: metadata.Object{Content: address.Content, Size: extent.Length},
				})
			})
			requireUpdate(func(transaction *tablet.Transaction) error {
				volume, err := volumemeta.ReadVolume(transaction, source.ID)
				require.NoError(t, err)
				next := volume.CloneVolume()
				test.changeVolume(&next)
				return volumemeta.SwapVolume(transaction, volume, &next)
			})

			m := newTestMover(t, leader, controltest.NewBudget())
			outcome := pack.MemberResult{Failure: errkind.EncodeError(errkind.Corrupt.Errorf("too few shards to decode block 0"))}
			err = m.handleReadOutcome(t.Context(), volumemeta.Member{Key: []byte("key"), Extent: extent}, &source,
				outcome)
			require.Error(t, err)
			require.Equal(t, test.expectsPostponement, isPostponement(err), err)
			require.Equal(t, test.expectsPostponement, len(m.unreadableMembers) == 0)
		})
	}
}

// F1207. A later collection would merge two sparse volumes.
func TestMovesLeaveOneSparseVolumeInAnyOrderOfReservations(t *testing.T) {
	t.Parallel()
	const rowsPerVolume, rowCount = 4, 10
	for delayedIndex := range 3 {
		term, _ := controltest.StartConfirmedTerm(t, &controltest.StubRoot{}, func(host *tablet.Host) {
			allocator.TakeRingIndex.Handle(host, new(allocator.RingIndexIssuer).ServeRingIndex)
		})
		clusterMap := term.Cluster.GetMap()
		*clusterMap = *controltest.NewRackMap(12, slices.Repeat([]int{20}, 15)...)
		settings := &clusterMap.Settings
		settings.TabletCount, settings.VolumeSize = 1, rowsPerVolume*settings.GetRowSize()
		compactor := New(Dependencies{
			Leader: term.Leader, Cluster: term.Cluster, Shares: workload.NewShares(),
			Index:     volumeindex.New(t.Context(), term.Leader, term.Cluster, controltest.NewBudget()),
			Allocator: allocator.New(t.Context(), term.Leader, term.Cluster, nil),
		})
		member := volumemeta.Member{Extent: shard.Extent{Volume: 1, Length: settings.GetRowSize()}}
		row := packing.NewPacker(*settings).AddMembers([]packing.Candidate{{Member: member}})[0]
		pass := newMovePass(compactor, packing.Policy{Settings: *settings}, 0, time.Time{})
		pass.unreservedBytes.Store(rowCount * row.GetByteCount())
		var openTargets []func() int
		for range rowCount {
			openTargets = append(openTargets, pass.deferOpenTarget(row))
		}
		delayed := openTargets[delayedIndex]
		rowCounts := map[shard.VolumeID]int{}
		for _, takeOpenTarget := range append(slices.Delete(openTargets, delayedIndex, delayedIndex+1), delayed) {
			request := pack.Request{
				Code: settings.Code, ChunkSize: settings.ChunkSize, SpaceUse: shard.GrowthUse,
				Members: []pack.Member{{Extent: member.Extent}},
			}
			volume, err := compactor.reserveTarget(t.Context(), &request, row, nil, takeOpenTarget)
			require.NoError(t, err)
			rowCounts[volume.ID]++
		}
		require.Equal(t, []int{2, rowsPerVolume, rowsPerVolume}, slices.Sorted(maps.Values(rowCounts)),
			"move %d reserves last", delayedIndex)
	}
}
