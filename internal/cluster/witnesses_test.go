package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
)

func TestAbsentMachinesAreWitnessesUnlessTheyAreEarlierBoots(t *testing.T) {
	current := &Map{Nodes: map[topology.NodeID]Node{}}
	for index, node := range []Node{
		{NodeInfo: NodeInfo{Host: "a", Machine: 1}, State: NodeUp},
		{NodeInfo: NodeInfo{Host: "b", Machine: 1}, State: NodeDown},
		{NodeInfo: NodeInfo{Host: "a", Machine: 2}, State: NodeDown},
		{NodeInfo: NodeInfo{Host: "c", Machine: 3}, State: NodeDown},
		{NodeInfo: NodeInfo{Host: "d", Machine: 4}, State: NodeLost},
		{NodeInfo: NodeInfo{Host: "e", Machine: 5}, State: NodeReplaced},
		{NodeInfo: NodeInfo{Name: "later", Host: "c", Machine: 6}, State: NodeDown},
	} {
		node.ID = topology.NodeID(index + 1)
		current.Nodes[node.ID] = node
	}
	require.Equal(t, map[clock.MachineID]topology.Peer{1: {ID: 1}}, current.ListMachineWitnesses(false, "a"))
	require.Equal(t, map[clock.MachineID]topology.Peer{1: {ID: 1}, 3: {ID: 4}, 4: {ID: 5}},
		current.ListMachineWitnesses(true, "a"))
}
