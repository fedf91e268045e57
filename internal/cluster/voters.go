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

// AcceptsReplicas reports whether an existing tablet may add the node as a member.
func (node Node) AcceptsReplicas() bool {
	return node.IsInService() && node.HasRole(config.RoleMetadata) && node.MetadataSpace != tablet.SpaceFull
}

// PlaceMembers returns the voters that a tablet should have. It keeps the first of members if there are too many.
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
		if node.MetadataSpace != tablet.SpaceSufficient {
			replicaCounts[uint64(node.ID)] += len(current.Tablets) + 1
		}
	}
	placeVoters := func(voterCount int) (voters []topology.Peer) {
		for _, node := range placement.PlaceMembers(kept[:min(len(kept), voterCount)], candidates, voterCount, replicaCounts) {
			voters = append(voters, current.Nodes[topology.NodeID(node.ID)].GetPeer())
		}
		return voters
	}
	minVoterCount := current.getMinVoterCount()
	placed := placeVoters(current.GetVoterCount())
	if len(placed) > minVoterCount && !current.SurvivesRackLoss(placed) {
		if fewer := placeVoters(minVoterCount); current.SurvivesRackLoss(fewer) {
			return fewer
		}
	}
	return append(placed, gone[:min(len(gone), max(0, minVoterCount-len(placed)))]...)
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
	voterCounts, maxVoterCount := map[string]int{}, 0
	for _, voter := range voters {
		rack := current.Nodes[voter.ID].Rack
		voterCounts[rack]++
		maxVoterCount = max(maxVoterCount, voterCounts[rack])
	}
	return 2*maxVoterCount < len(voters)
}
