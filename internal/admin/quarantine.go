package admin

import (
	"context"
	"fmt"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator"
	"restripe/internal/metadata"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore"
)

// lostMovesProblem is reported while cluster.Restore.HasLostMoves holds.
const lostMovesProblem = "the metadata has lost committed moves, so the packed volumes are quarantined: " +
	"take a backup and restore it, which finds the moved objects"

// ReleaseQuarantine lets garbage collection delete what the restored metadata does not list. It refuses while an object is
// unreadable and the restore may have missed shard files, because that object may need them and the quarantined ones.
func (client *Client) ReleaseQuarantine(ctx context.Context) error {
	clusterMap, err := client.cluster.SyncMap(ctx)
	if err != nil {
		return err
	}
	if clusterMap.Restore.HasLostMoves {
		return errkind.Conflict.Errorf("the release is refused: %s; or give them up with --abandon-unreadable", lostMovesProblem)
	}
	missedFiles, err := client.describeMissedFiles(ctx, clusterMap)
	if err != nil {
		return err
	}
	if missedFiles != "" {
		damaged, err := client.ListDamagedObjects(ctx, DamageRequest{MinCondition: cluster.Unverified, Limit: 1})
		if err != nil {
			return err
		}
		if len(damaged.Objects) > 0 {
			return errkind.Conflict.Errorf("the release is refused: %s, and the objects of `restripe object damaged --unreadable` may need them. "+
				"Start all storage nodes, back up and restore again; or delete those objects; or give them up with --abandon-unreadable", missedFiles)
		}
	}
	return client.ForceQuarantineRelease(ctx)
}

// ForceQuarantineRelease is ReleaseQuarantine without its check.
func (client *Client) ForceQuarantineRelease(ctx context.Context) error {
	_, err := callRoot(ctx, client, coordinator.ReleaseQuarantine, metadata.Empty{})
	return err
}

// describeMissedFiles returns "" unless there is evidence of quarantined shard files that the restore has not seen.
func (client *Client) describeMissedFiles(ctx context.Context, clusterMap *cluster.Map) (string, error) {
	restore := clusterMap.Restore
	if !restore.HasQuarantine {
		return "", nil
	}
	for _, node := range clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.HasRole(config.RoleStorage) && node.State != cluster.NodeReplaced && node.SurveyedEpoch != restore.Epoch
	}) {
		if mayHold, err := client.mayHoldQuarantinedFiles(ctx, node, restore); err != nil {
			return "", fmt.Errorf("list the shards of node %s: %w", node.Name, err)
		} else if mayHold {
			return "the restore has not seen the shard files of node " + node.Name, nil
		}
	}
	if restore.HasAbsentFiles {
		return "the restore has not found some shard files of a volume", nil
	}
	return "", nil
}

func (client *Client) mayHoldQuarantinedFiles(ctx context.Context, node cluster.Node, restore cluster.Restore) (bool, error) {
	if node.State != cluster.NodeUp {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	ids, err := storage.NewClient(client.cluster.RPC).ListShards(ctx, node.GetPeer(), shardstore.AllTablets)
	return slices.ContainsFunc(ids, restore.IsQuarantined), err
}
