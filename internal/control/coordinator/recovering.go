package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/replicaset"
	"restripe/internal/tablet"
)

// confirmCurrentMembers clears IsCurrent for each member whose node has not reported a recovered replica. A leader
// remembers the responses of an earlier process, whose disk may be gone, so an operator could stop more voters than the tablet
// can spare. It follows the probes of a report, and probes again the nodes whose replicas may have recovered since.
func (m *monitor) confirmCurrentMembers(ctx context.Context, clusterMap *cluster.Map, memberships []replicaset.Membership, unresponsive []topology.NodeID, since time.Time) {
	nodes := map[topology.NodeID]cluster.Node{}
	for _, member := range m.listUnconfirmedMembers(memberships, unresponsive, since) {
		if node := clusterMap.Nodes[member.Peer.ID]; node.State == cluster.NodeUp && !slices.Contains(unresponsive, node.ID) {
			nodes[node.ID] = node
		}
	}
	if len(nodes) > 0 {
		m.probeNodes(ctx, clusterMap, slices.Collect(maps.Values(nodes)), roundTimeout)
	}
	for _, member := range m.listUnconfirmedMembers(memberships, unresponsive, since) {
		member.IsCurrent = false
	}
}

// listUnconfirmedMembers returns the members that are current for their leader, and not in the latest reply of their node.
// A reply from before since counts only for a node in unresponsive: a node that is down may be up with an empty disk
// in the later map that a client has.
func (m *monitor) listUnconfirmedMembers(memberships []replicaset.Membership, unresponsive []topology.NodeID, since time.Time) (members []*tablet.Member) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, membership := range memberships {
		for index, member := range membership.Members {
			seen := m.observations[member.Peer.ID]
			hasValidReply := seen.hasAnsweredSince(since) || seen != nil && seen.reply != nil && slices.Contains(unresponsive, member.Peer.ID)
			if member.IsCurrent && (!hasValidReply || !slices.Contains(seen.reply.RecoveredTablets, membership.Tablet)) {
				members = append(members, &membership.Members[index])
			}
		}
	}
	return members
}
