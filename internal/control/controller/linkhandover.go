package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/converter"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/tablet"
)

const (
	// Two intervals end before PersistentFailureDuration. One exceeds the time in which a failed node is marked down.
	linkCheckInterval = 10 * time.Second
	linkCheckTimeout  = 5 * time.Second
	// handoverDelay lets the steps that have failed before a relay existed succeed.
	handoverDelay = 2 * converter.CallTimeout
	// A leader with more unreachable nodes is probably isolated, and cannot decode around them.
	maxPreferredRelayCount = 3
)

// relayedPrefix selects the calls of a leader to storage nodes. Each carries its own lineage, so a relay adds no
// authority.
const relayedPrefix rpc.RelayedPrefix = "storage."

// checkLinksMethod succeeds if the metadata server reaches all of the nodes.
const checkLinksMethod rpc.Method[[]topology.NodeID, metadata.Empty] = "controller.CheckLinks"

func (service *Service) checkLinks(ctx context.Context, ids []topology.NodeID) (metadata.Empty, error) {
	for _, id := range ids {
		node, isListed := service.cluster.GetMap().Nodes[id]
		if !isListed || !service.cluster.RPC.CanExchangeLargePackets(ctx, node.GetPeer()) {
			return metadata.Empty{}, errkind.Unavailable.Errorf("node %s is unreachable", id)
		}
	}
	return metadata.Empty{}, ctx.Err()
}

// linkWatcher works around the broken links between one leader and storage nodes.
type linkWatcher struct {
	self    topology.NodeID
	cluster *mapclient.Client
	leader  *tablet.Leader
	// getWorkState reports whether a step is running or postponed, and whether work has failed.
	getWorkState func() (hasWorkers, hasFailures bool)
	cancelSteps  func(isSelected func(volumemeta.Shard) bool)
}

// watchLinks gives a tablet with work a relay for each storage node that is up, and that this leader has not reached in
// two consecutive checks. The root cannot always exclude an end of such a link.
//
// Reads of blocks are not relayed, so a leader whose work still fails after handoverDelay hands over to a voter that
// reaches those nodes. That voter may have broken links of its own, so a handover alone could repeat without end.
func (watcher *linkWatcher) watchLinks(ctx context.Context, relays *rpc.RelayTable) {
	var previous []topology.NodeID
	connectedAt := time.Now()
	for clock.Sleep(ctx, linkCheckInterval) == nil {
		current := slices.DeleteFunc(watcher.cluster.RPC.Health.ListPeers(health.Unreachable, health.Refusing),
			func(id topology.NodeID) bool {
				return !watcher.cluster.GetMap().Nodes[id].IsUpStorage()
			})
		unreachable := slices.DeleteFunc(previous, func(id topology.NodeID) bool {
			return !slices.Contains(current, id)
		})
		previous = current
		if len(unreachable) == 0 {
			relays.SwapRelays(nil)
			connectedAt = time.Now()
			continue
		}
		hasWorkers, hasFailures := watcher.getWorkState()
		if !hasWorkers && !hasFailures {
			continue
		}
		watcher.updateRelays(ctx, relays, unreachable)
		successor, isFound := watcher.findLinkSuccessor(ctx, unreachable, hasFailures, time.Since(connectedAt))
		if isFound {
			watcher.leader.RunHandover(ctx, successor, tablet.CauseBrokenLink)
		}
	}
}

// findLinkSuccessor returns the voter to hand over to, if any. Before handoverDelay only one that reaches all storage
// nodes qualifies, because another could hand over in turn before its relays have had an effect.
func (watcher *linkWatcher) findLinkSuccessor(
	ctx context.Context, unreachable []topology.NodeID, hasFailures bool, brokenDuration time.Duration,
) (successor topology.Peer, isFound bool) {
	clusterMap, required := watcher.cluster.GetMap(), slices.Clone(unreachable)
	isIsolated, isOverdue := len(unreachable) > maxPreferredRelayCount, brokenDuration >= handoverDelay
	if !isIsolated && (!hasFailures || !isOverdue) {
		return successor, false
	}
	if !isOverdue {
		for _, node := range clusterMap.ListNodes(cluster.Node.IsUpStorage) {
			if !slices.Contains(unreachable, node.ID) {
				required = append(required, node.ID)
			}
		}
	}
	// In ReconcileMembers, an excluded successor would hand the tablet back to a leader that is in service.
	return watcher.findVoterWithLinks(ctx, func(voter cluster.Node) bool {
		return voter.IsInService() || voter.IsExcluded() && !clusterMap.Nodes[watcher.self].IsInService()
	}, required...)
}

// canRelay accepts an excluded voter, because the root may have excluded all voters.
func canRelay(voter cluster.Node) bool { return voter.State == cluster.NodeUp || voter.IsExcluded() }

func (watcher *linkWatcher) findVoterWithLinks(
	ctx context.Context, isEligible func(cluster.Node) bool, ids ...topology.NodeID,
) (voter topology.Peer, isFound bool) {
	return findVoter(ctx, watcher.leader, linkCheckTimeout, func(ctx context.Context, voter topology.Peer) error {
		if !isEligible(watcher.cluster.GetMap().Nodes[voter.ID]) {
			return errkind.Unavailable.Errorf("voter %s is out of service", voter.ID)
		}
		_, err := checkLinksMethod.Call(ctx, watcher.cluster.RPC, voter, ids)
		return err
	})
}

// updateRelays also cancels the steps that may be waiting in a direct call to a node that has gained a relay.
func (watcher *linkWatcher) updateRelays(ctx context.Context, table *rpc.RelayTable, unreachable []topology.NodeID) {
	relays := map[topology.NodeID]topology.Peer{}
	var mutex sync.Mutex
	var searches sync.WaitGroup
	for _, id := range unreachable {
		// This keeps the node's prober running during a long relayed call. The node would otherwise count as healthy
		// again.
		watcher.cluster.RPC.Health.GetState(watcher.cluster.GetMap().Nodes[id].GetPeer())
		searches.Go(func() {
			if relay, isFound := watcher.findVoterWithLinks(ctx, canRelay, id); isFound {
				mutex.Lock()
				defer mutex.Unlock()
				relays[id] = relay
			}
		})
	}
	searches.Wait()
	previous := table.SwapRelays(relays)
	hasNewRelay := func(entry volumemeta.Shard) bool {
		return relays[entry.Node].ID != 0 && previous[entry.Node].ID == 0
	}
	watcher.cancelSteps(hasNewRelay)
}
