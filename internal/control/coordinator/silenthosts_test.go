package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
)

func (f hostFixture) markNodesDown(ids ...topology.NodeID) *cluster.Map {
	f.stopNodes(ids...)
	return f.editMap(func(editor mapEditor) error {
		for _, id := range ids {
			node := editor.Nodes[id]
			node.State = cluster.NodeDown
			editor.putNode(node)
		}
		return nil
	})
}

// applyIntent returns the error of setIntents, whose changes it discards in that case.
func (f hostFixture) applyIntent(t *testing.T, id topology.NodeID, intent cluster.NodeIntent) error {
	return f.service.editMap(t.Context(), f.leader, func(editor mapEditor) error {
		expected := map[topology.NodeID]cluster.NodeIntent{}
		for _, node := range editor.Nodes {
			expected[node.ID] = node.Intent
		}
		return setIntents(editor, IntentRequest{Expected: expected, Next: map[topology.NodeID]cluster.NodeIntent{id: intent}})
	})
}

// newLateNodeFixture has hosts of 4, 3, 4, 3 and 3 nodes. The third has a new address, at which its node 11 has yet to register.
func newLateNodeFixture(t *testing.T, profile erasure.Profile) hostFixture {
	f := newHostFixture(t, profile, 4, 3, 4, 3, 3)
	f.markNodesDown(8, 9, 10, 11)
	for _, id := range []topology.NodeID{8, 9, 10} {
		f.moveNode(id, id, 10)
	}
	return f
}

func TestRemovalAndDrainBesideAHostWithTwoAddressesKeepTheHostToleranceOfWrites(t *testing.T) {
	for name, intent := range map[string]cluster.NodeIntent{"removal": {IsRemoved: true}, "drain": {IsDraining: true}} {
		t.Run(name, func(t *testing.T) {
			f := newLateNodeFixture(t, wideHostProfile)
			require.ErrorIs(t, f.applyIntent(t, 5, intent), errkind.Conflict)
			require.NoError(t, f.applyIntent(t, 1, intent), "the first host has a spare node")
			require.NoError(t, f.moveNode(11, 11, 10).CheckRequiredDomains(f.initialMap))
		})
	}
}

// The late node counts beside a node that is up, but its registration is then a move, which narrows the policy.
func TestRemovalBesideALateNodeAtAReusedAddressKeepsTheHostToleranceOfWrites(t *testing.T) {
	for name, stoppedIDs := range map[string][]topology.NodeID{"added node runs": nil, "added node has stopped": {91}} {
		t.Run(name, func(t *testing.T) {
			f := newLateNodeFixture(t, wideHostProfile)
			f.addNode(91, 2)
			for _, id := range []topology.NodeID{5, 12} {
				require.NoError(t, f.applyIntent(t, id, cluster.NodeIntent{IsRemoved: true}))
			}
			f.markNodesDown(stoppedIDs...)
			require.NoError(t, f.moveNode(11, 11, 10).CheckRequiredDomains(f.initialMap))
		})
	}
}

func TestMergeBesideAHostWithTwoAddressesIsRefused(t *testing.T) {
	current := newLateNodeFixture(t, wideHostProfile).moveNode(5, 5, 0)
	require.Equal(t, narrowHostProfile, current.GetPolicy("c0").Profile)
	_, err := current.PlanWave(cluster.WaveRequest{Profile: wideHostProfile}, time.Now())
	require.ErrorIs(t, err, errkind.Conflict)
}

func TestCancelledSplitBesideAHostWithTwoAddressesKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newLateNodeFixture(t, wideHostProfile)
	f.editMap(func(editor mapEditor) error {
		next, err := editor.PlanWave(cluster.WaveRequest{Profile: narrowHostProfile}, time.Now())
		editor.putConfig(next)
		return err
	})
	require.NoError(t, f.applyIntent(t, 5, cluster.NodeIntent{IsRemoved: true}))
	f.editMap(func(editor mapEditor) error {
		return setWaveState(editor, WaveStateRequest{State: cluster.WaveCancelled})
	})
	require.NoError(t, f.moveNode(11, 11, 10).CheckRequiredDomains(f.initialMap))
}

func TestDownNodesAdmitRemovalsAndWavesWhoseHostToleranceDoesNotDependOnThem(t *testing.T) {
	for name, scenario := range map[string]struct {
		hostSizes []int
		// The first of downIDs is removed.
		downIDs []topology.NodeID
	}{
		"spare nodes":               {[]int{4, 4, 4, 4, 4}, []topology.NodeID{1, 5, 9}},
		"dead disks on two hosts":   {[]int{4, 3, 3, 3, 3}, []topology.NodeID{1, 5}},
		"spare host":                {[]int{3, 3, 3, 3, 3, 3}, []topology.NodeID{1, 4, 7}},
		"dead host":                 {[]int{3, 3, 3, 3, 3, 3}, []topology.NodeID{1, 2, 3}},
		"one node on each host":     {slices.Repeat([]int{1}, 16), []topology.NodeID{1, 2, 3}},
		"hosts for a second stripe": {slices.Repeat([]int{3}, 11), []topology.NodeID{1, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, narrowHostProfile, scenario.hostSizes...)
			_, err := f.markNodesDown(scenario.downIDs...).PlanWave(cluster.WaveRequest{Profile: wideHostProfile}, time.Now())
			require.NoError(t, err, "merge")

			f = newHostFixture(t, wideHostProfile, scenario.hostSizes...)
			f.markNodesDown(scenario.downIDs...)
			require.NoError(t, f.applyIntent(t, scenario.downIDs[0], cluster.NodeIntent{IsRemoved: true}))
		})
	}
}

func TestWaveThatNeedsNoFurtherHostsIsAdmittedBesideAStoppedHost(t *testing.T) {
	current := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3).markNodesDown(1, 2, 3)
	for _, profile := range []erasure.Profile{wideHostProfile, narrowHostProfile} {
		_, err := current.PlanWave(cluster.WaveRequest{Profile: profile}, time.Now())
		require.NoError(t, err, profile)
	}
}
