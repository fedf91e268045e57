package admin

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controller"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// addVoterWarning asks for more metadata servers if the tablets cannot have all their voters.
func (status *Status) addVoterWarning(clusterMap *cluster.Map) {
	voterCount, rackLimit := clusterMap.GetVoterCount(), clusterMap.Settings.Code.ParitySlots
	if len(clusterMap.PlaceMembers(clusterMap.Tablets[metadata.RootTablet].Members)) < voterCount {
		status.Warnings = append(status.Warnings, fmt.Sprintf("add metadata servers until there are %d, with at most %d in a rack: "+
			"with fewer, the cluster cannot start safely while %d of them are absent", voterCount, rackLimit, rackLimit))
	}
	ample := clusterMap.PreviewNodes(cluster.ListNodeIDs(clusterMap.ListMetadataNodes()), func(node *cluster.Node) {
		node.MetadataSpace, node.MetadataCapacityBytes = tablet.SpaceAmple, math.MaxInt64
	})
	fullCount := len(ample.PlaceMembers(nil))
	for _, entry := range clusterMap.Tablets {
		lacksVoters := fullCount >= voterCount && len(entry.Members) < fullCount
		if lacksVoters && len(clusterMap.PlanMembers(entry.Members)) < fullCount {
			status.Warnings = append(status.Warnings, fmt.Sprintf("some tablets cannot grow to %d voters: "+
				"give each metadata server free space of twice its share of the metadata", fullCount))
			break
		}
	}
}

// addVoterRackWarning reports the tablets that the loss of one rack would leave without a quorum.
func (status *Status) addVoterRackWarning(clusterMap *cluster.Map, memberships []controller.Membership) {
	for _, membership := range memberships {
		var voters []topology.Peer
		for _, member := range membership.Members {
			if member.IsVoter {
				voters = append(voters, member.Peer)
			}
		}
		if !clusterMap.SurvivesRackLoss(voters) {
			status.NotRackTolerantTabletCount++
		}
	}
	if status.NotRackTolerantTabletCount > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the metadata of %s would not survive the loss of a rack: run %d metadata servers, with at most %d in a rack",
			english.Plural(status.NotRackTolerantTabletCount, "tablet", ""), clusterMap.GetVoterCount(), clusterMap.Settings.Code.ParitySlots))
	}
}

// addDivergedReplicas reports the members that have stopped because their committed log conflicts with the leader's.
func (status *Status) addDivergedReplicas(clusterMap *cluster.Map, membership controller.Membership) {
	for _, member := range membership.Members {
		if member.HasDiverged {
			status.addProblem("the replica of tablet %d on node %s has diverged from its leader, and may hold writes that the tablet has lost: "+
				"stop the node, move its metadata directory to a safe location, and start it", membership.Tablet, clusterMap.Nodes[member.Peer.ID].Name)
		}
	}
}

// addMetadataShortages requires that the nodes have been added. A shortage is only a warning, because no redundancy is lost.
func (status *Status) addMetadataShortages(memberships []controller.Membership) {
	isLowByID := map[string]bool{}
	for _, membership := range memberships {
		for _, id := range membership.MembersLowOnSpace {
			isLowByID[id.String()] = true
		}
	}
	for index, node := range status.Nodes {
		if isLowByID[node.ID] {
			status.Nodes[index].IsLowOnMetadataSpace = true
			status.Warnings = append(status.Warnings, fmt.Sprintf("the metadata disk of node %s is low on space: free some, or its tablets may refuse writes", node.Name))
		}
	}
}
