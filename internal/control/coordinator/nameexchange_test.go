package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

func newRootFixtureWithNodes(t *testing.T, nodes ...cluster.Node) rootFixture {
	f := newRootFixture(t, nodes[0])
	f.editMap(func(editor mapEditor) error {
		for _, node := range nodes[1:] {
			editor.putNode(node)
		}
		return nil
	})
	return f
}

// F313.
func TestNodesThatExchangeNamesKeepTheirIntents(t *testing.T) {
	const lateID, earlyID topology.NodeID = 1, 2
	intent := cluster.NodeIntent{IsDraining: true, MaintenanceExpiry: time.Now().Add(time.Hour).Unix()}
	for _, isPurged := range []bool{false, true} {
		f := newRootFixtureWithNodes(t,
			cluster.Node{NodeInfo: cluster.NodeInfo{ID: lateID, Name: "disk0"}, Epoch: 1, Intent: intent},
			cluster.Node{NodeInfo: cluster.NodeInfo{ID: earlyID, Name: "disk1"}, Epoch: 1})
		registerNode := func(id topology.NodeID, name string) *cluster.Map {
			return f.editMap(func(editor mapEditor) error {
				return editor.claimName(indexNameHolders(editor.Map), cluster.NodeInfo{ID: id, Name: name})
			})
		}
		replaced := registerNode(earlyID, "disk0").Nodes[lateID]
		if isPurged {
			f.editMap(func(editor mapEditor) error {
				editor.purgeNodes([]cluster.Node{replaced})
				return nil
			})
		}
		nodes := registerNode(lateID, "disk1").Nodes
		require.Equal(t, intent, nodes[lateID].Intent, "isPurged=%v", isPurged)
		require.Zero(t, nodes[earlyID].Intent, "isPurged=%v", isPurged)
	}
}

// The failure domain decides whether a repair keeps the shards that it has replaced.
func TestLateRackWhoseNamesKnownNodesHaveTakenKeepsRackToleranceRequired(t *testing.T) {
	const rackCount, rackSize = 5, 4
	profile := erasure.Profile{DataCount: 12, ParityCount: 3}
	nodes := make([]cluster.Node, rackCount*rackSize)
	for index := range nodes {
		nodes[index] = cluster.Node{Epoch: 1, State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Name: fmt.Sprintf("node%d", index), Address: fmt.Sprintf("host%d:7100", index),
			Rack: fmt.Sprintf("rack%d", index/rackSize), Roles: []config.Role{config.RoleStorage},
		}}
	}
	f := newRootFixtureWithNodes(t, nodes...)
	f.startWave(profile)
	clusterMap := f.editMap(func(editor mapEditor) error {
		require.Equal(t, placement.RackDomain, editor.FailureDomain)
		holders := indexNameHolders(editor.Map)
		for index, early := range nodes[:rackSize] {
			early.Name, early.Address = nodes[rackSize+index].Name, nodes[rackSize+index].Address
			require.NoError(t, editor.claimName(holders, early.NodeInfo))
		}
		return nil
	})
	require.Equal(t, placement.RackDomain, clusterMap.FailureDomain)
}
