package backup

import (
	"slices"
	"sync"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// splitEvidence serves a restore that has found no parity of any split. Each node with a parity slot would have some, unless its disk
// is old. So more such nodes than a profile tolerates prove that its volumes have not been split.
type splitEvidence struct {
	mutex sync.Mutex
	// parityHolders has, for the profile of each volume, up to ParityCount+1 nodes on which a listed parity file was found.
	parityHolders map[erasure.Profile][]topology.NodeID
}

func (evidence *splitEvidence) addVolume(volume *metadata.Volume, files []shardFile) {
	evidence.mutex.Lock()
	defer evidence.mutex.Unlock()
	if evidence.parityHolders == nil {
		evidence.parityHolders = map[erasure.Profile][]topology.NodeID{}
	}
	holders := evidence.parityHolders[volume.Profile]
	for _, file := range files {
		if len(holders) <= volume.Profile.ParityCount && !file.role.IsData() && !slices.Contains(holders, file.node) && slices.ContainsFunc(volume.Shards, file.matchesShard) {
			holders = append(holders, file.node)
		}
	}
	evidence.parityHolders[volume.Profile] = holders
}

// listPossibleSplits returns a split for each profile that lacks that proof, and that fails isTolerant on reachedNodes. Its
// target is the widest profile that passes.
func (evidence *splitEvidence) listPossibleSplits(reachedNodes nodeSet, isTolerant func([]cluster.Node, erasure.Profile) bool) (splits []cluster.UndoneSplit) {
	nodes := reachedNodes.listStorageNodes()
	for profile, holders := range evidence.parityHolders {
		targets := cluster.ListWriteProfiles(profile)
		index := slices.IndexFunc(targets, func(target erasure.Profile) bool { return isTolerant(nodes, target) })
		if index > 0 && len(holders) <= profile.ParityCount {
			splits = append(splits, cluster.UndoneSplit{From: profile, To: targets[index]})
		}
	}
	return splits
}

func (nodes nodeSet) listStorageNodes() (storageNodes []cluster.Node) {
	for _, info := range nodes.listInfos() {
		if info.HasRole(config.RoleStorage) {
			storageNodes = append(storageNodes, cluster.Node{NodeInfo: info})
		}
	}
	return storageNodes
}
