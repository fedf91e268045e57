package coordinator

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/config"
)

func TestQuarantineResumesForNodeThatGainsStorageRole(t *testing.T) {
	gatewayInfo := cluster.NodeInfo{ID: 1, Name: "n1", Incarnation: 1, Roles: []config.Role{config.RoleGateway}}
	storageInfo := cluster.NodeInfo{ID: 1, Name: "n1", Incarnation: 2, Roles: []config.Role{config.RoleStorage}}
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
			clusterMap := fixture.editMap(func(editor mapEditor) error {
				if isProbedFirst {
					m := newMonitor(t.Context(), fixture.service, fixture.leader)
					m.getObservation(test.returning.ID).reply = &ProbeReply{Info: test.returning, DiskIdentity: DiskIdentity{HasJoined: true}}
					m.recordVerdicts(editor)
				} else {
					editor.resumeQuarantineIfUnsurveyed(applyInfo(editor.Nodes[test.returning.ID], test.returning))
				}
				return nil
			})
			assert.Equal(t, test.isQuarantineExpected, clusterMap.Restore.HasQuarantine, "%s, isProbedFirst %t", name, isProbedFirst)
		}
	}
}
