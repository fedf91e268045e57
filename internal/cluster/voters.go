package cluster

import (
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/placement"
	"restripe/internal/tablet"
)

// getMinVoterCount returns 2r+1, with which a running tablet tolerates as many losses as a stripe.
func (current *Config) getMinVoterCount() int { return 2*current.Settings.Code.ParitySlots + 1 }

// GetVoterCount returns 2r+2, with which a tablet also starts without r voters while another has an old disk.
func (current *Config) GetVoterCount() int { return current.getMinVoterCount() + 1 }

// getFullVoterCount returns the smallest number of voters with which a tablet starts at once without r of them while r
// others have old disks. It is 12 for 3 parities.
func (current *Config) getFullVoterCount() int {
	for voterCount := current.GetVoterCount(); ; voterCount++ {
		if tolerance := tablet.GetFaultTolerance(voterCount); tolerance >= current.Settings.Code.ParitySlots && voterCount >= 4*tolerance {
			return voterCount
		}
	}
}

// isExtendedVoterCount reports whether voterCount exceeds 2r+2 and is as good in every case: it tolerates r faults, and
// starts at once without one voter. That excludes 9 for 3 parities.
func (current *Config) isExtendedVoterCount(voterCount int) bool {
	tolerance := tablet.GetFaultTolerance(voterCount)
	return voterCount > current.GetVoterCount() && tolerance >= current.Settings.Code.ParitySlots && tolerance < voterCount/2
}

// AcceptsReplicas reports whether an existing tablet may add the node as a member.
func (node Node) AcceptsReplicas() bool {
	return node.IsInService() && node.HasRole(config.RoleMetadata) && node.MetadataSpace != tablet.SpaceFull
}

// PlaceMembers returns the voters that a tablet should have. It keeps the first of members if there are too many.
// They are those of placeExtendedVoters if the servers allow it, and otherwise 2r+2.
// The last of the 2r+2 voters raises the quorum, so it is left out if it would be gone or draining, or if the tablet
// would survive the loss of a rack only without it. Among the other 2r+1, members that are gone or draining stay while
// there is no node to replace them. A node without the metadata role counts as gone.
func (current *Map) PlaceMembers(members []topology.Peer) []topology.Peer {
	return current.placeMembers(members, Node.AcceptsReplicas)
}

// placeMembers adds only metadata servers that satisfy isCandidate.
func (current *Map) placeMembers(members []topology.Peer, isCandidate func(Node) bool) []topology.Peer {
	var kept, candidates []placement.Node
	var gone []topology.Peer
	for _, member := range members {
		switch node, exists := current.Nodes[member.ID]; {
		case !exists:
			return members
		case node.State.IsGone() || !node.HasRole(config.RoleMetadata):
			gone = append(gone, member)
		case node.Intent.IsDraining:
			gone = slices.Insert(gone, 0, member)
		default:
			kept = append(kept, node.GetPlacementNode())
		}
	}
	replicaCounts := current.CountReplicas()
	for _, node := range current.ListMetadataNodes() {
		if isCandidate(node) {
			candidates = append(candidates, node.GetPlacementNode())
		}
		// A server that lacks space ranks after every other with an equally suitable rack.
		if node.MetadataSpace.IsLow() {
			replicaCounts[uint64(node.ID)] += len(current.Tablets) + 1
		}
	}
	if extended := current.placeExtendedVoters(kept, candidates, replicaCounts); extended != nil {
		return extended
	}
	if current.isExtendedVoterCount(len(members)) {
		// A tablet that shrinks first gives up the members that are down, full or in maintenance.
		kept = slices.Concat(current.filterServers(kept, isCandidate), current.filterServers(kept, func(node Node) bool { return !isCandidate(node) }))
	}
	minVoterCount := current.getMinVoterCount()
	placed := current.placeVoters(kept, candidates, current.GetVoterCount(), replicaCounts)
	if len(placed) > minVoterCount && !current.SurvivesRackLoss(placed) {
		if fewer := current.placeVoters(kept, candidates, minVoterCount, replicaCounts); current.SurvivesRackLoss(fewer) {
			return fewer
		}
	}
	return append(placed, gone[:min(len(gone), max(0, minVoterCount-len(placed)))]...)
}

// placeExtendedVoters returns the full number of voters, or as many as possible if kept is an extended count already, or nil.
// Silence does not end the recovery of so many voters, so no rack may hold more of them than they tolerate, unless no
// placement would survive the loss of a rack. It adds only servers with ample space, and keeps none that is full.
func (current *Map) placeExtendedVoters(kept, candidates []placement.Node, replicaCounts map[uint64]int) []topology.Peer {
	kept = current.filterServers(kept, func(node Node) bool { return node.MetadataSpace != tablet.SpaceFull })
	candidates = current.filterServers(candidates, current.newAmpleSpaceFilter())
	fullCount, needsRackTolerance := current.getFullVoterCount(), current.hasRackTolerantServers()
	minCount := fullCount
	if current.isExtendedVoterCount(len(kept)) {
		minCount = min(fullCount, len(kept))
	}
	for voterCount := fullCount; voterCount >= minCount && current.isExtendedVoterCount(voterCount); voterCount-- {
		rackLimit := voterCount
		if needsRackTolerance {
			rackLimit = tablet.GetFaultTolerance(voterCount)
		}
		voters := current.placeVoters(limitNodesPerRack(kept, rackLimit), candidates, voterCount, replicaCounts)
		if len(voters) == voterCount && current.countLargestRack(voters) <= rackLimit {
			return voters
		}
	}
	return nil
}

// hasRackTolerantServers reports whether 2r+1 voters could survive the loss of a rack. Lost servers count, since they may return.
func (current *Map) hasRackTolerantServers() bool {
	var servers []placement.Node
	for _, node := range current.ListMetadataNodes() {
		if node.State != NodeReplaced {
			servers = append(servers, node.GetPlacementNode())
		}
	}
	return len(limitNodesPerRack(servers, current.Settings.Code.ParitySlots)) >= current.getMinVoterCount()
}

// placeVoters returns up to voterCount voters, and prefers the first of kept.
func (current *Map) placeVoters(kept, candidates []placement.Node, voterCount int, replicaCounts map[uint64]int) (voters []topology.Peer) {
	for _, node := range placement.PlaceMembers(kept[:min(len(kept), voterCount)], candidates, voterCount, replicaCounts) {
		voters = append(voters, current.Nodes[topology.NodeID(node.ID)].GetPeer())
	}
	return voters
}

func (current *Map) filterServers(servers []placement.Node, isIncluded func(Node) bool) []placement.Node {
	return slices.DeleteFunc(slices.Clone(servers), func(server placement.Node) bool { return !isIncluded(current.Nodes[topology.NodeID(server.ID)]) })
}

// limitNodesPerRack returns the first rackLimit nodes of each rack, in their order.
func limitNodesPerRack(nodes []placement.Node, rackLimit int) (limited []placement.Node) {
	nodeCounts := map[string]int{}
	for _, node := range nodes {
		if nodeCounts[node.Rack]++; nodeCounts[node.Rack] <= rackLimit {
			limited = append(limited, node)
		}
	}
	return limited
}

// PlaceNewTablet returns the first members of a tablet. The first one campaigns first, so rotating spreads the leaders.
// Servers that are up and in maintenance or draining take part if the tablet would otherwise tolerate fewer losses, as they do in existing tablets.
func (current *Map) PlaceNewTablet(id tablet.ID) []topology.Peer {
	var draining []topology.Peer
	for _, node := range current.ListMetadataNodes() {
		if node.State == NodeUp && node.Intent.IsDraining {
			draining = append(draining, node.GetPeer())
		}
	}
	members := current.PlaceMembers(nil)
	extended := current.placeMembers(draining, func(node Node) bool { return node.State == NodeUp && !node.Intent.IsDraining })
	if len(extended) > len(members) || current.SurvivesRackLoss(extended) && !current.SurvivesRackLoss(members) {
		members = extended
	}
	first := int(id) % max(1, len(members))
	return append(members[first:], members[:first]...)
}

// CheckNewTablet returns errkind.Unavailable if members are fewer than 2r+1 only because servers are down.
func (current *Map) CheckNewTablet(members []topology.Peer) error {
	servers := slices.DeleteFunc(current.ListMetadataNodes(), func(node Node) bool { return node.State.IsGone() })
	if minCount := min(current.getMinVoterCount(), max(1, len(servers))); len(members) < minCount {
		return errkind.Unavailable.Errorf("a new tablet needs %d metadata servers, and %d are up", minCount, len(members))
	}
	return nil
}

// SurvivesRackLoss reports whether the loss of any one rack leaves a majority of voters.
func (current *Map) SurvivesRackLoss(voters []topology.Peer) bool {
	return 2*current.countLargestRack(voters) < len(voters)
}

// countLargestRack returns the largest number of voters that share a rack.
func (current *Map) countLargestRack(voters []topology.Peer) int {
	voterCounts, maxVoterCount := map[string]int{}, 0
	for _, voter := range voters {
		rack := current.Nodes[voter.ID].Rack
		voterCounts[rack]++
		maxVoterCount = max(maxVoterCount, voterCounts[rack])
	}
	return maxVoterCount
}
