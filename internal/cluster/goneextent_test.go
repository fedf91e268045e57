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
		states []NodeState
		isGone bool
	}{
		{[]NodeState{NodeReplaced, NodeReplaced, NodeLost, NodeDown, NodeDown}, false},
		{[]NodeState{NodeReplaced, NodeReplaced, NodeLost, NodeLost}, true},
	} {
		volume, current := &metadata.Volume{Code: metadata.NewDefaultSettings().Code}, &Map{Nodes: map[topology.NodeID]Node{}}
		for index, role := range volume.Code.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3}) {
			id, state := topology.NodeID(index+1), NodeUp
			if index < len(test.states) {
				state = test.states[index]
			}
			volume.Shards, current.Nodes[id] = append(volume.Shards, metadata.Shard{Role: role, Node: id}), Node{State: state}
		}
		require.Equal(t, test.isGone, current.IsExtentGone(volume, metadata.Extent{Length: 12 << 20}), test.states)
	}
}
