// Package voterplan selects the metadata servers that hold each tablet's replicas.
//
// Its functions depend only on the cluster map, so every leader computes the same plan. No plan reduces the number of
// failures that a tablet tolerates, unless an operator has retired a server or that server is full.
package voterplan

import (
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/tablet"
)

// isRetiredServer reports whether an operator has ended the node's service as a metadata server.
func isRetiredServer(node cluster.Node) bool {
	return node.Intent.IsDraining || node.Intent.IsRemoved || !node.HasRole(config.RoleMetadata)
}

// getTargetVoterCount returns the number of metadata servers, up to GetFullVoterCount, or the largest smaller number
// that survives the loss of a rack. Servers that are down or lost count, so only an operator changes the result.
func getTargetVoterCount(current *cluster.Map, servers []cluster.Node) int {
	var permanent []placement.Node
	racks := current.GetVoterRacks()
	for _, node := range servers {
		if !isRetiredServer(node) && node.State != cluster.NodeReplaced {
			permanent = append(permanent, racks.GetPlacementNode(node))
		}
	}
	maxCount := min(len(permanent), current.GetFullVoterCount())
	// Fewer than GetFullVoterCount voters tolerate only MinVoterRackLimit old disks, so no rack gets more for their
	// sake.
	spreadCount := len(limitNodesPerRack(permanent, cluster.MinVoterRackLimit))
	isFullCountSpread := len(limitNodesPerRack(permanent, current.GetVoterRackLimit())) >= current.GetFullVoterCount()
	if spreadCount >= 4*cluster.MinVoterRackLimit && !isFullCountSpread {
		maxCount = min(maxCount, spreadCount)
	}
	for voterCount := maxCount; voterCount >= current.GetMinVoterCount(); voterCount-- {
		if len(limitNodesPerRack(permanent, (voterCount-1)/2)) >= voterCount {
			return voterCount
		}
	}
	return maxCount
}

// PlaceMembers returns the voters that a tablet should have. It prefers its voters, and then its learners.
//
// A voter that is lost or replaced is replaced, and stays while no server can replace it. Only a voter that an operator
// has retired leaves without a replacement, and only if 2r+1 voters remain. It also stays while a replacement is only
// absent.
func PlaceMembers(current *cluster.Map, voters []topology.Peer, learners ...topology.Peer) []topology.Peer {
	return placeMembers(current, voters, learners, cluster.Node.AcceptsReplicas)
}

// placeMembers adds only metadata servers that satisfy isCandidate.
func placeMembers(
	current *cluster.Map, voters, learners []topology.Peer, isCandidate func(cluster.Node) bool,
) []topology.Peer {
	var kept []placement.Node
	var lost, draining, retired []topology.Peer
	members, racks := slices.Concat(voters, learners), current.GetVoterRacks()
	for index, member := range members {
		switch node, exists := current.Nodes[member.ID]; {
		case !exists:
			return members
		case !node.State.NeedsRebuild() && !isRetiredServer(node):
			kept = append(kept, racks.GetPlacementNode(node))
		case index >= len(voters):
			// A learner needs no replacement.
		case !isRetiredServer(node):
			lost = append(lost, member)
		case node.Intent.IsDraining && !node.State.NeedsRebuild() && node.HasRole(config.RoleMetadata):
			draining = append(draining, member)
		default:
			retired = append(retired, member)
		}
	}
	placer := newVoterPlacer(current, isCandidate)
	voterCount := min(placer.targetCount, max(len(voters), len(kept), current.GetBaseVoterCount()))
	placed := listPeers(current, placer.placeVoters(kept, voterCount))
	if len(placed) < voterCount {
		placed = padVoters(padVoters(placed, lost, voterCount), draining, len(voters))
	}
	return padVoters(placed, slices.Concat(draining, retired), max(voterCount, current.GetMinVoterCount()))
}

// padVoters appends the first of fallbacks to voters until there are voterCount.
func padVoters(voters, fallbacks []topology.Peer, voterCount int) []topology.Peer {
	return append(voters, fallbacks[:min(len(fallbacks), max(0, voterCount-len(voters)))]...)
}

func listPeers(current *cluster.Map, servers []placement.Node) (peers []topology.Peer) {
	for _, server := range servers {
		peers = append(peers, current.Nodes[topology.NodeID(server.ID)].GetPeer())
	}
	return peers
}

func filterServers(
	current *cluster.Map, servers []placement.Node, isIncluded func(cluster.Node) bool,
) []placement.Node {
	return slices.DeleteFunc(slices.Clone(servers), func(server placement.Node) bool {
		return !isIncluded(current.Nodes[topology.NodeID(server.ID)])
	})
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
// Servers that are up and in maintenance or draining take part if the tablet would otherwise tolerate fewer losses, as
// they do in existing tablets.
func PlaceNewTablet(current *cluster.Map, id tablet.ID) []topology.Peer {
	var draining []topology.Peer
	for _, node := range current.ListMetadataNodes() {
		if node.State == cluster.NodeUp && node.Intent.IsDraining {
			draining = append(draining, node.GetPeer())
		}
	}
	members := PlaceMembers(current, nil)
	extended := placeMembers(current, draining, nil, func(node cluster.Node) bool {
		return node.State == cluster.NodeUp && !node.Intent.IsDraining
	})
	if len(extended) > len(members) || current.SurvivesRackLoss(extended) && !current.SurvivesRackLoss(members) {
		members = extended
	}
	first := int(id) % max(1, len(members))
	return append(members[first:], members[:first]...)
}

// CheckNewTablet returns errkind.Unavailable if members are fewer than 2r+1 only because servers are down.
func CheckNewTablet(current *cluster.Map, members []topology.Peer) error {
	servers := slices.DeleteFunc(current.ListMetadataNodes(), func(node cluster.Node) bool {
		return node.State.NeedsRebuild()
	})
	if minCount := min(current.GetMinVoterCount(), max(1, len(servers))); len(members) < minCount {
		return errkind.Unavailable.Errorf("a new tablet needs %d metadata servers, and %d are up", minCount,
			len(members))
	}
	return nil
}

// CheckParitySlots fails if the parity slot count cannot change to slotCount. It never falls, and rises only if a
// running tablet can survive that many losses, and still the loss of a rack.
func CheckParitySlots(current *cluster.Map, slotCount int) error {
	previousCount := current.Settings.Code.ParitySlots
	if slotCount == previousCount {
		return nil
	}
	if slotCount < previousCount {
		return errkind.Invalid.Errorf("the parity slot count cannot fall from %d to %d: "+
			"`restripe convert` frees the space of a parity", previousCount, slotCount)
	}
	next := current.Config
	next.Settings.Code.ParitySlots = slotCount
	raised := current.ApplyDelta(cluster.Delta{Version: current.Version, Config: &next})
	root := current.Tablets[metadata.RootTablet].Members
	voters := PlaceMembers(raised, root)
	var cause string
	switch {
	case len(voters) < raised.GetMinVoterCount():
		cause = "would not survive as many losses"
	case current.SurvivesRackLoss(PlaceMembers(current, root)) && !raised.SurvivesRackLoss(voters):
		cause = "would no longer survive the loss of a rack"
	default:
		return nil
	}
	return errkind.Invalid.Errorf("with %d parity slots the metadata %s: a tablet can have %d voters, and needs at "+
		"least %d with a minority in each rack; run %d metadata servers, with at most %d in a rack",
		slotCount, cause, len(voters), raised.GetMinVoterCount(), next.GetFullVoterCount(), next.GetVoterRackLimit())
}
