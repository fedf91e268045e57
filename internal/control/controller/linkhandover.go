package controller

import (
	"context"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
)

const (
	// Two intervals end before persistentFailureDuration. One exceeds the time in which a failed node is marked down.
	linkCheckInterval = 10 * time.Second
	linkCheckTimeout  = 5 * time.Second
)

// checkLinksMethod succeeds if the metadata server reaches all of the nodes.
const checkLinksMethod rpc.Method[[]topology.NodeID, metadata.Empty] = "controller.CheckLinks"

func (service *Service) checkLinks(ctx context.Context, ids []topology.NodeID) (metadata.Empty, error) {
	for _, id := range ids {
		if node, isListed := service.cluster.GetMap().Nodes[id]; !isListed || !service.cluster.RPC.CanExchangeLargePackets(ctx, node.GetPeer()) {
			return metadata.Empty{}, errkind.Unavailable.Errorf("node %s is unreachable", id)
		}
	}
	return metadata.Empty{}, ctx.Err()
}

// watchLinks hands a tablet with work over to a voter that reaches the storage nodes which are up, and which this leader has
// not reached in two consecutive checks. The root cannot always exclude an end of such a link.
func (c *controller) watchLinks(ctx context.Context) {
	var previous []topology.NodeID
	for clock.Sleep(ctx, linkCheckInterval) == nil {
		current := slices.DeleteFunc(c.cluster.RPC.Health.ListPeers(health.Unreachable, health.Refusing), func(id topology.NodeID) bool {
			return !c.cluster.GetMap().Nodes[id].IsUpStorage()
		})
		unreachable := slices.DeleteFunc(previous, func(id topology.NodeID) bool { return !slices.Contains(current, id) })
		if previous = current; len(unreachable) == 0 || !c.hasUnfinishedWork() {
			continue
		}
		successor, isFound := c.findVoter(ctx, c.leader, linkCheckTimeout, func(ctx context.Context, voter topology.Peer) error {
			if !c.cluster.GetMap().Nodes[voter.ID].IsInService() {
				return errkind.Unavailable.Errorf("voter %s is out of service", voter.ID)
			}
			_, err := checkLinksMethod.Call(ctx, c.cluster.RPC, voter, unreachable)
			return err
		})
		if isFound {
			c.leader.RunHandover(ctx, successor)
		}
	}
}

// hasUnfinishedWork reports whether a step is running or has failed, or a deletion has failed.
func (c *controller) hasUnfinishedWork() bool {
	if c.deletions.getFailure() != "" {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.workers)+len(c.backoffs) > 0
}
