package sweeper

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fanout"
	"restripe/internal/control/fencing"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// droppedTable lists the shards that have left their volume's record and whose files may still exist, by volume
// and shard number. A new leader finishes those deletions without searching any node.
const droppedTable table.Table[droppedShard] = 'd'

const (
	deletionCheckInterval = 250 * time.Millisecond
	maxDeletionBatchSize  = 1 << 14
	// Waves and collections stop waiting for a node that has deleted nothing for this long. The attempts go on.
	deletionFailureTimeout = 5 * time.Second
)

type droppedShard struct {
	Shard shard.ID        `cbor:"1,keyasint"`
	Node  topology.NodeID `cbor:"2,keyasint"`
}

func getDroppedKey(id shard.ID) []byte {
	return table.AppendInteger(table.AppendInteger(nil, id.Volume), id.Number)
}

// IsDeletionRecord reports whether a record would make the controller delete a file.
func IsDeletionRecord(record tablet.Record) bool { return droppedTable.HasKey(record.Key) }

// FailureStreak is a run of attempts on a node that have failed without deleting a file.
type FailureStreak struct{ firstAt, lastAt time.Time }

// AddFailure returns the streak after another failure. An attempt that hasDeleted a file starts a new streak.
func (streak FailureStreak) AddFailure(hasDeleted bool) FailureStreak {
	streak.lastAt = time.Now()
	if hasDeleted || streak.firstAt.IsZero() {
		streak.firstAt = streak.lastAt
	}
	return streak
}

// GetDuration returns the time from the first failure to the last.
func (streak FailureStreak) GetDuration() time.Duration { return streak.lastAt.Sub(streak.firstAt) }

// IsPersistent reports whether waves and collections stop waiting for the node.
func (streak FailureStreak) IsPersistent() bool {
	return streak.GetDuration() >= deletionFailureTimeout
}

// Dependencies are what the deletion of one tablet's files needs.
type Dependencies struct {
	Leader  *tablet.Leader
	Cluster *mapclient.Client
	Storage *shardclient.Client
	Lineage *fencing.Keeper
	Budget  *budget.ControlBudget
}

// DeletionTracker deletes the files of dropped shards. It is one term's knowledge of droppedTable.
type DeletionTracker struct {
	Dependencies
	// stepCount is the number of steps that have dropped shards from a record, or are about to, and have not yet
	// deleted their files.
	stepCount atomic.Int64

	mutex sync.Mutex
	// deleted holds the shards whose files are deleted and whose records remain.
	deleted map[shard.ID]bool
	// requestCount counts the deletions that steps have left unfinished, and coveredCount those before the last pass.
	requestCount, coveredCount int
	// isListed is true if the last pass saw the whole table. failures holds the nodes on which it left files.
	isListed    bool
	failures    map[topology.NodeID]FailureStreak
	lastFailure error
	// noted follows each NoteDeletion.
	noted clock.Signal
}

// NewDeletionTracker returns a tracker that has yet to read the table.
func NewDeletionTracker(dependencies Dependencies) *DeletionTracker {
	return &DeletionTracker{Dependencies: dependencies, deleted: map[shard.ID]bool{}}
}

// RunDeletions calls FinishDeletions whenever there is work, until ctx ends.
func (tracker *DeletionTracker) RunDeletions(ctx context.Context) {
	clock.RunPeriodically(ctx, "delete dropped shards", deletionCheckInterval, func(ctx context.Context) error {
		tracker.noted.WaitUntil(ctx, time.Hour, tracker.hasWork)
		return tracker.FinishDeletions(ctx)
	})
}

// TrackStep counts deletions as pending until endStep is called. It precedes the commit that drops shards.
func (tracker *DeletionTracker) TrackStep() (endStep func()) {
	tracker.stepCount.Add(1)
	return func() { tracker.stepCount.Add(-1) }
}

// RecordDroppedShards belongs in the transaction that drops shards from the record of volume.
func RecordDroppedShards(transaction *tablet.Transaction, volume *volumemeta.Volume, shards []volumemeta.Shard) {
	for _, entry := range shards {
		id := volume.GetShardID(entry)
		droppedTable.Put(transaction, getDroppedKey(id), droppedShard{id, entry.Node})
	}
}

// NoteDeletion takes the outcome of a step's attempt to delete a dropped shard.
func (tracker *DeletionTracker) NoteDeletion(id shard.ID, isDeleted bool) {
	defer tracker.noted.Notify()
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if !isDeleted {
		tracker.requestCount++
		return
	}
	tracker.deleted[id] = true
}

// HasPendingDeletions ignores the nodes whose deletions fail persistently.
func (tracker *DeletionTracker) HasPendingDeletions() bool {
	if tracker.stepCount.Load() > 0 {
		return true
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	isPending := !tracker.isListed || tracker.coveredCount < tracker.requestCount
	for _, streak := range tracker.failures {
		isPending = isPending || !streak.IsPersistent()
	}
	return isPending
}

// GetFailure returns the error of the latest pass.
func (tracker *DeletionTracker) GetFailure() error {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.lastFailure
}

func (tracker *DeletionTracker) needsPassLocked() bool {
	return !tracker.isListed || tracker.coveredCount < tracker.requestCount || len(tracker.failures) > 0
}

func (tracker *DeletionTracker) hasWork() bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.needsPassLocked() || len(tracker.deleted) > 0
}

// FinishDeletions deletes the files that the steps have left, and removes the records of the files that are deleted.
func (tracker *DeletionTracker) FinishDeletions(ctx context.Context) error {
	tracker.mutex.Lock()
	requestCount, needsPass := tracker.requestCount, tracker.needsPassLocked()
	tracker.mutex.Unlock()
	if err := tracker.RemoveDroppedRecords(ctx); err != nil || !needsPass {
		return err
	}
	rows, err := tablet.View(ctx, tracker.Leader, func(reader tablet.Reader) ([]table.Row[droppedShard], error) {
		return droppedTable.List(reader, table.Span{}, maxDeletionBatchSize)
	})
	if err != nil {
		return err
	}
	var results SweepResults
	if len(rows) > 0 {
		// A node that is not up in a map newer than rows is swept when it returns, and every node at the end of a
		// quarantine, so those records can go.
		clusterMap, err := tracker.Cluster.SyncMap(ctx)
		if err != nil {
			return err
		}
		callCtx, err := tracker.Lineage.AuthorizeRemovals(ctx, clusterMap)
		if err != nil {
			return err
		}
		results = tracker.deleteDroppedShards(callCtx, clusterMap, rows)
		if err := tracker.RemoveDroppedRecords(ctx); err != nil {
			return err
		}
	}
	return tracker.finishPass(tracker.Cluster.GetMap(), requestCount, len(rows) < maxDeletionBatchSize, results)
}

// RemoveDroppedRecords removes the records of the files that are deleted.
func (tracker *DeletionTracker) RemoveDroppedRecords(ctx context.Context) error {
	tracker.mutex.Lock()
	shards := slices.Collect(maps.Keys(tracker.deleted))
	tracker.mutex.Unlock()
	if len(shards) == 0 {
		return nil
	}
	err := tablet.UpdateLocally(ctx, tracker.Leader, "", func(transaction *tablet.Transaction) error {
		for _, id := range shards {
			droppedTable.Delete(transaction, getDroppedKey(id))
		}
		return nil
	})
	if err != nil {
		return err
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, id := range shards {
		delete(tracker.deleted, id)
	}
	return nil
}

func (tracker *DeletionTracker) deleteDroppedShards(
	ctx context.Context, clusterMap *cluster.Map, rows []table.Row[droppedShard],
) SweepResults {
	shardsByPeer, results := map[topology.Peer][]shard.ID{}, SweepResults{}
	for _, row := range rows {
		node := clusterMap.Nodes[row.Record.Node]
		if node.IsUpStorage() && !clusterMap.Restore.IsQuarantined(row.Record.Shard) {
			shardsByPeer[node.GetPeer()] = append(shardsByPeer[node.GetPeer()], row.Record.Shard)
		} else {
			tracker.NoteDeletion(row.Record.Shard, true)
		}
	}
	var mutex sync.Mutex
	fanout.RunOnNodes(ctx, tracker.Cluster, slices.Collect(maps.Keys(shardsByPeer)),
		func(ctx context.Context, peer topology.Peer) {
			deleted, err := deleteOrphans(ctx, tracker.Storage, peer, shardsByPeer[peer])
			for _, id := range deleted {
				tracker.NoteDeletion(id, true)
			}
			mutex.Lock()
			defer mutex.Unlock()
			results[peer.ID] = newSweepResult(len(deleted), err)
		})
	return results
}

// finishPass returns the failure of the node with the lowest ID, if any.
func (tracker *DeletionTracker) finishPass(
	clusterMap *cluster.Map, coveredCount int, isListed bool, results SweepResults,
) (err error) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	failures := map[topology.NodeID]FailureStreak{}
	for _, id := range slices.Sorted(maps.Keys(results)) {
		if result := results[id]; result.Failure != "" {
			failures[id] = tracker.failures[id].AddFailure(result.DeletedCount > 0)
			err = cmp.Or(err, fmt.Errorf("node %s: %s", clusterMap.Nodes[id].Name, result.Failure))
		}
	}
	// A full batch that fails on every node would be listed again forever.
	hasFailedEverywhere := len(results) > 0 && len(failures) == len(results)
	tracker.coveredCount = coveredCount
	tracker.isListed = isListed || hasFailedEverywhere
	tracker.failures = failures
	tracker.lastFailure = err
	return err
}
