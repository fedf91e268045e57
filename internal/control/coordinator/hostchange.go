package coordinator

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/errkind"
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
	// presumedAddresses holds the new address of each node that has yet to follow the other nodes of its stopped host.
	presumedAddresses map[topology.NodeID]string
}

// hostArrival is the registration of a node's name on another host, or its first one.
type hostArrival struct {
	// former is the zero value for a new name.
	former, node cluster.Node
	arrivedAt    time.Time
}

func listHostArrivals(previous *cluster.Map, changedNodes map[topology.NodeID]cluster.Node) (arrivals []hostArrival) {
	getHolders := sync.OnceValue(mapEditor{Map: previous}.indexNameHolders)
	for id, node := range changedNodes {
		former, exists := previous.Nodes[id]
		if !exists {
			former = getHolders()[node.Name]
		}
		if node.GetHost() != former.GetHost() {
			arrivals = append(arrivals, hostArrival{former, node, time.Now()})
		}
	}
	return arrivals
}

// newHostBaseline returns the zero value unless one of arrivals has left a host. It requires m.mutex.
func (m *monitor) newHostBaseline(previous *cluster.Map, arrivals []hostArrival) (baseline hostBaseline) {
	destinations := map[string]bool{}
	for _, arrival := range arrivals {
		if arrival.former.ID != 0 {
			destinations[getHostName(arrival.node)] = true
		}
	}
	if len(destinations) == 0 {
		return baseline
	}
	baseline.clusterMap, baseline.presumedAddresses = m.mergeStoppedHosts(previous, arrivals)
	for id, node := range previous.Nodes {
		if m.isSilentStorage(node) && destinations[getHostName(node)] {
			baseline.silentNodes = append(baseline.silentNodes, id)
		}
	}
	return baseline
}

// mergeStoppedHosts returns previous without the host tolerance that arises only while some nodes of a stopped host have registered
// elsewhere. Their destination may be its new address, so its other nodes count there, unless this leader has seen both hosts run
// concurrently, or has seen another host's node move there too. In those cases, and if one of arrivals leaves the stopped host,
// the moved nodes still count on it. The second result is hostBaseline.presumedAddresses. It requires m.mutex.
func (m *monitor) mergeStoppedHosts(previous *cluster.Map, arrivals []hostArrival) (*cluster.Map, map[topology.NodeID]string) {
	activeSince, stoppedHosts := m.listActiveHosts(previous), map[string][]topology.NodeID{}
	stoppedAt := map[string]time.Time{}
	for id, node := range previous.Nodes {
		host := getHostName(node)
		if _, isActive := activeSince[host]; isActive || !m.isSilentStorage(node) {
			continue
		}
		stoppedHosts[host] = append(stoppedHosts[host], id)
		if answeredAt := m.peerAnsweredAt[topology.Peer{ID: id, Address: node.Address}]; answeredAt.After(stoppedAt[host]) {
			stoppedAt[host] = answeredAt
		}
	}
	addresses, presumedAddresses := map[topology.NodeID]string{}, map[topology.NodeID]string{}
	earlier := slices.SortedFunc(maps.Values(m.hostArrivals), func(a, b hostArrival) int { return a.arrivedAt.Compare(b.arrivedAt) })
	allArrivals, arrivalsByDestination := slices.Concat(earlier, arrivals), map[string][]hostArrival{}
	for _, arrival := range allArrivals {
		destination := getHostName(arrival.node)
		arrivalsByDestination[destination] = append(arrivalsByDestination[destination], arrival)
	}
	for _, arrival := range allArrivals {
		source, destination := getHostName(arrival.former), getHostName(arrival.node)
		since, isActive := activeSince[destination]
		if !isActive {
			since = m.getEarliestArrival(previous, source, destination)
		}
		switch {
		case len(stoppedHosts[source]) == 0 || arrival.arrivedAt.Before(stoppedAt[source]):
		case !since.Before(stoppedAt[source]) && !m.isSharedDestination(arrivalsByDestination[destination], source, stoppedAt[source]):
			for _, id := range stoppedHosts[source] {
				addresses[id], presumedAddresses[id] = arrival.node.Address, arrival.node.Address
			}
		case slices.ContainsFunc(arrivals, func(other hostArrival) bool { return getHostName(other.former) == source }):
			addresses[arrival.node.ID] = arrival.former.Address
		}
	}
	for _, arrival := range arrivals {
		delete(presumedAddresses, arrival.node.ID)
	}
	return previewAddresses(previous, addresses), presumedAddresses
}

// getEarliestArrival returns the earliest arrival of the storage nodes that clusterMap lists on destination, or the current time if
// there are none. It returns the zero time if one of them has not come from source. It requires m.mutex.
func (m *monitor) getEarliestArrival(clusterMap *cluster.Map, source, destination string) time.Time {
	earliest := time.Now()
	for _, node := range clusterMap.Nodes {
		if !node.HasRole(config.RoleStorage) || node.State == cluster.NodeReplaced || getHostName(node) != destination {
			continue
		}
		arrival := m.hostArrivals[node.Name]
		if arrival.former.ID == 0 || getHostName(arrival.former) != source {
			return time.Time{}
		}
		if arrival.arrivedAt.Before(earliest) {
			earliest = arrival.arrivedAt
		}
	}
	return earliest
}

func previewAddresses(clusterMap *cluster.Map, addresses map[topology.NodeID]string) *cluster.Map {
	return clusterMap.PreviewNodes(slices.Collect(maps.Keys(addresses)), func(node *cluster.Node) { node.Address = addresses[node.ID] })
}

// isSharedDestination reports whether one of destinationArrivals has come from another host than source, and either answers or has
// arrived since source stopped at stoppedAt. It requires m.mutex.
func (m *monitor) isSharedDestination(destinationArrivals []hostArrival, source string, stoppedAt time.Time) bool {
	return slices.ContainsFunc(destinationArrivals, func(arrival hostArrival) bool {
		return arrival.former.ID != 0 && arrival.node.HasRole(config.RoleStorage) && getHostName(arrival.former) != source &&
			(!arrival.arrivedAt.Before(stoppedAt) || m.observations[arrival.node.ID].isAnsweringAt(arrival.node.Address))
	})
}

// isSilentStorage requires m.mutex.
func (m *monitor) isSilentStorage(node cluster.Node) bool {
	return node.HasRole(config.RoleStorage) && node.State != cluster.NodeReplaced && !m.observations[node.ID].isAnsweringAt(node.Address)
}

// narrowPolicies is next.NarrowPolicies for the baseline without its silentNodes. It applies presumedAddresses to next, where a host
// that is listed at two addresses would conceal a loss of tolerance. Any other silent node may be listed at a former address too.
func (baseline hostBaseline) narrowPolicies(next *cluster.Map, isSilent func(cluster.Node) bool) error {
	if baseline.clusterMap == nil {
		return nil
	}
	previous := baseline.clusterMap.PreviewNodes(baseline.silentNodes, func(node *cluster.Node) { node.State = cluster.NodeReplaced })
	merged := previewAddresses(next, baseline.presumedAddresses)
	err := merged.NarrowPolicies(previous)
	if err == nil {
		err = narrowWithoutNodes(previous, merged, merged.ListNodesOfUnchangedHosts(previous, func(node cluster.Node) bool { return isSilent(next.Nodes[node.ID]) }))
	}
	next.Policies = merged.Policies
	return err
}

// narrowWithoutNodes repeats next.NarrowPolicies(previous) for each cohort that it has left host tolerant. Both maps omit as many of
// ids as the host tolerance of previous can spare, because those nodes may prove to be on a host that counts already.
func narrowWithoutNodes(previous, next *cluster.Map, ids []topology.NodeID) error {
	for cohort := range next.CountCohortNodes() {
		profile := next.GetPolicy(cohort).Profile
		isNarrowed := profile.DataCount < previous.GetPolicy(cohort).Profile.DataCount
		if len(ids) == 0 || isNarrowed || !next.MayOverstateHostTolerance(profile) {
			continue
		}
		spareIDs := previous.ListSpareNodes(ids, profile)
		reduced := next.OmitNodes(spareIDs)
		reduced.Wave = cluster.Wave{}
		if err := reduced.NarrowPolicies(previous.OmitNodes(spareIDs)); err != nil {
			return err
		}
		policy := reduced.GetPolicy(cohort)
		if policy.Profile == profile {
			continue
		}
		if next.Wave.HasActiveCohort(cohort) {
			return errkind.Conflict.Errorf("cohort %s is being converted to %s, whose host tolerance would depend on nodes that do not answer, such as %s: start them, cancel the conversion, or convert it to %s",
				cohort, profile, next.Nodes[ids[0]].Name, policy.Profile)
		}
		policies := map[string]cluster.Policy{}
		maps.Copy(policies, next.Policies)
		policies[cohort], next.Policies = policy, policies
	}
	return nil
}

func getHostName(node cluster.Node) string {
	return node.GetPlacementNode().GetDomainName(placement.HostDomain)
}

// listActiveHosts returns the hosts on which a storage node answers, each with the earliest arrival of such a node. That is the
// zero time if it precedes this leader. A node with a new name is no evidence that an address has passed to another host, so the
// arrivals of the silent nodes beside it count too. It requires m.mutex.
func (m *monitor) listActiveHosts(clusterMap *cluster.Map) map[string]time.Time {
	activeSince, hasAddedNode := map[string]time.Time{}, map[string]bool{}
	addArrival := func(node cluster.Node) {
		host, arrivedAt := getHostName(node), m.hostArrivals[node.Name].arrivedAt
		if since, exists := activeSince[host]; !exists || arrivedAt.Before(since) {
			activeSince[host] = arrivedAt
		}
	}
	for id, node := range clusterMap.Nodes {
		if !node.HasRole(config.RoleStorage) || !m.observations[id].isAnsweringAt(node.Address) {
			continue
		}
		addArrival(node)
		if m.hostArrivals[node.Name].former.ID == 0 {
			hasAddedNode[getHostName(node)] = true
		}
	}
	for _, node := range clusterMap.Nodes {
		if m.isSilentStorage(node) && hasAddedNode[getHostName(node)] {
			addArrival(node)
		}
	}
	return activeSince
}

// narrowAfterHostChanges takes a cohort out of the active wave if need be, because it is too late for a refusal. It requires m.mutex.
func (m *monitor) narrowAfterHostChanges(editor mapEditor) error {
	arrivals := listHostArrivals(editor.Map, editor.changes.nodes)
	baseline := m.newHostBaseline(editor.Map, arrivals)
	for _, arrival := range arrivals {
		m.hostArrivals[arrival.node.Name] = arrival
	}
	silentNodes := slices.DeleteFunc(slices.Clone(m.deferredBaseline.silentNodes), func(id topology.NodeID) bool { return !m.isSilentStorage(editor.Nodes[id]) })
	var deferred hostBaseline
	if len(silentNodes) < len(m.deferredBaseline.silentNodes) {
		deferred = hostBaseline{clusterMap: m.deferredBaseline.clusterMap, silentNodes: slices.Concat(silentNodes, baseline.silentNodes)}
		_, deferred.presumedAddresses = m.mergeStoppedHosts(editor.Map, arrivals)
	}
	if baseline.clusterMap == nil && deferred.clusterMap == nil {
		return nil
	}
	next := editor.PreviewNodes(nil, nil)
	maps.Copy(next.Nodes, editor.changes.nodes)
	next.Config = editor.changes.config
	next.Wave = cluster.Wave{}
	if err := errors.Join(baseline.narrowPolicies(next, m.isSilentStorage), deferred.narrowPolicies(next, m.isSilentStorage)); err != nil {
		return err
	}
	// After a change of policies, the next edit repeats the comparison, because this one may not commit.
	if maps.Equal(next.Policies, editor.Policies) {
		m.deferredBaseline.silentNodes = silentNodes
	}
	m.deferredBaseline = m.deferredBaseline.addBaseline(baseline)
	return editor.putNarrowedPolicies(next.Policies)
}

// addBaseline returns the nodes of later at their addresses in baseline, with the silentNodes of both, or the zero value if there are none.
func (baseline hostBaseline) addBaseline(later hostBaseline) hostBaseline {
	if len(later.silentNodes) > 0 {
		if earlier := baseline.clusterMap; earlier != nil {
			later.clusterMap = later.clusterMap.PreviewNodes(slices.Collect(maps.Keys(earlier.Nodes)), func(node *cluster.Node) { node.Address = earlier.Nodes[node.ID].Address })
		}
		return hostBaseline{clusterMap: later.clusterMap, silentNodes: slices.Concat(baseline.silentNodes, later.silentNodes)}
	}
	if len(baseline.silentNodes) == 0 {
		return hostBaseline{}
	}
	return baseline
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
	return m.newHostBaseline(clusterMap, listHostArrivals(clusterMap, map[topology.NodeID]cluster.Node{node.ID: node})).narrowPolicies(next, m.isSilentStorage)
}

// isAnsweringAt reports whether the latest probe of the node has succeeded at address. It accepts a nil observation.
func (seen *observation) isAnsweringAt(address string) bool {
	return seen != nil && seen.reply != nil && seen.failedAt.IsZero() && seen.reply.Info.Address == address
}
