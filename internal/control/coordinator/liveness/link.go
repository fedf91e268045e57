package liveness

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// Builds, audits and Raft need calls between any two nodes that are up, which the coordinator's own probes do not
// prove. So each node reports its unanswered peers, the coordinator has it probe them, and one end of every broken
// link counts as down until that link works again, for at most getExclusionLimit nodes. See omitRelayedLinks for the
// links that need no exclusion.

// brokenLinkFailureCount consecutive probes must fail, so that one pause of the caller breaks no link.
const brokenLinkFailureCount = 2

// linkDelayFactor times the round trips of the two nodes' own probes must pass between those failures. A link between
// overloaded nodes needs a handshake, which takes many of their round trips.
const linkDelayFactor = 16

// maxSuspectProbeCount bounds the probes of a round for links that have not failed yet. The others are reported again.
const maxSuspectProbeCount = 256

// link is the path of the calls from one node to another.
type link struct{ caller, callee topology.NodeID }

// linkObservation is the evidence about a link since its last successful probe.
type linkObservation struct {
	failureCount  int
	firstFailedAt time.Time
	isProbing     bool
	// needsSecondCaller is true from the first failure until addSecondCaller.
	needsSecondCaller bool
	// roundTrip is the highest sum of the round trips of both nodes in any round since the link became suspect.
	roundTrip time.Duration
}

// The methods below, except probeLink, require m.mutex.

func (m *Monitor) addSuspectLinks(caller topology.NodeID, callees []topology.NodeID) {
	for _, callee := range callees {
		if suspect := (link{caller, callee}); m.links[suspect] == nil && callee != caller {
			m.links[suspect] = &linkObservation{}
		}
	}
}

func (m *Monitor) isReachable(node cluster.Node) bool {
	seen := m.observations[node.ID]
	return node.State != cluster.NodeReplaced && seen != nil && !seen.isDown
}

// startLinkProbes forgets the links to and from nodes that are down anyway, and probes the others.
func (m *Monitor) startLinkProbes(clusterMap *cluster.Map, delegates Delegates) {
	suspectCount := 0
	for suspect, seen := range m.links {
		if !m.isReachable(clusterMap.Nodes[suspect.caller]) || !m.isReachable(clusterMap.Nodes[suspect.callee]) {
			delete(m.links, suspect)
			continue
		}
		if seen.failureCount == 0 {
			suspectCount++
		}
		if seen.needsSecondCaller {
			seen.needsSecondCaller = false
			m.addSecondCaller(clusterMap, suspect, seen)
		}
		seen.roundTrip = max(seen.roundTrip,
			m.observations[suspect.caller].answerDuration+m.observations[suspect.callee].answerDuration)
		switch caller := clusterMap.Nodes[suspect.caller]; {
		case seen.isProbing:
		case seen.failureCount == 1 && time.Since(seen.firstFailedAt) < linkDelayFactor*min(seen.roundTrip,
			ProbeTimeout):
		case seen.failureCount == 0 && (suspectCount > maxSuspectProbeCount ||
			!m.observations[suspect.callee].failedAt.IsZero()):
			delete(m.links, suspect)
		default:
			seen.isProbing = true
			delegate, _ := delegates.SelectDelegates(caller)
			go m.probeLink(delegate, caller, clusterMap.Nodes[suspect.callee], seen)
		}
	}
}

func (m *Monitor) probeLink(delegate topology.Peer, caller, callee cluster.Node, seen *linkObservation) {
	ctx, cancel := context.WithTimeout(m.term, probeLifetime)
	defer cancel()
	request := linkRequest{caller.GetPeer(), callee.GetPeer()}
	hasAnswered, err := CallDelegate(ctx, m.root.Client, delegate, probeLinkMethod, relayLinkProbe, request)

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
		seen.needsSecondCaller = seen.failureCount == 1
	}
}

// addSecondCaller has another node probe the callee of a link that has failed once. A single broken link excludes its
// caller, although the callee may be at fault, and have no other traffic.
func (m *Monitor) addSecondCaller(clusterMap *cluster.Map, suspect link, seen *linkObservation) {
	for id, node := range clusterMap.Nodes {
		if second := (link{id, suspect.callee}); id != suspect.callee && m.links[second] == nil &&
			node.IsUpStorage() && m.isReachable(node) {
			m.links[second] = &linkObservation{failureCount: seen.failureCount, firstFailedAt: seen.firstFailedAt}
			return
		}
	}
}

// updateExcludedNodes recomputes m.excludedAt from the broken links.
func (m *Monitor) updateExcludedNodes(clusterMap *cluster.Map) {
	var brokenLinks []link
	for suspect, seen := range m.links {
		// A callee that has not answered since is probably dead, and must not take its callers down.
		if seen.failureCount >= brokenLinkFailureCount &&
			m.observations[suspect.callee].hasAnsweredSince(seen.firstFailedAt) {
			brokenLinks = append(brokenLinks, suspect)
		}
	}
	if brokenLinks = omitRelayedLinks(clusterMap, brokenLinks); len(brokenLinks) == 0 {
		m.excludedAt = nil
		return
	}
	excludedAt := map[topology.NodeID]time.Time{}
	for _, id := range planExclusion(clusterMap, clusterMap.ListNodes(m.isReachable), brokenLinks,
		slices.Collect(maps.Keys(m.excludedAt)), m.emptyNodes...) {
		excludedAt[id] = cmp.Or(m.excludedAt[id], time.Now().Add(-m.takeInheritedExclusion(id)))
	}
	m.excludedAt = excludedAt
}
