package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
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
			require.Equal(t, isSealed, m.record.IsSealed)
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
