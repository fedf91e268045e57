package cluster

import (
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/placement"
	"restripe/internal/tablet"
)

// minVoterRackLimit is the number of old disks that a tablet of 6 to 15 voters tolerates.
const minVoterRackLimit = 3

// getMinVoterCount returns 2r+1, with which a running tablet tolerates as many losses as a stripe.
func (current *Config) getMinVoterCount() int { return 2*current.Settings.Code.ParitySlots + 1 }

// GetBaseVoterCount returns 2r+2. A tablet grows to that many voters also on servers without ample space.
func (current *Config) GetBaseVoterCount() int { return current.getMinVoterCount() + 1 }

// GetVoterRackLimit returns how many of GetFullVoterCount voters can be absent in a cold start, and so can share a rack.
func (current *Config) GetVoterRackLimit() int {
	return max(minVoterRackLimit, current.Settings.Code.ParitySlots)
}

// GetFullVoterCount returns the number of voters of a tablet in a cluster with enough metadata servers.
func (current *Config) GetFullVoterCount() int { return 4 * current.GetVoterRackLimit() }

// AcceptsReplicas reports whether an existing tablet may add the node as a member.
func (node Node) AcceptsReplicas() bool {
	return node.IsInService() && node.HasRole(config.RoleMetadata) && node.MetadataSpace != tablet.SpaceFull
}

// isRetiredServer reports whether an operator has ended the node's service as a metadata server.
func (node Node) isRetiredServer() bool {
	return node.Intent.IsDraining || node.Intent.IsRemoved || !node.HasRole(config.RoleMetadata)
}

// getTargetVoterCount returns the number of metadata servers, up to GetFullVoterCount, or the largest smaller number
// that survives the loss of a rack. Servers that are down or lost count, so only an operator changes the result.
func (current *Map) getTargetVoterCount(servers []Node) int {
	var permanent []placement.Node
	for _, node := range servers {
		if !node.isRetiredServer() && node.State != NodeReplaced {
			permanent = append(permanent, node.GetPlacementNode())
		}
	}
	maxCount := min(len(permanent), current.GetFullVoterCount())
	// Fewer than GetFullVoterCount voters tolerate only minVoterRackLimit old disks, so no rack gets more for their sake.
	spreadCount := len(limitNodesPerRack(permanent, minVoterRackLimit))
	isFullCountSpread := len(limitNodesPerRack(permanent, current.GetVoterRackLimit())) >= current.GetFullVoterCount()
	if spreadCount >= 4*minVoterRackLimit && !isFullCountSpread {
		maxCount = min(maxCount, spreadCount)
	}
	for voterCount := maxCount; voterCount >= current.getMinVoterCount(); voterCount-- {
		if len(limitNodesPerRack(permanent, (voterCount-1)/2)) >= voterCount {
			return voterCount
		}
	}
	return maxCount
}

// PlaceMembers returns the voters that a tablet should have. It prefers its voters, and then its learners.
//
// A voter that is gone is replaced, and stays while no server can replace it. Only a voter that an operator has retired
// leaves without a replacement, and only if 2r+1 voters remain. It also stays while a replacement is only absent.
func (current *Map) PlaceMembers(voters []topology.Peer, learners ...topology.Peer) []topology.Peer {
	return current.placeMembers(voters, learners, Node.AcceptsReplicas)
}

// placeMembers adds only metadata servers that satisfy isCandidate.
func (current *Map) placeMembers(voters, learners []topology.Peer, isCandidate func(Node) bool) []topology.Peer {
	var kept []placement.Node
	var gone, draining, retired []topology.Peer
	members := slices.Concat(voters, learners)
	for index, member := range members {
		switch node, exists := current.Nodes[member.ID]; {
		case !exists:
			return members
		case !node.State.IsGone() && !node.isRetiredServer():
			kept = append(kept, node.GetPlacementNode())
		case index >= len(voters):
			// A learner needs no replacement.
		case !node.isRetiredServer():
			gone = append(gone, member)
		case node.Intent.IsDraining && !node.State.IsGone() && node.HasRole(config.RoleMetadata):
			draining = append(draining, member)
		default:
			retired = append(retired, member)
		}
	}
	placer := current.newVoterPlacer(isCandidate)
	voterCount := min(placer.targetCount, max(len(voters), len(kept), current.GetBaseVoterCount()))
	placed := current.listPeers(placer.placeVoters(kept, voterCount))
	if len(placed) < voterCount {
		placed = padVoters(padVoters(placed, gone, voterCount), draining, len(voters))
	}
	return padVoters(placed, slices.Concat(draining, retired), max(voterCount, current.getMinVoterCount()))
}

// padVoters appends the first of fallbacks to voters until there are voterCount.
func padVoters(voters, fallbacks []topology.Peer, voterCount int) []topology.Peer {
	return append(voters, fallbacks[:min(len(fallbacks), max(0, voterCount-len(voters)))]...)
}

func (current *Map) listPeers(servers []placement.Node) (peers []topology.Peer) {
	for _, server := range servers {
		peers = append(peers, current.Nodes[topology.NodeID(server.ID)].GetPeer())
	}
	return peers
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
	extended := current.placeMembers(draining, nil, func(node Node) bool { return node.State == NodeUp && !node.Intent.IsDraining })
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
	return 2*current.CountLargestRack(voters) < len(voters)
}

// CountLargestRack returns the largest number of voters that share a rack.
func (current *Map) CountLargestRack(voters []topology.Peer) int {
	voterCounts, maxVoterCount := map[string]int{}, 0
	for _, voter := range voters {
		rack := current.Nodes[voter.ID].Rack
		voterCounts[rack]++
		maxVoterCount = max(maxVoterCount, voterCounts[rack])
	}
	return maxVoterCount
}
