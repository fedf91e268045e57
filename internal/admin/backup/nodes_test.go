package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/rpc"
)

func TestRemovedNodesDoNotCountForTheMajority(t *testing.T) {
	var backupNodes []cluster.Node
	record := cluster.ProtectionRecord{Version: cluster.ProtectionVersion{RestoreEpoch: 3}}
	for id := topology.NodeID(1); id <= 10; id++ {
		info := cluster.NodeInfo{
			ID: id, Roles: []config.Role{config.RoleStorage}, CertificateSerial: rpc.SerialNumber(fmt.Sprint(id)),
		}
		backupNodes = append(backupNodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
		if id > 4 {
			record.RevokedSerials = record.RevokedSerials.AddSerials(info.CertificateSerial)
		}
	}
	nodes := nodeSet{}
	for _, node := range backupNodes[:3] {
		_, err := nodes.listMissingNodes(backupNodes, 10)
		require.ErrorContains(t, err, "needs a majority")
		nodes[node.ID] = membership.RestoreState{Info: node.NodeInfo, Protection: record}
	}
	names, err := nodes.listMissingNodes(backupNodes, 10)
	require.NoError(t, err)
	require.Len(t, names, 7)
	epoch, err := nodes.selectEpoch(0)
	require.NoError(t, err)
	require.EqualValues(t, 4, epoch)
}

// F1261: after a reissue, or the replacement of a disk, the backup's serial numbers do not show that a node has left.
func TestSuccessorsShowWhichNodesDoNotCountForTheMajority(t *testing.T) {
	const nodeCount = 40
	var backupNodes []cluster.Node
	for id := topology.NodeID(1); id <= nodeCount; id++ {
		info := cluster.NodeInfo{ID: id, Name: id.String(), Roles: []config.Role{config.RoleStorage}}
		backupNodes = append(backupNodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
	}
	// The first half answers, with the records of a map in which changeSilentNode has changed each of the others.
	newNodeSet := func(changeSilentNode func(*cluster.Node)) nodeSet {
		mapNodes, nodes := slices.Clone(backupNodes), nodeSet{}
		for index := nodeCount / 2; index < nodeCount; index++ {
			changeSilentNode(&mapNodes[index])
		}
		delta := cluster.Delta{Config: &cluster.Config{}, Nodes: mapNodes}
		ring := cluster.NewStorageRing(new(cluster.Map).ApplyDelta(delta))
		for _, node := range backupNodes[:nodeCount/2] {
			record := cluster.ProtectionRecord{Successors: ring.ListSuccessors(node.ID)}
			require.NoError(t, nodes.addNode(membership.RestoreState{Info: node.NodeInfo, Protection: record}))
		}
		return nodes
	}
	nodes := newNodeSet(func(node *cluster.Node) { node.State = cluster.NodeLost })
	_, err := nodes.listMissingNodes(backupNodes, nodeCount)
	require.ErrorContains(t, err, "needs a majority", "no record names the last 12 nodes, but none omits them either")
	for _, changeSilentNode := range []func(*cluster.Node){
		func(node *cluster.Node) { node.State = cluster.NodeReplaced },
		// An earlier restore of this backup has added the removed nodes to the map again.
		func(node *cluster.Node) { node.State, node.IsAbsentSinceRestore = cluster.NodeLost, true },
	} {
		names, err := newNodeSet(changeSilentNode).listMissingNodes(backupNodes, nodeCount)
		require.NoError(t, err)
		require.Len(t, names, nodeCount/2)
	}
}

// F1421: a node that was down during a removal still lists the removed node.
func TestOnlyALaterRecordOverridesASuccessor(t *testing.T) {
	newState := func(changeCount uint64, successorID topology.NodeID) membership.RestoreState {
		return membership.RestoreState{Protection: cluster.ProtectionRecord{
			Version: cluster.ProtectionVersion{ChangeCount: changeCount}, Successors: cluster.Successors{{ID: successorID}},
		}}
	}
	for listingChangeCount, expected := range map[uint64]bool{4: true, 5: false, 6: false} {
		nodes := nodeSet{1: newState(listingChangeCount, 8), 2: newState(5, 9), 3: newState(3, 9), 4: newState(7, 5)}
		require.Equal(t, expected, nodes.hasLeftCluster(8), "change count %d", listingChangeCount)
	}
}
