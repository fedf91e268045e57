package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

func TestNodesThatShareALinkGetTheFirstUpNodeOfTheirHostAsBroker(t *testing.T) {
	clusterMap, group := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}, groupRequest{}
	for id, address := range map[topology.NodeID]string{1: "a:1", 2: "a:2", 3: "a:3", 4: "b:1", 5: "b:2"} {
		info := cluster.NodeInfo{ID: id, Address: address, SharesLink: id != 4}
		clusterMap.Nodes[id] = cluster.Node{NodeInfo: info, State: cluster.NodeUp}
		group = group.addNode(clusterMap.Nodes[id], id%2 == 0)
	}
	var brokers linkBrokers
	requireBrokers := func(expected ...topology.NodeID) {
		group.LinkBrokers = brokers.listBrokers(clusterMap, group)
		for index, brokerID := range expected {
			require.Equal(t, clusterMap.Nodes[brokerID].GetPeer(), group.getProbe(topology.NodeID(index+1)).LinkBroker)
		}
	}
	requireBrokers(1, 1, 1, 0, 5)
	first := clusterMap.Nodes[1]
	first.State = cluster.NodeDown
	clusterMap.Nodes[1], clusterMap.Version = first, 1
	requireBrokers(2, 2, 2, 0, 5)
}
