package cluster

import (
	"cmp"

	"restripe/internal/base/release"
	"restripe/internal/placement"
)

// VoterRacks maps the results of Node.GetRack that count as one rack for voters to the least of them.
//
// A storage node with an unconfirmed move counts as down. A metadata server cannot, because the confirmation needs the
// root. Its two racks count as one instead, for voters only, which is safe whichever of them it is in.
type VoterRacks map[string]string

// GetRack returns the rack in which a voter on node counts.
func (racks VoterRacks) GetRack(node Node) string {
	return cmp.Or(racks[node.GetRack()], node.GetRack())
}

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

// joinServerRacks joins the racks of the metadata servers whose files name the same rack.
func (current *Map) joinServerRacks() map[string]string {
	if current.FormatVersion < release.Level5 {
		return nil
	}
	joined, firstRacks := hostUnion{}, map[string]string{}
	for _, node := range current.ListMetadataNodes() {
		if pair := node.getRackPair(); pair != (rackPair{}) {
			firstRacks[pair.configured] = cmp.Or(firstRacks[pair.configured], node.GetRack())
			joined.joinNames(firstRacks[pair.configured], node.GetRack())
		}
	}
	return joined.resolveNames()
}

// preventsVoters reports whether GetMinVoterCount voters can survive the loss of a rack only if joined is not applied.
func (current *Map) preventsVoters(joined map[string]string) bool {
	if len(joined) == 0 {
		return false
	}
	rackSizes := map[string]int{}
	for _, node := range current.ListMetadataNodes() {
		if node.IsPermanent() {
			rackSizes[node.GetRack()]++
		}
	}
	return preventsPlacement(rackSizes, joined, current.GetMinVoterCount(), current.GetMinVoterCount()/2)
}
