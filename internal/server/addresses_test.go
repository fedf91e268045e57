package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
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

// F294: a renamed node marks the holder of its new name as replaced, although that voter may return with the latest writes.
func TestVoterWithWorkingDiskDoesNotCountAsReplaced(t *testing.T) {
	const voterID, holderID topology.NodeID = 1, 2
	for name, testCase := range map[string]struct{ hasWorkingDisk, isRemoved, isReplaced bool }{
		"new node has the name":     {false, false, true},
		"renamed node has the name": {true, false, false},
		"removed afterwards":        {true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			holder := cluster.NodeInfo{ID: holderID, Name: "voter"}
			clusterMap := new(cluster.Map).ApplyDelta(cluster.Delta{Version: 1, Nodes: []cluster.Node{{NodeInfo: holder, State: cluster.NodeUp}, {
				NodeInfo: cluster.NodeInfo{ID: voterID, Name: "voter"}, State: cluster.NodeReplaced,
				HasWorkingDisk: testCase.hasWorkingDisk, Intent: cluster.NodeIntent{IsRemoved: testCase.isRemoved},
			}}})
			var resolver addressResolver
			resolver.storedMap.Store(clusterMap)
			resolver.identities.Store("address", holder)
			assert.Equal(t, testCase.isReplaced, resolver.isReplacedVoter(&cluster.Map{}, voterID), "before the first map")
			assert.Equal(t, testCase.isReplaced, resolver.isReplacedVoter(clusterMap, voterID), "with a map")
		})
	}
}
