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
	"restripe/internal/tablet"
)

func TestRestoreIsRefusedWhileTheFormerClusterCouldServe(t *testing.T) {
	const gatewayID = 9
	type ids = []topology.NodeID
	newPeer := func(id topology.NodeID) topology.Peer {
		return topology.Peer{ID: id, Address: fmt.Sprintf("host%d:7100", uint64(id))}
	}
	newMembership := func(voters ids) (membership tablet.Membership) {
		for _, id := range voters {
			membership.Peers = append(membership.Peers, newPeer(id))
			membership.Voters = append(membership.Voters, uint64(id))
		}
		membership.Index = 1
		return membership
	}
	tests := map[string]struct {
		unresponsive, onNewDisks, laterRoot ids
		missingStorageCount                 int
		isRefused                           bool
	}{
		"all nodes answer":             {missingStorageCount: 4},
		"all nodes have new disks":     {onNewDisks: ids{1, 2, 3, 4, 5, 6, 7, 8, gatewayID}, missingStorageCount: 4},
		"no quorum":                    {unresponsive: ids{1, 2, 3, 4, gatewayID}, missingStorageCount: 4},
		"quorum without a gateway":     {unresponsive: ids{1, 2, 3, 4, 5}, missingStorageCount: 3},
		"quorum and gateway":           {unresponsive: ids{1, 2, 3, 4, 5, gatewayID}, isRefused: true},
		"quorum and 4 storage nodes":   {unresponsive: ids{1, 2, 3, 4, 5}, missingStorageCount: 4, isRefused: true},
		"quorum that the backup lacks": {unresponsive: ids{gatewayID}, laterRoot: ids{1, 11, 12}, isRefused: true},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			root := cluster.NewTabletRecord(0, newMembership(ids{1, 2, 3, 4, 5, 6, 7, 8}))
			backupMap, reached := cluster.Delta{Config: &cluster.Config{}, Tablets: []cluster.Tablet{root}}, nodeSet{}
			for id := topology.NodeID(1); id <= gatewayID; id++ {
				info := cluster.NodeInfo{ID: id, Address: newPeer(id).Address, Roles: []config.Role{config.RoleMetadata}}
				if id == gatewayID {
					info.Roles = []config.Role{config.RoleGateway}
				}
				backupMap.Nodes = append(backupMap.Nodes, cluster.Node{NodeInfo: info})
				if slices.Contains(test.onNewDisks, id) {
					info.ID += 100
				}
				if !slices.Contains(test.unresponsive, id) {
					reached[info.ID] = membership.RestoreState{Info: info, RootMembership: newMembership(test.laterRoot)}
				}
			}
			err := newFormerCluster(backupMap, reached).checkFenced(test.missingStorageCount)
			if test.isRefused {
				require.ErrorContains(t, err, "--risk-losing-writes")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
