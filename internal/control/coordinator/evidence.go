package coordinator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/storage"
)

// nodeEvidence is the monitor's knowledge of the nodes. It does not change, and is valid only within the function that
// has received it.
type nodeEvidence struct{ monitor *monitor }

// editWithEvidence commits an edit that applies the replies of nodes. It then checks the root for a regression.
func (m *monitor) editWithEvidence(ctx context.Context, edit func(mapEditor, nodeEvidence)) error {
	return m.root.EditMap(ctx, func(editor mapEditor) error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		edit(editor, nodeEvidence{m})
		return m.ledger.detectRootRegression(editor, func(yield func(storage.Lineage) bool) {
			for id, seen := range m.observations {
				if _, isListed := editor.Nodes[id]; isListed && seen.reply != nil && !yield(seen.reply.LineageHead) {
					return
				}
			}
		})
	})
}

// viewEvidence calls view with the current evidence.
func (m *monitor) viewEvidence(view func(nodeEvidence)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view(nodeEvidence{m})
}

// getLatestReply returns nil if the node id has not answered in this term.
func (evidence nodeEvidence) getLatestReply(id topology.NodeID) *ProbeReply {
	if seen := evidence.monitor.observations[id]; seen != nil {
		return seen.reply
	}
	return nil
}

// getReplySince returns the reply of the node id to a probe that started at or after since, or else the latest failure.
func (evidence nodeEvidence) getReplySince(id topology.NodeID, since time.Time) (*ProbeReply, error) {
	seen := cmp.Or(evidence.monitor.observations[id], &observation{})
	if seen.hasAnsweredSince(since) {
		return seen.reply, nil
	}
	return nil, errors.New(cmp.Or(seen.failure.Message, cluster.NoAnswer.String()))
}

// hasStopped reports whether the process of the node id has ended. It accepts the lack of any answer for timeout,
// because no witness can confirm a failure after all addresses have changed.
func (evidence nodeEvidence) hasStopped(id topology.NodeID, timeout time.Duration) bool {
	m := evidence.monitor
	seen, since := m.getObservation(id), time.Now().Add(-timeout)
	isUnresponsive := !m.inheritedAt.IsZero() && m.inheritedAt.Before(since) && !seen.hasAnsweredSince(since)
	return seen.failure.Reason != cluster.DiskFailed && (seen.isDown || isUnresponsive)
}

// collectCounters probes the storage nodes that are up, and returns the replies that arrive within counterTimeout.
func (m *monitor) collectCounters(ctx context.Context, clusterMap *cluster.Map) map[topology.NodeID]*ProbeReply {
	startedAt := time.Now()
	m.probeNodes(ctx, clusterMap, clusterMap.ListNodes(cluster.Node.IsUpStorage), counterTimeout)
	return m.listReplies(startedAt)
}

// collectRecentCounters is collectCounters for a command. In a large cluster it takes the replies of the failure detector's
// latest round, so that the command's cost does not grow with the nodes.
func (m *monitor) collectRecentCounters(ctx context.Context, clusterMap *cluster.Map) map[topology.NodeID]*ProbeReply {
	if !hasDelegates(clusterMap) {
		return m.collectCounters(ctx, clusterMap)
	}
	since := time.Now().Add(-probeTimeout)
	m.probeNodes(ctx, clusterMap, m.listUnansweredNodes(clusterMap.ListNodes(cluster.Node.IsUpStorage), since), counterTimeout)
	return m.listReplies(since)
}

// listOtherServers returns the metadata servers that are responsive, except this one: those that are up, and then the excluded ones.
func (m *monitor) listOtherServers(clusterMap *cluster.Map) []topology.Peer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var up, excluded []topology.Peer
	for _, node := range clusterMap.ListMetadataNodes() {
		switch {
		case node.ID == m.root.Leader.GetNodeID():
		case node.State == cluster.NodeUp && m.isResponsive(node.GetPeer()):
			up = append(up, node.GetPeer())
		case node.IsExcluded() && m.isResponsive(node.GetPeer()):
			excluded = append(excluded, node.GetPeer())
		}
	}
	return append(up, excluded...)
}
