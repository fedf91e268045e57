package voterplan

import (
	"restripe/internal/cluster"
	"restripe/internal/placement"
)

// voterPlacer selects a tablet's voters among the metadata servers that are neither lost, replaced nor retired.
type voterPlacer struct {
	clusterMap  *cluster.Map
	targetCount int
	// candidates may restore a tablet's redundancy. Every other change uses only ampleCandidates, because a small
	// server would fill up, be replaced, and be added again.
	candidates, ampleCandidates []placement.Node
	replicaCounts               map[uint64]int
}

func newVoterPlacer(current *cluster.Map, isCandidate func(cluster.Node) bool) voterPlacer {
	servers, racks := current.ListMetadataNodes(), current.GetVoterRacks()
	placer := voterPlacer{
		clusterMap: current, targetCount: getTargetVoterCount(current, servers), replicaCounts: current.CountReplicas(),
	}
	for _, node := range servers {
		if isCandidate(node) {
			placer.candidates = append(placer.candidates, racks.GetPlacementNode(node))
		}
		// A server that lacks space ranks after every other with an equally suitable rack.
		if node.MetadataSpace.IsLow() {
			placer.replicaCounts[uint64(node.ID)] += len(current.Tablets) + 1
		}
	}
	placer.ampleCandidates = filterServers(current, placer.candidates, newAmpleSpaceFilter(current))
	return placer
}

// placeVoters prefers the first of kept. It returns fewer than minCount voters only if the candidates are too few.
func (placer voterPlacer) placeVoters(kept []placement.Node, minCount int) []placement.Node {
	voters := placement.PlaceMembers(placer.removeExcessVoters(kept), placer.candidates, minCount, placer.replicaCounts)
	voters = placer.addVoters(voters)
	return placement.SpreadMembers(voters, placer.ampleCandidates, placer.getRackLimit(), placer.replicaCounts)
}

// getRackLimit returns the number of old disks that targetCount voters tolerate.
func (placer voterPlacer) getRackLimit() int {
	return max(cluster.MinVoterRackLimit, placer.targetCount/4)
}

// removeExcessVoters returns up to targetCount of voters. It removes those of the largest racks first, and then the
// last.
func (placer voterPlacer) removeExcessVoters(voters []placement.Node) []placement.Node {
	voterCount := min(len(voters), placer.targetCount)
	for rackLimit := placer.getRackLimit(); ; rackLimit++ {
		if limited := limitNodesPerRack(voters, rackLimit); len(limited) >= voterCount {
			return limited[:voterCount]
		}
	}
}

// addVoters grows voters toward targetCount.
func (placer voterPlacer) addVoters(voters []placement.Node) []placement.Node {
	for voterCount := placer.targetCount; voterCount > len(voters); voterCount-- {
		changed := placement.PlaceMembers(voters, placer.ampleCandidates, voterCount, placer.replicaCounts)
		if len(changed) == voterCount && placer.keepsRackTolerance(voters, changed) {
			return changed
		}
	}
	return voters
}

func (placer voterPlacer) keepsRackTolerance(before, after []placement.Node) bool {
	current := placer.clusterMap
	return current.SurvivesRackLoss(listPeers(current, after)) || !current.SurvivesRackLoss(listPeers(current, before))
}
