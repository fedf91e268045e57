package coordinator

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/placement"
)

// hostBaseline is a map whose host tolerance new volumes must keep.
type hostBaseline struct {
	clusterMap *cluster.Map
	// silentNodes do not answer on a host to which another node has moved. They may be part of a swap.
	silentNodes []topology.NodeID
}

// newHostBaseline returns the zero value unless one of changedNodes has a new host. It requires m.mutex.
//
// While all nodes of a host get a new address, the map lists them on two hosts, and may appear to be host tolerant. So the
// baseline has the nodes of a stopped host at their presumedAddress.
func (m *monitor) newHostBaseline(previous *cluster.Map, changedNodes map[topology.NodeID]cluster.Node) (baseline hostBaseline) {
	destinations := map[string]bool{}
	for id, node := range changedNodes {
		if recorded, exists := previous.Nodes[id]; !exists || node.GetHost() != recorded.GetHost() {
			destinations[getHostName(node)] = true
		}
	}
	if len(destinations) == 0 {
		return baseline
	}
	activeHosts := m.listActiveHosts(previous)
	baseline.clusterMap = previous.PreviewNodes(nil, nil)
	for id, node := range previous.Nodes {
		if !m.isSilentStorage(node) {
			continue
		}
		if destinations[getHostName(node)] {
			baseline.silentNodes = append(baseline.silentNodes, id)
		}
		if seen := m.observations[id]; seen != nil && !activeHosts[getHostName(node)] {
			node.Address = cmp.Or(seen.presumedAddress, node.Address)
			baseline.clusterMap.Nodes[id] = node
		}
	}
	return baseline
}

// isSilentStorage requires m.mutex.
func (m *monitor) isSilentStorage(node cluster.Node) bool {
	return node.HasRole(config.RoleStorage) && node.State != cluster.NodeReplaced && !m.observations[node.ID].isAnsweringAt(node.Address)
}

// narrowPolicies is next.NarrowPolicies for the baseline without its silentNodes.
func (baseline hostBaseline) narrowPolicies(next *cluster.Map) error {
	if baseline.clusterMap == nil {
		return nil
	}
	return next.NarrowPolicies(baseline.clusterMap.PreviewNodes(baseline.silentNodes, func(node *cluster.Node) { node.State = cluster.NodeReplaced }))
}

func getHostName(node cluster.Node) string {
	return node.GetPlacementNode().GetDomainName(placement.HostDomain)
}

// listActiveHosts returns the hosts on which a storage node answers. It requires m.mutex.
func (m *monitor) listActiveHosts(clusterMap *cluster.Map) map[string]bool {
	activeHosts := map[string]bool{}
	for id, node := range clusterMap.Nodes {
		if node.HasRole(config.RoleStorage) && m.observations[id].isAnsweringAt(node.Address) {
			activeHosts[getHostName(node)] = true
		}
	}
	return activeHosts
}

// presumeNewAddresses takes a move between two hosts on which no storage node answers for a new address of the first one. The
// next leader lacks this evidence, and may narrow a policy that would not need it. It requires m.mutex.
func (m *monitor) presumeNewAddresses(editor mapEditor) {
	for id, seen := range m.observations {
		if seen.presumedAddress != "" && seen.isAnsweringAt(editor.Nodes[id].Address) {
			seen.presumedAddress = ""
		}
	}
	arrivals := map[string]cluster.Node{}
	for id, node := range editor.changes.nodes {
		if node.HasRole(config.RoleStorage) && node.GetHost() != editor.Nodes[id].GetHost() {
			arrivals[node.Name] = node
		}
	}
	if len(arrivals) == 0 {
		return
	}
	activeHosts, addresses := m.listActiveHosts(editor.Map), map[string]string{}
	for name, recorded := range editor.indexNameHolders() {
		if moved, exists := arrivals[name]; exists && !activeHosts[getHostName(recorded)] && !activeHosts[getHostName(moved)] {
			addresses[getHostName(recorded)] = moved.Address
		}
	}
	for id, node := range editor.Nodes {
		if address := addresses[getHostName(node)]; address != "" {
			m.getObservation(id).presumedAddress = address
		}
	}
}

// narrowAfterHostChanges takes a cohort out of the active wave if need be, because it is too late for a refusal. It requires m.mutex.
func (m *monitor) narrowAfterHostChanges(editor mapEditor) error {
	baseline, deferred := m.newHostBaseline(editor.Map, editor.changes.nodes), hostBaseline{}
	m.presumeNewAddresses(editor)
	if !slices.ContainsFunc(m.deferredBaseline.silentNodes, func(id topology.NodeID) bool { return m.isSilentStorage(editor.Nodes[id]) }) {
		deferred.clusterMap, m.deferredBaseline = m.deferredBaseline.clusterMap, hostBaseline{}
	}
	if baseline.clusterMap == nil && deferred.clusterMap == nil {
		return nil
	}
	next := editor.PreviewNodes(nil, nil)
	maps.Copy(next.Nodes, editor.changes.nodes)
	next.Config = editor.changes.config
	next.Wave = cluster.Wave{}
	if err := errors.Join(baseline.narrowPolicies(next), deferred.narrowPolicies(next)); err != nil {
		return err
	}
	if deferred.clusterMap != nil && !maps.Equal(next.Policies, editor.Policies) {
		// The next edit repeats the comparison, because this one may not commit.
		m.deferredBaseline = deferred
	}
	if len(baseline.silentNodes) > 0 {
		m.deferredBaseline = hostBaseline{cmp.Or(m.deferredBaseline.clusterMap, baseline.clusterMap), append(m.deferredBaseline.silentNodes, baseline.silentNodes...)}
	}
	return editor.putNarrowedPolicies(next.Policies)
}

// putNarrowedPolicies cancels the active wave for each cohort whose policy changes. Such a cohort stays paused if it was.
func (editor mapEditor) putNarrowedPolicies(policies map[string]cluster.Policy) error {
	if maps.Equal(policies, editor.changes.config.Policies) {
		return nil
	}
	// setWaveState starts from editor.Config, which lacks the earlier changes of this edit.
	editor.Map = new(*editor.Map)
	editor.Config = editor.changes.config
	cancellation := WaveStateRequest{State: cluster.WaveCancelled}
	for cohort, policy := range policies {
		if editor.Wave.HasActiveCohort(cohort) && policy != editor.GetPolicy(cohort) {
			cancellation.Cohorts = append(cancellation.Cohorts, cohort)
		}
	}
	if len(cancellation.Cohorts) > 0 {
		if err := setWaveState(editor, cancellation); err != nil {
			return err
		}
	}
	slog.Warn("narrowing the profile of new data, because a node has changed its host", "policies", policies, "cancelled_cohorts", cancellation.Cohorts)
	next := editor.changes.config
	next.Policies, next.Pause = policies, editor.GetPause()
	editor.putConfig(next)
	return nil
}

// checkHostChange fails if the active wave keeps new volumes from being narrowed for the move of node to address. It requires m.mutex.
func (m *monitor) checkHostChange(clusterMap *cluster.Map, node cluster.Node, address string) error {
	node.Address = address
	next := clusterMap.PreviewNodes([]topology.NodeID{node.ID}, func(moved *cluster.Node) { *moved = node })
	return m.newHostBaseline(clusterMap, map[topology.NodeID]cluster.Node{node.ID: node}).narrowPolicies(next)
}

// isAnsweringAt reports whether the latest probe of the node has succeeded at address. It accepts a nil observation.
func (seen *observation) isAnsweringAt(address string) bool {
	return seen != nil && seen.reply != nil && seen.failedAt.IsZero() && seen.reply.Info.Address == address
}
