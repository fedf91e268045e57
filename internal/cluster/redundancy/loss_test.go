package redundancy

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

func TestExtentIsGoneOnlyWithMoreGoneNodesThanParities(t *testing.T) {
	for _, test := range []struct {
		states             []cluster.NodeState
		isLost, mayRecover bool
	}{
		{
			[]cluster.NodeState{
				cluster.NodeReplaced, cluster.NodeReplaced, cluster.NodeLost, cluster.NodeDown, cluster.NodeDown,
			},
			false, true,
		},
		{
			[]cluster.NodeState{cluster.NodeReplaced, cluster.NodeReplaced, cluster.NodeLost, cluster.NodeLost}, true,
			true,
		},
		{[]cluster.NodeState{cluster.NodeLost, cluster.NodeLost, cluster.NodeLost, cluster.NodeLost}, true, true},
		{
			[]cluster.NodeState{
				cluster.NodeReplaced, cluster.NodeReplaced, cluster.NodeReplaced, cluster.NodeReplaced,
				cluster.NodeLost,
			},
			true, false,
		},
		{[]cluster.NodeState{cluster.NodeReplaced}, false, false},
	} {
		volume, current := &volumemeta.Volume{Code: metadata.NewDefaultSettings().Code}, &cluster.Map{
			Nodes: map[topology.NodeID]cluster.Node{},
		}
		for index, role := range volume.Code.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3}) {
			id, state := topology.NodeID(index+1), cluster.NodeUp
			if index < len(test.states) {
				state = test.states[index]
			}
			volume.Shards, current.Nodes[id] = append(volume.Shards,
				volumemeta.Shard{Role: role, Node: id}), cluster.Node{State: state}
		}
		isLost, mayRecover := IsExtentLost(current, volume, shard.Extent{Length: 12 << 20})
		require.Equal(t, test.isLost, isLost, test.states)
		require.Equal(t, test.mayRecover, mayRecover, test.states)
	}
}

func TestUndecodableExtentMayRecoverUntilAllItsSourcesHaveFailed(t *testing.T) {
	volume, current := &volumemeta.Volume{Code: metadata.NewDefaultSettings().Code}, &cluster.Map{
		Nodes: map[topology.NodeID]cluster.Node{},
	}
	setNode := func(id topology.NodeID, state cluster.NodeState, epoch uint64) {
		node := cluster.Node{State: state, Epoch: epoch}
		node.Roles = []config.Role{config.RoleStorage}
		current.Nodes[id] = node
	}
	for index, role := range volume.Code.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3}) {
		id := topology.NodeID(index + 1)
		volume.Shards = append(volume.Shards,
			volumemeta.Shard{Number: uint32(id), Role: role, Node: id, AuditedEpoch: 1})
		setNode(id, cluster.NodeUp, 1)
	}
	volume.SetUndecodableBlocks(shard.NewRanges(0, 2))
	failDecode := func(nextBlock int64) {
		volume.Decoding = volumemeta.DecodeProgress{
			SourceDigest: ComputeSourceDigest(current, volume), NextBlock: nextBlock,
		}
	}
	assertMayRecover := func(expected bool, stage string) {
		_, mayRecover := IsExtentLost(current, volume, shard.Extent{Length: 12 << 20})
		assert.Equal(t, expected, mayRecover, stage)
	}
	for _, state := range []cluster.NodeState{cluster.NodeDown, cluster.NodeLost} {
		setNode(1, state, 1)
		failDecode(2)
		assertMayRecover(true, state.String())
	}
	setNode(1, cluster.NodeUp, 2)
	assertMayRecover(true, "returned")
	failDecode(2)
	assertMayRecover(true, "tried before the audit")
	volume.Shards[0].AuditedEpoch = 2
	assertMayRecover(true, "audited")
	failDecode(1)
	assertMayRecover(true, "partly tried")
	failDecode(2)
	assertMayRecover(false, "tried with all sources")
	setNode(1, cluster.NodeReplaced, 2)
	failDecode(2)
	assertMayRecover(false, "replaced")
}

// F312.
func TestExtentMayRecoverWhileReplacedNodesMayReturnWithTheirDisks(t *testing.T) {
	for name, testCase := range map[string]struct {
		absentNode cluster.Node
		mayRecover bool
	}{
		"known node has the name": {cluster.Node{State: cluster.NodeReplaced, HasWorkingDisk: true}, true},
		"known node has the name, failed disk": {
			cluster.Node{State: cluster.NodeReplaced, DownReason: cluster.DiskFailed}, true,
		},
		"new node has the name": {cluster.Node{State: cluster.NodeReplaced}, false},
		"removed": {
			cluster.Node{
				State: cluster.NodeReplaced, DownReason: cluster.DiskFailed,
				Intent: cluster.NodeIntent{IsRemoved: true},
			},
			false,
		},
	} {
		volume, current := &volumemeta.Volume{Code: metadata.NewDefaultSettings().Code}, &cluster.Map{
			Nodes: map[topology.NodeID]cluster.Node{},
		}
		for index, role := range volume.Code.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3}) {
			id, node := topology.NodeID(index+1), cluster.Node{State: cluster.NodeUp}
			if index < 4 {
				node = testCase.absentNode
			}
			volume.Shards, current.Nodes[id] = append(volume.Shards, volumemeta.Shard{Role: role, Node: id}), node
		}
		isLost, mayRecover := IsExtentLost(current, volume, shard.Extent{Length: 12 << 20})
		assert.True(t, isLost, name)
		assert.Equal(t, testCase.mayRecover, mayRecover, name)
	}
}
