package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
)

func TestJointRemovalDoesNotCountALateNodeOfAChangedHost(t *testing.T) {
	for name, intent := range map[string]cluster.NodeIntent{"removal": {IsRemoved: true}, "drain": {IsDraining: true}} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 4, 3, 5, 3, 3)
			f.markNodesDown(8, 9, 10, 11, 12)
			for _, id := range []topology.NodeID{8, 9, 10} {
				f.moveNode(id, id, 10)
			}
			applyJointIntent := func(firstID, secondID topology.NodeID) error {
				return f.service.editMap(t.Context(), f.leader, func(editor mapEditor) error {
					return setIntents(editor, IntentRequest{Next: map[topology.NodeID]cluster.NodeIntent{firstID: intent, secondID: intent}})
				})
			}
			require.ErrorIs(t, applyJointIntent(12, 5), errkind.Conflict)
			require.NoError(t, applyJointIntent(12, 1), "the first host has a spare node")
			require.NoError(t, f.moveNode(11, 11, 10).CheckRequiredDomains(f.initialMap))
		})
	}
}

func TestJointRemovalDoesNotCountLateNodesOfTwoHosts(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 4, 3, 5, 5, 3)
	f.markNodesDown(8, 9, 10, 11, 12, 13, 14, 15, 16, 17)
	for _, id := range []topology.NodeID{8, 9, 10} {
		f.moveNode(id, id, 10)
		f.moveNode(id+5, id+5, 11)
	}
	removeNodes := func(ids ...topology.NodeID) error {
		request := IntentRequest{Next: map[topology.NodeID]cluster.NodeIntent{}}
		for _, id := range ids {
			request.Next[id] = cluster.NodeIntent{IsRemoved: true}
		}
		return f.service.editMap(t.Context(), f.leader, func(editor mapEditor) error { return setIntents(editor, request) })
	}
	require.ErrorIs(t, removeNodes(12, 17, 5), errkind.Conflict)
	require.NoError(t, removeNodes(12, 17, 1), "the first host has a spare node")
}

func TestNewCohortDoesNotCountAHostWithTwoAddressesTwice(t *testing.T) {
	for name, scenario := range map[string]struct {
		hostSizes []int
		expected  erasure.Profile
	}{
		"tolerance depends on late nodes":     {[]int{3, 3, 6, 3}, narrowHostProfile},
		"tolerance holds without those nodes": {[]int{3, 3, 6, 3, 3}, wideHostProfile},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, scenario.hostSizes...)
			f.editMap(func(editor mapEditor) error {
				next := editor.Config
				next.Policies = map[string]cluster.Policy{"c0": {Profile: narrowHostProfile}}
				editor.putConfig(next)
				return nil
			})
			f.markNodesDown(7, 8, 9, 10, 11, 12)
			for _, id := range []topology.NodeID{7, 8, 9} {
				f.moveNode(id, id, 10)
			}
			info := f.initialMap.Nodes[1].NodeInfo
			info.ID, info.Name, info.Address, info.Cohort = 91, "n91", getHostAddress(0, 91), "c1"
			require.Equal(t, scenario.expected, f.registerNode(info).GetPolicy("c1").Profile)
		})
	}
}
