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
)

// checkReportedRackTolerance returns a violation unless the committed shards survive the loss of any reported rack.
func (m *model) checkReportedRackTolerance() error {
	clusterMap, state := m.rootMap, m.readVolumeState()
	if reportedMap := clusterMap.ApplyReportedRacks(); reportedMap != nil {
		clusterMap = reportedMap
	}
	if !statemachine.CanDecodeWithoutAnyRack(clusterMap, &state, state.ListCommittedShards()) {
		return fmt.Errorf("the volume has profile %s and %d retiring shards, and does not survive the loss of a reported rack", state.Profile, len(state.Retiring))
	}
	return nil
}

// reportRacks has the nodes report rackCount racks in turn. If isConfirmed, it also records them.
func (m *model) reportRacks(rackCount int, isConfirmed bool) {
	for index, node := range m.nodes {
		rack := fmt.Sprint("rack", index%rackCount)
		if isConfirmed {
			node.Rack = rack
		}
		m.setReportedRack(node, rack)
	}
	if isConfirmed {
		m.syncMaps(cluster.NodeDown)
	}
}

// The backup has 12+3 in 2 racks, and the split to 6+3 followed the confirmation of 3. The restore misses the split parity of one node.
func TestPartialSplitParityIsRebuiltForUnconfirmedRacks(t *testing.T) {
	restoreVolume := func(isParityMissing, isConfirmed bool) error {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 18, rackCount: 2})
		m.runAndRestore(cluster.UndoneSplit{}, func() {
			m.reportRacks(3, true)
			m.convertTo(narrowProfile)
		})
		m.reportRacks(2, true)
		if isParityMissing {
			missingNode := m.getSlotNode(dataSlotCount)
			m.record.Retiring = slices.DeleteFunc(m.record.Retiring, func(entry metadata.Shard) bool { return entry.Node == missingNode.ID })
		}
		m.reportRacks(3, isConfirmed)
		m.runUntil(statemachine.Wait)
		return m.checkReportedRackTolerance()
	}
	require.NoError(t, restoreVolume(false, false), "with all parity")
	require.NoError(t, restoreVolume(true, true), "with confirmed racks")
	knownbug.ExpectFailure(t, "F249", restoreVolume(true, false))
}

// The volume is the copy at 6+3 that compaction has made under a policy of 12+3. The backup records one rack, and the nodes report 3.
func TestDestinationRegainsToleranceOfUnconfirmedRacksAfterAnOutage(t *testing.T) {
	runOutage := func(isConfirmed bool) error {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 24, rackCount: 1})
		m.record.IsSealed, m.record.Kind = true, metadata.PackedVolume
		m.requireWait("", false)
		next := m.rootMap.Config
		next.Restore.Epoch, next.Settings.DefaultProfile = 1, wideProfile
		m.publishConfig(next)
		m.reportRacks(3, isConfirmed)
		m.runUntil(statemachine.Wait)
		require.NoError(t, m.checkReportedRackTolerance(), "before the outage")

		for _, isOutageOver := range []bool{false, true} {
			for index, node := range m.nodes {
				node.isUp = isOutageOver || index%3 != 0
			}
			m.syncMaps(cluster.NodeLost)
			m.reportRacks(3, isConfirmed)
			m.runUntil(statemachine.Wait)
		}
		m.reportRacks(3, true)
		m.runUntil(statemachine.Wait)
		return m.checkReportedRackTolerance()
	}
	require.NoError(t, runOutage(true), "with racks that are confirmed before the outage")
	knownbug.ExpectFailure(t, "F266", runOutage(false))
}
