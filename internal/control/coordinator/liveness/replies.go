package liveness

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/replicaset"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

const storageProbeTimeout = time.Second

// ListDiskReports returns each ProbeReply.Disk that is not zero.
func (m *Monitor) ListDiskReports(clusterMap *cluster.Map) map[topology.NodeID]DiskReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reports := map[topology.NodeID]DiskReport{}
	for id, seen := range m.selectAnsweringNodes(clusterMap) {
		report := seen.reply.Disk
		if report != (DiskReport{}) {
			reports[id] = report
		}
	}
	return reports
}

// ProbeStorageNodes probes the storage nodes that are up, and returns the replies that arrive within
// storageProbeTimeout.
func (m *Monitor) ProbeStorageNodes(ctx context.Context, clusterMap *cluster.Map) map[topology.NodeID]*ProbeReply {
	startedAt := time.Now()
	m.ProbeNodes(ctx, clusterMap, clusterMap.ListNodes(cluster.Node.IsUpStorage), storageProbeTimeout)
	return m.ListReplies(startedAt)
}

// CollectRecentReplies is ProbeStorageNodes for a command. In a large cluster it takes the replies of the failure
// detector's latest round, so that the command's cost does not grow with the nodes.
func (m *Monitor) CollectRecentReplies(ctx context.Context, clusterMap *cluster.Map) map[topology.NodeID]*ProbeReply {
	if !HasDelegates(clusterMap) {
		return m.ProbeStorageNodes(ctx, clusterMap)
	}
	since := time.Now().Add(-ProbeTimeout)
	m.ProbeNodes(ctx, clusterMap, m.ListUnansweredNodes(clusterMap.ListNodes(cluster.Node.IsUpStorage), since),
		storageProbeTimeout)
	return m.ListReplies(since)
}

// ListReplies returns the latest reply of each storage node that has answered since a time.
func (m *Monitor) ListReplies(since time.Time) map[topology.NodeID]*ProbeReply {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	replies := make(map[topology.NodeID]*ProbeReply, len(m.observations))
	for id, seen := range m.observations {
		if seen.hasAnsweredSince(since) && seen.reply.Info.HasRole(config.RoleStorage) {
			replies[id] = seen.reply
		}
	}
	return replies
}

// ConfirmCurrentMembers clears IsCurrent for each member whose node has not reported a recovered replica. A leader
// remembers the responses of an earlier process, whose disk may be gone, so an operator could stop more voters than the
// tablet can spare. It follows the probes of a report, and probes again the nodes whose replicas may have recovered
// since.
func (m *Monitor) ConfirmCurrentMembers(
	ctx context.Context, clusterMap *cluster.Map, memberships []replicaset.Membership, unresponsive []topology.NodeID,
	since time.Time,
) {
	nodes := map[topology.NodeID]cluster.Node{}
	for _, member := range m.listUnconfirmedMembers(memberships, unresponsive, since) {
		if node := clusterMap.Nodes[member.Peer.ID]; node.State == cluster.NodeUp &&
			!slices.Contains(unresponsive, node.ID) {
			nodes[node.ID] = node
		}
	}
	if len(nodes) > 0 {
		m.ProbeNodes(ctx, clusterMap, slices.Collect(maps.Values(nodes)), RoundTimeout)
	}
	for _, member := range m.listUnconfirmedMembers(memberships, unresponsive, since) {
		member.IsCurrent = false
	}
}

// listUnconfirmedMembers returns the members that are current for their leader, and not in the latest reply of their
// node. A reply from before since counts only for a node in unresponsive: a node that is down may be up with an empty
// disk in the later map that a client has.
func (m *Monitor) listUnconfirmedMembers(
	memberships []replicaset.Membership, unresponsive []topology.NodeID, since time.Time,
) (members []*tablet.Member) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, membership := range memberships {
		for index, member := range membership.Members {
			seen := m.observations[member.Peer.ID]
			hasValidReply := seen.hasAnsweredSince(since) ||
				seen != nil && seen.reply != nil && slices.Contains(unresponsive, member.Peer.ID)
			if member.IsCurrent && (!hasValidReply || !slices.Contains(seen.reply.RecoveredTablets,
				membership.Tablet)) {
				members = append(members, &membership.Members[index])
			}
		}
	}
	return members
}

// ListLineageHeads yields the name and the head of each node that is up, from its latest reply at the time of the call.
func (m *Monitor) ListLineageHeads(clusterMap *cluster.Map) iter.Seq2[string, storage.Lineage] {
	type namedReply struct {
		name  string
		reply *ProbeReply
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	replies := make([]namedReply, 0, len(m.observations))
	for id, seen := range m.observations {
		if seen.reply != nil && clusterMap.Nodes[id].State == cluster.NodeUp {
			replies = append(replies, namedReply{clusterMap.Nodes[id].Name, seen.reply})
		}
	}
	return func(yield func(string, storage.Lineage) bool) {
		for _, named := range replies {
			if !yield(named.name, named.reply.LineageHead) {
				return
			}
		}
	}
}

// ListUnansweredNodes returns those of nodes that have not answered since a time.
func (m *Monitor) ListUnansweredNodes(nodes []cluster.Node, since time.Time) (unanswered []cluster.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range nodes {
		if !m.observations[node.ID].hasAnsweredSince(since) {
			unanswered = append(unanswered, node)
		}
	}
	return unanswered
}

// ListUnconfirmedNodes returns those of nodes that have not answered since a time, and those whose answer starts a new
// epoch.
func (m *Monitor) ListUnconfirmedNodes(
	nodes []cluster.Node, since time.Time,
) (unresponsive, restarted []topology.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range nodes {
		seen := m.observations[node.ID]
		// The epoch is the same at any level.
		if !seen.hasAnsweredSince(since) {
			unresponsive = append(unresponsive, node.ID)
		} else if mapstore.ApplyInfo(node, seen.reply.Info, release.Level5).Epoch != node.Epoch {
			restarted = append(restarted, node.ID)
		}
	}
	return unresponsive, restarted
}

// ListCertificateFailures returns each ProbeReply.CertificateFailure that is not empty.
func (m *Monitor) ListCertificateFailures(clusterMap *cluster.Map) map[topology.NodeID]string {
	return m.listProbeFailures(clusterMap, func(reply *ProbeReply) string { return reply.CertificateFailure })
}

// ListIssuerFailures returns the ProbeReply.CertificateFailure of each reply with HasValidLeaf.
func (m *Monitor) ListIssuerFailures(clusterMap *cluster.Map) map[topology.NodeID]string {
	return m.listProbeFailures(clusterMap, func(reply *ProbeReply) string {
		if !reply.HasValidLeaf {
			return ""
		}
		return reply.CertificateFailure
	})
}

// ListMasterKeyFailures returns each ProbeReply.MasterKeyFailure that is not empty.
func (m *Monitor) ListMasterKeyFailures(clusterMap *cluster.Map) map[topology.NodeID]string {
	return m.listProbeFailures(clusterMap, func(reply *ProbeReply) string { return reply.MasterKeyFailure })
}

// ListLockedGateways returns the ProbeReply.MasterKeyFailure of each reply with IsLocked.
func (m *Monitor) ListLockedGateways(clusterMap *cluster.Map) map[topology.NodeID]string {
	return m.listProbeFailures(clusterMap, func(reply *ProbeReply) string {
		if !reply.IsLocked {
			return ""
		}
		return reply.MasterKeyFailure
	})
}

func (m *Monitor) listProbeFailures(
	clusterMap *cluster.Map, getFailure func(*ProbeReply) string,
) map[topology.NodeID]string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	failures := map[topology.NodeID]string{}
	for id, seen := range m.selectAnsweringNodes(clusterMap) {
		if failure := getFailure(seen.reply); failure != "" {
			failures[id] = failure
		}
	}
	return failures
}

// ListClockSkews returns the nodes whose wall clock has disagreed with the cluster time in their latest probe.
func (m *Monitor) ListClockSkews(clusterMap *cluster.Map) map[topology.NodeID]time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	skews := map[topology.NodeID]time.Duration{}
	for id, seen := range m.selectAnsweringNodes(clusterMap) {
		if seen.reply.UnixMilliseconds == 0 {
			continue
		}
		skew := m.root.Leader.GetClock().GetSkew(clock.Reading{
			WallTime: time.UnixMilli(seen.reply.UnixMilliseconds), SentAt: seen.answeredAt,
			ReceivedAt: seen.answeredAt.Add(seen.answerDuration),
		})
		if skew.Abs() > clock.MaxSkew {
			skews[id] = skew
		}
	}
	return skews
}
