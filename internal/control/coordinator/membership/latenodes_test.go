package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/protection"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// applyIntent returns the error of ApplyIntents, whose changes it discards in that case.
func (f hostFixture) applyIntent(t *testing.T, id topology.NodeID, intent cluster.NodeIntent) error {
	return f.EditMap(t.Context(), func(editor mapstore.Editor) error {
		expected := map[topology.NodeID]cluster.NodeIntent{}
		for _, node := range editor.Nodes {
			expected[node.ID] = node.Intent
		}
		return ApplyIntents(editor,
			IntentRequest{Expected: expected, Next: map[topology.NodeID]cluster.NodeIntent{id: intent}})
	})
}

// newLateNodeFixture has hosts of 4, 3, 4, 3 and 3 nodes. The third has a new address, at which its node 11 has yet to
// register.
func newLateNodeFixture(t *testing.T, hasDeclaredHosts bool) hostFixture {
	f := newHostFixture(t, wideHostProfile, 4, 3, 4, 3, 3)
	if hasDeclaredHosts {
		f.declareHosts()
	}
	f.stopNodes(8, 9, 10, 11)
	for _, id := range []topology.NodeID{8, 9, 10} {
		f.moveNode(id, id, 10)
	}
	return f
}

func TestRemovalAndDrainBesideAHostWithTwoAddressesKeepTheHostToleranceOfWrites(t *testing.T) {
	for name, intent := range map[string]cluster.NodeIntent{"removal": {IsRemoved: true}, "drain": {IsDraining: true}} {
		t.Run(name, func(t *testing.T) {
			f := newLateNodeFixture(t, true)
			require.ErrorIs(t, f.applyIntent(t, 5, intent), errkind.Conflict)
			require.NoError(t, f.applyIntent(t, 1, intent), "the first host has a spare node")
			requirePolicyFits(t, f.moveNode(11, 11, 10))

			f = newLateNodeFixture(t, false)
			require.NoError(t, f.applyIntent(t, 5, intent))
			requireHostTolerantWrites(t, f.moveNode(11, 11, 10))
		})
	}
}

// The late node counts beside a node that is up, but its registration is then a move, which narrows the policy.
func TestRemovalBesideALateNodeAtAReusedAddressKeepsTheHostToleranceOfWrites(t *testing.T) {
	for name, stoppedIDs := range map[string][]topology.NodeID{"added node runs": nil, "added node has stopped": {91}} {
		t.Run(name, func(t *testing.T) {
			f := newLateNodeFixture(t, false)
			f.addNode(91, 2)
			for _, id := range []topology.NodeID{5, 12} {
				require.NoError(t, f.applyIntent(t, id, cluster.NodeIntent{IsRemoved: true}))
			}
			f.stopNodes(stoppedIDs...)
			requireHostTolerantWrites(t, f.moveNode(11, 11, 10))
		})
	}
}

func TestMergeBesideAHostWithTwoAddressesKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newLateNodeFixture(t, true)
	info := f.stopNodes(5).Nodes[5].NodeInfo
	info.Host, info.Address = f.initialMap.Nodes[1].Host, getHostAddress(0, 5)
	_, err := reconfig.PlanWave(f.registerNode(info), cluster.WaveRequest{Profile: wideHostProfile}, time.Now())
	require.ErrorContains(t, err, "too few hosts")

	f = newLateNodeFixture(t, false)
	f.moveNode(5, 5, 0)
	startWave(f.Fixture, wideHostProfile)
	requireHostTolerantWrites(t, f.moveNode(11, 11, 10))
}

func TestCancelledSplitBesideAHostWithTwoAddressesKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newLateNodeFixture(t, false)
	f.MustEditMap(func(editor mapstore.Editor) error {
		next, err := reconfig.PlanWave(editor.Map, cluster.WaveRequest{Profile: narrowHostProfile}, time.Now())
		editor.PutConfig(next)
		return err
	})
	require.NoError(t, f.applyIntent(t, 5, cluster.NodeIntent{IsRemoved: true}))
	f.MustEditMap(func(editor mapstore.Editor) error {
		return wave.ApplyState(editor, wave.StateRequest{State: cluster.WaveCancelled})
	})
	requireHostTolerantWrites(t, f.moveNode(11, 11, 10))
}

func TestDownNodesAdmitRemovalsAndWavesWhoseHostToleranceDoesNotDependOnThem(t *testing.T) {
	for name, scenario := range map[string]struct {
		hostSizes []int
		// The first of downIDs is removed.
		downIDs []topology.NodeID
	}{
		"spare nodes":             {[]int{4, 4, 4, 4, 4}, []topology.NodeID{1, 5, 9}},
		"dead disks on two hosts": {[]int{4, 3, 3, 3, 3}, []topology.NodeID{1, 5}},
		"spare host":              {[]int{3, 3, 3, 3, 3, 3}, []topology.NodeID{1, 4, 7}},
		"dead host":               {[]int{3, 3, 3, 3, 3, 3}, []topology.NodeID{1, 2, 3}},
		"one node on each host":   {slices.Repeat([]int{1}, 16), []topology.NodeID{1, 2, 3}},
		"hosts for a second stripe": {
			slices.Repeat([]int{3}, 11),
			[]topology.NodeID{1, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, narrowHostProfile, scenario.hostSizes...)
			_, err := reconfig.PlanWave(f.stopNodes(scenario.downIDs...), cluster.WaveRequest{Profile: wideHostProfile},
				time.Now())
			require.NoError(t, err, "merge")

			f = newHostFixture(t, wideHostProfile, scenario.hostSizes...)
			f.stopNodes(scenario.downIDs...)
			require.NoError(t, f.applyIntent(t, scenario.downIDs[0], cluster.NodeIntent{IsRemoved: true}))
		})
	}
}

func TestWaveThatNeedsNoFurtherHostsIsAdmittedBesideAStoppedHost(t *testing.T) {
	current := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3).stopNodes(1, 2, 3)
	for _, profile := range []erasure.Profile{wideHostProfile, narrowHostProfile} {
		_, err := reconfig.PlanWave(current, cluster.WaveRequest{Profile: profile}, time.Now())
		require.NoError(t, err, profile)
	}
}

func TestJointRemovalDoesNotCountALateNodeOfAChangedHost(t *testing.T) {
	for name, intent := range map[string]cluster.NodeIntent{"removal": {IsRemoved: true}, "drain": {IsDraining: true}} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 4, 3, 5, 3, 3)
			f.declareHosts()
			f.stopNodes(8, 9, 10, 11, 12)
			for _, id := range []topology.NodeID{8, 9, 10} {
				f.moveNode(id, id, 10)
			}
			applyJointIntent := func(firstID, secondID topology.NodeID) error {
				return f.EditMap(t.Context(), func(editor mapstore.Editor) error {
					return ApplyIntents(editor,
						IntentRequest{Next: map[topology.NodeID]cluster.NodeIntent{firstID: intent, secondID: intent}})
				})
			}
			require.ErrorIs(t, applyJointIntent(12, 5), errkind.Conflict)
			require.NoError(t, applyJointIntent(12, 1), "the first host has a spare node")
			requireHostTolerantWrites(t, f.moveNode(11, 11, 10))
		})
	}
}

func TestJointRemovalDoesNotCountLateNodesOfTwoHosts(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 4, 3, 5, 5, 3)
	f.declareHosts()
	f.stopNodes(8, 9, 10, 11, 12, 13, 14, 15, 16, 17)
	for _, id := range []topology.NodeID{8, 9, 10} {
		f.moveNode(id, id, 10)
		f.moveNode(id+5, id+5, 11)
	}
	removeNodes := func(ids ...topology.NodeID) error {
		request := IntentRequest{Next: map[topology.NodeID]cluster.NodeIntent{}}
		for _, id := range ids {
			request.Next[id] = cluster.NodeIntent{IsRemoved: true}
		}
		return f.EditMap(t.Context(), func(editor mapstore.Editor) error { return ApplyIntents(editor, request) })
	}
	require.ErrorIs(t, removeNodes(12, 17, 5), errkind.Conflict)
	require.NoError(t, removeNodes(12, 17, 1), "the first host has a spare node")
}

// Without declared hosts, a late node counts on its former address, so these removals are accepted.
func TestJointRemovalBesideLateNodesOfUndeclaredHostsKeepsTheHostToleranceOfWrites(t *testing.T) {
	for name, intent := range map[string]cluster.NodeIntent{"removal": {IsRemoved: true}, "drain": {IsDraining: true}} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 4, 3, 5, 5, 3)
			f.stopNodes(8, 9, 10, 11, 12, 13, 14, 15, 16, 17)
			for _, id := range []topology.NodeID{8, 9, 10} {
				f.moveNode(id, id, 10)
				f.moveNode(id+5, id+5, 11)
			}
			f.MustEditMap(func(editor mapstore.Editor) error {
				return ApplyIntents(editor,
					IntentRequest{Next: map[topology.NodeID]cluster.NodeIntent{12: intent, 17: intent, 5: intent}})
			})
			requireHostTolerantWrites(t, f.moveNode(11, 11, 10))
			current := f.moveNode(16, 16, 11)
			requireHostTolerantWrites(t, current)
			require.Equal(t, narrowHostProfile, getFittedProfile(current, "c0"))
		})
	}
}

// The first of two hosts gets a new address, at which some of its nodes register while the others count as up.
func TestUndeclaredHostAtTwoAddressesRaisesTheFailureDomainUntilItIsLowered(t *testing.T) {
	f := newHostFixture(t, narrowHostProfile, 8, 8)
	require.Equal(t, placement.NodeDomain, f.initialMap.FailureDomain)
	var current *cluster.Map
	for id := topology.NodeID(1); id <= 8; id++ {
		current = f.moveNode(id, id, 10)
	}
	requireHostTolerantWrites(t, current)
	require.Equal(t, erasure.Profile{DataCount: 3, ParityCount: 3}, getFittedProfile(current, "c0"))
	requirePolicyFits(t, f.MustEditMap(func(editor mapstore.Editor) error {
		return protection.ApplyFailureDomain(editor, placement.NodeDomain)
	}))
}

func TestNewCohortDoesNotCountAHostWithTwoAddressesTwice(t *testing.T) {
	for name, scenario := range map[string]struct {
		hostSizes []int
		expected  erasure.Profile
	}{
		"tolerance depends on late nodes":     {[]int{3, 3, 6, 3}, narrowHostProfile},
		"tolerance holds without those nodes": {[]int{3, 3, 6, 3, 3}, wideHostProfile},
	} {
		for _, hasDeclaredHosts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", declared ", hasDeclaredHosts), func(t *testing.T) {
				f := newHostFixture(t, wideHostProfile, scenario.hostSizes...)
				if hasDeclaredHosts {
					f.declareHosts()
				}
				f.MustEditMap(func(editor mapstore.Editor) error {
					next := editor.Config
					next.Policies = map[string]cluster.Policy{"c0": {Profile: narrowHostProfile}}
					editor.PutConfig(next)
					return nil
				})
				f.stopNodes(7, 8, 9, 10, 11, 12)
				for _, id := range []topology.NodeID{7, 8, 9} {
					f.moveNode(id, id, 10)
				}
				info := f.initialMap.Nodes[1].NodeInfo
				info.ID, info.Name, info.Address, info.Cohort = 91, "n91", getHostAddress(0, 91), "c1"
				current := f.registerNode(info)
				for id := topology.NodeID(10); id <= 12 && !hasDeclaredHosts; id++ {
					current = f.moveNode(id, id, 10)
				}
				require.Equal(t, scenario.expected, getFittedProfile(current, "c1"))
			})
		}
	}
}

func TestCancelledSplitDuringAnOutageKeepsTheRackTolerantProfile(t *testing.T) {
	for name, downIDs := range map[string][]topology.NodeID{
		"no host": nil, "one host": {16, 17}, "three hosts": {10, 11, 12, 13, 16, 17},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 3, 3, 3, 2, 2, 2, 2, 3, 3)
			f.MustEditMap(func(editor mapstore.Editor) error {
				var id topology.NodeID
				for rackIndex, nodeCount := range []int{9, 4, 4, 3, 3} {
					for range nodeCount {
						id++
						node := editor.Nodes[id]
						node.Rack = fmt.Sprint("r", rackIndex)
						editor.PutNode(node)
					}
				}
				return nil
			})
			f.MustEditMap(func(editor mapstore.Editor) error {
				next, err := reconfig.PlanWave(editor.Map, cluster.WaveRequest{Profile: narrowHostProfile}, time.Now())
				editor.PutConfig(next)
				return err
			})
			for id := topology.NodeID(18); id <= 23; id++ {
				require.NoError(t, f.applyIntent(t, id, cluster.NodeIntent{IsRemoved: true}))
			}
			f.stopNodes(downIDs...)
			current := f.MustEditMap(func(editor mapstore.Editor) error {
				return wave.ApplyState(editor, wave.StateRequest{State: cluster.WaveCancelled})
			})
			require.Equal(t, narrowHostProfile, getFittedProfile(current, "c0"))
		})
	}
}
