package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// newDrainingMap has a node in each of racks, with 10 bytes free. The first 7 form a tablet, and node 1 is draining.
func newDrainingMap(racks string) *cluster.Map {
	clusterMap := &cluster.Map{Config: cluster.Config{Settings: metadata.NewDefaultSettings()}, Nodes: map[topology.NodeID]cluster.Node{}}
	var members []topology.Peer
	for index, rack := range racks {
		id := topology.NodeID(index + 1)
		clusterMap.Nodes[id] = cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: id, Name: fmt.Sprint(index), Rack: string(rack), Roles: []config.Role{config.RoleStorage, config.RoleMetadata}, FreeBytes: 10,
		}}
		members = append(members, topology.Peer{ID: id})
	}
	clusterMap.Tablets = map[tablet.ID]cluster.Tablet{1: {ID: 1, Members: members[:7]}}
	return clusterMap.PreviewNodes([]topology.NodeID{1}, cluster.NewDrainChange(false))
}

func TestDrainObstacles(t *testing.T) {
	require.Contains(t, joinReasons(listReplicaObstacles(newDrainingMap("abbbccc"))), "needs 7 members")
	require.Contains(t, joinReasons(listReplicaObstacles(newDrainingMap("abbbcccc"))), "loss of a rack")
	require.Empty(t, listReplicaObstacles(newDrainingMap("abbbccca")))

	require.Contains(t, joinReasons(listWriteObstacles(newDrainingMap("abcdefghi"))), "needs 9 storage nodes, and 8")
	require.Empty(t, listWriteObstacles(newDrainingMap("abcdefghij")))

	for storedBytes, expectedCount := range map[int64]int{60: 0, 61: 1} {
		usage := reporting.UsageReport{Nodes: map[topology.NodeID]reporting.NodeUsage{1: {StoredBytes: storedBytes}}}
		require.Len(t, listSpaceObstacles(newDrainingMap("abcdefg"), usage), expectedCount)
	}
}

func TestDrainKeepsRackToleranceOfNewVolumes(t *testing.T) {
	for racks, expectedCount := range map[string]int{"aaabbbbccc": 1, "aaaabbbccc": 0, "aaaaabbbbb": 0} {
		draining := newDrainingMap(racks)
		before := draining.PreviewNodes([]topology.NodeID{1}, func(node *cluster.Node) { node.Intent = cluster.NodeIntent{} })
		before.Config = reconfig.RaiseFailureDomain(before)
		draining.Config = before.Config
		require.Len(t, listToleranceObstacles(before, draining), expectedCount, racks)
	}
}
