package adminconn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"restripe/internal/admin/describe"
	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/protection"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
)

const (
	// A wait polls less often as it gets older.
	pollAgeFraction = 40
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = time.Second
	// A check costs in proportion to the cluster, so a large one is polled less often.
	pollIntervalPerNode = 250 * time.Microsecond
	// outageTimeout is how long a wait outlasts a cluster that does not answer.
	outageTimeout = 2 * time.Minute
)

// WaitUntil polls check until it names nothing that is pending. It retries an unavailable cluster for
// outageTimeout, and returns any other error at once.
func (client *Conn) WaitUntil(ctx context.Context, check func() (pending string, err error)) error {
	startedAt := time.Now()
	answeredAt, lastPending := startedAt, "the cluster has not answered"
	for {
		pending, err := check()
		switch {
		case err == nil && pending == "":
			return nil
		case err == nil:
			answeredAt, lastPending = time.Now(), pending
		case ctx.Err() != nil:
		case errors.Is(err, errkind.Unavailable) && time.Since(answeredAt) < outageTimeout:
			lastPending = err.Error()
		default:
			return err
		}
		interval := min(time.Since(startedAt)/pollAgeFraction, maxPollInterval)
		if err := clock.Sleep(ctx, max(interval, minPollInterval,
			time.Duration(len(client.Cluster.GetMap().Nodes))*pollIntervalPerNode)); err != nil {
			return fmt.Errorf("%s: %w", lastPending, err)
		}
	}
}

// BlockedTimeout is how long a wave, a rebalance or a drain stays blocked before a wait gives up. It covers the time
// in which the map learns of freed space or a restarted node.
const BlockedTimeout = 3 * time.Second

// BlockageTimer measures a blockage between the times of its observations, so a stale one does not prolong it.
type BlockageTimer struct{ firstObservedAt time.Time }

// AddObservation returns how long the blockage is known to have lasted.
func (timer *BlockageTimer) AddObservation(isBlocked bool, observedAt time.Time) time.Duration {
	if !isBlocked {
		timer.firstObservedAt = time.Time{}
		return 0
	}
	if timer.firstObservedAt.IsZero() {
		timer.firstObservedAt = observedAt
	}
	return observedAt.Sub(timer.firstObservedAt)
}

// WaitForRevocations waits until every node that is up has stored the revoked certificates.
func (client *Conn) WaitForRevocations(ctx context.Context) error {
	return client.WaitUntil(ctx, func() (string, error) {
		pendingIDs, err := CallRoot(ctx, client, protection.ListPendingNodes, metadata.Empty{})
		if err != nil {
			return "", err
		}
		clusterMap, err := client.Cluster.SyncMap(ctx)
		if err != nil {
			return "", err
		}
		revoked := clusterMap.RevokedSerials.ListSerials()
		for _, id := range pendingIDs {
			node := clusterMap.Nodes[id]
			if node.State == cluster.NodeUp && !slices.Contains(revoked, node.CertificateSerial) {
				return fmt.Sprintf("the revocation is recorded, but node %s has yet to store it", node.Name), nil
			}
		}
		return "", nil
	})
}

// WaitForProtectionRecords waits until a majority of the storage nodes, and those of requiredIDs that are up, store the
// current cluster.ProtectionRecord. A restore reads a majority too.
func (client *Conn) WaitForProtectionRecords(ctx context.Context, requiredIDs []topology.NodeID) error {
	return client.WaitUntil(ctx, func() (string, error) {
		pendingIDs, err := CallRoot(ctx, client, protection.ListPendingNodes, metadata.Empty{})
		if err != nil || len(pendingIDs) == 0 {
			return "", err
		}
		clusterMap, err := client.Cluster.SyncMap(ctx)
		if err != nil {
			return "", err
		}
		return describePendingRecords(clusterMap, pendingIDs, requiredIDs), nil
	})
}

func describePendingRecords(clusterMap *cluster.Map, pendingIDs, requiredIDs []topology.NodeID) string {
	isCounted := func(node cluster.Node) bool { return node.HasRole(config.RoleStorage) && !node.State.NeedsRebuild() }
	pendingCount := 0
	for _, id := range pendingIDs {
		node := clusterMap.Nodes[id]
		if node.IsUpOrInRackConflict() && slices.Contains(requiredIDs, id) {
			return fmt.Sprintf("node %s has yet to store its rack and cohort", node.Name)
		}
		if isCounted(node) {
			pendingCount++
		}
	}
	if nodeCount := len(clusterMap.ListNodes(isCounted)); pendingCount > 0 && 2*pendingCount >= nodeCount {
		return fmt.Sprintf("only %d of %d storage nodes have stored the change, so a restore could revert it",
			nodeCount-pendingCount, nodeCount)
	}
	return ""
}

// WaitUntilReady waits until the named nodes are up in the map and every tablet serves.
func (client *Conn) WaitUntilReady(ctx context.Context, nodeNames []string) error {
	return client.WaitUntil(ctx, func() (string, error) {
		if _, err := CallRoot(ctx, client, liveness.CheckNodes, 0); err != nil {
			return "", err
		}
		clusterMap, err := client.Cluster.SyncMap(ctx)
		if err != nil {
			return "", err
		}
		isUp := map[string]bool{}
		for _, node := range clusterMap.Nodes {
			isUp[node.Name] = isUp[node.Name] || node.State == cluster.NodeUp
		}
		for _, name := range nodeNames {
			if !isUp[name] {
				return fmt.Sprintf("node %s has not joined", name), nil
			}
		}
		if pending := describe.FormatUnreadyTablets(clusterMap); pending != "" {
			return pending, nil
		}
		_, err = reporting.CollectSummaries(ctx, client.Cluster, clusterMap, nil)
		return "", err
	})
}

// WaitForSummary polls the tablets under the latest map until check names nothing that is pending.
func (client *Conn) WaitForSummary(
	ctx context.Context, check func(reporting.Summary) (pending string, err error),
) error {
	// Collections that are requested after the first poll must not prolong the wait.
	var collectionEpoch uint64
	return client.WaitUntil(ctx, func() (string, error) {
		clusterMap, err := client.Cluster.SyncMap(ctx)
		if err != nil {
			return "", err
		}
		collectionEpoch = cmp.Or(collectionEpoch, clusterMap.CollectionEpoch)
		request := reporting.SummaryRequest{MapVersion: clusterMap.Version, CollectionEpoch: collectionEpoch}
		summary, err := reporting.RequestSummaries(ctx, client.Cluster, clusterMap, request)
		if err != nil {
			return "", err
		}
		return check(summary)
	})
}
