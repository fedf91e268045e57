package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// F193: deploy derives names from addresses, so a known node that takes a voter's address takes its name too.
func TestRenamedNodeReplacesNoRootMember(t *testing.T) {
	const voterID, otherID, registeredID, newID topology.NodeID = 1, 2, 3, 4
	storedMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}
	for id, name := range map[topology.NodeID]string{voterID: "voter", otherID: "other", registeredID: "voter"} {
		storedMap.Nodes[id] = cluster.Node{NodeInfo: cluster.NodeInfo{ID: id, Name: name}}
	}
	for id, isReplacement := range map[topology.NodeID]bool{voterID: false, otherID: false, registeredID: true, newID: true} {
		var resolver addressResolver
		resolver.storedMap.Store(storedMap)
		resolver.identities.Store("address", cluster.NodeInfo{ID: id, Name: "voter"})
		require.Equal(t, isReplacement, resolver.isReplacedRootMember(voterID), "node %d", id)
	}
}
