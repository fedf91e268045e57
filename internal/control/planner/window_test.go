package planner_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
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
		nextAction  planner.Action
		change      func(m *model)
		isConverted bool
	}{
		"before the seal":  {nextAction: planner.Seal},
		"before the begin": {nextAction: planner.Begin},
		"during the build": {nextAction: planner.Build},
		"after the commit": {nextAction: planner.Retire, isConverted: true},
		"repair": {nextAction: planner.Build, change: func(m *model) {
			m.replaceDisk(m.getSlotNode(7))
		}},
		"drain": {nextAction: planner.Build, change: func(m *model) {
			m.getSlotNode(7).intent = drainIntent
		}},
		"scrub": {nextAction: planner.Build, change: func(m *model) { m.now = m.now.Add(scrubInterval) }},
		"too few racks": {nextAction: planner.Begin, isConverted: true, change: func(m *model) {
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
			step := m.runUntil(planner.Wait)
			if !test.isConverted {
				require.Equal(t, planner.Step{Err: errors.New("the conversion window is closed")}, step)
				require.Equal(t, wideProfile, m.record.Profile)
				require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
				require.False(t, planner.IsScrubOverdue(&m.record.Volume, planner.Environment{Map: m.cachedMap, Now: m.now}))
				require.False(t, m.getSlotNode(7).intent.IsDraining)
				m.setWindowClosed(false)
				step = m.runUntil(planner.Wait)
			}
			require.True(t, step.IsIdle(), step.Err)
			require.Equal(t, narrowProfile, m.record.Profile)
			require.Empty(t, m.record.Retiring)
		})
	}
}
