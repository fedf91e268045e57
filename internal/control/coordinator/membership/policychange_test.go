package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// newWideWaveFixture has a wave to 12+3 on 5 racks of 3 nodes, each of which awaits the confirmation of labels.
func newWideWaveFixture(t *testing.T, labels cluster.NodeLabels) roottest.Fixture {
	f := roottest.New(t, cluster.Node{})
	f.MustEditMap(func(editor mapstore.Editor) error {
		for index := range 15 {
			info := cluster.NodeInfo{
				ID: topology.NodeID(index + 1), Rack: fmt.Sprint("r", index/3), Cohort: "c0",
				Roles: []config.Role{config.RoleStorage},
			}
			editor.PutNode(cluster.Node{NodeInfo: info, State: cluster.NodeUp, UnconfirmedLabels: &labels})
		}
		return nil
	})
	f.MustEditMap(func(editor mapstore.Editor) error {
		next, err := reconfig.PlanWave(editor.Map,
			cluster.WaveRequest{Profile: erasure.Profile{DataCount: 12, ParityCount: 3}}, time.Now())
		editor.PutConfig(next)
		return err
	})
	return f
}

func TestRootRefusesIntentThatWasCheckedUnderAnEarlierPolicy(t *testing.T) {
	f := newWideWaveFixture(t, cluster.NodeLabels{})
	for _, intent := range []cluster.NodeIntent{{IsDraining: true}, {IsRemoved: true}} {
		err := f.EditMap(t.Context(), func(editor mapstore.Editor) error {
			return ApplyIntents(editor, IntentRequest{Next: map[topology.NodeID]cluster.NodeIntent{1: intent}})
		})
		require.ErrorContains(t, err, "would not survive the loss of a rack")
	}
}

func TestConfirmedRackKeepsTheRackToleranceOfWrites(t *testing.T) {
	narrow := erasure.Profile{DataCount: 6, ParityCount: 3}
	labels := cluster.NodeLabels{Rack: "r1", Cohort: "c0"}
	request := map[topology.NodeID]cluster.NodeLabels{1: labels}
	f := newWideWaveFixture(t, labels)
	clusterMap := f.MustEditMap(func(editor mapstore.Editor) error { return confirmLabels(editor, request) })
	require.Equal(t, narrow, getFittedProfile(clusterMap, "c0"))
	require.Equal(t, placement.RackDomain, clusterMap.FailureDomain)
}

func TestNodeThatEntersAFrozenCohortGetsItsProfile(t *testing.T) {
	narrow, labels := erasure.Profile{DataCount: 6, ParityCount: 3}, cluster.NodeLabels{Rack: "r0", Cohort: "frozen"}
	f := newWideWaveFixture(t, labels)
	f.MustEditMap(func(editor mapstore.Editor) error {
		next := editor.Config
		next.Policies = map[string]cluster.Policy{
			"c0": editor.GetPolicy("c0"), "frozen": {Profile: narrow, IsFrozen: true},
		}
		editor.PutConfig(next)
		return nil
	})
	clusterMap := f.MustEditMap(func(editor mapstore.Editor) error {
		return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: labels})
	})
	volume := volumemeta.Volume{
		Profile: clusterMap.GetPolicy("c0").Profile, Shards: []volumemeta.Shard{{Node: 1}, {Node: 2}},
	}
	require.Equal(t, narrow, clusterMap.GetTargetProfile(&volume))
}

func TestNewCohortKeepsTheRackToleranceOfWrites(t *testing.T) {
	narrow, wide := erasure.Profile{DataCount: 6, ParityCount: 3}, erasure.Profile{DataCount: 12, ParityCount: 3}
	joining := cluster.NodeInfo{
		ID: 17, Name: "n17", Rack: "new", Cohort: "young", Roles: []config.Role{config.RoleStorage},
	}
	arrivals := map[string]func(mapstore.Editor) error{
		"registration": func(editor mapstore.Editor) error {
			return ClaimName(editor, mapstore.IndexNameHolders(editor.Map), joining)
		},
		"confirmation": func(editor mapstore.Editor) error {
			return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: joining.GetLabels()})
		},
	}
	for name, addNode := range arrivals {
		for rackCount, expected := range map[int]erasure.Profile{3: narrow, 5: wide} {
			t.Run(fmt.Sprintf("%s on %d racks", name, rackCount), func(t *testing.T) {
				f := roottest.New(t, cluster.Node{})
				f.MustEditMap(func(editor mapstore.Editor) error {
					for index := range 15 {
						info := cluster.NodeInfo{
							ID: topology.NodeID(index + 1), Rack: fmt.Sprint("r", index%rackCount), Cohort: "old",
							Roles: joining.Roles,
						}
						editor.PutNode(cluster.Node{
							NodeInfo: info, State: cluster.NodeUp, UnconfirmedLabels: new(joining.GetLabels()),
						})
					}
					next := editor.Config
					next.Settings.DefaultProfile, next.Policies = wide, map[string]cluster.Policy{
						"old": {Profile: narrow},
					}
					editor.PutConfig(next)
					return nil
				})
				require.Equal(t, expected, getFittedProfile(f.MustEditMap(addNode), "young"))
			})
		}
	}
}

func TestNodeThatEntersAFrozenCohortLeavesOtherVolumesFrozen(t *testing.T) {
	labels := cluster.NodeLabels{Rack: "r0", Cohort: "frozen"}
	f := newWideWaveFixture(t, labels)
	f.MustEditMap(func(editor mapstore.Editor) error {
		next, member := editor.Config, editor.Nodes[2]
		next.Policies = map[string]cluster.Policy{
			"c0":     editor.GetPolicy("c0"),
			"frozen": {Profile: erasure.Profile{DataCount: 6, ParityCount: 2}, IsFrozen: true},
		}
		member.Cohort = "frozen"
		editor.PutConfig(next)
		editor.PutNode(member)
		return nil
	})
	clusterMap := f.MustEditMap(func(editor mapstore.Editor) error {
		return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: labels})
	})
	volume := volumemeta.Volume{Profile: clusterMap.GetPolicy("c0").Profile, Shards: []volumemeta.Shard{{Node: 2}}}
	require.Equal(t, volume.Profile, clusterMap.GetTargetProfile(&volume))
	volume.Shards = append(volume.Shards, volumemeta.Shard{Node: 1})
	require.Equal(t, erasure.Profile{DataCount: 6, ParityCount: 3}, clusterMap.GetTargetProfile(&volume))

	f.MustEditMap(func(editor mapstore.Editor) error {
		next, err := reconfig.PlanWave(editor.Map, cluster.WaveRequest{Profile: volume.Profile}, time.Now())
		editor.PutConfig(next)
		return err
	})
	clusterMap = f.MustEditMap(func(editor mapstore.Editor) error {
		return wave.ApplyState(editor, wave.StateRequest{State: cluster.WaveCancelled})
	})
	require.Equal(t, volume.Profile, clusterMap.GetTargetProfile(&volume))
}

func TestCohortThatReturnsFromADrainKeepsItsProfileAndRackTolerance(t *testing.T) {
	narrow, wide := erasure.Profile{DataCount: 6, ParityCount: 3}, erasure.Profile{DataCount: 12, ParityCount: 3}
	roles := []config.Role{config.RoleStorage}
	setDraining := func(isDraining bool, isSelected func(cluster.Node) bool) func(mapstore.Editor) error {
		return func(editor mapstore.Editor) error {
			request := IntentRequest{
				Expected: map[topology.NodeID]cluster.NodeIntent{}, Next: map[topology.NodeID]cluster.NodeIntent{},
			}
			for id, node := range editor.Nodes {
				request.Expected[id] = node.Intent
				if isSelected(node) {
					request.Next[id] = cluster.NodeIntent{IsDraining: isDraining}
				}
			}
			return ApplyIntents(editor, request)
		}
	}
	isYoung := func(node cluster.Node) bool { return node.Cohort == "young" }
	arrivals := map[string]func(mapstore.Editor) error{
		"cancelled drain": setDraining(false, isYoung),
		"registration": func(editor mapstore.Editor) error {
			return ClaimName(editor, mapstore.IndexNameHolders(editor.Map),
				cluster.NodeInfo{ID: 99, Name: "n99", Rack: "r0", Cohort: "young", Roles: roles})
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
				f := roottest.New(t, cluster.Node{
					NodeInfo: cluster.NodeInfo{ID: 50, Rack: "r0", Cohort: "young", Roles: roles},
					State:    cluster.NodeUp,
				})
				f.MustEditMap(func(editor mapstore.Editor) error {
					for index := range 20 {
						info := cluster.NodeInfo{
							ID: topology.NodeID(index + 1), Rack: fmt.Sprint("r", index%test.rackCount), Cohort: "old",
							Roles: roles,
						}
						editor.PutNode(cluster.Node{NodeInfo: info, State: cluster.NodeUp})
					}
					next := editor.Config
					next.Settings.DefaultProfile, next.Policies = wide, map[string]cluster.Policy{
						"old": {Profile: narrow},
					}
					editor.PutConfig(next)
					return nil
				})
				f.MustEditMap(setDraining(true, isYoung))
				f.MustEditMap(setDraining(true, func(node cluster.Node) bool { return node.Rack == test.drainedRack }))
				require.Equal(t, test.expected, getFittedProfile(f.MustEditMap(addNode), "young"))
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
			f := roottest.New(t, cluster.Node{})
			f.MustEditMap(func(editor mapstore.Editor) error {
				for index := range 32 {
					info := cluster.NodeInfo{
						ID: topology.NodeID(index + 1), Rack: fmt.Sprint("r", index%4),
						Cohort: []string{"former", "another"}[index/16], Roles: []config.Role{config.RoleStorage},
					}
					editor.PutNode(cluster.Node{NodeInfo: info, State: cluster.NodeUp, UnconfirmedLabels: &labels})
				}
				next := editor.Config
				next.Settings.DefaultProfile, next.Policies = wide, map[string]cluster.Policy{
					"former": {Profile: test.former}, "another": {Profile: test.other},
				}
				editor.PutConfig(next)
				return nil
			})
			clusterMap := f.MustEditMap(func(editor mapstore.Editor) error {
				return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: labels})
			})
			require.Equal(t, test.expectedTarget, getFittedProfile(clusterMap, "new"))
			volume := volumemeta.Volume{Profile: test.former, Shards: []volumemeta.Shard{{Node: 1}, {Node: 2}}}
			require.Equal(t, test.expectedTarget, clusterMap.GetTargetProfile(&volume))
		})
	}
}

func TestUpgradePausesConversionsOnlyIfVolumesMayExceedTheFailureDomain(t *testing.T) {
	for name, test := range map[string]struct {
		hostCount        int
		isRestored       bool
		hasNarrowCohort  bool
		expectedDomain   placement.Domain
		isPausedExpected bool
	}{
		"enough hosts":             {hostCount: 5, expectedDomain: placement.HostDomain},
		"too few hosts":            {hostCount: 4},
		"restore on enough hosts":  {hostCount: 5, isRestored: true, expectedDomain: placement.HostDomain},
		"restore on too few hosts": {hostCount: 4, isRestored: true, isPausedExpected: true},
		"more tolerant cohort":     {hostCount: 4, hasNarrowCohort: true, isPausedExpected: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, slices.Repeat([]int{4}, test.hostCount)...)
			// The derivation counts nodes that are down.
			stored := f.stopNodes(1, 2, 3, 4).Config
			stored.FormatVersion, stored.FailureDomain, stored.ProtectionChangeCount = 3, placement.NodeDomain, 0
			if test.isRestored {
				stored.Restore.Epoch = 1
			}
			f.MustEditMap(func(editor mapstore.Editor) error {
				if test.hasNarrowCohort {
					node := editor.Nodes[1]
					node.Cohort = "narrow"
					editor.PutNode(node)
					stored.Policies = map[string]cluster.Policy{node.Cohort: {Profile: narrowHostProfile}}
				}
				editor.PutConfig(stored)
				return nil
			})
			upgraded := f.MustEditMap(mapstore.RaiseFormat).Config
			require.Equal(t, test.expectedDomain, upgraded.FailureDomain)
			require.Equal(t, test.isPausedExpected, upgraded.IsPausedByUpgrade)
			require.Equal(t, test.isPausedExpected, upgraded.IsCohortPaused("c0"))
			if test.isPausedExpected {
				resumed := f.MustEditMap(func(editor mapstore.Editor) error {
					return wave.ApplyState(editor, wave.StateRequest{State: cluster.WaveRunning})
				})
				require.False(t, resumed.IsPausedByUpgrade || resumed.IsCohortPaused("c0"))
			}
		})
	}
}

// F1073.
func TestVerificationFollowsANodeIntoAnotherCohort(t *testing.T) {
	labels := cluster.NodeLabels{Rack: "r0", Cohort: "renamed"}
	volume := &volumemeta.Volume{Shards: []volumemeta.Shard{{Node: 1}}}
	for name, state := range map[string]cluster.WaveState{"running": cluster.WaveRunning, "cancelled": cluster.WaveCancelled} {
		t.Run(name, func(t *testing.T) {
			f := newWideWaveFixture(t, labels)
			requestWave := func(requestsVerification bool) uint64 {
				return f.MustEditMap(func(editor mapstore.Editor) error {
					request := cluster.WaveRequest{Profile: wideHostProfile, Verify: requestsVerification}
					next, err := reconfig.PlanWave(editor.Map, request, time.Now())
					next.FormatVersion = release.Level5
					editor.PutConfig(next)
					return err
				}).GetVerificationWaveID(volume)
			}
			setWaveState := func(state cluster.WaveState) *cluster.Map {
				return f.MustEditMap(func(editor mapstore.Editor) error {
					next := *editor.Map
					err := reconfig.SetWaveState(&next, state)
					editor.PutConfig(next.Config)
					return err
				})
			}
			expectedID := requestWave(true)
			require.NotZero(t, expectedID)
			setWaveState(state)
			confirmed := f.MustEditMap(func(editor mapstore.Editor) error {
				return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: labels})
			})
			require.Equal(t, expectedID, confirmed.GetVerificationWaveID(volume), "after the confirmation")
			if state == cluster.WaveRunning {
				setWaveState(cluster.WaveFinished)
			}
			require.Equal(t, expectedID, requestWave(false), "in the first wave of the new cohort")
			setWaveState(cluster.WaveFinished)
			require.Zero(t, requestWave(false))
		})
	}
}
