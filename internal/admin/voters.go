package admin

import (
	"fmt"

	"restripe/internal/cluster"
	"restripe/internal/control/controller"
	"restripe/internal/metadata"
)

// addVoterWarning asks for more metadata servers if the tablets cannot have all their voters.
func (status *Status) addVoterWarning(clusterMap *cluster.Map) {
	voterCount, rackLimit := clusterMap.GetVoterCount(), clusterMap.Settings.Code.ParitySlots
	if len(clusterMap.PlaceMembers(clusterMap.Tablets[metadata.RootTablet].Members)) < voterCount {
		status.Warnings = append(status.Warnings, fmt.Sprintf("add metadata servers until there are %d, with at most %d in a rack: "+
			"with fewer, the cluster cannot start safely while %d of them are absent", voterCount, rackLimit, rackLimit))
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
