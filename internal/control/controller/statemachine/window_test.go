package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
)

func (m *model) setWindowClosed(isClosed bool) {
	next := m.rootMap.Config
	next.IsWindowClosed = isClosed
	m.publishConfig(next)
	m.cachedMap = m.rootMap
}

func TestClosedWindowHoldsOnlyConversions(t *testing.T) {
	for name, test := range map[string]struct {
		// The window closes when the conversion has reached nextAction.
		nextAction  statemachine.Action
		change      func(m *model)
		isConverted bool
	}{
		"before the seal":  {nextAction: statemachine.Seal},
		"before the begin": {nextAction: statemachine.Begin},
		"during the build": {nextAction: statemachine.Build},
		"after the commit": {nextAction: statemachine.Retire, isConverted: true},
		"repair": {nextAction: statemachine.Build, change: func(m *model) {
			m.replaceDisk(m.getSlotNode(7))
		}},
		"drain": {nextAction: statemachine.Build, change: func(m *model) {
			m.getSlotNode(7).intent = drainIntent
		}},
		"scrub": {nextAction: statemachine.Build, change: func(m *model) { m.now = m.now.Add(scrubInterval) }},
		"too few racks": {nextAction: statemachine.Begin, isConverted: true, change: func(m *model) {
			for index, node := range m.nodes {
				node.Rack = m.nodes[index%4].Rack
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, modelOptions{basis: erasure.Separate, profile: wideProfile, nodeCount: 18, rackCount: 6})
			m.convertTo(narrowProfile)
			m.runUntil(test.nextAction)
			m.setWindowClosed(true)
			if test.change != nil {
				test.change(m)
				m.syncMaps(cluster.NodeLost)
			}
			step := m.runUntil(statemachine.Wait)
			if !test.isConverted {
				require.Equal(t, statemachine.Step{Reason: "the conversion window is closed"}, step)
				require.Equal(t, wideProfile, m.record.Profile)
				require.Equal(t, 3, statemachine.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
				require.False(t, statemachine.IsScrubOverdue(&m.record.Volume, statemachine.Environment{Map: m.cachedMap, Now: m.now}))
				require.False(t, m.getSlotNode(7).intent.IsDraining)
				m.setWindowClosed(false)
				step = m.runUntil(statemachine.Wait)
			}
			require.True(t, step.IsIdle(), step.Reason)
			require.Equal(t, narrowProfile, m.record.Profile)
			require.Empty(t, m.record.Retiring)
		})
	}
}
