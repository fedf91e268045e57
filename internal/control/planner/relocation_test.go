package planner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// setHosts puts each nodesPerHost consecutive nodes on one host.
func (m *model) setHosts(nodesPerHost int) {
	for index, node := range m.nodes {
		node.Address = fmt.Sprintf("host%d:%d", index/nodesPerHost, index)
	}
	m.syncMaps(cluster.NodeDown)
}

func (m *model) countMaxSlotsOnHost() (maxCount int) {
	slotCounts := map[string]int{}
	for _, id := range m.record.ListSlotNodes() {
		host := m.getNode(id).GetHost()
		slotCounts[host]++
		maxCount = max(maxCount, slotCounts[host])
	}
	return maxCount
}

func TestRelocationAndDrainKeepHostTolerance(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 20, rackCount: 1})
	m.setHosts(4)
	m.now = m.now.Add(time.Minute)
	m.runUntil(planner.Wait)
	require.Equal(t, 3, m.countMaxSlotsOnHost())

	m.nodes[0].intent.IsDraining, m.nodes[1].intent.IsDraining = true, true
	m.addNodes(1, 1)
	m.nodes[20].intent.MaintenanceExpiry = 1
	m.setHosts(4)
	m.requireWait("too few hosts", false)
	m.nodes[20].intent.MaintenanceExpiry = 0
	m.syncMaps(cluster.NodeDown)
	m.runUntil(planner.Wait)
	m.requireNoShardOn(m.nodes[0])
	require.Equal(t, 3, m.countMaxSlotsOnHost())
}

func TestRelocationLeavesTheRepairReserve(t *testing.T) {
	for expectedUse, newRelocatingModel := range map[shard.SpaceUse]func() *model{
		shard.GrowthUse: func() *model {
			m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 14, rackCount: 15})
			m.addNodes(1, 15)
			m.convertTo(wideProfile)
			return m
		},
		shard.ClientUse: func() *model {
			m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 5})
			m.nodes[1].Rack = m.nodes[0].Rack
			m.addNodes(1, 16)
			return m
		},
	} {
		for _, isSealed := range []bool{false, true} {
			m := newRelocatingModel()
			target := m.nodes[len(m.nodes)-1]
			m.now, m.record.IsSealed, target.FreeBytes = m.now.Add(time.Minute), isSealed, 0
			m.syncMaps(cluster.NodeDown)
			m.runUntil(planner.Wait)
			// The volume that needs the clients' space does not survive the loss of a rack, so it must take no row.
			require.Equal(t, isSealed || expectedUse == shard.ClientUse, m.record.IsSealed)
			m.requireNoShardOn(target)

			target.FreeBytes = diskBytes
			m.syncMaps(cluster.NodeDown)
			m.runThrough(planner.Begin)
			require.Equal(t, expectedUse, planner.GetSpaceUse(new(m.readVolumeState()), m.record.Operation, target.ID))
		}
	}
}

func TestDestinationOfRunningMoveIsNotSealedForItsPlacement(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 20, rackCount: 1})
	m.setHosts(4)
	m.now = m.now.Add(time.Minute)
	environment := m.getEnvironment()
	environment.MoveDestinations = []shard.VolumeID{m.record.ID}
	require.Equal(t, planner.Wait, planner.Decide(m.readVolumeState(), environment).Action)
	require.Equal(t, planner.Seal, m.decideStep().Action)
}

// newRackOutageModel returns a volume on 5 racks that has been repaired without the nodes of one.
func newRackOutageModel(t *testing.T) (m *model, lostNodes []*modelNode) {
	m = newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 20, rackCount: 5})
	lostNodes = slices.DeleteFunc(slices.Clone(m.nodes), func(node *modelNode) bool { return node.Rack != "rack0" })
	for _, node := range lostNodes {
		m.crashNode(node)
	}
	m.syncMaps(cluster.NodeLost)
	require.False(t, m.runUntil(planner.Wait).IsBlocked)
	require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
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
	require.True(t, planner.IsRackTolerant(m.cachedMap, &m.record.Volume))
	require.Equal(t, buildCount, m.eventCounts["build"])
}

func TestDisplacedShardsOfRemovedNodesAreRetired(t *testing.T) {
	m, lostNodes := newRackOutageModel(t)
	for _, node := range lostNodes {
		node.isReplaced = true
	}
	m.syncMaps(cluster.NodeLost)
	m.checkConvergence(narrowProfile)
	m.requireToleratedDomain(placement.RackDomain)
}

func TestReinstatedShardsAreScrubbedBeforeTheirCopiesRetire(t *testing.T) {
	m, lostNodes := newRackOutageModel(t)
	for _, node := range lostNodes {
		m.restartNode(node)
	}
	m.syncMaps(cluster.NodeDown)
	m.runUntil(planner.Scrub)
	require.True(t, planner.IsRackTolerant(m.cachedMap, &m.record.Volume))
	require.NotEmpty(t, m.record.Retiring)
}

// F268.
func TestDrainAndConversionDuringRackOutageKeepRackTolerance(t *testing.T) {
	for _, operation := range []string{"drain", "drain of a lost node", "split", "merge"} {
		for _, outcome := range []string{"return", "removal"} {
			for seed := range uint64(8) {
				t.Run(fmt.Sprintf("%s/%s/%d", operation, outcome, seed), func(t *testing.T) {
					checkOperationDuringRackOutage(t, operation, outcome == "removal", seed)
				})
			}
		}
	}
}

func checkOperationDuringRackOutage(t *testing.T, operation string, removesRack bool, seed uint64) {
	options := modelOptions{basis: allBases[seed%2], profile: wideProfile, nodeCount: 20, rackCount: 5, seed: seed}
	target := wideProfile
	switch operation {
	case "split":
		options.profile, options.nodeCount, options.rackCount, target = narrowProfile, 18, 3, newProfile(4, 3)
	case "merge":
		options.profile, options.nodeCount, options.rackCount, target = newProfile(4, 3), 18, 3, narrowProfile
	}
	m := newModel(t, options)
	m.runUntil(planner.Wait)
	require.True(t, planner.IsRackTolerant(m.cachedMap, &m.record.Volume))
	lostSlot := int(seed % 3)
	lostNodes := slices.DeleteFunc(slices.Clone(m.nodes), func(node *modelNode) bool {
		return node.Rack != m.getSlotNode(lostSlot).Rack
	})
	switch operation {
	case "drain":
		m.getSlotNode(lostSlot + 1).intent.IsDraining = true
	case "drain of a lost node":
		m.getSlotNode(lostSlot).intent.IsDraining = true
	}
	for _, node := range lostNodes {
		m.crashNode(node)
	}
	m.syncMaps(cluster.NodeLost)
	if target != options.profile {
		m.runUntil(planner.Wait)
		next, err := reconfig.PlanWave(m.rootMap, cluster.WaveRequest{Profile: target}, m.now)
		require.NoError(t, err)
		m.publishConfig(next)
		m.syncMaps(cluster.NodeLost)
	}
	require.Error(t, m.runUntil(planner.Wait).Err)
	require.Equal(t, options.profile, m.record.Profile, "a conversion that lowers a tolerance awaits the rack")
	require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))

	for _, node := range lostNodes {
		if node.isReplaced = removesRack; !removesRack {
			m.restartNode(node)
		}
	}
	m.syncMaps(cluster.NodeLost)
	m.sweepNodes()
	nodesByRack := map[string][]topology.NodeID{}
	for _, node := range m.nodes {
		nodesByRack[node.Rack] = append(nodesByRack[node.Rack], node.ID)
	}
	for rack, nodes := range nodesByRack {
		require.True(t, removesRack || isDecodable(m.listReadableChunks(0), dataSlotCount, nodes), "without %s", rack)
	}
	require.True(t, m.runUntil(planner.Wait).IsIdle())
	require.True(t, removesRack || m.record.Profile == target)
	require.Empty(t, m.record.Retiring)
	require.True(t, planner.IsRackTolerant(m.cachedMap, &m.record.Volume))
}
