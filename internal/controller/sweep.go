package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/cluster"
	"restripe/internal/errkind"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

const (
	sweepCheckInterval = 250 * time.Millisecond
	sweepInterval      = 6 * time.Hour
	sweepTimeout       = 10 * time.Second
	sweepConcurrency   = 16
	// Waves and collections stop waiting for a node whose sweeps have deleted nothing for this long. The sweeps go on.
	sweepFailureTimeout = 5 * time.Second
)

// sweep records when a node was last searched for shard files that no record lists.
type sweep struct {
	startedAt       time.Time
	nodeEpoch       uint64
	collectionEpoch uint64
	requestedAt     time.Time
	failure         sweepFailure
}

// sweepFailure describes a run of sweeps that have failed without deleting a file, under the epochs of the latest one.
type sweepFailure struct {
	firstAt, lastAt            time.Time
	nodeEpoch, collectionEpoch uint64
}

func (c *controller) requestSweep(node rpc.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := c.sweeps[node]
	last.requestedAt = time.Now()
	c.sweeps[node] = last
}

// listUnsweptNodes returns the nodes that are up and may hold orphans of this tablet.
func (c *controller) listUnsweptNodes(clusterMap *cluster.Map) []cluster.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return clusterMap.ListNodes(func(node cluster.Node) bool {
		last := c.sweeps[node.ID]
		return node.IsUpStorage() && (last.nodeEpoch < node.Epoch || last.collectionEpoch < clusterMap.CollectionEpoch ||
			!last.requestedAt.Before(last.startedAt) || time.Since(last.startedAt) > sweepInterval)
	})
}

// hasPendingSweeps ignores the nodes whose sweeps fail persistently, just as it ignores those that are down.
func (c *controller) hasPendingSweeps(clusterMap *cluster.Map) bool {
	nodes := c.listUnsweptNodes(clusterMap)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(nodes, func(node cluster.Node) bool {
		failure := c.sweeps[node.ID].failure
		return failure.lastAt.Sub(failure.firstAt) < sweepFailureTimeout || failure.nodeEpoch < node.Epoch || failure.collectionEpoch < clusterMap.CollectionEpoch
	})
}

func (c *controller) sweepNodes(ctx context.Context) error {
	clusterMap := c.cluster.GetMap()
	var sweeps errgroup.Group
	sweeps.SetLimit(sweepConcurrency)
	for _, node := range c.listUnsweptNodes(clusterMap) {
		sweeps.Go(func() error {
			startedAt := time.Now()
			deletedCount, err := c.sweepNode(ctx, node.GetPeer())
			c.mutex.Lock()
			defer c.mutex.Unlock()
			last := c.sweeps[node.ID]
			if err == nil {
				c.sweeps[node.ID] = sweep{startedAt: startedAt, nodeEpoch: node.Epoch, collectionEpoch: clusterMap.CollectionEpoch, requestedAt: last.requestedAt}
				return nil
			}
			if deletedCount > 0 || last.failure.firstAt.IsZero() {
				last.failure.firstAt = time.Now()
			}
			last.failure = sweepFailure{last.failure.firstAt, time.Now(), node.Epoch, clusterMap.CollectionEpoch}
			c.sweeps[node.ID] = last
			return fmt.Errorf("node %s: %w", node.Name, err)
		})
	}
	return sweeps.Wait()
}

// sweepNode goes on after a file that cannot be deleted, and returns the first error.
func (c *controller) sweepNode(ctx context.Context, peer rpc.Peer) (deletedCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	shards, err := c.storage.ListShards(ctx, peer, uint32(c.leader.GetID()))
	if err != nil || len(shards) == 0 {
		return 0, err
	}
	orphans, err := tablet.View(ctx, c.leader, func(reader tablet.Reader) ([]shard.ID, error) { return c.selectOrphans(reader, shards) })
	if err != nil {
		return 0, err
	}
	for _, orphan := range orphans {
		if deleteErr := c.storage.DeleteShard(ctx, storage.Location{Shard: orphan, Peer: peer}); deleteErr != nil {
			err = cmp.Or(err, deleteErr)
			continue
		}
		deletedCount++
		c.logger.Info("deleted an orphan shard", "shard", orphan, "node", peer.Address)
	}
	return deletedCount, err
}

// selectOrphans returns the shards that this tablet issued and has since dropped. A shard that it never
// issued means that the metadata has lost history, so the file may be the only copy and is left alone.
func (c *controller) selectOrphans(reader tablet.Reader, shards []shard.ID) ([]shard.ID, error) {
	lastSequence, err := metadata.GetLastVolumeSequence(reader)
	if err != nil {
		return nil, err
	}
	var orphans []shard.ID
	for _, id := range shards {
		volume, err := metadata.ReadVolume(reader, id.Volume)
		isDeleted := errors.Is(err, errkind.NotFound)
		switch {
		case err != nil && !isDeleted:
			return nil, err
		case id.Volume.GetSequence() > lastSequence || !isDeleted && id.Number >= volume.ShardCount:
			c.logger.Error("quarantined a shard that the metadata never issued", "shard", id)
		case isDeleted || !volume.HasShard(id.Number):
			orphans = append(orphans, id)
		}
	}
	return orphans, nil
}
