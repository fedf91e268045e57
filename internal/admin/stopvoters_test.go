package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/replicaset"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

func TestStopCheckCoversEveryStepOfAChangeOfMembers(t *testing.T) {
	// members has a letter for each server: a voter, a learner, a voter that is short of space, or a voter of only the incoming or the outgoing half of a joint membership.
	for _, testCase := range []struct {
		members        string
		move           cluster.ReplicaMove
		stopped        []topology.NodeID
		expectedReason string
	}{
		{"vvvvvvvvl", cluster.ReplicaMove{From: 1, To: 9}, []topology.NodeID{2, 3, 4, 9}, "4 of 8 voters"},
		{"vvvvvvvvl", cluster.ReplicaMove{From: 1, To: 9}, []topology.NodeID{2, 3, 4}, ""},
		{"vvvvvvvvl", cluster.ReplicaMove{From: 1, To: 9}, []topology.NodeID{1, 2, 3, 9}, ""},
		{"vvvvvvvvllll", cluster.ReplicaMove{}, []topology.NodeID{1, 2, 9, 10, 11, 12}, "6 of 12 voters"},
		{"vvvvvvvvllll", cluster.ReplicaMove{}, []topology.NodeID{1, 2, 3}, ""},
		{"ovvvvvvvi", cluster.ReplicaMove{From: 1, To: 9}, []topology.NodeID{1, 2, 3, 4}, "4 of 8 voters"},
		{"vvvvvvvviiii", cluster.ReplicaMove{}, []topology.NodeID{1, 2, 3, 4}, "4 of 8 voters"},
		{"vvvvvvvviiii", cluster.ReplicaMove{}, []topology.NodeID{1, 2, 3}, ""},
		{"svvvvvvv", cluster.ReplicaMove{}, []topology.NodeID{2, 3, 4}, "would refuse writes"},
		{"svvvvvvv", cluster.ReplicaMove{}, []topology.NodeID{1, 2, 3}, ""},
		{"sssvvvvv", cluster.ReplicaMove{}, []topology.NodeID{4}, ""},
	} {
		delta, membership := cluster.Delta{Tablets: []cluster.Tablet{{ID: 1, Move: testCase.move}}}, replicaset.Membership{Tablet: 1}
		for index, kind := range testCase.members {
			info := cluster.NodeInfo{ID: topology.NodeID(index + 1), Rack: fmt.Sprint(index), Roles: []config.Role{config.RoleMetadata}}
			delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
			if kind == 's' {
				membership.MembersLowOnSpace = append(membership.MembersLowOnSpace, info.ID)
			}
			membership.Members = append(membership.Members,
				tablet.Member{Peer: info.GetPeer(), IsVoter: kind != 'l', IsCurrent: kind != 'l', IsJoining: kind == 'i', IsLeaving: kind == 'o'})
		}
		clusterMap := (&cluster.Map{Config: cluster.Config{Settings: metadata.NewDefaultSettings()}}).ApplyDelta(delta)
		report := &StopReport{}
		report.addTablet(clusterMap, clusterMap.PreviewNodes(testCase.stopped, markStopped), membership, testCase.stopped)
		if testCase.expectedReason == "" {
			require.Empty(t, report.Reasons, "%+v", testCase)
			continue
		}
		require.Len(t, report.Reasons, 1, "%+v", testCase)
		require.Contains(t, report.Reasons[0], testCase.expectedReason, "%+v", testCase)
	}
}
