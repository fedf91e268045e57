package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func TestSplitIsPossibleOnlyIfFewNodesHaveParityAndRacksAreMissing(t *testing.T) {
	wide, narrow := erasure.Profile{DataCount: 12, ParityCount: 3}, erasure.Profile{DataCount: 6, ParityCount: 3}
	code := metadata.NewDefaultSettings().Code
	listSplits := func(volumeCount, rackCount int) []cluster.UndoneSplit {
		var evidence splitEvidence
		for volumeIndex := range volumeCount {
			volume := metadata.Volume{Code: code, Profile: wide}
			var files []shardFile
			for index, role := range code.ListRoles(wide) {
				file := shardFile{topology.NodeID(1 + volumeIndex + code.GetSlot(role)), uint32(index), role}
				volume.Shards, files = append(volume.Shards, metadata.Shard{Number: file.number, Role: role, Node: file.node}), append(files, file)
			}
			evidence.addVolume(&volume, files)
		}
		nodes := nodeSet{}
		for index := range 20 {
			id := topology.NodeID(index + 1)
			node := nodes[id]
			node.Info = cluster.NodeInfo{ID: id, Rack: fmt.Sprint("r", index%rackCount), Roles: []config.Role{config.RoleStorage}}
			nodes[id] = node
		}
		return evidence.listPossibleSplits(nodes, cluster.IsRackTolerant)
	}
	require.Equal(t, []cluster.UndoneSplit{{From: wide, To: narrow}}, listSplits(1, 4))
	require.Empty(t, listSplits(2, 4), "4 nodes have parity")
	require.Empty(t, listSplits(1, 5), "no rack is missing")
}
