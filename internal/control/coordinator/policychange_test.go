package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// newWideWaveFixture has a wave to 12+3 on 5 racks of 3 nodes, each of which awaits the confirmation of labels.
func newWideWaveFixture(t *testing.T, labels cluster.NodeLabels) rootFixture {
	f := newRootFixture(t, cluster.Node{})
	f.editMap(func(editor mapEditor) error {
		for index := range 15 {
			info := cluster.NodeInfo{ID: topology.NodeID(index + 1), Rack: fmt.Sprint("r", index/3), Cohort: "c0", Roles: []config.Role{config.RoleStorage}}
			editor.putNode(cluster.Node{NodeInfo: info, State: cluster.NodeUp, UnconfirmedLabels: &labels})
		}
		return nil
	})
	f.editMap(func(editor mapEditor) error {
		next, err := editor.PlanWave(cluster.WaveRequest{Profile: erasure.Profile{DataCount: 12, ParityCount: 3}}, time.Now())
		editor.putConfig(next)
		return err
	})
	return f
}

func TestRootRefusesIntentThatWasCheckedUnderAnEarlierPolicy(t *testing.T) {
	f := newWideWaveFixture(t, cluster.NodeLabels{})
	for _, intent := range []cluster.NodeIntent{{IsDraining: true}, {IsRemoved: true}} {
		err := f.service.editMap(t.Context(), f.leader, func(editor mapEditor) error {
			return setIntents(editor, IntentRequest{Next: map[topology.NodeID]cluster.NodeIntent{1: intent}})
		})
		require.ErrorContains(t, err, "would not survive the loss of a rack")
	}
}

func TestConfirmedRackKeepsTheRackToleranceOfWrites(t *testing.T) {
	narrow := erasure.Profile{DataCount: 6, ParityCount: 3}
	labels := cluster.NodeLabels{Rack: "r1", Cohort: "c0"}
	request := map[topology.NodeID]cluster.NodeLabels{1: labels}
	f := newWideWaveFixture(t, labels)
	err := f.service.editMap(t.Context(), f.leader, func(editor mapEditor) error { return confirmLabels(editor, request) })
	require.ErrorContains(t, err, "convert it to 6+3")
	f.editMap(func(editor mapEditor) error {
		return setWaveState(editor, WaveStateRequest{State: cluster.WaveFinished})
	})
	clusterMap := f.editMap(func(editor mapEditor) error { return confirmLabels(editor, request) })
	require.Equal(t, cluster.Policy{Profile: narrow, IsFrozen: true}, clusterMap.GetPolicy("c0"))
	require.True(t, clusterMap.RequiresRackTolerance(narrow))
}

func TestCancellationRevertsAllCohortsOfAWaveFromBeforeTheUpgrade(t *testing.T) {
	weak, strong := erasure.Profile{DataCount: 6, ParityCount: 2}, erasure.Profile{DataCount: 6, ParityCount: 3}
	f := newRootFixture(t, cluster.Node{})
	f.editMap(func(editor mapEditor) error {
		next := editor.Config
		next.FormatVersion, next.Wave = 2, cluster.Wave{
			ID: 1, State: cluster.WaveRunning,
			Targets: map[string]erasure.Profile{"full": weak, "empty": weak}, Previous: map[string]erasure.Profile{"full": strong, "empty": strong},
		}
		editor.putConfig(next)
		return nil
	})
	f.editMap(raiseFormat)
	f.editMap(func(editor mapEditor) error {
		editor.keepFinishedPolicies([]string{"empty"})
		return nil
	})
	clusterMap := f.editMap(func(editor mapEditor) error {
		return setWaveState(editor, WaveStateRequest{State: cluster.WaveCancelled})
	})
	require.Equal(t, strong, clusterMap.GetPolicy("empty").Profile)
}

func TestNodeThatEntersAFrozenCohortGetsItsProfile(t *testing.T) {
	narrow, labels := erasure.Profile{DataCount: 6, ParityCount: 3}, cluster.NodeLabels{Rack: "r0", Cohort: "frozen"}
	f := newWideWaveFixture(t, labels)
	f.editMap(func(editor mapEditor) error {
		next := editor.Config
		next.Policies = map[string]cluster.Policy{"c0": editor.GetPolicy("c0"), "frozen": {Profile: narrow, IsFrozen: true}}
		editor.putConfig(next)
		return nil
	})
	clusterMap := f.editMap(func(editor mapEditor) error {
		return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: labels})
	})
	volume := metadata.Volume{Profile: clusterMap.GetPolicy("c0").Profile, Shards: []metadata.Shard{{Node: 1}, {Node: 2}}}
	require.Equal(t, narrow, clusterMap.GetTargetProfile(&volume))
}
