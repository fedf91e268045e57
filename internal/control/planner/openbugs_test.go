package planner_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// checkResumedSpans opens the conversion window, and fails unless the conversion resumes with builtSpans.
func (m *model) checkResumedSpans(builtSpans shard.Ranges) error {
	m.setWindowClosed(false)
	m.runThrough(planner.Begin)
	if resumed := m.record.Operation.ListBuiltSpans(); !slices.Equal(builtSpans, resumed) {
		return fmt.Errorf("the conversion resumes with the spans %v, expected %v", resumed, builtSpans)
	}
	return nil
}

func TestCancelledDrainKeepsTheProgressOfAHeldSplitBelowLevel5(t *testing.T) {
	cancelDrain := func(level release.Level) error {
		m, builtSpans := newHeldConversionModel(t,
			modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 18, rackCount: 6}, narrowProfile)
		m.changeConfig(func(next *cluster.Config) { next.FormatVersion = level })
		drained := m.getSlotNode(dataSlotCount)
		drained.intent = drainIntent
		m.syncMaps(cluster.NodeDown)
		m.runThrough(planner.Build)
		drained.intent = cluster.NodeIntent{}
		m.syncMaps(cluster.NodeDown)
		m.runUntil(planner.Wait)
		return m.checkResumedSpans(builtSpans)
	}
	require.NoError(t, cancelDrain(release.Level5))
	knownbug.ExpectFailure(t, "F1403", cancelDrain(release.Level5-1))
}

// Three nodes have no slot, and the fourth parity is being built on one of them.
func TestRepairAvoidsTheTargetOfAHeldConversion(t *testing.T) {
	var violation error
	for seed := range uint64(8) {
		m, builtSpans := newHeldConversionModel(t, modelOptions{
			basis: erasure.Nested, profile: wideProfile, nodeCount: 18, rackCount: 18, seed: seed,
		}, newProfile(12, 4))
		m.crashNode(m.getSlotNode(int(seed)))
		m.syncMaps(cluster.NodeLost)
		m.runUntil(planner.Wait)
		require.Equal(t, wideProfile.ParityCount, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
		violation = errors.Join(violation, m.checkResumedSpans(builtSpans))
	}
	knownbug.ExpectFailure(t, "F1404", violation)
}

// The 14 other nodes can hold 6+3, whether or not the lost node returns.
func TestDrainWithoutASpareNodeFinishesBesideALostNode(t *testing.T) {
	drainNode := func(convertsFirst bool) error {
		m := newMoveModel(t, wideProfile, 16, 8)
		m.record.IsSealed = true
		m.runUntil(planner.Wait)
		m.crashNode(m.getSlotNode(1))
		m.syncMaps(cluster.NodeLost)
		m.runUntil(planner.Wait)
		drained := m.getSlotNode(0)
		drained.intent = drainIntent
		m.syncMaps(cluster.NodeLost)
		if convertsFirst {
			m.convertTo(narrowProfile)
		}
		if step := m.runUntil(planner.Wait); slices.Contains(m.record.ListSlotNodes(), drained.ID) {
			return fmt.Errorf("the draining node %s keeps its slot: %w", drained.Name, step.Err)
		}
		return nil
	}
	require.NoError(t, drainNode(true))
	knownbug.ExpectFailure(t, "F281", drainNode(false))
}
