package writepath

import (
	"slices"
	"sync"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// countSpareNodes returns how many nodes a row can avoid besides excluded, up to maxCount, before the slots of its
// volume have to share nodes. Such a volume needs a repair before it can be merged, and takes a fifth more space than
// one of 12+3, so a short delay does not justify it. The result is maxCount if the slots share nodes in any case.
func countSpareNodes(clusterMap *cluster.Map, excluded []topology.NodeID, maxCount int) int {
	code := clusterMap.Settings.Code
	usableCount, slotCount := 0, 0
	for id, node := range clusterMap.Nodes {
		if !node.IsUpStorage() || !node.IsInService() || node.FreeBytes == 0 || slices.Contains(excluded, id) {
			continue
		}
		usableCount++
		if usableCount >= code.DataSlots+code.ParitySlots+maxCount {
			return maxCount
		}
		slotCount = max(slotCount, code.DataSlots+clusterMap.GetPolicy(node.Cohort).Profile.ParityCount)
	}
	if usableCount < slotCount {
		return maxCount
	}
	return min(usableCount-slotCount, maxCount)
}

// failedNodeSet holds the nodes that have refused a row or let it time out, for as long as they then count as delayed.
type failedNodeSet struct {
	nodes sync.Map
}

func (set *failedNodeSet) addNode(id topology.NodeID) { set.nodes.Store(id, nil) }

// selectFailed returns the members among delayed, and removes the other members.
func (set *failedNodeSet) selectFailed(delayed []topology.NodeID) (failed []topology.NodeID) {
	for key := range set.nodes.Range {
		if id := key.(topology.NodeID); slices.Contains(delayed, id) {
			failed = append(failed, id)
		} else {
			set.nodes.Delete(id)
		}
	}
	return failed
}
