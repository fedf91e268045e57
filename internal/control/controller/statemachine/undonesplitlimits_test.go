package statemachine_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// Of 5 hosts in 3 racks, only the last has a spare node, so the repair puts a fourth chunk there.
func TestNeverSplitVolumeReturnsToItsPolicyAfterARepair(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 16, rackCount: 3})
	for index, node := range m.nodes {
		hostIndex := min(index/3, 4)
		node.Address, node.Rack = fmt.Sprintf("host%d:%d", hostIndex, index), fmt.Sprint("rack", hostIndex/2)
	}
	m.syncMaps(cluster.NodeDown)
	m.checkConvergence(wideProfile)
	require.Equal(t, placement.HostDomain, m.rootMap.GetToleratedDomain(&m.record.Volume))
	m.runAndRestore(cluster.UndoneSplit{From: wideProfile, To: narrowProfile}, func() {})
	m.checkConvergence(wideProfile)

	m.crashNode(m.nodes[0])
	m.syncMaps(cluster.NodeLost)
	m.runUntil(statemachine.Wait)
	m.restartNode(m.nodes[0])
	m.syncMaps(cluster.NodeDown)
	m.convertTo(wideProfile)
	step := m.runUntil(statemachine.Wait)
	var err error
	if m.record.Profile != wideProfile {
		err = fmt.Errorf("the profile is %s, expected %s: %s", m.record.Profile, wideProfile, step.Reason)
	}
	knownbug.ExpectFailure(t, "F258", err)
}

func TestDrainFinishesWhileRestoredSplitParityIsHeldAfterAnotherWave(t *testing.T) {
	const nodeCount = 18
	blockedCount := 0
	for index := range nodeCount {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: nodeCount, rackCount: 1})
		m.setHosts(6)
		m.runAndRestore(cluster.UndoneSplit{From: wideProfile, To: narrowProfile}, func() { m.convertTo(narrowProfile) })
		m.convertTo(wideProfile)
		m.runUntil(statemachine.Wait)

		drained := m.nodes[index]
		drained.intent = drainIntent
		m.syncMaps(cluster.NodeDown)
		step := m.runUntil(statemachine.Wait)
		if slices.ContainsFunc(m.record.ListAllShards(), func(entry metadata.Shard) bool { return entry.Node == drained.ID }) {
			require.Contains(t, step.Reason, "too few hosts")
			blockedCount++
		}
	}
	knownbug.ExpectFailure(t, "F258", knownbug.CheckMaximum("nodes whose drain is blocked", blockedCount, 0))
}
