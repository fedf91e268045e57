// Package writepath divides an upload into rows within a memory budget, and writes each to storage nodes.
//
// A row is registered only once all of its chunks are synced. A row that meets a slow or failed node is written to
// another volume, never with less redundancy. A slow client delays no other upload.
package writepath

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/volumeapi"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
)

// RowStore writes the rows of one gateway to storage nodes. It is safe for concurrent use.
type RowStore struct {
	cluster      *mapclient.Client
	storage      *shardclient.Client
	transfers    *budget.TransferGate
	reservations *reservationPool
	failedNodes  failedNodeSet
}

// NewRowStore also tells the health tracker of client which storage nodes share a rack.
func NewRowStore(
	client *mapclient.Client, storageClient *shardclient.Client, transfers *budget.TransferGate,
) *RowStore {
	client.RPC.Health.SetRacks(func(id topology.NodeID) []topology.Peer { return listRackPeers(client.GetMap(), id) })
	return &RowStore{
		cluster:      client,
		storage:      storageClient,
		transfers:    transfers,
		reservations: newReservationPool(client),
	}
}

const (
	maxWriteAttempts = 32
	// writeTimeout bounds the time in which the write of a chunk makes no progress.
	writeTimeout = 30 * time.Second
	// A node is too slow for a row once it has taken chunkTimeout plus chunkTimeoutFactor times as long as the
	// slowest node that has answered. After attemptsWithoutBackoff the timeout doubles with each attempt, so that a row
	// on a cluster that is busy everywhere is not written again and again.
	chunkTimeout           = 500 * time.Millisecond
	chunkTimeoutFactor     = 3
	attemptsWithoutBackoff = 3
	// minAvoidedDelay is the delay of a slow node from which it is worth opening a volume without it.
	minAvoidedDelay = 200 * time.Millisecond
	// Rows avoid slow nodes while those are at most one in maxAvoidedFraction of the nodes.
	maxAvoidedFraction = 5
)

// rowWriter moves one row from volume to volume until it is stored at full redundancy and registered.
type rowWriter struct {
	*Row
	store     *RowStore
	tabletID  tablet.ID
	startedAt time.Time
	// failures holds the nodes that have refused this row, and slowNodes those that were too slow for it.
	failures  map[topology.NodeID]error
	slowNodes []topology.NodeID
	// slowAttemptCount is the number of attempts that have timed out.
	slowAttemptCount int
	// hasRetriedFailures is true once the failed nodes have been tried again for lack of others.
	hasRetriedFailures bool
	// spareCount is the result of countSpareNodes for the current attempt.
	spareCount int
}

// WriteRow calls register with an extent whose chunks are all synced. It tries again elsewhere if a node
// fails or is slow, or if a node or register refuses the volume.
func (store *RowStore) WriteRow(
	ctx context.Context, id tablet.ID, buffered *Row, register func(extent *shard.Extent, volumeCreatedAt time.Time) error,
) (err error) {
	writer := &rowWriter{
		store:     store,
		Row:       buffered,
		tabletID:  id,
		startedAt: time.Now(),
		failures:  map[topology.NodeID]error{},
	}
	// Any number of volume IDs may have been issued before, and each refusal seals one, so only time limits those
	// attempts.
	canSkipVolume := func() bool { return isVolumeRefused(err) && time.Since(writer.startedAt) < writeTimeout }
	for attempt := 0; (attempt < maxWriteAttempts || canSkipVolume()) && ctx.Err() == nil; attempt++ {
		volume, blocks, reserveErr := writer.reserveBlocks(ctx)
		if reserveErr != nil {
			return reserveErr
		}
		takenAt := time.Now()
		err = writer.writeChunks(ctx, volume, blocks)
		// A node's seal needs a report too, because the tablet may have lost its own.
		needsReport := isVolumeRefused(err)
		if err == nil {
			extent := &shard.Extent{
				Volume: volume.ID,
				Block:  blocks.Start,
				Length: buffered.length,
				Shape:  buffered.RowShape,
				Digest: shard.ComputeRowDigest(buffered.chunks),
			}
			err = register(extent, volume.CreatedAt)
			if !isVolumeRefused(err) {
				return err
			}
			needsReport = errors.Is(err, shard.ErrReused)
		}
		if needsReport {
			if _, err := tabletcall.Invoke(ctx, store.cluster, volumeapi.ReportReuse, id, volume.ID); err != nil {
				return err
			}
		}
		if isVolumeRefused(err) {
			store.reservations.dropReservations(writer.getReservationKey(), takenAt)
		} else if outageErr := writer.checkOutage(writer.slowNodes); outageErr != nil {
			return outageErr
		}
	}
	return errkind.Unavailable.Errorf("no volume accepted the row: %v", errors.Join(err, ctx.Err()).Error())
}

// isVolumeRefused reports whether err rules out a volume, and says nothing about the health of its nodes.
func isVolumeRefused(err error) bool {
	return errors.Is(err, shard.ErrSealed) || errors.Is(err, shard.ErrReused)
}

func (writer *rowWriter) getReservationKey() reservationKey {
	return reservationKey{writer.tabletID, writer.volumeKind}
}

// reserveBlocks never selects an unreachable node.
func (writer *rowWriter) reserveBlocks(ctx context.Context) (*volumemeta.Volume, shard.Range, error) {
	delayedPeers := writer.store.selectUpStorage(writer.store.cluster.RPC.Health.ListDelayedPeers(minAvoidedDelay))
	delayed, unreachable := listNodeIDs(delayedPeers), writer.store.listUnreachable(delayedPeers)
	failed := writer.store.failedNodes.selectFailed(delayed)
	if len(delayed) > 0 {
		unresponsive := writer.store.cluster.RPC.Health.ListDelayedPeers(health.UnreachableTimeout)
		failed = append(failed, listNodeIDs(writer.store.selectUpStorage(unresponsive))...)
	}
	isFailed := func(id topology.NodeID) bool { return slices.Contains(failed, id) }
	slowCount := len(slices.DeleteFunc(slices.Clone(delayed), isFailed))
	clusterMap := writer.store.cluster.GetMap()
	writer.spareCount = countSpareNodes(clusterMap, failed, slowCount+clusterMap.Settings.Code.DataSlots)
	// More delayed nodes than a rack's worth mean that the cluster is slow everywhere, and opening volumes around each
	// set of them would only add to its load.
	if len(delayed) > max(clusterMap.Settings.Code.ParitySlots, len(clusterMap.Nodes)/maxAvoidedFraction) {
		delayed = nil
	} else if slowCount > writer.spareCount {
		delayed = failed
	}
	volume, blocks, err := writer.reserveBlocksExcluding(ctx, unreachable, slices.Concat(writer.slowNodes, delayed))
	if len(unreachable) > 0 && errors.Is(err, errkind.Unavailable) {
		err = fmt.Errorf("%w; %s", err, describeUnreachable(unreachable))
	}
	return volume, blocks, err
}

// reserveBlocksExcluding avoids the nodes that are unreachable or have failed, and also the slow ones if enough others
// remain.
func (writer *rowWriter) reserveBlocksExcluding(
	ctx context.Context, unreachable, slow []topology.NodeID,
) (*volumemeta.Volume, shard.Range, error) {
	failed := slices.AppendSeq(slices.Clone(unreachable), maps.Keys(writer.failures))
	if len(slow) > 0 {
		if volume, blocks, err := writer.takeBlocks(ctx, slices.Concat(failed, slow)); err == nil {
			return volume, blocks, nil
		}
	}
	volume, blocks, err := writer.takeBlocks(ctx, failed)
	for _, failure := range writer.failures {
		if err != nil && errors.Is(failure, errkind.NoSpace) {
			return nil, blocks, errkind.NoSpace.Errorf("too few storage nodes have free space: %w", failure)
		}
	}
	if err != nil && len(writer.failures) > 0 && !writer.hasRetriedFailures {
		writer.hasRetriedFailures = true
		clear(writer.failures)
		return writer.takeBlocks(ctx, unreachable)
	}
	return volume, blocks, err
}

func (writer *rowWriter) takeBlocks(
	ctx context.Context, avoided []topology.NodeID,
) (*volumemeta.Volume, shard.Range, error) {
	return writer.store.reservations.takeBlocks(ctx, writer.getReservationKey(), writer.ChunkBlocks, avoided)
}

func listNodeIDs(peers []topology.Peer) (nodes []topology.NodeID) {
	for _, peer := range peers {
		nodes = append(nodes, peer.ID)
	}
	return nodes
}

type writeResult struct {
	peer topology.Peer
	err  error
}

func (writer *rowWriter) writeChunks(
	ctx context.Context, volume *volumemeta.Volume, blocks shard.Range,
) (firstErr error) {
	writes, parity := storage.EncodeRow(
		writer.store.cluster.GetMap().LocateShards(volume, volume.Shards), shard.Ranges{blocks}, writer.chunks)
	defer shard.ReleaseBuffers(parity...)
	writeCtx, cancel := context.WithCancel(qos.WithClass(ctx, qos.ClassClient))
	defer cancel()
	results, startedAt := make(chan writeResult, len(writes)), time.Now()
	for peer, write := range writes {
		go func() {
			// The write reports the end of writeCtx.
			_ = writer.store.transfers.WaitForTurn(writeCtx, writer.length)
			results <- writeResult{peer, writer.store.storage.WriteClientShards(writeCtx, peer, write, blocks, writeTimeout)}
		}()
	}
	// Another volume can help only if few nodes are late, so the timer starts once the others have answered. Each further
	// answer extends it. After a failure the attempt is lost in any case. Nodes without a spare get as long as any call.
	delay := chunkTimeout << min(max(0, writer.slowAttemptCount+1-attemptsWithoutBackoff), 6)
	maxSlowCount := max(volume.Code.ParitySlots, len(writes)/2)
	timer := time.AfterFunc(math.MaxInt64, cancel)
	defer timer.Stop()
	// The first call follows about half of the answers, so a few slow nodes do not count as congestion.
	initialSlowCount := writer.store.cluster.RPC.CountSlowArrivals()
	isCongested := sync.OnceValue(func() bool {
		return time.Since(startedAt) >= rpc.SlowPayloadDuration &&
			writer.store.cluster.RPC.CountSlowArrivals() > initialSlowCount
	})
	earlierSlowNodes := writer.slowNodes
	defer clock.StartRepeating(writeCtx, chunkTimeout, func(context.Context) bool {
		if len(writer.store.listUnreachable(slices.Collect(maps.Keys(writes)))) > 0 ||
			writer.checkOutage(earlierSlowNodes) != nil {
			cancel()
		}
		return true
	})()
	for runningCount := len(writes) - 1; runningCount >= 0; runningCount-- {
		result := <-results
		if runningCount <= maxSlowCount || result.err != nil {
			timeout := delay
			if runningCount > writer.spareCount && firstErr == nil && result.err == nil {
				timeout = max(delay, health.UnreachableTimeout)
			}
			// On a congested link, the connections of healthy nodes back off for many seconds.
			if firstErr == nil && result.err == nil && isCongested() {
				timeout = max(delay, writeTimeout)
			}
			timer.Reset(timeout + (chunkTimeoutFactor-1)*time.Since(startedAt))
		}
		if result.err == nil {
			continue
		}
		if firstErr == nil || isVolumeRefused(result.err) {
			firstErr = result.err
		}
		if ctx.Err() == nil && !isVolumeRefused(result.err) {
			writer.recordFailure(result, errors.Is(writeCtx.Err(), context.Canceled))
		}
	}
	if writeCtx.Err() != nil {
		writer.slowAttemptCount++
	}
	return firstErr
}

func (writer *rowWriter) recordFailure(result writeResult, isTimeout bool) {
	peer := result.peer
	defer writer.store.failedNodes.addNode(peer.ID)
	if isTimeout {
		writer.store.cluster.RPC.Health.AvoidPeer(peer, chunkTimeout)
		writer.slowNodes = append(writer.slowNodes, peer.ID)
	} else {
		writer.store.cluster.RPC.ReportFailure(peer, result.err, chunkTimeout)
		writer.failures[peer.ID] = result.err
	}
}
