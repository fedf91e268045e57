package liveness

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/reporting"
)

const (
	emptyNodeCheckInterval = 5 * time.Second
	emptyNodeTimeout       = 10 * time.Second
)

// maxExcludedFraction keeps the exclusion of a rack to one in this many nodes.
const maxExcludedFraction = 5

// planExclusion returns the nodes that count as down for links. Beside a failed rack it selects only nodes of that
// rack, because the repairs need all other nodes as sources. Neither the failure nor the exclusion of emptyNodes costs
// a source.
func planExclusion(
	clusterMap *cluster.Map, reachable []cluster.Node, links []link, previous []topology.NodeID,
	emptyNodes ...topology.NodeID,
) []topology.NodeID {
	limitWithoutFailures := getExclusionLimit(clusterMap, reachable, slices.Collect(maps.Keys(clusterMap.Nodes))...)
	excluded := selectExcludedNodes(clusterMap.Nodes, links, previous, limitWithoutFailures)
	if !slices.ContainsFunc(excluded, func(id topology.NodeID) bool { return !slices.Contains(emptyNodes, id) }) {
		return excluded
	}
	excluded = selectExcludedNodes(clusterMap.Nodes, links, previous,
		getExclusionLimit(clusterMap, reachable, emptyNodes...))
	for rack, failedCount := range countFailedNodesByRack(clusterMap, reachable, emptyNodes) {
		rackSize := len(clusterMap.ListNodes(func(node cluster.Node) bool {
			return node.GetRack() == rack && mayHoldShards(node)
		}))
		if failedCount >= clusterMap.GetMinParityCount() && 2*failedCount > rackSize {
			excluded = slices.DeleteFunc(excluded, func(id topology.NodeID) bool {
				return clusterMap.Nodes[id].GetRack() != rack
			})
		}
	}
	return excluded
}

// maxRelayedPeerCount is the number of unreachable peers up to which a tablet's leader prefers relays to a handover.
// A tablet has more voters than that, or one on each server, so one of them reaches any node that is up.
const maxRelayedPeerCount = 3

// omitRelayedLinks deletes the links between a mere metadata server and a mere storage node, unless either has more
// than maxRelayedPeerCount unreachable peers. Such a link carries no build, request or Raft message, and its audits,
// sweeps and probes go through other servers.
func omitRelayedLinks(clusterMap *cluster.Map, links []link) []link {
	peerCounts, isCounted := map[topology.NodeID]int{}, map[link]bool{}
	for _, broken := range links {
		if ends := (link{min(broken.caller, broken.callee), max(broken.caller, broken.callee)}); !isCounted[ends] {
			isCounted[ends] = true
			peerCounts[ends.caller]++
			peerCounts[ends.callee]++
		}
	}
	return slices.DeleteFunc(links, func(broken link) bool {
		roles := slices.Concat(clusterMap.Nodes[broken.caller].Roles, clusterMap.Nodes[broken.callee].Roles)
		return len(roles) == 2 && slices.Contains(roles, config.RoleMetadata) &&
			slices.Contains(roles, config.RoleStorage) &&
			max(peerCounts[broken.caller], peerCounts[broken.callee]) <= maxRelayedPeerCount
	})
}

// updateEmptyNodes asks the tablets only while a node is not up and a link is suspect. A failure keeps the previous
// list.
func (m *Monitor) updateEmptyNodes(ctx context.Context, clusterMap *cluster.Map) error {
	m.mutex.Lock()
	hasSuspectLinks := len(m.links) > 0
	m.mutex.Unlock()
	var emptyNodes []topology.NodeID
	nodes := clusterMap.ListNodes(mayHoldShards)
	if hasSuspectLinks && slices.ContainsFunc(nodes, func(node cluster.Node) bool {
		return node.State != cluster.NodeUp
	}) {
		ctx, cancel := context.WithTimeout(ctx, emptyNodeTimeout)
		defer cancel()
		usage, err := reporting.CollectNodeUsage(ctx, m.root.Client, clusterMap)
		if err != nil {
			return err
		}
		for _, node := range nodes {
			if usage.Nodes[node.ID].StoredBytes == 0 {
				emptyNodes = append(emptyNodes, node.ID)
			}
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.emptyNodes = emptyNodes
	return nil
}

func mayHoldShards(node cluster.Node) bool {
	return node.HasRole(config.RoleStorage) && node.State != cluster.NodeReplaced
}

// countFailedNodesByRack counts the storage nodes that are neither among reachable nor ignored.
func countFailedNodesByRack(
	clusterMap *cluster.Map, reachable []cluster.Node, ignored []topology.NodeID,
) map[string]int {
	isReachable, failedCounts := map[topology.NodeID]bool{}, map[string]int{}
	for _, id := range ignored {
		isReachable[id] = true
	}
	for _, node := range reachable {
		isReachable[node.ID] = true
	}
	for id, node := range clusterMap.Nodes {
		if mayHoldShards(node) && !isReachable[id] {
			failedCounts[node.GetRack()]++
		}
	}
	return failedCounts
}

// getExclusionLimit returns how many nodes may count as down for broken links: as many as a stripe has parities or
// a rack has nodes, less the failed ones, but never so many that the reachable nodes left are too few for a write.
func getExclusionLimit(clusterMap *cluster.Map, reachable []cluster.Node, ignoredFailures ...topology.NodeID) int {
	var storageNodes []topology.NodeID
	rackSizes, maxRackSize := map[string]int{}, 0
	for _, node := range reachable {
		rackSizes[node.GetRack()]++
		maxRackSize = max(maxRackSize, rackSizes[node.GetRack()])
		if node.HasRole(config.RoleStorage) && node.Intent == (cluster.NodeIntent{}) {
			storageNodes = append(storageNodes, node.ID)
		}
	}
	spareCount := len(storageNodes) - clusterMap.GetWriteNodeCount(clusterMap.GetPolicyProfile(storageNodes))
	toleratedCount := max(clusterMap.GetMinParityCount(), min(maxRackSize, len(reachable)/maxExcludedFraction))
	for _, failedCount := range countFailedNodesByRack(clusterMap, reachable, ignoredFailures) {
		toleratedCount -= failedCount
	}
	return max(0, min(spareCount, toleratedCount))
}

// selectExcludedNodes returns at most limit nodes, which include one end of each of links if it finds such a set.
// Otherwise the fault is not that of a few nodes, so it adds none to those of previous that still have a broken link.
func selectExcludedNodes(
	nodes map[topology.NodeID]cluster.Node, links []link, previous []topology.NodeID, limit int,
) []topology.NodeID {
	if cover := selectVertexCover(links, previous, limit+1); len(cover) <= limit {
		return cover
	}
	// The greedy cover is not minimal. It can miss nodes that cannot dial, cannot be dialled, or share a rack.
	callers, callees := map[topology.NodeID]bool{}, map[topology.NodeID]bool{}
	for _, broken := range links {
		callers[broken.caller], callees[broken.callee] = true, true
	}
	callerIDs, calleeIDs := slices.Collect(maps.Keys(callers)), slices.Collect(maps.Keys(callees))
	ends := slices.Compact(slices.Sorted(slices.Values(slices.Concat(callerIDs, calleeIDs))))
	covers := [][]topology.NodeID{callerIDs, calleeIDs}
	for _, rack := range slices.Sorted(slices.Values([]string{
		nodes[links[0].caller].GetRack(), nodes[links[0].callee].GetRack(),
	})) {
		isOutside := func(id topology.NodeID) bool { return nodes[id].GetRack() != rack }
		if !slices.ContainsFunc(links, func(broken link) bool {
			return isOutside(broken.caller) && isOutside(broken.callee)
		}) {
			covers = append(covers, slices.DeleteFunc(slices.Clone(ends), isOutside))
		}
	}
	if index := slices.IndexFunc(covers,
		func(cover []topology.NodeID) bool { return len(cover) <= limit }); index >= 0 {
		return covers[index]
	}
	kept := slices.DeleteFunc(ends, func(id topology.NodeID) bool { return !slices.Contains(previous, id) })
	return kept[:min(len(kept), limit)]
}

// selectVertexCover returns few nodes that include one end of each of links. It takes the node with the most
// uncovered links first. Ties go to a node of previousCover, and then to the one that is more often the caller.
// It stops at maxCount nodes.
func selectVertexCover(links []link, previousCover []topology.NodeID, maxCount int) (cover []topology.NodeID) {
	previousRanks := map[topology.NodeID]int{}
	for _, id := range previousCover {
		previousRanks[id] = 1
	}
	for uncovered := slices.Clone(links); len(uncovered) > 0 && len(cover) < maxCount; {
		linkCounts, callerCounts := map[topology.NodeID]int{}, map[topology.NodeID]int{}
		for _, broken := range uncovered {
			linkCounts[broken.caller]++
			linkCounts[broken.callee]++
			callerCounts[broken.caller]++
		}
		selected := slices.MaxFunc(slices.Sorted(maps.Keys(linkCounts)), func(a, b topology.NodeID) int {
			return cmp.Or(cmp.Compare(linkCounts[a], linkCounts[b]), cmp.Compare(previousRanks[a], previousRanks[b]),
				cmp.Compare(callerCounts[a], callerCounts[b]))
		})
		cover = append(cover, selected)
		uncovered = slices.DeleteFunc(uncovered, func(broken link) bool {
			return broken.caller == selected || broken.callee == selected
		})
	}
	return cover
}
