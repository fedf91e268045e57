package statemachine_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
	"restripe/internal/base/knownbug"
)

// newRackOutageModel returns a volume on 5 racks that has been repaired without the nodes of one.
func newRackOutageModel(t *testing.T) (m *model, lostNodes []*modelNode) {
	m = newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 20, rackCount: 5})
	lostNodes = slices.DeleteFunc(slices.Clone(m.nodes), func(node *modelNode) bool { return node.Rack != "rack0" })
	for _, node := range lostNodes {
		m.crashNode(node)
	}
	m.syncMaps(cluster.NodeLost)
	require.False(t, m.runUntil(statemachine.Wait).IsBlocked)
	require.Equal(t, 3, statemachine.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
	return m, lostNodes
}

func TestRackThatReturnsAfterItsRepairRestoresRackToleranceAtOnce(t *testing.T) {
	m, lostNodes := newRackOutageModel(t)
	buildCount := m.eventCounts["build"]
	for _, node := range lostNodes {
		m.restartNode(node)
	}
	m.syncMaps(cluster.NodeDown)
	m.sweepNodes()
	nodesByRack := map[string][]topology.NodeID{}
	for _, node := range m.nodes {
		nodesByRack[node.Rack] = append(nodesByRack[node.Rack], node.ID)
	}
	for rack, nodes := range nodesByRack {
		require.True(t, isDecodable(m.listReadableChunks(0), dataSlotCount, nodes), "without %s", rack)
	}
	m.checkConvergence(wideProfile)
	require.True(t, statemachine.IsRackTolerant(m.cachedMap, &m.record.Volume))
	require.Equal(t, buildCount, m.eventCounts["build"])
}

func TestDisplacedShardsOfRemovedNodesAreRetired(t *testing.T) {
	m, lostNodes := newRackOutageModel(t)
	for _, node := range lostNodes {
		node.isReplaced = true
	}
	m.syncMaps(cluster.NodeLost)
	m.checkConvergence(wideProfile)
}

func TestReinstatedShardsAreScrubbedBeforeTheirCopiesRetire(t *testing.T) {
	m, lostNodes := newRackOutageModel(t)
	for _, node := range lostNodes {
		m.restartNode(node)
	}
	m.syncMaps(cluster.NodeDown)
	m.runUntil(statemachine.Scrub)
	require.True(t, statemachine.IsRackTolerant(m.cachedMap, &m.record.Volume))
	require.NotEmpty(t, m.record.Retiring)
}

func TestDrainDuringRackOutageKeepsRackTolerance(t *testing.T) {
	m, _ := newRackOutageModel(t)
	m.getSlotNode(1).intent.IsDraining = true
	m.syncMaps(cluster.NodeLost)
	m.runUntil(statemachine.Wait)
	var violation error
	if state := m.readVolumeState(); !statemachine.CanDecodeWithoutAnyRack(m.cachedMap, &state, state.ListCommittedShards()) {
		violation = errors.New("the committed shards do not survive the loss of a rack")
	}
	knownbug.ExpectFailure(t, "F268", violation)
}
