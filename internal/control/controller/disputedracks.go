package controller

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/placement"
)

// candidateFilter returns the candidates of request that a new volume may use.
type candidateFilter func(request placement.Request) []placement.Node

// rackDispute selects candidates on which each placement by the recorded racks also suits the reported ones; see cluster.Config.HasDisputedRack.
type rackDispute struct {
	clusterMap *cluster.Map
	// A volume must survive the loss of recordedDomain by the recorded racks, and of reportedDomain by the reported ones.
	recordedDomain, reportedDomain placement.Domain
}

// disputeCandidate has the names of a node's recordedDomain and reportedDomain.
type disputeCandidate struct {
	placement.Node
	recordedName, reportedName string
	isSelected                 bool
}

// listFilters returns the filters to try, the strictest first.
func (dispute rackDispute) listFilters() []candidateFilter {
	if dispute.reportedDomain == placement.NodeDomain {
		return []candidateFilter{func(request placement.Request) []placement.Node { return request.Candidates }}
	}
	return []candidateFilter{dispute.selectForMixedLabels, dispute.selectForEitherLabeling}
}

func (dispute rackDispute) newShortageError() error {
	return errkind.Unavailable.Errorf("after a restore a write must suit both the recorded and the unconfirmed racks, and too few usable nodes do: "+
		"correct the file of each node with an unconfirmed rack, such as %s, or run `restripe node confirm`",
		dispute.clusterMap.ListNodes(dispute.clusterMap.HasDisputedRack)[0].Name)
}

// listCandidates sorts by free space, with those of request.Cohort first. A random order would vary the cost of the layout, and
// selectUsableVolumes would then reject the volumes that it has just opened.
func (dispute rackDispute) listCandidates(request placement.Request) []*disputeCandidate {
	var preferred, others []*disputeCandidate
	for _, node := range slices.SortedStableFunc(slices.Values(request.Candidates), func(a, b placement.Node) int { return cmp.Compare(b.FreeBytes, a.FreeBytes) }) {
		candidate := &disputeCandidate{Node: node, recordedName: "/" + strconv.FormatUint(node.ID, 10)}
		if node.Rack = strings.ToLower(node.Rack); dispute.recordedDomain != placement.NodeDomain {
			candidate.recordedName = node.GetDomainName(dispute.recordedDomain)
		}
		node.Rack = dispute.clusterMap.GetReportedRack(topology.NodeID(node.ID))
		if candidate.reportedName = node.GetDomainName(dispute.reportedDomain); node.Cohort == request.Cohort {
			preferred = append(preferred, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	return append(preferred, others...)
}

// selectForMixedLabels is safe whichever of the reported racks are real, because each node counts under both of its names.
// It omits a node that would let a stripe have more than ParityCount chunks under a name that several recorded domains share.
func (dispute rackDispute) selectForMixedLabels(request placement.Request) (selected []placement.Node) {
	candidates, recordedNames, isShared := dispute.listCandidates(request), map[string]string{}, map[string]bool{}
	for _, candidate := range candidates {
		for _, name := range []string{candidate.recordedName, candidate.reportedName} {
			recordedNames[name] = cmp.Or(recordedNames[name], candidate.recordedName)
			isShared[name] = isShared[name] || recordedNames[name] != candidate.recordedName
		}
	}
	nodeCounts := map[string]int{}
	selectCandidates := func(isAllowed func(*disputeCandidate) bool) {
		for _, candidate := range candidates {
			if !candidate.isSelected && isAllowed(candidate) {
				candidate.isSelected, selected = true, append(selected, candidate.Node)
				for _, name := range slices.Compact([]string{candidate.recordedName, candidate.reportedName}) {
					nodeCounts[name]++
				}
			}
		}
	}
	// The placement limits the chunks of these nodes by itself.
	selectCandidates(func(candidate *disputeCandidate) bool {
		return dispute.reportedDomain <= dispute.recordedDomain && !dispute.clusterMap.HasDisputedRack(dispute.clusterMap.Nodes[topology.NodeID(candidate.ID)])
	})
	isFull := func(name string) bool { return isShared[name] && nodeCounts[name] >= request.Profile.ParityCount }
	selectCandidates(func(candidate *disputeCandidate) bool {
		return !isFull(candidate.recordedName) && !isFull(candidate.reportedName)
	})
	return selected
}

// selectForEitherLabeling is safe if all of the reported racks are real, or none is. It finds a maximum bipartite matching of
// recorded and reported names with a capacity of ParityCount each, so it yields a stripe whenever one exists.
func (dispute rackDispute) selectForEitherLabeling(request placement.Request) (selected []placement.Node) {
	candidates, parityCount := dispute.listCandidates(request), request.Profile.ParityCount
	matches, attemptCounts, matchCount := map[string][]*disputeCandidate{}, map[string]int{}, 0
	var augmentMatching func(recordedName string, isVisited map[string]bool) bool
	augmentMatching = func(recordedName string, isVisited map[string]bool) bool {
		for _, candidate := range candidates {
			name := candidate.reportedName
			if candidate.isSelected || candidate.recordedName != recordedName || isVisited[name] {
				continue
			}
			if isVisited[name] = true; len(matches[name]) < parityCount {
				candidate.isSelected, matches[name] = true, append(matches[name], candidate)
				return true
			}
			for index, replaced := range matches[name] {
				if augmentMatching(replaced.recordedName, isVisited) {
					replaced.isSelected, candidate.isSelected, matches[name][index] = false, true, candidate
					return true
				}
			}
		}
		return false
	}
	for _, candidate := range candidates {
		name := candidate.recordedName
		if attemptCounts[name]++; matchCount < request.DataSlots+parityCount && attemptCounts[name] <= parityCount && augmentMatching(name, map[string]bool{}) {
			matchCount++
		}
	}
	for _, candidate := range candidates {
		if candidate.isSelected {
			selected = append(selected, candidate.Node)
		}
	}
	return selected
}
