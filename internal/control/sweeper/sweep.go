// Package sweeper deletes the shard files that no volume record lists.
//
// A DeletionTracker finishes the deletions that steps have recorded. A sweep lists a node's files and asks their
// tablets. Either deletes a file only after a linearizable read and the root's confirmation of that tablet. A file
// that the metadata has never issued is quarantined, not deleted.
package sweeper

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fanout"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardstore"
	"restripe/internal/tablet"
)

const (
	// sweepTimeout bounds the listing of one node, and the deletions on it.
	sweepTimeout     = fanout.NodeTaskTimeout
	sweepConcurrency = 32
	// copyVerificationTimeout bounds all verifications of one OrphanQuery.
	copyVerificationTimeout = 4 * time.Second
	// copySearchTimeout is the age of a sweep from which its queries verify no original, and so keep all copies.
	copySearchTimeout = 10 * time.Second
	// orphanSearchTimeout is the age of a sweep at which its queries end, so that it can still delete the confirmed
	// orphans.
	orphanSearchTimeout = MaxSweepDuration - sweepTimeout/2
	// MaxSweepDuration bounds SweepNodes.
	MaxSweepDuration = time.Minute
)

// SelectOrphans asks a tablet which of the files that a sweep has found may be deleted.
const SelectOrphans tablet.Method[OrphanQuery, OrphanReply] = "controller.SelectOrphans"

// OrphanQuery lists no quarantined shard. Every identifier that precedes RestoreEpoch counts as issued.
type OrphanQuery struct {
	Shards []shard.ID
	// Nodes holds the node on which each of Shards was found.
	Nodes        []topology.NodeID
	RestoreEpoch volumemeta.RestoreEpoch
	// RootLineage is the one that the deletions will carry.
	RootLineage    storage.Lineage
	KeepsAllCopies bool
}

// OrphanReply holds the files to delete, and those to trim.
type OrphanReply struct {
	Orphans    []shardFile
	KeptCopies []strayCopy
}

// shardFile is a shard on one node. Another node has a file of the same name only if a directory has been copied or
// moved.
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
	// HasKeptCopies means that the node has a strayCopy, whose freed rows only a sweep punches.
	HasKeptCopies bool
	Failure       string
}

// SweepResults holds the result of each node.
type SweepResults map[topology.NodeID]SweepResult

// SweepNodes deletes the shard files that no record lists, trims the stray copies and erases the journals. It lists
// each node once, and calls only the tablets that have files on them. It fails only if a tablet does not answer.
func SweepNodes(ctx context.Context, client *mapclient.Client, request SweepRequest) (SweepResults, error) {
	search := newOrphanSearch(func(ctx context.Context, tabletID tablet.ID, query OrphanQuery) (OrphanReply, error) {
		return SelectOrphans.Call(ctx, client.Router, tabletID, query)
	})
	if _, err := client.SyncMapToVersion(ctx, request.MapVersion); err != nil {
		return nil, err
	}
	ctx = storage.WithRootLineage(ctx, request.RootLineage)
	storageClient, results := shardclient.New(client.RPC), SweepResults{}
	listings := map[topology.NodeID][]shard.ID{}
	var mutex sync.Mutex
	fanout.RunOnNodes(ctx, client, request.Nodes, func(ctx context.Context, peer topology.Peer) {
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
	listed := slices.DeleteFunc(slices.Clone(request.Nodes), func(peer topology.Peer) bool {
		return results[peer.ID].Failure != ""
	})
	fanout.RunOnNodes(ctx, client, listed, func(ctx context.Context, peer topology.Peer) {
		orphans := slices.DeleteFunc(listings[peer.ID], func(id shard.ID) bool {
			return !search.isOrphan[shardFile{Shard: id, Node: peer.ID}]
		})
		deleted, err := deleteOrphans(ctx, storageClient, peer, orphans)
		keptCopies := search.keptCopies[peer.ID]
		err = cmp.Or(err, trimCopies(ctx, storageClient, peer, keptCopies), storageClient.EraseJournal(ctx, peer))
		result := newSweepResult(len(deleted), err)
		result.HasKeptCopies = len(keptCopies) > 0
		mutex.Lock()
		defer mutex.Unlock()
		results[peer.ID] = result
	})
	return results, err
}

func newSweepResult(deletedCount int, err error) SweepResult {
	if err != nil {
		return SweepResult{DeletedCount: deletedCount, Failure: err.Error()}
	}
	return SweepResult{DeletedCount: deletedCount}
}

// orphanSearch collects the answers of the tablets to one sweep.
type orphanSearch struct {
	callTablet func(context.Context, tablet.ID, OrphanQuery) (OrphanReply, error)
	startedAt  time.Time

	mutex      sync.Mutex
	isOrphan   map[shardFile]bool
	keptCopies map[topology.NodeID][]strayCopy
}

func newOrphanSearch(callTablet func(context.Context, tablet.ID, OrphanQuery) (OrphanReply, error)) *orphanSearch {
	return &orphanSearch{
		callTablet: callTablet, startedAt: time.Now(),
		isOrphan: map[shardFile]bool{}, keptCopies: map[topology.NodeID][]strayCopy{},
	}
}

// findOrphans records the orphans that the other tablets have confirmed, even if one tablet fails.
func (search *orphanSearch) findOrphans(
	ctx context.Context, client *mapclient.Client, rootLineage storage.Lineage, listings map[topology.NodeID][]shard.ID,
) error {
	// The map is newer than the listings, so it has the tablet of every file that this cluster has issued.
	clusterMap, err := client.SyncMap(ctx)
	if err != nil {
		return err
	}
	queries := map[tablet.ID]OrphanQuery{}
	for node, shards := range listings {
		for _, id := range shards {
			tabletID := tablet.ID(id.Volume.GetTablet())
			switch _, exists := clusterMap.Tablets[tabletID]; {
			case clusterMap.Restore.IsQuarantined(id):
			case exists:
				query := queries[tabletID]
				queries[tabletID] = OrphanQuery{
					Shards: append(query.Shards, id), Nodes: append(query.Nodes, node),
					RestoreEpoch: clusterMap.Restore.Epoch, RootLineage: rootLineage.GetHead(),
				}
			case clusterMap.Restore.Epoch.IsLaterThan(id):
				search.isOrphan[shardFile{Shard: id, Node: node}] = true
			default:
				logQuarantine(id)
			}
		}
	}
	return search.queryTablets(ctx, queries)
}

// queryTablets depends on the random iteration order of queries: each retry of an incomplete search starts at other
// tablets.
func (search *orphanSearch) queryTablets(ctx context.Context, queries map[tablet.ID]OrphanQuery) error {
	ctx, cancel := context.WithDeadline(ctx, search.startedAt.Add(orphanSearchTimeout))
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(sweepConcurrency)
	for tabletID, query := range queries {
		calls.Go(func() error { return search.queryTablet(ctx, tabletID, query) })
	}
	return calls.Wait()
}

func (search *orphanSearch) queryTablet(ctx context.Context, tabletID tablet.ID, query OrphanQuery) error {
	query.KeepsAllCopies = time.Since(search.startedAt) > copySearchTimeout
	reply, err := search.callTablet(ctx, tabletID, query)
	if err != nil {
		return err
	}
	search.mutex.Lock()
	defer search.mutex.Unlock()
	for _, file := range reply.Orphans {
		search.isOrphan[file] = true
	}
	for _, kept := range reply.KeptCopies {
		search.keptCopies[kept.File.Node] = append(search.keptCopies[kept.File.Node], kept)
	}
	return nil
}

// deleteOrphans goes on after a file that cannot be deleted, and returns the first error.
func deleteOrphans(
	ctx context.Context, client *shardclient.Client, peer topology.Peer, orphans []shard.ID,
) (deleted []shard.ID, err error) {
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

// OrphanSelector answers the queries of sweeps for one tablet.
type OrphanSelector struct{ Dependencies }

// NewOrphanSelector returns the selector of one term of leadership.
func NewOrphanSelector(dependencies Dependencies) *OrphanSelector {
	return &OrphanSelector{dependencies}
}

// SelectConfirmedOrphans fails unless the root that has requested the sweep confirms this tablet's group.
func (selector *OrphanSelector) SelectConfirmedOrphans(ctx context.Context, query OrphanQuery) (OrphanReply, error) {
	if len(query.Nodes) != len(query.Shards) {
		return OrphanReply{}, errkind.Invalid.Errorf("the query has %d nodes for %d shards", len(query.Nodes),
			len(query.Shards))
	}
	if err := selector.Budget.WaitForTurn(ctx, budget.ScanWork); err != nil {
		return OrphanReply{}, err
	}
	// The sweep has read a map without that quarantine, so the cached one may precede its release.
	if slices.ContainsFunc(query.Shards, selector.Cluster.GetMap().Restore.IsQuarantined) {
		if _, err := selector.Cluster.SyncMap(ctx); err != nil {
			return OrphanReply{}, err
		}
	}
	unlisted, err := tablet.View(ctx, selector.Leader, func(reader tablet.Reader) (unlistedFiles, error) {
		return selectUnlistedFiles(reader, selector.Cluster.GetMap(), query)
	})
	if err != nil {
		return OrphanReply{}, err
	}
	reply, err := selector.classifyCopies(storage.WithRootLineage(ctx, query.RootLineage), query, unlisted.copies)
	reply.Orphans = append(reply.Orphans, unlisted.orphans...)
	if err != nil || len(reply.Orphans)+len(reply.KeptCopies) == 0 {
		return OrphanReply{}, err
	}
	rootLineage, err := selector.Lineage.ConfirmLineage(ctx)
	if err != nil {
		return OrphanReply{}, err
	}
	if !rootLineage.HasSameHead(query.RootLineage) {
		return OrphanReply{}, storage.ErrObsoleteLeader.Errorf("the sweep has root lineage head %x, and the root that confirms tablet %d has head %x",
			query.RootLineage, selector.Leader.GetID(), rootLineage.GetHead())
	}
	return reply, nil
}

// unlistedFiles are the files that no record lists on their node. The tablet has issued and since dropped the orphans.
type unlistedFiles struct {
	orphans []shardFile
	copies  []strayCopy
}

// selectUnlistedFiles reads the record of each volume once. A shard that the tablet never issued means that the metadata
// has lost history, so the file may be the only copy and is left alone.
func selectUnlistedFiles(reader tablet.Reader, clusterMap *cluster.Map, query OrphanQuery) (unlistedFiles, error) {
	var unlisted unlistedFiles
	lastSequence, err := volumemeta.GetLastVolumeSequence(reader)
	if err != nil {
		return unlisted, err
	}
	filesByVolume := map[shard.VolumeID][]shardFile{}
	for index, id := range query.Shards {
		// This leader may have reported a regression after the sweep read its map.
		if !clusterMap.Restore.IsQuarantined(id) {
			filesByVolume[id.Volume] = append(filesByVolume[id.Volume], shardFile{Shard: id, Node: query.Nodes[index]})
		}
	}
	for volumeID, files := range filesByVolume {
		volume, err := volumemeta.ReadVolume(reader, volumeID)
		isDeleted := errors.Is(err, errkind.NotFound)
		if err != nil && !isDeleted {
			return unlisted, err
		}
		for _, file := range files {
			switch id := file.Shard; {
			case !query.RestoreEpoch.IsLaterThan(id) &&
				(volumeID.GetSequence() > lastSequence || !isDeleted && id.Number >= volume.ShardCount):
				logQuarantine(id)
			case isDeleted || !volume.HasShard(id.Number):
				unlisted.orphans = append(unlisted.orphans, file)
			default:
				if unlisted.copies, err = appendStrayCopy(unlisted.copies, reader, clusterMap, &volume.Volume, file); err != nil {
					return unlisted, err
				}
			}
		}
	}
	return unlisted, nil
}
