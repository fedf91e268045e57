package volumeindex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/controltest"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

func TestAuditAwaitsRepairOnlyForAnUnhealthyShard(t *testing.T) {
	for auditedEpoch, expectedCount := range map[uint64]int{1: 0, 0: 1} {
		index := newTestIndex(controltest.RackCount*controltest.CohortCount, 1)
		state := index.Entries[0].State
		state.Shards[0].IsTrimmed, state.Shards[0].AuditedEpoch = false, auditedEpoch
		step := planner.Decide(state, index.Environment)
		require.Equal(t, planner.Audit, step.Action)
		var summary volumeSummary
		summary.addBacklogs(index.Environment.Map, state, step)
		require.Equal(t, expectedCount, summary.repair.VolumeCount)
		require.Equal(t, 1, summary.collection.VolumeCount)
	}
}

func TestRetirementOfAConversionAwaitsNoRepair(t *testing.T) {
	index := newTestIndex(controltest.RackCount*controltest.CohortCount, 1)
	state := index.Entries[0].State
	for retiringProfile, expectedCount := range map[*erasure.Profile]int{nil: 1, {DataCount: 6, ParityCount: 3}: 0} {
		state.RetiringProfile = retiringProfile
		var summary volumeSummary
		summary.addBacklogs(index.Environment.Map, state, planner.Step{Action: planner.Retire})
		require.Equal(t, expectedCount, summary.repair.VolumeCount)
	}
}

func TestRepairBacklogHasVolumeThatAwaitsItsRelocation(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		index := newTestIndex(4*controltest.RackCount*controltest.CohortCount, 1)
		entry, environment := index.Entries[0], index.Environment
		environment.Map.Config = reconfig.RaiseFailureDomain(environment.Map)
		setFreeBytes := func(freeBytes int64) {
			delta := cluster.Delta{Version: environment.Map.Version + 1}
			for _, node := range environment.Map.Nodes {
				node.FreeBytes, node.RepairFreeBytes = freeBytes, freeBytes
				delta.Nodes = append(delta.Nodes, node)
			}
			environment.Map = environment.Map.ApplyDelta(delta)
			index.UpdateDecisions(environment, nil)
		}
		entry.State.IsSealed, entry.State.CreatedAt, entry.layout = isSealed, environment.Now, nil
		firstNode := (entry.State.Shards[0].Node-1)%controltest.RackCount + 1
		for slot := range 4 {
			entry.State.Shards[slot].Node, entry.State.Shards[slot].IsTrimmed = firstNode+topology.NodeID(slot*controltest.RackCount*controltest.CohortCount), false
		}
		setFreeBytes(0)
		require.Equal(t, 1, entry.summary.repair.VolumeCount, "no node has space")
		setFreeBytes(1 << 40)
		require.Equal(t, 1, entry.summary.repair.VolumeCount, "the next step is %s", entry.Step.Action)
		require.Zero(t, entry.summary.repair.BlockedCount)
	}
}

func TestCollectionBacklogHasVolumeThatMissedAPunchDuringItsRepair(t *testing.T) {
	index := newTestIndex(3*controltest.RackCount, 1)
	state := index.Entries[0].State
	environment := controltest.LoseFirstRack(state, index.Environment)
	environment.Map.CollectionEpoch++
	state.Volume = *planner.Decide(state, environment).Next
	state.Shards[1].IsTrimmed = false
	var summary volumeSummary
	summary.addBacklogs(environment.Map, state, planner.Decide(state, environment))
	require.Equal(t, 1, summary.collection.VolumeCount)
}

func TestBlockedConversionBlocksNoOtherBacklog(t *testing.T) {
	for _, isLeaseRefused := range []bool{false, true} {
		state, environment := controltest.NewCappedSplit(t)
		state.IsSealed = true
		environment.Map.ScrubEpoch++
		draining, parity := environment.Map.Nodes[state.Shards[0].Node], environment.Map.Nodes[state.Shards[12].Node]
		draining.Intent.IsDraining, draining.State = true, cluster.NodeDown
		var failure *StepFailure
		if isLeaseRefused {
			failure = failure.addFailure(planner.Step{Action: planner.Build}, errkind.NoSpace, time.Time{},
				environment.Map)
		} else {
			parity.FreeBytes, parity.RepairFreeBytes = 0, 0
		}
		// The drain has no target for the moment.
		spares := environment.Map.ListNodes(func(node cluster.Node) bool {
			return !slices.Contains(state.ListSlotNodes(), node.ID)
		})
		for index := range spares {
			spares[index].State = cluster.NodeDown
		}
		environment.Map = environment.Map.ApplyDelta(cluster.Delta{
			Version: environment.Map.Version + 1, Nodes: append(spares, draining, parity),
		})
		entry, report := &Entry{State: state}, reporting.UsageReport{Nodes: map[topology.NodeID]reporting.NodeUsage{}}
		entry.decideStep(environment, failure)
		report.AddVolume(environment.Map, &entry.State, entry.Step)
		require.Equal(t, 1, entry.summary.conversion.BlockedCount)
		for name, backlog := range map[string]reporting.Backlog{
			"drain": report.Drain, "repair": entry.summary.repair, "scrub": entry.summary.scrub,
		} {
			require.Equal(t, 1, backlog.VolumeCount, name)
			require.Empty(t, backlog.Blocked, name)
		}
	}
}

func TestCollectionBacklogOmitsDestinationOfLaterRequest(t *testing.T) {
	index := newTestIndex(controltest.RackCount*controltest.CohortCount, 1)
	state, environment := index.Entries[0].State, index.Environment
	state.Kind = volumemeta.PackedVolume
	state.IsSealed = false
	state.CreationCollectionEpoch = 2
	environment.Map.CollectionEpoch = 3
	for movingEpoch, expectedCount := range map[uint64]int{0: 1, 2: 0, 3: 1} {
		environment.MovingEpoch = movingEpoch
		var summary volumeSummary
		summary.addBacklogs(environment.Map, state, planner.Decide(state, environment))
		require.Equal(t, expectedCount, summary.collection.VolumeCount, "MovingEpoch %d", movingEpoch)
	}
}

func TestCollectionAwaitsOnlyTheVolumesThatMayHoldItsGarbage(t *testing.T) {
	tests := map[string]struct {
		// isUntrimmed and isNodeDown describe a shard when request 1 ends. Afterwards it is untrimmed and up.
		isUntrimmed, isNodeDown bool
		expectedCount           int
	}{
		"audit of a later request":        {expectedCount: 0},
		"audit of the request":            {isUntrimmed: true, expectedCount: 1},
		"audit of a node that comes back": {isUntrimmed: true, isNodeDown: true, expectedCount: 1},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			index := newTestIndex(controltest.RackCount*controltest.CohortCount, 1)
			clusterMap, entry := index.Environment.Map, index.Entries[0]
			entry.State.CreationCollectionEpoch = 1
			setShard := func(epoch uint64, isUntrimmed, isNodeDown bool) {
				node := clusterMap.Nodes[entry.State.Shards[0].Node]
				node.State = map[bool]cluster.NodeState{false: cluster.NodeUp, true: cluster.NodeDown}[isNodeDown]
				clusterMap.Nodes[node.ID], clusterMap.CollectionEpoch = node, epoch
				entry.updateReclaimedEpoch(index.scheduledEpoch)
				entry.State.Shards[0].IsTrimmed, entry.layout = !isUntrimmed, nil
				index.UpdateDecisions(index.Environment, nil)
			}
			setShard(1, test.isUntrimmed, test.isNodeDown)
			index.MarkScheduled(1)
			setShard(2, true, false)

			require.Equal(t, planner.Audit, entry.Step.Action)
			require.Equal(t, test.expectedCount, index.GetCollectionBacklog(1).VolumeCount)

			index.MarkScheduled(2)
			require.Equal(t, 1, index.GetCollectionBacklog(2).VolumeCount)
		})
	}
}

// A move of an earlier request can create its destination after the request, and leave deleted bytes in it.
func TestCollectionAwaitsTheTrimOfADestinationThatFollowsTheRequest(t *testing.T) {
	index := newTestIndex(controltest.RackCount*controltest.CohortCount, 1)
	state, environment := index.Entries[0].State, index.Environment
	state.Kind, state.CreationCollectionEpoch, environment.Map.CollectionEpoch = volumemeta.PackedVolume, 2, 2
	state.Shards[0].IsTrimmed = false
	// The repair precedes the audit.
	state.Shards[1].Damage = volumemeta.Incomplete
	step := planner.Decide(state, environment)
	require.Equal(t, planner.Begin, step.Action)
	var summary volumeSummary
	summary.addBacklogs(environment.Map, state, step)
	require.Equal(t, 1, summary.collection.VolumeCount)
}

func TestWaveAwaitsCopyThatKeptTheWiderProfile(t *testing.T) {
	narrow, wide := erasure.Profile{DataCount: 6, ParityCount: 3}, erasure.Profile{DataCount: 12, ParityCount: 3}
	for profile, target := range map[erasure.Profile]erasure.Profile{wide: narrow, narrow: wide} {
		index := newTestIndex(4*controltest.RackCount*controltest.CohortCount, 1)
		state, clusterMap := index.Entries[0].State, *index.Environment.Map
		var err error
		clusterMap.Config, err = reconfig.PlanWave(&clusterMap, cluster.WaveRequest{Profile: target},
			index.Environment.Now)
		require.NoError(t, err)
		state.Profile, state.CreationWave, state.CreatedAt = profile, clusterMap.Wave.ID, index.Environment.Now
		var summary volumeSummary
		summary.addWaveProgress(&clusterMap, state, planner.Step{})
		require.Equal(t, 1, summary.conversion.VolumeCount)
		require.Equal(t, profile == wide, summary.createdInWaveAt.IsZero(), "a volume of profile %s", profile)

		state.Kind, summary = volumemeta.PackedVolume, volumeSummary{}
		summary.addWaveProgress(&clusterMap, state, planner.Step{})
		require.Zero(t, summary.createdInWaveAt, "a packed volume of profile %s", profile)
	}
}

// The volume has a slot on each of 15 nodes in 5 racks, until node 15 moves to the first rack.
func TestRepairBacklogHasVolumeThatViolatesTheFailureDomain(t *testing.T) {
	moveNode := func(clusterMap *cluster.Map) *cluster.Map {
		return clusterMap.PreviewNodes([]topology.NodeID{15}, func(node *cluster.Node) { node.Rack = "r0" })
	}
	paused := moveNode(controltest.NewRackMap(6, 3, 3, 3, 3, 3))
	paused.Pause.IsDefault = true
	withSpare := moveNode(controltest.NewRackMap(12, 3, 3, 3, 3, 3, 1))
	for name, test := range map[string]struct {
		clusterMap                          *cluster.Map
		expectedCount, expectedBlockedCount int
	}{
		"unchanged racks": {controltest.NewRackMap(6, 3, 3, 3, 3, 3), 0, 0},
		"running split":   {moveNode(controltest.NewRackMap(6, 3, 3, 3, 3, 3)), 1, 0},
		"paused split":    {paused, 1, 1},
		"full spare":      {controltest.ChangeRack(withSpare, 5, controltest.NodeOutages["full"]), 1, 1},
		"lost rack":       {controltest.ChangeRack(withSpare, 5, controltest.NodeOutages["lost"]), 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			states, environment := controltest.NewVolumes(controltest.RackCount*controltest.CohortCount, 1)
			state := states[0]
			for slot := range state.Shards {
				state.Shards[slot].Node = topology.NodeID(slot + 1)
			}
			environment.Map = test.clusterMap
			var summary volumeSummary
			summary.addBacklogs(test.clusterMap, state, planner.Decide(state, environment))
			require.Equal(t, test.expectedCount, summary.repair.VolumeCount)
			require.Equal(t, test.expectedBlockedCount, summary.repair.BlockedCount)
			for _, blocked := range summary.repair.Blocked {
				require.Contains(t, blocked.Reason, "12+3 layout would not survive the loss of a rack")
			}
		})
	}
}
