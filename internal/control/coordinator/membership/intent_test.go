package membership

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/rpc"
)

func removeNode(f roottest.Fixture, node cluster.Node) cluster.Node {
	return f.MustEditMap(func(editor mapstore.Editor) error {
		return ApplyIntents(editor, IntentRequest{
			Expected: map[topology.NodeID]cluster.NodeIntent{node.ID: node.Intent},
			Next:     map[topology.NodeID]cluster.NodeIntent{node.ID: {IsRemoved: true}},
		})
	}).Nodes[node.ID]
}

func TestMemberThatIsPublishedAfterItsPurgeIsReplaced(t *testing.T) {
	node := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "removed"}}
	f := roottest.New(t, node)
	removeNode(f, node)
	require.Empty(t, f.MustEditMap(func(editor mapstore.Editor) error {
		purgeNodes(editor, []cluster.Node{node})
		return nil
	}).Nodes)
	clusterMap := f.MustEditMap(func(editor mapstore.Editor) error {
		return publishTablets(editor, []mapclient.Publication{newPublication(1, 0, node.ID, 2)})
	})
	require.True(t, clusterMap.Nodes[node.ID].State.NeedsRebuild())
	require.True(t, clusterMap.Nodes[node.ID].Intent.IsRemoved)
	require.NotContains(t, clusterMap.Nodes, topology.NodeID(2), "a member that has yet to register")
}

func TestMaintenanceExpiryIsSetByTheRoot(t *testing.T) {
	clusterMap := roottest.New(t, cluster.Node{
		NodeInfo: cluster.NodeInfo{ID: 1},
	}).MustEditMap(func(editor mapstore.Editor) error {
		return ApplyIntents(editor, IntentRequest{
			Next: map[topology.NodeID]cluster.NodeIntent{1: {MaintenanceExpiry: 1}}, MaintenanceDuration: time.Hour,
		})
	})
	require.WithinDuration(t, time.Now().Add(time.Hour), time.Unix(clusterMap.Nodes[1].Intent.MaintenanceExpiry, 0),
		time.Minute)
}

func TestReplacedNodeMayReturnBeforeOrAfterItsPurge(t *testing.T) {
	node := cluster.Node{
		NodeInfo: cluster.NodeInfo{ID: 1, Name: "replaced", Roles: []config.Role{config.RoleStorage}},
		State:    cluster.NodeReplaced, Epoch: 5,
	}
	purge := func(editor mapstore.Editor) error {
		purgeNodes(editor, []cluster.Node{node})
		return nil
	}
	f := roottest.New(t, node)
	require.Empty(t, f.MustEditMap(purge).Nodes)
	require.Equal(t, node, f.MustEditMap(func(editor mapstore.Editor) error {
		return reinsertPurgedMember(editor, node.GetPeer())
	}).Nodes[1])
	require.Empty(t, f.MustEditMap(purge).Nodes)
	f.MustEditMap(func(editor mapstore.Editor) error {
		holders, reply := mapstore.IndexNameHolders(editor.Map), &liveness.ProbeReply{
			Info: node.NodeInfo, DiskIdentity: liveness.DiskIdentity{HasJoined: true},
		}
		return errors.Join(admitNode(editor, holders, nil, reply), ClaimName(editor, holders, node.NodeInfo))
	})
	require.Equal(t, cluster.Node{NodeInfo: node.NodeInfo, State: cluster.NodeUp, Epoch: 6},
		f.MustEditMap(purge).Nodes[1])
}

func TestRemovalRevokesOnlyACertificateThatNoOtherNodeHas(t *testing.T) {
	first := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "first", CertificateSerial: "a1"}}
	second := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 2, Name: "second", CertificateSerial: "a1"}}
	unknown := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 3, Name: "unknown"}}
	f := roottest.NewWithNodes(t, first, second, unknown)
	removed := map[topology.NodeID]cluster.NodeIntent{}
	removeNode := func(node cluster.Node) []rpc.SerialNumber {
		next := map[topology.NodeID]cluster.NodeIntent{node.ID: {IsRemoved: true}}
		clusterMap := f.MustEditMap(func(editor mapstore.Editor) error {
			return ApplyIntents(editor, IntentRequest{Expected: removed, Next: next})
		})
		maps.Copy(removed, next)
		return clusterMap.RevokedSerials.ListSerials()
	}
	require.Empty(t, removeNode(unknown))
	require.Empty(t, removeNode(first))
	require.Equal(t, []rpc.SerialNumber{"a1"}, removeNode(second))
}
