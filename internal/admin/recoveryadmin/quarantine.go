package recoveryadmin

import (
	"context"
	"fmt"
	"slices"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/dataadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/control/reporting"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardstore"
)

// ReleaseQuarantine lets garbage collection delete what the restored metadata does not list. It refuses while an object
// is unreadable and the restore may have missed shard files, because that object may need them and the quarantined
// ones.
func (client *Client) ReleaseQuarantine(ctx context.Context) error {
	return client.sendRelease(ctx, func(clusterMap *cluster.Map) (membership.ReleaseRequest, error) {
		return client.checkRelease(ctx, clusterMap)
	})
}

// ForceQuarantineRelease is ReleaseQuarantine without its check.
func (client *Client) ForceQuarantineRelease(ctx context.Context) error {
	return client.sendRelease(ctx, func(*cluster.Map) (membership.ReleaseRequest, error) {
		return membership.ReleaseRequest{}, nil
	})
}

// sendRelease repeats newRequest and the release while the cluster is unavailable, as it is in an election.
func (client *Client) sendRelease(
	ctx context.Context, newRequest func(*cluster.Map) (membership.ReleaseRequest, error),
) error {
	// A retry before the first map could outlast a restore, and release a quarantine that has begun after the command.
	if client.Cluster.GetMap().Version == 0 {
		if _, err := client.Cluster.SyncMap(ctx); err != nil {
			return fmt.Errorf("the release has not begun: %w", err)
		}
	}
	hasSentRequest := false
	return client.WaitUntil(ctx, func() (string, error) {
		clusterMap, err := client.Cluster.SyncMap(ctx)
		if err != nil || hasSentRequest && !clusterMap.Restore.HasQuarantine {
			return "", err
		}
		request, err := newRequest(clusterMap)
		if err != nil {
			return "", err
		}
		hasSentRequest = true
		_, err = adminconn.CallRoot(ctx, client.Conn, membership.ReleaseQuarantine, request)
		return "", err
	})
}

func (client *Client) checkRelease(
	ctx context.Context, clusterMap *cluster.Map,
) (request membership.ReleaseRequest, err error) {
	if !clusterMap.Restore.HasQuarantine {
		return membership.ReleaseRequest{HasSeenNoQuarantine: true}, nil
	}
	if clusterMap.Restore.HasLostMoves {
		return request, errkind.Conflict.Errorf("the release is refused: %s; or give them up with --abandon-unreadable",
			statusadmin.LostMovesProblem)
	}
	checkedEpoch := clusterMap.Restore.Epoch
	hasUnreadable, err := client.hasUnreadableObject(ctx)
	if err == nil && !hasUnreadable {
		hasUnreadable, err = client.scrubRestoredRows(ctx, clusterMap.Restore)
	}
	if err != nil {
		return request, err
	}
	// The scrub may have taken days.
	if clusterMap, err = client.Cluster.SyncMap(ctx); err != nil {
		return request, err
	}
	if clusterMap.Restore.Epoch != checkedEpoch || clusterMap.Restore.HasLostMoves {
		return request, errkind.Conflict.Errorf("the release is refused: another quarantine has begun during its " +
			"checks, see `restripe status`")
	}
	if !hasUnreadable {
		return request, nil
	}
	holderNames, err := client.listUnsurveyedHolders(ctx, clusterMap)
	if err != nil {
		return request, err
	}
	if missedFiles := describeMissedFiles(clusterMap.Restore, holderNames); missedFiles != "" {
		return request, errkind.Conflict.Errorf("the release is refused: %s, and the objects of `restripe object "+
			"damaged --unreadable` may need them. "+
			"Start all storage nodes, back up and restore again; or delete those objects; or give them up with "+
			"--abandon-unreadable", missedFiles)
	}
	request.HasUnreadableObjects = true
	for _, node := range clusterMap.ListNodes(clusterMap.Restore.IsUnsurveyed) {
		request.CheckedNodes = append(request.CheckedNodes, node.ID)
	}
	return request, nil
}

func (client *Client) hasUnreadableObject(ctx context.Context) (bool, error) {
	damaged, err := client.data.ListDamagedObjects(ctx,
		dataadmin.DamageRequest{MinCondition: redundancy.Unverified, Limit: 1})
	return err == nil && len(damaged.Objects) > 0, err
}

// scrubRestoredRows waits for a scrub that follows restore. The restore verifies a row only if it finds a copy of it,
// so any other row may be a freed one whose holes a copy of the files has filled. Its moved bytes may be on nodes that
// no record lists.
func (client *Client) scrubRestoredRows(ctx context.Context, restore cluster.Restore) (hasUnreadable bool, err error) {
	if !restore.HasScrubRequest {
		if err := client.data.Scrub(ctx, false); err != nil {
			return false, err
		}
	}
	scrubErr := client.WaitForSummary(ctx, func(summary reporting.Summary) (string, error) {
		// A blocked repair may need the space that only the release frees. Undecodable blocks matter only if they belong
		// to an object.
		pending, err := dataadmin.CheckScrubProgress(summary)
		if summary.Scrub.VolumeCount == summary.DecodablePartialScrubCount {
			err = nil
		}
		return pending, err
	})
	if hasUnreadable, err = client.hasUnreadableObject(ctx); hasUnreadable || scrubErr == nil {
		return hasUnreadable, err
	}
	return false, fmt.Errorf("the restore may have missed moved objects, so a release without --abandon-unreadable "+
		"needs a complete scrub: %w", scrubErr)
}

// listUnsurveyedHolders returns the names of the nodes that may hold quarantined shard files which the restore has not
// seen.
func (client *Client) listUnsurveyedHolders(ctx context.Context, clusterMap *cluster.Map) (names []string, err error) {
	for _, node := range clusterMap.ListNodes(clusterMap.Restore.IsUnsurveyed) {
		if mayHold, err := client.mayHoldQuarantinedFiles(ctx, node, clusterMap.Restore); err != nil {
			return nil, fmt.Errorf("list the shards of node %s: %w", node.Name, err)
		} else if mayHold {
			names = append(names, node.Name)
		}
	}
	return names, nil
}

// describeMissedFiles returns "" unless there is evidence of quarantined shard files that the restore has not seen.
func describeMissedFiles(restore cluster.Restore, holderNames []string) string {
	if len(holderNames) > 0 {
		return "the restore has not seen the shard files of node " + holderNames[0]
	}
	if restore.HasAbsentFiles {
		return "the restore has not found some shard files of a volume, or could not read them"
	}
	return ""
}

func (client *Client) mayHoldQuarantinedFiles(
	ctx context.Context, node cluster.Node, restore cluster.Restore,
) (bool, error) {
	if node.State != cluster.NodeUp {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, adminconn.ProbeTimeout)
	defer cancel()
	ids, err := shardclient.New(client.Cluster.RPC).ListShards(ctx, node.GetPeer(), shardstore.AllTablets)
	return slices.ContainsFunc(ids, restore.IsQuarantined), err
}
