package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func TestExtentIsGoneOnlyWithMoreGoneNodesThanParities(t *testing.T) {
	for _, test := range []struct {
		states             []NodeState
		isGone, mayRecover bool
	}{
		{[]NodeState{NodeReplaced, NodeReplaced, NodeLost, NodeDown, NodeDown}, false, true},
		{[]NodeState{NodeReplaced, NodeReplaced, NodeLost, NodeLost}, true, true},
		{[]NodeState{NodeLost, NodeLost, NodeLost, NodeLost}, true, true},
		{[]NodeState{NodeReplaced, NodeReplaced, NodeReplaced, NodeReplaced, NodeLost}, true, false},
		{[]NodeState{NodeReplaced}, false, false},
	} {
		volume, current := &metadata.Volume{Code: metadata.NewDefaultSettings().Code}, &Map{Nodes: map[topology.NodeID]Node{}}
		for index, role := range volume.Code.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3}) {
			id, state := topology.NodeID(index+1), NodeUp
			if index < len(test.states) {
				state = test.states[index]
			}
			volume.Shards, current.Nodes[id] = append(volume.Shards, metadata.Shard{Role: role, Node: id}), Node{State: state}
		}
		isGone, mayRecover := current.IsExtentGone(volume, metadata.Extent{Length: 12 << 20})
		require.Equal(t, test.isGone, isGone, test.states)
		require.Equal(t, test.mayRecover, mayRecover, test.states)
	}
}
