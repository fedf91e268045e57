package cluster

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/placement"
)

// VoterRacks maps the recorded racks that count as one rack for voters to the least of them.
//
// A storage node with an unconfirmed move counts as down. A metadata server cannot, because the confirmation needs the
// root. Its two racks count as one instead, for voters only, which is safe whichever of them it is in.
type VoterRacks map[string]string

// GetRack returns the rack in which a voter on node counts.
func (racks VoterRacks) GetRack(node Node) string { return cmp.Or(racks[node.Rack], node.Rack) }

// GetPlacementNode is Node.GetPlacementNode for a voter.
func (racks VoterRacks) GetPlacementNode(node Node) placement.Node {
	placed := node.GetPlacementNode()
	placed.Rack, placed.JoinedRack = racks.GetRack(node), ""
	return placed
}

// GetVoterRacks joins no racks if no tablet could survive the loss of one of the result, as Map.unifyRacks does for
// writes. Nobody may modify the result.
func (current *Map) GetVoterRacks() VoterRacks {
	type key struct {
		level         release.Level
		minVoterCount int
	}
	return DeriveFromMembership(current, key{current.FormatVersion, current.GetMinVoterCount()}, func() VoterRacks {
		if joined := current.joinServerRacks(); !current.preventsVoters(joined) {
			return joined
		}
		return nil
	})
}

// joinServerRacks joins the racks of Node.GetRack, and those of the metadata servers whose files name the same rack.
func (current *Map) joinServerRacks() map[string]string {
	if current.FormatVersion < release.Level5 {
		return nil
	}
	joined, firstRacks := hostUnion{}, map[string]string{}
	for _, node := range current.Nodes {
		joined.joinNames(node.Rack, node.GetRack())
	}
	for _, node := range current.ListMetadataNodes() {
		if pair := node.getRackPair(); pair != (rackPair{}) {
			firstRacks[pair.configured] = cmp.Or(firstRacks[pair.configured], node.Rack)
			joined.joinNames(firstRacks[pair.configured], node.Rack)
		}
	}
	return joined.resolveNames()
}

// countServersByRack returns the number of permanent metadata servers in each recorded rack.
func (current *Map) countServersByRack() map[string]int {
	rackSizes := map[string]int{}
	for _, node := range current.ListMetadataNodes() {
		if node.IsPermanent() {
			rackSizes[node.Rack]++
		}
	}
	return rackSizes
}

// preventsVoters reports whether GetMinVoterCount voters can survive the loss of a rack only if joined is not applied.
func (current *Map) preventsVoters(joined map[string]string) bool {
	return len(joined) > 0 &&
		preventsPlacement(current.countServersByRack(), joined, current.GetMinVoterCount(), current.GetMinVoterCount()/2)
}

// ListConfiguredRackSizes returns the number of voters in each rack that their files name.
func (current *Map) ListConfiguredRackSizes(voters []topology.Peer) []int {
	voterCounts := map[string]int{}
	for _, voter := range voters {
		voterCounts[strings.ToLower(current.Nodes[voter.ID].getConfiguredRack())]++
	}
	return slices.Collect(maps.Values(voterCounts))
}
