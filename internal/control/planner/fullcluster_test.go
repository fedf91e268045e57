package planner_test

import (
	"testing"

	"restripe/internal/base/knownbug"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

func TestFullClusterRepairsBeyondItsReserves(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, narrowProfile, 16, 8)
	for _, node := range m.nodes {
		node.setFreeBytes(0)
	}
	m.crashNode(m.getSlotNode(0))
	m.syncMaps(cluster.NodeLost)
	var violation error
	if step := m.runUntil(planner.Wait); step.IsBlocked {
		violation = step.Err
	}
	knownbug.ExpectFailure(t, "K20", violation)
}
