package sweeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
)

// strayCopy is a file on another node than its record names, so no punch of a freed row reaches it. A sweep deletes it
// if the original is complete. Otherwise it may be the last copy, and the sweep trims it to LiveBlocks.
type strayCopy struct {
	File       shardFile
	LiveBlocks shard.Ranges
	// IsSealed is false while the copy may hold a row that is about to be committed.
	IsSealed bool

	original storage.Location
	// isOriginalHealthy is false if the original is damaged, awaits an audit or is on a node that is not up.
	isOriginalHealthy bool
}

// trimCopies goes on after a file that cannot be trimmed, and returns the first error.
func trimCopies(ctx context.Context, client *shardclient.Client, peer topology.Peer, copies []strayCopy) (err error) {
	for _, kept := range copies {
		id := kept.File.Shard
		if kept.IsSealed {
			err = cmp.Or(err, client.TrimShard(ctx, storage.Location{Shard: id, Peer: peer}, kept.LiveBlocks))
		} else {
			err = cmp.Or(err, fmt.Errorf("a copy of shard %s cannot be trimmed while its volume is open", id))
		}
	}
	return err
}

// classifyCopies returns as orphans the copies whose original has just been verified. The map and the record cannot
// replace that call: they report a shard as healthy for a while after its file has moved to another node.
func (selector *OrphanSelector) classifyCopies(
	ctx context.Context, query OrphanQuery, copies []strayCopy,
) (reply OrphanReply, err error) {
	if query.KeepsAllCopies {
		return OrphanReply{KeptCopies: copies}, nil
	}
	var mutex sync.Mutex
	ctx, cancel := context.WithTimeout(ctx, copyVerificationTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(sweepConcurrency)
	for _, candidate := range copies {
		calls.Go(func() error {
			isRedundant := selector.verifyOriginal(ctx, candidate) == nil
			mutex.Lock()
			defer mutex.Unlock()
			if isRedundant {
				reply.Orphans = append(reply.Orphans, candidate.File)
			} else {
				reply.KeptCopies = append(reply.KeptCopies, candidate)
			}
			return nil
		})
	}
	err = calls.Wait()
	return reply, err
}

// verifyOriginal fails with errkind.Corrupt if the original is unhealthy, or if the listed node lacks
// the file or one of candidate.LiveBlocks.
func (selector *OrphanSelector) verifyOriginal(ctx context.Context, candidate strayCopy) error {
	id := candidate.File.Shard
	if !candidate.isOriginalHealthy {
		return errkind.Corrupt.Errorf("shard %s is damaged, awaits an audit or is on a node that is not up", id)
	}
	if len(candidate.LiveBlocks) > 0 {
		return selector.Storage.VerifyShard(ctx, candidate.original, candidate.LiveBlocks)
	}
	// VerifyShard would accept an absent file, and the copy may hold a row that is about to be committed.
	ids, err := selector.Storage.ListShards(ctx, candidate.original.Peer, id.Volume.GetTablet())
	if err == nil && !slices.Contains(ids, id) {
		return errkind.Corrupt.Errorf("node %s has no file of shard %s", candidate.original.Peer.Address, id)
	}
	return err
}

// appendStrayCopy appends file to copies if the record of its volume names another node.
func appendStrayCopy(
	copies []strayCopy, reader tablet.Reader, clusterMap *cluster.Map, volume *volumemeta.Volume, file shardFile,
) ([]strayCopy, error) {
	originals := slices.DeleteFunc(volume.ListAllShards(), func(entry volumemeta.Shard) bool {
		return entry.Number != file.Shard.Number || entry.Node == file.Node
	})
	if len(originals) == 0 || volume.GetShardID(originals[0]) != file.Shard {
		return copies, nil
	}
	expected, err := volumemeta.ListExpectedRanges(reader, volume.ID, originals)
	if err != nil {
		return nil, err
	}
	return append(copies, strayCopy{
		File: file, LiveBlocks: expected[0], IsSealed: volume.IsSealed,
		original:          clusterMap.LocateShard(volume, originals[0]),
		isOriginalHealthy: clusterMap.IsShardHealthy(originals[0]),
	}), nil
}
