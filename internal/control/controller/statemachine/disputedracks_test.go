package statemachine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
)

// setReportedRack marks the cluster as restored, and gives node the unconfirmed rack.
func (m *model) setReportedRack(node *modelNode, rack string) {
	next, entry, info := m.rootMap.Config, m.rootMap.Nodes[node.ID], node.NodeInfo
	next.Restore.Epoch, info.Rack = 1, rack
	entry.SetInfo(info)
	m.rootMap = m.rootMap.ApplyDelta(cluster.Delta{Version: m.rootMap.Version + 1, Config: &next, Nodes: []cluster.Node{entry}})
	m.cachedMap = m.rootMap
}

func TestMergeAndItsRetirementWaitForADisputedRack(t *testing.T) {
	for _, nextAction := range []statemachine.Action{statemachine.Begin, statemachine.Retire} {
		t.Run(nextAction.String(), func(t *testing.T) {
			m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 15, rackCount: 5})
			m.convertTo(wideProfile)
			m.runUntil(nextAction)
			m.setReportedRack(m.nodes[1], m.nodes[0].Rack)
			m.requireWait("unconfirmed rack", true)

			m.setReportedRack(m.nodes[1], "unused")
			m.requireWait("", false)
			require.Equal(t, wideProfile, m.record.Profile)
			require.Empty(t, m.record.Retiring)
		})
	}
}

func TestDrainAndRelocationAvoidAFullDisputedRack(t *testing.T) {
	for name, startMove := range map[string]func(*model){
		"drain":      func(m *model) { m.nodes[1].intent.IsDraining = true },
		"relocation": func(m *model) { m.nodes[1].Rack = m.nodes[2].Rack },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 5})
			m.now = m.now.Add(time.Minute)
			startMove(m)
			m.addNodes(1, 16)
			m.setReportedRack(m.nodes[1], "rack1")
			m.setReportedRack(m.nodes[15], "rack0")
			m.runUntil(statemachine.Wait)
			m.requireNoShardOn(m.nodes[15])

			m.setReportedRack(m.nodes[15], m.nodes[15].Rack)
			m.runUntil(statemachine.Wait)
			require.Contains(t, m.record.ListSlotNodes(), m.nodes[15].ID)
		})
	}
}

func TestReplacedShardStaysWhileADisputedRackExposesTheVolume(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 5})
	m.nodes[1].intent.IsDraining = true
	m.addNodes(1, 16)
	m.runUntil(statemachine.Retire)
	m.nodes[1].intent.IsDraining = false
	m.syncMaps(cluster.NodeDown)
	m.setReportedRack(m.nodes[15], "rack0")
	m.requireWait("the replaced shards stay", false)
	require.Len(t, m.record.Retiring, 1)

	m.setReportedRack(m.nodes[15], m.nodes[15].Rack)
	m.runUntil(statemachine.Wait)
	require.Empty(t, m.record.Retiring)
}

// No profile survives the loss of one of the 2 recorded racks, and only 6+3 that of one of the 4 reported ones.
func TestRetiringParityStaysIfOnlyTheReportedRacksNeedIt(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 15, rackCount: 2})
	m.convertTo(wideProfile)
	m.runUntil(statemachine.Retire)
	for index, node := range m.nodes {
		m.setReportedRack(node, []string{"rack0", "rack1", "rack2", "rack3"}[index%4])
	}
	m.requireWait("unconfirmed rack", true)
	require.NotEmpty(t, m.record.Retiring)

	for _, node := range m.nodes {
		m.setReportedRack(node, node.Rack)
	}
	m.requireWait("", false)
	require.Empty(t, m.record.Retiring)
}
