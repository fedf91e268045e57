package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
)

// newSelectionMap has the nodes 1 to 3 in cohort old and 4 to 6 in cohort new, in the racks r0, r1 and r2 in turn.
func newSelectionMap() *Map {
	var delta Delta
	for index := range 6 {
		delta.Nodes = append(delta.Nodes, Node{State: NodeUp, NodeInfo: NodeInfo{
			ID: topology.NodeID(index + 1), Name: fmt.Sprint("n", index+1), Host: fmt.Sprint("h", index%3),
			Rack: fmt.Sprint("r", index%3), Cohort: []string{"old", "new"}[index/3],
		}})
	}
	return new(Map).ApplyDelta(delta)
}

func TestSelectionNeedsAMatchOfEachKind(t *testing.T) {
	for name, test := range map[string]struct {
		selector NodeSelector
		// expectedIDs is nil if the selection is refused.
		expectedIDs []topology.NodeID
	}{
		"two racks":            {NodeSelector{Racks: []string{"r0", "r1"}}, []topology.NodeID{1, 2, 4, 5}},
		"rack and cohort":      {NodeSelector{Racks: []string{"r0"}, Cohorts: []string{"old"}}, []topology.NodeID{1}},
		"host and cohort":      {NodeSelector{Hosts: []string{"h1"}, Cohorts: []string{"new"}}, []topology.NodeID{5}},
		"host of another rack": {NodeSelector{Hosts: []string{"h0", "h1"}, Racks: []string{"r0"}}, nil},
		"name on another host": {NodeSelector{Names: []string{"n1"}, Hosts: []string{"h1"}}, nil},
		"unknown cohort":       {NodeSelector{Cohorts: []string{"old", "older"}}, nil},
	} {
		selected, err := newSelectionMap().SelectNodes(test.selector)
		if test.expectedIDs == nil {
			require.ErrorIs(t, err, errkind.NotFound, name)
		} else {
			require.Equal(t, test.expectedIDs, ListNodeIDs(selected), name)
		}
	}
}

func TestRackSelectsANodeWhoseMoveIntoItIsUnconfirmed(t *testing.T) {
	clusterMap := newSelectionMap().PreviewNodes([]topology.NodeID{3}, func(node *Node) {
		node.UnconfirmedLabels = &NodeLabels{Rack: "R0", Cohort: node.Cohort}
	})
	for rack, expectedIDs := range map[string][]topology.NodeID{"r0": {1, 3, 4}, "r2": {3, 6}} {
		selected, err := clusterMap.SelectNodes(NodeSelector{Racks: []string{rack}})
		require.NoError(t, err)
		require.Equal(t, expectedIDs, ListNodeIDs(selected), rack)
	}
}
