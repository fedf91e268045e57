package cluster

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// F312.
func TestExtentMayRecoverWhileReplacedNodesMayReturnWithTheirDisks(t *testing.T) {
	for name, testCase := range map[string]struct {
		absentNode Node
		mayRecover bool
	}{
		"known node has the name":              {Node{State: NodeReplaced, HasWorkingDisk: true}, true},
		"known node has the name, failed disk": {Node{State: NodeReplaced, DownReason: DiskFailed}, true},
		"new node has the name":                {Node{State: NodeReplaced}, false},
		"removed":                              {Node{State: NodeReplaced, DownReason: DiskFailed, Intent: NodeIntent{IsRemoved: true}}, false},
	} {
		volume, current := &metadata.Volume{Code: metadata.NewDefaultSettings().Code}, &Map{Nodes: map[topology.NodeID]Node{}}
		for index, role := range volume.Code.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3}) {
			id, node := topology.NodeID(index+1), Node{State: NodeUp}
			if index < 4 {
				node = testCase.absentNode
			}
			volume.Shards, current.Nodes[id] = append(volume.Shards, metadata.Shard{Role: role, Node: id}), node
		}
		isGone, mayRecover := current.IsExtentGone(volume, metadata.Extent{Length: 12 << 20})
		assert.True(t, isGone, name)
		assert.Equal(t, testCase.mayRecover, mayRecover, name)
	}
}
