package voterplan

import (
	"cmp"
	"fmt"
	"slices"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
)

// maxRootWitnessCount bounds the calls of a recovery of the root.
const maxRootWitnessCount = 31

// ListRootWitnesses returns the nodes that a recovery of the root asks for their RootRecord. They are spread evenly
// over the racks, so that a majority of them outlasts any one rack. Members of the root come last in their rack, since
// a recovery polls them anyway. Nobody may modify the result.
func ListRootWitnesses(current *cluster.Map) []topology.Peer {
	type key struct {
		rootMembers   string
		minVoterCount int
		level         release.Level
	}
	rootMembers := fmt.Sprint(current.Tablets[metadata.RootTablet].Members)
	return cluster.DeriveFromMembership(current, key{
		rootMembers, current.GetMinVoterCount(), current.FormatVersion,
	}, func() (witnesses []topology.Peer) {
		return selectRootWitnesses(current)
	})
}

func selectRootWitnesses(current *cluster.Map) (witnesses []topology.Peer) {
	root := current.Tablets[metadata.RootTablet]
	ids, racks := current.SelectNodeIDs(cluster.Node.IsExpectedToAnswer), current.GetVoterRacks()
	rackCounts, indexesInRack := map[string]int{}, map[topology.NodeID]int{}
	for _, isMember := range []bool{false, true} {
		for _, id := range ids {
			rack := racks.GetRack(current.Nodes[id])
			if rackCounts[rack] < maxRootWitnessCount && root.HasMember(id) == isMember {
				witnesses, indexesInRack[id] = append(witnesses, current.Nodes[id].GetPeer()), rackCounts[rack]
				rackCounts[rack]++
			}
		}
	}
	slices.SortStableFunc(witnesses, func(a, b topology.Peer) int {
		return cmp.Compare(indexesInRack[a.ID], indexesInRack[b.ID])
	})
	witnesses = witnesses[:min(len(witnesses), maxRootWitnessCount)]
	// The end of the list is all from the largest rack, which must not hold half of it.
	for count := len(witnesses); count >= current.GetMinVoterCount(); count-- {
		if current.SurvivesRackLoss(witnesses[:count]) {
			return witnesses[:count]
		}
	}
	return witnesses
}
