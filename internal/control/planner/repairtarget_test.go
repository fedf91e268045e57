package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

type replacementTime int

const (
	replacedBeforeRepair replacementTime = iota
	replacedAfterRepair
	// replacedAtReturn leaves the volume no step between the replacement and the return of the lost rack.
	replacedAtReturn
)

// F278.
func TestDiskReplacementDuringRackOutageKeepsRackTolerance(t *testing.T) {
	require.NoError(t, checkDiskReplacementsDuringRackOutage(t, replacedBeforeRepair))
}

// F278. The only free node at the time of the repair is in a rack that already has 3 shards without a copy.
func TestLateDiskReplacementDuringRackOutageKeepsRackTolerance(t *testing.T) {
	require.NoError(t, checkDiskReplacementsDuringRackOutage(t, replacedAfterRepair))
}

// F278. The failed node counts as one that may return, like those of the lost rack.
func TestDiskReplacementAfterRackOutageKeepsRackTolerance(t *testing.T) {
	require.NoError(t, checkDiskReplacementsDuringRackOutage(t, replacedAtReturn))
}

// checkDiskReplacementsDuringRackOutage replaces the disk of each slot in a model of its own, and returns an error if
// the volume does not survive the loss of any rack once the lost rack has returned.
func checkDiskReplacementsDuringRackOutage(t *testing.T, replacement replacementTime) (violation error) {
	for slot := range wideProfile.GetWidth() {
		m, lostNodes := newRackOutageModel(t)
		failedNode := m.getSlotNode(slot)
		if replacement != replacedBeforeRepair {
			m.restoreDisk(failedNode, nil)
			m.syncMaps(cluster.NodeLost)
			m.runUntil(planner.Wait)
		}
		m.replaceDisk(failedNode)
		m.syncMaps(cluster.NodeLost)
		if replacement != replacedAtReturn {
			require.False(t, m.runUntil(planner.Wait).IsBlocked)
		}
		require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
		require.False(t, slices.Contains(m.record.ListSlotNodes(), failedNode.ID))

		for _, node := range lostNodes {
			m.restartNode(node)
		}
		m.syncMaps(cluster.NodeLost)
		m.sweepNodes()
		nodesByRack := map[string][]topology.NodeID{}
		for _, node := range m.nodes {
			nodesByRack[node.Rack] = append(nodesByRack[node.Rack], node.ID)
		}
		for rack, nodes := range nodesByRack {
			if !isDecodable(m.listReadableChunks(0), dataSlotCount, nodes) {
				violation = fmt.Errorf("after the replacement of the disk of slot %d, row 0 is undecodable without %s", slot, rack)
			}
		}
		m.checkConvergence(wideProfile)
		require.True(t, planner.IsRackTolerant(m.cachedMap, &m.record.Volume))
	}
	return violation
}
