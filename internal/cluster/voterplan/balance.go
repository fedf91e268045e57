package voterplan

import (
	"cmp"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// maxMoveCount is the number of replicas that move at once.
const maxMoveCount = 4

// PlanReplicaMoves returns the tablets whose Move changes. It ends the moves that are complete or impossible, and
// starts moves to the servers with the least load. The root stays, because older nodes' seeds may lack a new server.
func PlanReplicaMoves(current *cluster.Map) (changed []cluster.Tablet) {
	loads, moveCount := newServerLoads(current), 0
	var movable []cluster.Tablet
	for _, id := range current.ListObjectTablets() {
		entry := current.Tablets[id]
		if entry.Move != (cluster.ReplicaMove{}) && hasMoveEnded(current, entry) {
			entry.Move = cluster.ReplicaMove{}
			changed = append(changed, entry)
		}
		if entry.Move != (cluster.ReplicaMove{}) {
			moveCount++
			loads.addReplicas(entry.Move.From, entry, -1)
			if !entry.HasMember(entry.Move.To) {
				loads.addReplicas(entry.Move.To, entry, 1)
			}
		} else if isMovable(current, entry) {
			movable = append(movable, entry)
		}
	}
	for ; moveCount < maxMoveCount; moveCount++ {
		index, move := selectMove(current, movable, loads)
		if index < 0 {
			break
		}
		loads.addReplicas(move.From, movable[index], -1)
		loads.addReplicas(move.To, movable[index], 1)
		movable[index].Move = move
		changed = slices.DeleteFunc(changed, func(entry cluster.Tablet) bool { return entry.ID == movable[index].ID })
		changed, movable = append(changed, movable[index]), slices.Delete(movable, index, index+1)
	}
	return changed
}

// hasMoveEnded is also true if a tablet that lacked a voter has added the target without giving up the source.
func hasMoveEnded(current *cluster.Map, entry cluster.Tablet) bool {
	return !entry.HasMember(entry.Move.From) || !current.Nodes[entry.Move.To].AcceptsReplicas() ||
		entry.HasMember(entry.Move.To) && !entry.IsChanging()
}

func isMovable(current *cluster.Map, entry cluster.Tablet) bool {
	isOutOfService := func(member topology.Peer) bool { return !current.Nodes[member.ID].IsInService() }
	return len(entry.Members) >= current.GetMinVoterCount() && !entry.IsChanging() &&
		!slices.ContainsFunc(entry.Members, isOutOfService)
}

// selectMove returns an index of movable and a move that brings the loads of two servers closer, or the index -1.
func selectMove(current *cluster.Map, movable []cluster.Tablet, loads serverLoads) (int, cluster.ReplicaMove) {
	servers := slices.DeleteFunc(current.ListMetadataNodes(), func(node cluster.Node) bool {
		return !node.AcceptsReplicas()
	})
	slices.SortStableFunc(servers, func(a, b cluster.Node) int {
		return cmp.Compare(loads.weights[a.ID], loads.weights[b.ID])
	})
	for _, target := range servers {
		for _, source := range slices.Backward(servers) {
			difference := loads.weights[source.ID] - loads.weights[target.ID]
			if difference <= loads.baseWeight {
				break
			}
			index := slices.IndexFunc(movable, func(entry cluster.Tablet) bool {
				return loads.getWeight(entry) < difference && loads.hasCapacity(target, entry) &&
					canMove(current, entry, source, target)
			})
			if index >= 0 {
				return index, cluster.ReplicaMove{From: source.ID, To: target.ID}
			}
		}
	}
	return -1, cluster.ReplicaMove{}
}

// canMove requires that target has space, and that the move spreads the tablet's members over racks at least as evenly
// as before.
func canMove(current *cluster.Map, entry cluster.Tablet, source, target cluster.Node) bool {
	if !entry.HasMember(source.ID) || entry.HasMember(target.ID) || target.MetadataSpace.IsLow() {
		return false
	}
	rackCounts, racks := current.CountVotersByRack(entry.Members), current.GetVoterRacks()
	sourceRack, targetRack := racks.GetRack(source), racks.GetRack(target)
	return sourceRack == targetRack || rackCounts[targetRack] < rackCounts[sourceRack]
}
