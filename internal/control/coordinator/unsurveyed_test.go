package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/rpc/rpctest"
)

func TestQuarantineResumesForNodeThatGainsStorageRole(t *testing.T) {
	endpoint := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 1})
	var reply atomic.Pointer[ProbeReply]
	ProbeNode.Handle(endpoint.Server, func(context.Context, ProbeRequest) (ProbeReply, error) { return *reply.Load(), nil })
	deadline := time.Now().Add(5 * time.Minute)
	gatewayInfo := cluster.NodeInfo{ID: 1, Name: "n1", Incarnation: 1, Roles: []config.Role{config.RoleGateway}}
	storageInfo := cluster.NodeInfo{ID: 1, Name: "n1", Incarnation: 2, Roles: []config.Role{config.RoleStorage}}
	gatewayInfo.Address, storageInfo.Address = endpoint.Peer.Address, endpoint.Peer.Address
	for name, test := range map[string]struct {
		listed, returning    cluster.NodeInfo
		reachedNodes         []cluster.NodeInfo
		isQuarantineExpected bool
	}{
		"missing gateway gains the role":      {gatewayInfo, storageInfo, nil, true},
		"role was absent during the restore":  {storageInfo, storageInfo, []cluster.NodeInfo{gatewayInfo}, true},
		"missing gateway returns":             {gatewayInfo, gatewayInfo, nil, false},
		"release has checked the node":        {storageInfo, storageInfo, nil, false},
		"restore has listed the node's files": {gatewayInfo, storageInfo, []cluster.NodeInfo{storageInfo}, false},
	} {
		for _, isProbedFirst := range []bool{false, true} {
			fixture := newRootFixture(t, cluster.Node{NodeInfo: test.listed, State: cluster.NodeUp, Epoch: 1})
			fixture.editMap(func(editor mapEditor) error {
				next := editor.Config
				next.Restore = cluster.Restore{Epoch: 1, AwaitsUnsurveyedNodes: true}
				editor.putConfig(next)
				return nil
			})
			require.False(t, fixture.editMap(func(editor mapEditor) error { return putRestoredMap(editor, test.reachedNodes) }).Restore.HasQuarantine)
			test.returning.Incarnation = 3
			if isProbedFirst {
				reply.Store(&ProbeReply{Info: test.returning, DiskIdentity: DiskIdentity{HasJoined: true}})
				fixture.Client = mapclient.New(endpoint.Client, nil)
				m := newMonitor(t.Context(), fixture.rootTerm, newLineageLedger(fixture.Store))
				for fixture.getMap().Nodes[1].Incarnation != test.returning.Incarnation {
					_, err := m.runNodeCheck(t.Context(), 0)
					require.NoError(t, err)
					require.False(t, time.Now().After(deadline), "the monitor has not recorded the node")
				}
			} else {
				fixture.editMap(func(editor mapEditor) error {
					editor.resumeQuarantineIfUnsurveyed(applyInfo(editor.Nodes[test.returning.ID], test.returning))
					return nil
				})
			}
			clusterMap := fixture.getMap()
			assert.Equal(t, test.isQuarantineExpected, clusterMap.Restore.HasQuarantine, "%s, isProbedFirst %t", name, isProbedFirst)
		}
	}
}
