package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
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
		next, err := reconfig.PlanWave(editor.Map, cluster.WaveRequest{Profile: erasure.Profile{DataCount: 12, ParityCount: 3}}, time.Now())
		editor.putConfig(next)
		return err
	})
	return f
}

func TestRootRefusesIntentThatWasCheckedUnderAnEarlierPolicy(t *testing.T) {
	f := newWideWaveFixture(t, cluster.NodeLabels{})
	for _, intent := range []cluster.NodeIntent{{IsDraining: true}, {IsRemoved: true}} {
		err := f.EditMap(t.Context(), func(editor mapEditor) error {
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
	clusterMap := f.editMap(func(editor mapEditor) error { return confirmLabels(editor, request) })
	require.Equal(t, narrow, getFittedProfile(clusterMap, "c0"))
	require.Equal(t, placement.RackDomain, clusterMap.FailureDomain)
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
	volume := volumemeta.Volume{Profile: clusterMap.GetPolicy("c0").Profile, Shards: []volumemeta.Shard{{Node: 1}, {Node: 2}}}
	require.Equal(t, narrow, clusterMap.GetTargetProfile(&volume))
}

func TestNewCohortKeepsTheRackToleranceOfWrites(t *testing.T) {
	narrow, wide := erasure.Profile{DataCount: 6, ParityCount: 3}, erasure.Profile{DataCount: 12, ParityCount: 3}
	joining := cluster.NodeInfo{ID: 17, Name: "n17", Rack: "new", Cohort: "young", Roles: []config.Role{config.RoleStorage}}
	arrivals := map[string]func(mapEditor) error{
		"registration": func(editor mapEditor) error { return editor.claimName(indexNameHolders(editor.Map), joining) },
		"confirmation": func(editor mapEditor) error {
			return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: joining.GetLabels()})
		},
	}
	for name, addNode := range arrivals {
		for rackCount, expected := range map[int]erasure.Profile{3: narrow, 5: wide} {
			t.Run(fmt.Sprintf("%s on %d racks", name, rackCount), func(t *testing.T) {
				f := newRootFixture(t, cluster.Node{})
				f.editMap(func(editor mapEditor) error {
					for index := range 15 {
						info := cluster.NodeInfo{ID: topology.NodeID(index + 1), Rack: fmt.Sprint("r", index%rackCount), Cohort: "old", Roles: joining.Roles}
						editor.putNode(cluster.Node{NodeInfo: info, State: cluster.NodeUp, UnconfirmedLabels: new(joining.GetLabels())})
					}
					next := editor.Config
					next.Settings.DefaultProfile, next.Policies = wide, map[string]cluster.Policy{"old": {Profile: narrow}}
					editor.putConfig(next)
					return nil
				})
				require.Equal(t, expected, getFittedProfile(f.editMap(addNode), "young"))
			})
		}
	}
}

func TestNodeThatEntersAFrozenCohortLeavesOtherVolumesFrozen(t *testing.T) {
	labels := cluster.NodeLabels{Rack: "r0", Cohort: "frozen"}
	f := newWideWaveFixture(t, labels)
	f.editMap(func(editor mapEditor) error {
		next, member := editor.Config, editor.Nodes[2]
		next.Policies = map[string]cluster.Policy{"c0": editor.GetPolicy("c0"), "frozen": {Profile: erasure.Profile{DataCount: 6, ParityCount: 2}, IsFrozen: true}}
		member.Cohort = "frozen"
		editor.putConfig(next)
		editor.putNode(member)
		return nil
	})
	clusterMap := f.editMap(func(editor mapEditor) error {
		return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: labels})
	})
	volume := volumemeta.Volume{Profile: clusterMap.GetPolicy("c0").Profile, Shards: []volumemeta.Shard{{Node: 2}}}
	require.Equal(t, volume.Profile, clusterMap.GetTargetProfile(&volume))
	volume.Shards = append(volume.Shards, volumemeta.Shard{Node: 1})
	require.Equal(t, erasure.Profile{DataCount: 6, ParityCount: 3}, clusterMap.GetTargetProfile(&volume))

	f.editMap(func(editor mapEditor) error {
		next, err := reconfig.PlanWave(editor.Map, cluster.WaveRequest{Profile: volume.Profile}, time.Now())
		editor.putConfig(next)
		return err
	})
	clusterMap = f.editMap(func(editor mapEditor) error {
		return setWaveState(editor, WaveStateRequest{State: cluster.WaveCancelled})
	})
	require.Equal(t, volume.Profile, clusterMap.GetTargetProfile(&volume))
}

func TestCohortThatReturnsFromADrainKeepsItsProfileAndRackTolerance(t *testing.T) {
	narrow, wide := erasure.Profile{DataCount: 6, ParityCount: 3}, erasure.Profile{DataCount: 12, ParityCount: 3}
	roles := []config.Role{config.RoleStorage}
	setDraining := func(isDraining bool, isSelected func(cluster.Node) bool) func(mapEditor) error {
		return func(editor mapEditor) error {
			request := IntentRequest{Expected: map[topology.NodeID]cluster.NodeIntent{}, Next: map[topology.NodeID]cluster.NodeIntent{}}
			for id, node := range editor.Nodes {
				if request.Expected[id] = node.Intent; isSelected(node) {
					request.Next[id] = cluster.NodeIntent{IsDraining: isDraining}
				}
			}
			return setIntents(editor, request)
		}
	}
	isYoung := func(node cluster.Node) bool { return node.Cohort == "young" }
	arrivals := map[string]func(mapEditor) error{
		"cancelled drain": setDraining(false, isYoung),
		"registration": func(editor mapEditor) error {
			return editor.claimName(indexNameHolders(editor.Map), cluster.NodeInfo{ID: 99, Name: "n99", Rack: "r0", Cohort: "young", Roles: roles})
		},
	}
	for arrival, addNode := range arrivals {
		for name, test := range map[string]struct {
			rackCount   int
			drainedRack string
			expected    erasure.Profile
		}{
			"never rack tolerant":    {4, "none", wide},
			"always rack tolerant":   {5, "none", wide},
			"rack drained meanwhile": {5, "r4", narrow},
		} {
			t.Run(arrival+", "+name, func(t *testing.T) {
				f := newRootFixture(t, cluster.Node{NodeInfo: cluster.NodeInfo{ID: 50, Rack: "r0", Cohort: "young", Roles: roles}, State: cluster.NodeUp})
				f.editMap(func(editor mapEditor) error {
					for index := range 20 {
						info := cluster.NodeInfo{ID: topology.NodeID(index + 1), Rack: fmt.Sprint("r", index%test.rackCount), Cohort: "old", Roles: roles}
						editor.putNode(cluster.Node{NodeInfo: info, State: cluster.NodeUp})
					}
					next := editor.Config
					next.Settings.DefaultProfile, next.Policies = wide, map[string]cluster.Policy{"old": {Profile: narrow}}
					editor.putConfig(next)
					return nil
				})
				f.editMap(setDraining(true, isYoung))
				f.editMap(setDraining(true, func(node cluster.Node) bool { return node.Rack == test.drainedRack }))
				require.Equal(t, test.expected, getFittedProfile(f.editMap(addNode), "young"))
			})
		}
	}
}

func TestNewCohortIsNarrowedOnlyAsFarAsTheFailureDomainRequires(t *testing.T) {
	wide, narrow := erasure.Profile{DataCount: 12, ParityCount: 3}, erasure.Profile{DataCount: 6, ParityCount: 3}
	narrowest, weak := erasure.Profile{DataCount: 3, ParityCount: 3}, erasure.Profile{DataCount: 6, ParityCount: 2}
	for name, test := range map[string]struct{ former, other, expectedTarget erasure.Profile }{
		"volume has the default profile":       {wide, narrow, wide},
		"volume is below the default":          {weak, narrow, narrow},
		"other cohort is narrower than needed": {narrow, narrowest, narrow},
	} {
		t.Run(name, func(t *testing.T) {
			labels := cluster.NodeLabels{Rack: "r0", Cohort: "new"}
			f := newRootFixture(t, cluster.Node{})
			f.editMap(func(editor mapEditor) error {
				for index := range 32 {
					info := cluster.NodeInfo{
						ID: topology.NodeID(index + 1), Rack: fmt.Sprint("r", index%4), Cohort: []string{"former", "another"}[index/16], Roles: []config.Role{config.RoleStorage},
					}
					editor.putNode(cluster.Node{NodeInfo: info, State: cluster.NodeUp, UnconfirmedLabels: &labels})
				}
				next := editor.Config
				next.Settings.DefaultProfile, next.Policies = wide, map[string]cluster.Policy{"former": {Profile: test.former}, "another": {Profile: test.other}}
				editor.putConfig(next)
				return nil
			})
			clusterMap := f.editMap(func(editor mapEditor) error {
				return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: labels})
			})
			require.Equal(t, test.expectedTarget, getFittedProfile(clusterMap, "new"))
			volume := volumemeta.Volume{Profile: test.former, Shards: []volumemeta.Shard{{Node: 1}, {Node: 2}}}
			require.Equal(t, test.expectedTarget, clusterMap.GetTargetProfile(&volume))
		})
	}
}
