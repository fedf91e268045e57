package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
)

func TestMergeKeepsOldParityOnlyIfHostToleranceIsRequired(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 16, rackCount: 1})
	m.setHosts(3)
	m.convertTo(wideProfile)
	m.runUntil(statemachine.Retire)
	spare := m.nodes[15]
	m.nodes[6].Address, spare.FreeBytes = "host0:6", 0
	m.syncMaps(cluster.NodeDown)
	m.requireWait("too few hosts", true)
	require.NotEmpty(t, m.record.Retiring)

	spare.intent.IsDraining = true
	m.syncMaps(cluster.NodeDown)
	m.requireWait("", false)
	require.Empty(t, m.record.Retiring)
}

func TestSplitThatARestoreRepeatsForHostsIsNotMergedAgain(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 16, rackCount: 1})
	next := m.rootMap.Config
	next.Restore = cluster.Restore{Epoch: 1, UndoneSplit: cluster.UndoneSplit{From: wideProfile, To: narrowProfile}}
	m.publishConfig(next)
	m.setHosts(4)
	m.record.IsSealed = true
	m.requireWait("too few hosts", true)
	require.Equal(t, narrowProfile, m.record.Profile)
}
