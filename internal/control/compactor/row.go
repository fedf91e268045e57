package compactor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/allocator"
	"restripe/internal/control/fencing"
	"restripe/internal/control/packing"
	"restripe/internal/control/volumeapi"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/pack"
	"restripe/internal/tablet"
)

const (
	// unreadableRetryDelay keeps a member that cannot be decoded from causing a move in every pass.
	unreadableRetryDelay = time.Hour
	sourceCheckInterval  = time.Second
	// failedNodeExclusion is how long moves avoid a node on which one has failed.
	failedNodeExclusion = 16 * time.Second
)

// moveRow has a storage node copy the members of row to a packed volume, and then swaps their extents. It returns the
// members that were copied, unless all of them have changed meanwhile, also with the error of another member.
func (compactor *Compactor) moveRow(
	ctx context.Context, row packing.Row, takeOpenTarget func() int,
) ([]volumemeta.MovedMember, error) {
	sources, err := compactor.readSources(row)
	if err != nil || len(sources) == 0 {
		return nil, err
	}
	request, members := compactor.prepareRequest(row, sources)
	volume, err := compactor.reserveTarget(ctx, &request, row, sources, takeOpenTarget)
	if err != nil {
		return nil, err
	}
	defer compactor.Index.Moves.TrackDestination(volume.ID)()
	result, err := compactor.buildRow(ctx, request)
	switch {
	case errors.Is(err, shard.ErrSealed) || errors.Is(err, shard.ErrReused):
		_, sealErr := compactor.Allocator.ReportReuse(ctx, volume.ID)
		return nil, errors.Join(err, sealErr)
	case errors.Is(err, errkind.NoSpace):
		// The chunks that did fit hold the space that the next attempt needs, until the audit that follows a seal.
		return nil, errors.Join(err, compactor.sealVolumes(ctx, func([]packing.Volume) []shard.VolumeID {
			return []shard.VolumeID{volume.ID}
		}))
	case err != nil:
		return nil, err
	}
	move := volumemeta.Move{VolumeCreatedAt: volume.CreatedAt, IsPartial: row.IsPartial}
	var memberErr error
	for index, outcome := range result.Members {
		memberErr = cmp.Or(memberErr, compactor.handleReadOutcome(ctx, members[index],
			sources[members[index].Extent.Volume], outcome))
		if outcome.Extent != nil {
			move.Members = append(move.Members,
				volumemeta.MovedMember{Member: members[index], NewExtent: *outcome.Extent})
		}
	}
	if len(move.Members) == 0 {
		return nil, memberErr
	}
	// Builds that a slow node has held end together, so the commit needs a turn of its own.
	if err := compactor.Budget.WaitForTurn(ctx, budget.MoveWork); err != nil {
		return nil, err
	}
	if err := allocator.CheckDestination(compactor.Cluster.GetMap(), sources.combineProfiles(), &volume); err != nil {
		return nil, err
	}
	committed, err := compactor.commitMove(ctx, move)
	if errors.Is(err, shard.ErrReused) {
		_, sealErr := compactor.Allocator.ReportReuse(ctx, volume.ID)
		err = errors.Join(err, sealErr)
	}
	if err != nil || committed.MovedCount == 0 {
		return nil, cmp.Or(err, memberErr)
	}
	return move.Members, memberErr
}

// sourceVolumes holds the volumes of the members of a move.
type sourceVolumes map[shard.VolumeID]*volumemeta.Volume

func (sources sourceVolumes) combineProfiles() (profile erasure.Profile) {
	for _, source := range sources {
		profile = cluster.CombineProfiles(profile, source.Profile)
	}
	return profile
}

// readSources omits the volumes that have been deleted. It asks no quorum, because the reservation that follows does.
func (compactor *Compactor) readSources(row packing.Row) (sourceVolumes, error) {
	return tablet.ViewUnconfirmed(compactor.Leader, func(reader tablet.Reader) (sourceVolumes, error) {
		sources := sourceVolumes{}
		for _, member := range row.Members {
			id := member.Extent.Volume
			if sources[id] != nil {
				continue
			}
			state, err := volumemeta.ReadVolumeState(reader, id)
			if err == nil {
				sources[id] = &state.Volume
			} else if !errors.Is(err, errkind.NotFound) {
				return nil, err
			}
		}
		return sources, nil
	})
}

// prepareRequest locates the members of row, and omits those whose volume is not among sources.
func (compactor *Compactor) prepareRequest(
	row packing.Row, sources sourceVolumes,
) (request pack.Request, members []volumemeta.Member) {
	clusterMap := compactor.Cluster.GetMap()
	request = pack.Request{
		Code: clusterMap.Settings.Code, ChunkSize: clusterMap.Settings.ChunkSize,
		SpaceUse: selectSpaceUse(clusterMap, row),
	}
	request.Sources = map[shard.VolumeID][]storage.Location{}
	for id, source := range sources {
		request.Sources[id] = clusterMap.LocateSources(source)
	}
	for _, member := range row.Members {
		if member.IsSmall(clusterMap.Settings) {
			request.ChunkSize = max(request.ChunkSize, member.Extent.Length)
		}
		if request.Sources[member.Extent.Volume] != nil {
			members = append(members, member.Member)
			request.Members = append(request.Members, pack.Member{Key: member.Key, Extent: member.Extent})
		}
	}
	return request, members
}

// reserveTarget sets the targets and blocks of request. It avoids the nodes that have failed, if enough others remain.
func (compactor *Compactor) reserveTarget(
	ctx context.Context, request *pack.Request, row packing.Row, sources sourceVolumes, takeOpenTarget func() int,
) (volumemeta.Volume, error) {
	index, err := pack.PlanRow(request.Members, request.Code.DataSlots, request.ChunkSize)
	if err != nil {
		return volumemeta.Volume{}, err
	}
	compactor.reservationMutex.Lock()
	defer compactor.reservationMutex.Unlock()
	allocation := allocator.Request{
		ReservationRequest: volumeapi.ReservationRequest{
			BlockCount: index.Shape.ChunkBlocks, Avoided: compactor.listFailedNodes(), Kind: volumemeta.PackedVolume,
		},
		OpenTarget: takeOpenTarget(), Use: request.SpaceUse, SourceProfile: sources.combineProfiles(),
		MovingEpoch: compactor.Index.Moves.GetMovingEpoch(),
	}
	if len(allocation.Avoided) > 0 && !allocator.HasEnoughSpace(compactor.Cluster.GetMap(), request.SpaceUse,
		allocation.Avoided...) {
		allocation.Avoided = nil
	}
	reservation, use, err := compactor.allocateDestination(ctx, allocation, row, sources)
	clusterMap := compactor.Cluster.GetMap()
	request.Blocks, request.SpaceUse = reservation.Blocks, use
	for _, entry := range reservation.Volume.Shards {
		request.Targets = append(request.Targets, clusterMap.LocateShard(&reservation.Volume, entry))
	}
	return reservation.Volume, err
}

// buildRow calls a builder, and notes the nodes to blame for an error.
func (compactor *Compactor) buildRow(ctx context.Context, request pack.Request) (pack.Result, error) {
	builder, err := compactor.acquireBuilder()
	if err != nil {
		return pack.Result{}, err
	}
	result, err := compactor.callBuilder(ctx, builder, request)
	compactor.stateMutex.Lock()
	defer compactor.stateMutex.Unlock()
	compactor.builderLoads[builder.ID]--
	if compactor.builderLoads[builder.ID] == 0 {
		delete(compactor.builderLoads, builder.ID)
	}
	if err == nil && len(result.Members) != len(request.Members) {
		err = errkind.Invalid.Errorf("the result has %d members, expected %d", len(result.Members),
			len(request.Members))
	}
	if err == nil || errors.Is(err, errSourcesFreed) || errors.Is(err, shard.ErrSealed) ||
		errors.Is(err, shard.ErrReused) {
		return result, err
	}
	// A builder that cannot reach many targets is itself at fault.
	blamed := result.FailedTargets
	if len(blamed) == 0 || len(blamed) > request.Code.ParitySlots && !errors.Is(err, errkind.NoSpace) {
		blamed = []topology.NodeID{builder.ID}
	}
	for _, id := range blamed {
		compactor.failedNodes[id] = time.Now().Add(failedNodeExclusion)
	}
	return result, fmt.Errorf("builder %s: %w", builder.Name, err)
}

// errSourcesFreed is no failure. The next pass moves the members that are left.
var errSourcesFreed = errors.New("half of the members of a move have been freed")

// callBuilder cancels the build once findCancelCause has a cause.
func (compactor *Compactor) callBuilder(
	ctx context.Context, builder cluster.Node, request pack.Request,
) (pack.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer clock.StartRepeating(ctx, sourceCheckInterval, func(context.Context) bool {
		cause, err := tablet.ViewUnconfirmed(compactor.Leader, func(reader tablet.Reader) (cause, err error) {
			return findCancelCause(reader, request)
		})
		if err == nil && cause != nil {
			cancel(cause)
		}
		return true
	})()
	result, err := pack.BuildRow(ctx, compactor.Cluster.RPC, builder.GetPeer(), request)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return result, err
}

// findCancelCause returns a nil cause while the build of request is worth finishing.
//
// A move cannot commit into a sealed volume, and every wave and collection seals the destinations of background moves.
// A builder cannot tell freed members from damaged ones, and tries to decode each.
func findCancelCause(reader tablet.Reader, request pack.Request) (cause, err error) {
	destinationID := request.Targets[0].Shard.Volume
	destination, err := volumemeta.ReadVolume(reader, destinationID)
	if errors.Is(err, errkind.NotFound) || err == nil && destination.IsSealed {
		return shard.ErrSealed.Errorf("volume %s was sealed during a move into it", destinationID), nil
	} else if err != nil {
		return nil, err
	}
	freedCount, err := countFreedMembers(reader, request.Members)
	if err != nil || 2*freedCount < len(request.Members) {
		return nil, err
	}
	return errSourcesFreed, nil
}

func countFreedMembers(reader tablet.Reader, members []pack.Member) (freedCount int, err error) {
	for _, member := range members {
		isLive, err := volumemeta.IsExtentLive(reader, member.Extent)
		if err != nil {
			return 0, err
		}
		if !isLive {
			freedCount++
		}
	}
	return freedCount, nil
}

// acquireBuilder counts a move on the node that it returns. It avoids unreachable nodes, because failedNodes may expire
// between passes.
func (compactor *Compactor) acquireBuilder() (cluster.Node, error) {
	clusterMap := compactor.Cluster.GetMap()
	failed := append(compactor.listFailedNodes(),
		compactor.Cluster.RPC.Health.ListPeers(health.Unreachable, health.Refusing)...)
	nodes := packing.ListBuilders(clusterMap)
	if len(nodes) == 0 {
		return cluster.Node{}, errkind.Unavailable.Errorf("no storage node is up and in service")
	}
	compactor.stateMutex.Lock()
	defer compactor.stateMutex.Unlock()
	tabletIndex, tabletCount := int(compactor.Leader.GetID())-1, clusterMap.Settings.TabletCount
	index := packing.SelectBuilder(nodes, compactor.builderLoads, tabletIndex, tabletCount, compactor.startedCount,
		failed...)
	builder := clusterMap.Nodes[nodes[index]]
	compactor.builderLoads[builder.ID]++
	compactor.startedCount++
	return builder, nil
}

// errSourceShardsChanged is no failure. The next pass reads the current shards.
var errSourceShardsChanged = errors.New("the shards of a source volume have changed during a move")

// handleReadOutcome reports the damage that the builder has met. It returns the failure of a member that is still live,
// or errSourceShardsChanged if its volume no longer has the shards of source, because the builder takes a deleted file
// for a corrupt one.
func (compactor *Compactor) handleReadOutcome(
	ctx context.Context, member volumemeta.Member, source *volumemeta.Volume, outcome pack.MemberResult,
) error {
	for _, corrupt := range outcome.CorruptSources {
		if _, err := compactor.Verifier.ReportDamage(ctx,
			volumeapi.DamageReport{Extent: member.Extent, ShardNumber: corrupt.Number}); err != nil {
			return err
		}
	}
	failure := outcome.Failure.DecodeError()
	if failure == nil {
		return nil
	}
	current, err := tablet.View(ctx, compactor.Leader, func(reader tablet.Reader) (*volumemeta.Volume, error) {
		if isLive, err := volumemeta.IsExtentLive(reader, member.Extent); err != nil || !isLive {
			return nil, err
		}
		volume, err := volumemeta.ReadVolume(reader, member.Extent.Volume)
		return &volume.Volume, err
	})
	if err != nil || current == nil {
		return err
	}
	// The record's version also changes with each scrub and damage report, which must not postpone a real failure.
	isSameShard := func(a, b volumemeta.Shard) bool { return a.Number == b.Number && a.Node == b.Node }
	if !slices.EqualFunc(source.ListCommittedShards(), current.ListCommittedShards(), isSameShard) {
		return errSourceShardsChanged
	}
	if errkind.GetKind(failure) == errkind.Corrupt {
		compactor.stateMutex.Lock()
		defer compactor.stateMutex.Unlock()
		compactor.unreadableMembers[string(member.Key)] = time.Now().Add(unreadableRetryDelay)
	}
	return wrapReadError(member.Extent, failure)
}

func wrapReadError(extent shard.Extent, err error) error {
	return fmt.Errorf("cannot read the row at block %d of volume %s: %w", extent.Block, extent.Volume, err)
}

func (compactor *Compactor) commitMove(ctx context.Context, move volumemeta.Move) (volumemeta.MoveResult, error) {
	var unpackedBytes int64
	for _, member := range move.Members {
		if member.IsUnpacked {
			unpackedBytes += member.Extent.Length
		}
	}
	defer compactor.Collector.BeginMoveCommit()()
	result, err := tablet.Update(ctx, compactor.Leader, tablet.RequestID{}, "",
		func(transaction *tablet.Transaction) (volumemeta.MoveResult, error) {
			result, err := volumemeta.CommitMove(transaction, move)
			packedBytes := min(unpackedBytes, result.MovedBytes)
			fencing.RecordMovedRows(transaction, packedBytes, result.MovedBytes-packedBytes)
			return result, err
		})
	// No step is due before the old copies are freed, so the scheduler need not wake up.
	compactor.Index.MarkChanged(result.Volumes...)
	return result, err
}
