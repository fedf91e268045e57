package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore"
	"restripe/internal/tablet"
)

const (
	// sweepTimeout bounds the listing of one node, and the deletions on it.
	sweepTimeout     = 10 * time.Second
	sweepConcurrency = 32
	// copyVerificationTimeout bounds all verifications of one orphanQuery. A sweep may send several queries in sequence.
	copyVerificationTimeout = 4 * time.Second
	// failedNodeSearchTimeout is the age of a sweep from which its queries omit the nodes that have a kept copy.
	failedNodeSearchTimeout = 10 * time.Second
	// orphanSearchTimeout is the age of a sweep at which its queries end, so that it can still delete the confirmed orphans.
	orphanSearchTimeout = MaxSweepDuration - sweepTimeout/2
	// MaxSweepDuration bounds SweepNodes.
	MaxSweepDuration = time.Minute
)

// errKeptCopy answers an orphanQuery that has no orphan, but a copy whose original is incomplete or unreachable.
const errKeptCopy errkind.Kind = "kept copy"

// keptCopyPrefix starts the message of errKeptCopy, because SweepResult.Failure has no kind.
const keptCopyPrefix = "kept a copy of shard "

// IsKeptCopyFailure reports whether failure is that of a sweep which has deleted all orphans of its node, and has only kept a copy.
func IsKeptCopyFailure(failure string) bool {
	return strings.HasPrefix(failure, keptCopyPrefix)
}

const selectOrphansMethod tablet.Method[orphanQuery, []shardFile] = "controller.SelectOrphans"

// orphanQuery lists no quarantined shard. Every identifier that precedes RestoreEpoch counts as issued.
type orphanQuery struct {
	Shards []shard.ID
	// Nodes holds the node on which each of Shards was found.
	Nodes        []topology.NodeID
	RestoreEpoch metadata.RestoreEpoch
	// RootLineage is the one that the deletions will carry.
	RootLineage storage.Lineage
}

// filterFiles returns the query for the files that satisfy isSelected.
func (query orphanQuery) filterFiles(isSelected func(shardFile) bool) orphanQuery {
	filtered := orphanQuery{RestoreEpoch: query.RestoreEpoch, RootLineage: query.RootLineage}
	for index, id := range query.Shards {
		if node := query.Nodes[index]; isSelected(shardFile{Shard: id, Node: node}) {
			filtered.Shards, filtered.Nodes = append(filtered.Shards, id), append(filtered.Nodes, node)
		}
	}
	return filtered
}

// shardFile is a shard on one node. Another node has a file of the same name only if a directory has been copied or moved.
type shardFile struct {
	_     struct{} `cbor:",toarray"`
	Shard shard.ID
	Node  topology.NodeID
}

// SweepRequest names the nodes to sweep, which the map of MapVersion lists.
type SweepRequest struct {
	MapVersion uint64
	Nodes      []topology.Peer
	// RootLineage is that of the root which has requested the sweep.
	RootLineage storage.Lineage
}

// SweepResult describes the sweep of one node. Failure is its first error, or empty.
type SweepResult struct {
	DeletedCount int
	Failure      string
}

// SweepResults holds the result of each node.
type SweepResults map[topology.NodeID]SweepResult

// SweepNodes deletes the shard files that no record lists, and erases the journals. It lists each node once, and calls
// only the tablets that have files on them. It returns an error only if a tablet does not answer.
func SweepNodes(ctx context.Context, client *cluster.Client, request SweepRequest) (SweepResults, error) {
	search := newOrphanSearch(func(ctx context.Context, tabletID tablet.ID, query orphanQuery) ([]shardFile, error) {
		return selectOrphansMethod.Call(ctx, client.Router, tabletID, query)
	})
	if _, err := client.SyncMapToVersion(ctx, request.MapVersion); err != nil {
		return nil, err
	}
	ctx = storage.WithRootLineage(ctx, request.RootLineage)
	storageClient, results := storage.NewClient(client.RPC), SweepResults{}
	listings := map[topology.NodeID][]shard.ID{}
	var mutex sync.Mutex
	runOnNodes(ctx, client, request.Nodes, func(ctx context.Context, peer topology.Peer) {
		var shards []shard.ID
		err := storageClient.AnnounceGeneration(ctx, peer, client.GetMap().Nodes[peer.ID].GetGeneration())
		if err == nil {
			shards, err = storageClient.ListShards(ctx, peer, shardstore.AllTablets)
		}
		mutex.Lock()
		defer mutex.Unlock()
		listings[peer.ID], results[peer.ID] = shards, newSweepResult(0, err)
	})
	err := search.findOrphans(ctx, client, request.RootLineage, listings)
	listed := slices.DeleteFunc(slices.Clone(request.Nodes), func(peer topology.Peer) bool { return results[peer.ID].Failure != "" })
	runOnNodes(ctx, client, listed, func(ctx context.Context, peer topology.Peer) {
		orphans := slices.DeleteFunc(listings[peer.ID], func(id shard.ID) bool { return !search.isOrphan[shardFile{Shard: id, Node: peer.ID}] })
		deleted, err := deleteOrphans(ctx, storageClient, peer, orphans)
		// A kept copy must not hide another failure; see IsKeptCopyFailure.
		err = cmp.Or(err, storageClient.EraseJournal(ctx, peer), search.getNodeError(peer.ID))
		mutex.Lock()
		defer mutex.Unlock()
		results[peer.ID] = newSweepResult(len(deleted), err)
	})
	return results, err
}

func newSweepResult(deletedCount int, err error) SweepResult {
	if err != nil {
		return SweepResult{deletedCount, err.Error()}
	}
	return SweepResult{DeletedCount: deletedCount}
}

// runOnNodes runs task for each of peers until sweepTimeout, or until that node is down.
func runOnNodes(ctx context.Context, client *cluster.Client, peers []topology.Peer, task func(context.Context, topology.Peer)) {
	var tasks errgroup.Group
	tasks.SetLimit(sweepConcurrency)
	for _, peer := range peers {
		tasks.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
			defer cancel()
			ctx, unbind := client.BindToNode(ctx, peer.ID)
			defer unbind()
			task(ctx, peer)
			return nil
		})
	}
	_ = tasks.Wait()
}

// orphanSearch collects the answers of the tablets to one sweep.
type orphanSearch struct {
	callTablet func(context.Context, tablet.ID, orphanQuery) ([]shardFile, error)
	startedAt  time.Time

	mutex          sync.Mutex
	isOrphan       map[shardFile]bool
	keptCopyErrors map[topology.NodeID]error
	// isOmitted marks the nodes of keptCopyErrors that a query has omitted, which may still have orphans.
	isOmitted map[topology.NodeID]bool
}

func newOrphanSearch(callTablet func(context.Context, tablet.ID, orphanQuery) ([]shardFile, error)) *orphanSearch {
	return &orphanSearch{
		callTablet: callTablet, startedAt: time.Now(),
		isOrphan: map[shardFile]bool{}, keptCopyErrors: map[topology.NodeID]error{}, isOmitted: map[topology.NodeID]bool{},
	}
}

// getNodeError returns the kept copy of node, if any, once the search has ended.
func (search *orphanSearch) getNodeError(node topology.NodeID) error {
	if search.isOmitted[node] {
		return fmt.Errorf("omitted some tablets after %s: %w", failedNodeSearchTimeout, search.keptCopyErrors[node])
	}
	return search.keptCopyErrors[node]
}

// findOrphans records the orphans that the other tablets have confirmed, even if one tablet fails.
func (search *orphanSearch) findOrphans(ctx context.Context, client *cluster.Client, rootLineage storage.Lineage, listings map[topology.NodeID][]shard.ID) error {
	// The map is newer than the listings, so it has the tablet of every file that this cluster has issued.
	clusterMap, err := client.SyncMap(ctx)
	if err != nil {
		return err
	}
	queries := map[tablet.ID]orphanQuery{}
	for node, shards := range listings {
		for _, id := range shards {
			tabletID := tablet.ID(id.Volume.GetTablet())
			switch _, exists := clusterMap.Tablets[tabletID]; {
			case clusterMap.Restore.IsQuarantined(id):
			case exists:
				query := queries[tabletID]
				queries[tabletID] = orphanQuery{append(query.Shards, id), append(query.Nodes, node), clusterMap.Restore.Epoch, rootLineage.GetHead()}
			case clusterMap.Restore.Epoch.IsLaterThan(id):
				search.isOrphan[shardFile{Shard: id, Node: node}] = true
			default:
				logQuarantine(id)
			}
		}
	}
	return search.queryTablets(ctx, queries)
}

// queryTablets depends on the random iteration order of queries: each retry of an incomplete search starts at other tablets.
func (search *orphanSearch) queryTablets(ctx context.Context, queries map[tablet.ID]orphanQuery) error {
	ctx, cancel := context.WithDeadline(ctx, search.startedAt.Add(orphanSearchTimeout))
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(sweepConcurrency)
	for tabletID, query := range queries {
		calls.Go(func() error { return search.queryTablet(ctx, tabletID, query) })
	}
	return calls.Wait()
}

// queryTablet repeats query without the orphans of each answer, because only a query without orphans fails with errKeptCopy.
// It attributes that error by one query per node.
func (search *orphanSearch) queryTablet(ctx context.Context, tabletID tablet.ID, query orphanQuery) error {
	if time.Since(search.startedAt) > failedNodeSearchTimeout {
		// The sweeps of those nodes fail anyway, and each of their copies may cost copyVerificationTimeout.
		search.mutex.Lock()
		query = query.filterFiles(func(file shardFile) bool {
			search.isOmitted[file.Node] = search.keptCopyErrors[file.Node] != nil
			return !search.isOmitted[file.Node]
		})
		search.mutex.Unlock()
		if len(query.Shards) == 0 {
			return nil
		}
	}
	orphans, err := search.callTablet(ctx, tabletID, query)
	if err == nil {
		search.mutex.Lock()
		for _, file := range orphans {
			search.isOrphan[file] = true
		}
		remaining := query.filterFiles(func(file shardFile) bool { return !search.isOrphan[file] })
		search.mutex.Unlock()
		if len(remaining.Shards) == 0 || len(remaining.Shards) == len(query.Shards) {
			return nil
		}
		return search.queryTablet(ctx, tabletID, remaining)
	} else if !errors.Is(err, errKeptCopy) {
		return err
	}
	nodes := slices.Compact(slices.Sorted(slices.Values(query.Nodes)))
	if len(nodes) == 1 {
		search.mutex.Lock()
		defer search.mutex.Unlock()
		search.keptCopyErrors[nodes[0]] = err
		return nil
	}
	var calls errgroup.Group
	for _, node := range nodes {
		calls.Go(func() error {
			return search.queryTablet(ctx, tabletID, query.filterFiles(func(file shardFile) bool { return file.Node == node }))
		})
	}
	return calls.Wait()
}

// deleteOrphans goes on after a file that cannot be deleted, and returns the first error.
func deleteOrphans(ctx context.Context, client *storage.Client, peer topology.Peer, orphans []shard.ID) (deleted []shard.ID, err error) {
	for _, orphan := range orphans {
		if deleteErr := client.DeleteShard(ctx, storage.Location{Shard: orphan, Peer: peer}); deleteErr != nil {
			err = cmp.Or(err, deleteErr)
			continue
		}
		deleted = append(deleted, orphan)
		slog.Info("deleted an orphan shard", "shard", orphan, "node", peer.Address)
	}
	return deleted, err
}

func logQuarantine(id shard.ID) {
	slog.Error("quarantined a shard that the metadata never issued", "shard", id)
}

// selectConfirmedOrphans fails unless the root that has requested the sweep confirms this tablet's group.
func (c *controller) selectConfirmedOrphans(ctx context.Context, query orphanQuery) ([]shardFile, error) {
	if len(query.Nodes) != len(query.Shards) {
		return nil, errkind.Invalid.Errorf("the query has %d nodes for %d shards", len(query.Nodes), len(query.Shards))
	}
	if err := c.limits.budget.WaitForTurn(ctx, budget.ScanWork); err != nil {
		return nil, err
	}
	// The sweep has read a map without that quarantine, so the cached one may precede its release.
	if slices.ContainsFunc(query.Shards, c.cluster.GetMap().Restore.IsQuarantined) {
		if _, err := c.cluster.SyncMap(ctx); err != nil {
			return nil, err
		}
	}
	orphans, err := tablet.View(ctx, c.leader, func(reader tablet.Reader) ([]shardFile, error) {
		return selectOrphans(reader, c.cluster.GetMap(), query)
	})
	if err != nil {
		return nil, err
	}
	copies, err := c.selectRedundantCopies(storage.WithRootLineage(ctx, query.RootLineage), query)
	if orphans = append(orphans, copies...); len(orphans) == 0 || err != nil && !errors.Is(err, errKeptCopy) {
		return nil, err
	}
	rootLineage, err := c.lineage.confirmLineage(ctx)
	if err != nil {
		return nil, err
	}
	if !rootLineage.HasSameHead(query.RootLineage) {
		return nil, storage.ErrObsoleteLeader.Errorf("the sweep has root lineage head %x, and the root that confirms tablet %d has head %x",
			query.RootLineage, c.leader.GetID(), rootLineage.GetHead())
	}
	return orphans, nil
}

// selectOrphans returns the shards that this tablet issued and has since dropped. A shard that it never
// issued means that the metadata has lost history, so the file may be the only copy and is left alone.
func selectOrphans(reader tablet.Reader, clusterMap *cluster.Map, query orphanQuery) ([]shardFile, error) {
	lastSequence, err := metadata.GetLastVolumeSequence(reader)
	if err != nil {
		return nil, err
	}
	var orphans []shardFile
	for index, id := range query.Shards {
		volume, err := metadata.ReadVolume(reader, id.Volume)
		isDeleted := errors.Is(err, errkind.NotFound)
		switch {
		case err != nil && !isDeleted:
			return nil, err
		case clusterMap.Restore.IsQuarantined(id):
			// This leader has reported a regression after the sweep read its map.
		case !query.RestoreEpoch.IsLaterThan(id) && (id.Volume.GetSequence() > lastSequence || !isDeleted && id.Number >= volume.ShardCount):
			logQuarantine(id)
		case isDeleted || !volume.HasShard(id.Number):
			orphans = append(orphans, shardFile{Shard: id, Node: query.Nodes[index]})
		}
	}
	return orphans, nil
}

// shardCopy is a file on another node than its record names. expected holds the live blocks of the shard.
type shardCopy struct {
	file     shardFile
	original storage.Location
	expected shard.Ranges
	// isOriginalHealthy is false if the original is damaged, awaits an audit or is on a node that is not up.
	isOriginalHealthy bool
}

// selectRedundantCopies returns the copies, which nothing would punch, whose original has just been verified. The map and the
// record cannot replace that call: they report a shard as healthy for a while after its directory has moved to another node.
// It returns them together with errKeptCopy if the verification of another original has failed.
func (c *controller) selectRedundantCopies(ctx context.Context, query orphanQuery) ([]shardFile, error) {
	copies, err := tablet.View(ctx, c.leader, func(reader tablet.Reader) ([]shardCopy, error) {
		return listShardCopies(reader, c.cluster.GetMap(), query)
	})
	if err != nil {
		return nil, err
	}
	var redundant []shardFile
	var mutex sync.Mutex
	ctx, cancel := context.WithTimeout(ctx, copyVerificationTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(sweepConcurrency)
	for _, candidate := range copies {
		calls.Go(func() error {
			if err := c.verifyOriginal(ctx, candidate); err != nil {
				// The error drops the kind of err, which the router could attribute to this tablet's leader.
				return errKeptCopy.Errorf(keptCopyPrefix+"%s, because the verification of its original on node %s has failed: %s",
					candidate.file.Shard, candidate.original.Peer.Address, err.Error())
			}
			mutex.Lock()
			defer mutex.Unlock()
			redundant = append(redundant, candidate.file)
			return nil
		})
	}
	err = calls.Wait()
	return redundant, err
}

// verifyOriginal fails with errkind.Corrupt if the original is unhealthy, or if the listed node lacks the file or one of candidate.expected.
func (c *controller) verifyOriginal(ctx context.Context, candidate shardCopy) error {
	id := candidate.file.Shard
	if !candidate.isOriginalHealthy {
		return errkind.Corrupt.Errorf("shard %s is damaged, awaits an audit or is on a node that is not up", id)
	}
	if len(candidate.expected) > 0 {
		return c.storage.VerifyShard(ctx, candidate.original, candidate.expected)
	}
	// VerifyShard would accept an absent file, and the copy may hold a row that is about to be committed.
	ids, err := c.storage.ListShards(ctx, candidate.original.Peer, id.Volume.GetTablet())
	if err == nil && !slices.Contains(ids, id) {
		return errkind.Corrupt.Errorf("node %s has no file of shard %s", candidate.original.Peer.Address, id)
	}
	return err
}

// listShardCopies returns the files of query that are not quarantined, and whose record names another node.
func listShardCopies(reader tablet.Reader, clusterMap *cluster.Map, query orphanQuery) ([]shardCopy, error) {
	var copies []shardCopy
	for index, id := range query.Shards {
		volume, err := metadata.ReadVolume(reader, id.Volume)
		if errors.Is(err, errkind.NotFound) || clusterMap.Restore.IsQuarantined(id) {
			continue
		} else if err != nil {
			return nil, err
		}
		file := shardFile{Shard: id, Node: query.Nodes[index]}
		originals := slices.DeleteFunc(volume.ListAllShards(), func(entry metadata.Shard) bool {
			return entry.Number != id.Number || entry.Node == file.Node
		})
		if len(originals) == 0 || volume.GetShardID(originals[0]) != id {
			continue
		}
		expected, err := metadata.ListExpectedRanges(reader, id.Volume, originals)
		if err != nil {
			return nil, err
		}
		copies = append(copies, shardCopy{file, clusterMap.LocateShard(&volume.Volume, originals[0]), expected[0], clusterMap.IsShardHealthy(originals[0])})
	}
	return copies, nil
}
