package backup

import (
	"fmt"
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
