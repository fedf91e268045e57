package backup

import (
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
)

// unlocatedNodeName stands for a storage node of which a restore knows only that it has joined after the backup.
const unlocatedNodeName = "(a later node)"

// countUnlocatedNodes returns how many of the joinCount storage nodes have joined after the backup, and have neither
// answered nor announced themselves.
func (nodes nodeSet) countUnlocatedNodes(backupMap cluster.Delta, joinCount uint64) int {
	isLocated := map[topology.NodeID]bool{}
	for peer := range nodes.listAnnouncedNodes() {
		isLocated[peer.ID] = true
	}
	for id, node := range nodes {
		isLocated[id] = node.Disk.HasJoined && node.Info.HasRole(config.RoleStorage)
	}
	for _, node := range backupMap.Nodes {
		if node.IsJoinedStorage() {
			delete(isLocated, node.ID)
		}
	}
	count := int(joinCount - backupMap.Config.StorageJoinCount)
	for _, hasAddress := range isLocated {
		if hasAddress {
			count--
		}
	}
	return max(count, 0)
}

// addUnlocatedNodes follows adoptProtectionRecords. It adds to report.MissingNodes, and fails if those are then more
// than maxMissingCount. A node announces itself only to the seeds of its start, all of which may be gone.
func (r *restorer) addUnlocatedNodes(report *RestoreReport, maxMissingCount int) error {
	count := r.survey.nodes.countUnlocatedNodes(r.clusterMap, r.config.StorageJoinCount)
	report.MissingNodes = append(report.MissingNodes, slices.Repeat([]string{unlocatedNodeName}, count)...)
	if len(report.MissingNodes) <= maxMissingCount {
		return nil
	}
	return errkind.Unavailable.Errorf("%d of the storage nodes that joined after the backup were not found: restart them "+
		"with the seeds of this restore, or if they have been removed or replaced, pass --max-missing-nodes %d",
		count, len(report.MissingNodes))
}
