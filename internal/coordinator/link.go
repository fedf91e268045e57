package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/rpc"
)

// Builds, audits and Raft need calls between any two nodes that are up, which the coordinator's own probes do not
// prove. So each node reports its unanswered peers, the coordinator has it probe them, and one end of every broken
// link counts as down until that link works again.

// brokenLinkFailureCount consecutive probes must fail, so that one pause of the caller breaks no link.
const brokenLinkFailureCount = 2

// maxSuspectProbeCount bounds the probes of a round for links that have not failed yet. The others are reported again.
const maxSuspectProbeCount = 256

// link is the path of the calls from one node to another.
type link struct{ caller, callee rpc.NodeID }

// linkObservation is the evidence about a link since its last successful probe.
type linkObservation struct {
	failureCount  int
	firstFailedAt time.Time
	isProbing     bool
}

// The methods below, except probeLink, require m.mutex.

func (m *monitor) addSuspectLinks(caller rpc.NodeID, callees []rpc.NodeID) {
	for _, callee := range callees {
		if suspect := (link{caller, callee}); m.links[suspect] == nil && callee != caller {
			m.links[suspect] = &linkObservation{}
		}
	}
}

// startLinkProbes forgets the links to and from nodes that are down anyway, and probes the others.
func (m *monitor) startLinkProbes(clusterMap *cluster.Map, delegates delegateSet) {
	isReachable := func(id rpc.NodeID) bool {
		node, exists := clusterMap.Nodes[id]
		return exists && node.State != cluster.NodeReplaced && m.observations[id] != nil && !m.observations[id].isDown
	}
	suspectCount := 0
	for suspect, seen := range m.links {
		if !isReachable(suspect.caller) || !isReachable(suspect.callee) {
			delete(m.links, suspect)
			continue
		}
		if seen.failureCount == 0 {
			suspectCount++
		}
		switch caller := clusterMap.Nodes[suspect.caller]; {
		case seen.isProbing:
		case seen.failureCount == 0 && (suspectCount > maxSuspectProbeCount || !m.observations[suspect.callee].failedAt.IsZero()):
			delete(m.links, suspect)
		default:
			seen.isProbing = true
			delegate, _ := delegates.selectDelegates(caller)
			go m.probeLink(delegate, caller, clusterMap.Nodes[suspect.callee], seen)
		}
	}
}

func (m *monitor) probeLink(delegate rpc.Peer, caller, callee cluster.Node, seen *linkObservation) {
	ctx, cancel := context.WithTimeout(m.term, 2*probeTimeout)
	defer cancel()
	hasAnswered, err := callDelegate(ctx, m.Service, delegate, probeLinkMethod, m.relayLinkProbe, linkRequest{caller.GetPeer(), callee.GetPeer()})

	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch seen.isProbing = false; {
	case err != nil:
	case hasAnswered:
		delete(m.links, link{caller.ID, callee.ID})
	default:
		seen.firstFailedAt = cmp.Or(seen.firstFailedAt, time.Now())
		if seen.failureCount++; seen.failureCount == brokenLinkFailureCount {
			slog.Warn("a node cannot reach another", "caller", caller.Name, "callee", callee.Name)
		}
	}
}

// updateExcludedNodes recomputes m.excludedAt from the broken links.
func (m *monitor) updateExcludedNodes() {
	var brokenLinks []link
	for suspect, seen := range m.links {
		// A callee that has not answered since is probably dead, and must not take its callers down.
		if seen.failureCount >= brokenLinkFailureCount && m.observations[suspect.callee].hasAnsweredSince(seen.firstFailedAt) {
			brokenLinks = append(brokenLinks, suspect)
		}
	}
	excludedAt := map[rpc.NodeID]time.Time{}
	for _, id := range selectVertexCover(brokenLinks, slices.Collect(maps.Keys(m.excludedAt))) {
		excludedAt[id] = cmp.Or(m.excludedAt[id], time.Now())
	}
	m.excludedAt = excludedAt
}

// selectVertexCover returns few nodes that include one end of each of links. It takes the node with the most
// uncovered links first. Ties go to a node of previousCover, and then to the one that is more often the caller.
func selectVertexCover(links []link, previousCover []rpc.NodeID) (cover []rpc.NodeID) {
	previousRanks := map[rpc.NodeID]int{}
	for _, id := range previousCover {
		previousRanks[id] = 1
	}
	for uncovered := slices.Clone(links); len(uncovered) > 0; {
		linkCounts, callerCounts := map[rpc.NodeID]int{}, map[rpc.NodeID]int{}
		for _, broken := range uncovered {
			linkCounts[broken.caller]++
			linkCounts[broken.callee]++
			callerCounts[broken.caller]++
		}
		selected := slices.MaxFunc(slices.Sorted(maps.Keys(linkCounts)), func(a, b rpc.NodeID) int {
			return cmp.Or(cmp.Compare(linkCounts[a], linkCounts[b]), cmp.Compare(previousRanks[a], previousRanks[b]), cmp.Compare(callerCounts[a], callerCounts[b]))
		})
		cover = append(cover, selected)
		uncovered = slices.DeleteFunc(uncovered, func(broken link) bool { return broken.caller == selected || broken.callee == selected })
	}
	return cover
}
