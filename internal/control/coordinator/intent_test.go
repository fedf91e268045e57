package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// rootFixture is a root tablet without background tasks. Its map starts with one node.
type rootFixture struct {
	rootTerm
	t *testing.T
}

// newRootFixture starts a root with the default settings and node.
func newRootFixture(t *testing.T, node cluster.Node) rootFixture {
	f := rootFixture{rootTerm{Store: newMapStore(), Leader: tablettest.StartLeader(t), Client: mapclient.New(nil, nil)}, t}
	require.NoError(t, tablet.UpdateLocally(t.Context(), f.Leader, "", func(transaction *tablet.Transaction) error {
		editor := mapEditor{transaction: transaction}
		editor.putConfig(cluster.Config{Settings: metadata.NewDefaultSettings()})
		editor.putNode(node)
		return nil
	}))
	return f
}

// editMap requires that edit succeeds, and returns the resulting map.
func (f rootFixture) editMap(edit func(mapEditor) error) *cluster.Map {
	require.NoError(f.t, f.EditMap(f.t.Context(), edit))
	return f.getMap()
}

// getMap returns the current map.
func (f rootFixture) getMap() *cluster.Map {
	clusterMap, err := f.ViewMap(f.t.Context())
	require.NoError(f.t, err)
	return clusterMap
}

func (f rootFixture) removeNode(node cluster.Node) cluster.Node {
	return f.editMap(func(editor mapEditor) error {
		return setIntents(editor, IntentRequest{
			Expected: map[topology.NodeID]cluster.NodeIntent{node.ID: node.Intent}, Next: map[topology.NodeID]cluster.NodeIntent{node.ID: {IsRemoved: true}},
		})
	}).Nodes[node.ID]
}

func TestRemovalBeforeTheRepairDelayCountsDeadNodes(t *testing.T) {
	draining := cluster.NodeIntent{IsDraining: true}
	for name, test := range map[string]struct {
		node          cluster.Node
		expectedCount int
	}{
		"failed disk":           {cluster.Node{DownReason: cluster.DiskFailed}, 1},
		"no answer":             {cluster.Node{DownReason: cluster.NoAnswer}, 1},
		"failed during a drain": {cluster.Node{DownReason: cluster.DiskFailed, Intent: draining}, 1},
		"drained and stopped":   {cluster.Node{DownReason: cluster.NoAnswer, Intent: draining}, 0},
		"drained":               {cluster.Node{State: cluster.NodeUp, Intent: draining}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var record cohortRecord
			for _, node := range []cluster.Node{test.node, removeTestNode(newRootFixture(t, test.node), test.node)} {
				record.observeCohort([]cluster.Node{node}, observedProfile, observationStart)
			}
			require.Equal(t, test.expectedCount, record.getHistory().SumSamples().FailureCount)
		})
	}
}

func TestMemberThatIsPublishedAfterItsPurgeIsReplaced(t *testing.T) {
	node := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "removed"}}
	f := newRootFixture(t, node)
	f.removeNode(node)
	require.Empty(t, f.editMap(func(editor mapEditor) error {
		editor.purgeNodes([]cluster.Node{node})
		return nil
	}).Nodes)
	clusterMap := f.editMap(func(editor mapEditor) error {
		return publishTablets(editor, []mapclient.Publication{newPublication(1, 0, node.ID, 2)})
	})
	require.True(t, clusterMap.Nodes[node.ID].State.NeedsRebuild())
	require.True(t, clusterMap.Nodes[node.ID].Intent.IsRemoved)
	require.NotContains(t, clusterMap.Nodes, topology.NodeID(2), "a member that has yet to register")
}

func TestMaintenanceExpiryIsSetByTheRoot(t *testing.T) {
	clusterMap := newRootFixture(t, cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1}}).editMap(func(editor mapEditor) error {
		return setIntents(editor, IntentRequest{Next: map[topology.NodeID]cluster.NodeIntent{1: {MaintenanceExpiry: 1}}, MaintenanceDuration: time.Hour})
	})
	require.WithinDuration(t, time.Now().Add(time.Hour), time.Unix(clusterMap.Nodes[1].Intent.MaintenanceExpiry, 0), time.Minute)
}

func TestReplacedNodeMayReturnBeforeOrAfterItsPurge(t *testing.T) {
	node := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "replaced", Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeReplaced, Epoch: 5}
	purge := func(editor mapEditor) error {
		editor.purgeNodes([]cluster.Node{node})
		return nil
	}
	f := newRootFixture(t, node)
	require.Empty(t, f.editMap(purge).Nodes)
	require.Equal(t, node, f.editMap(func(editor mapEditor) error { return editor.reinsertPurgedMember(node.GetPeer()) }).Nodes[1])
	require.Empty(t, f.editMap(purge).Nodes)
	f.editMap(func(editor mapEditor) error {
		holders, reply := indexNameHolders(editor.Map), &ProbeReply{Info: node.NodeInfo, DiskIdentity: DiskIdentity{HasJoined: true}}
		return errors.Join(editor.admitNode(holders, nil, reply), editor.claimName(holders, node.NodeInfo))
	})
	require.Equal(t, cluster.Node{NodeInfo: node.NodeInfo, State: cluster.NodeUp, Epoch: 6}, f.editMap(purge).Nodes[1])
}
