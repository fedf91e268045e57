package cluster

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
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

func TestUndecodableExtentMayRecoverUntilAllItsSourcesHaveFailed(t *testing.T) {
	volume, current := &metadata.Volume{Code: metadata.NewDefaultSettings().Code}, &Map{Nodes: map[topology.NodeID]Node{}}
	setNode := func(id topology.NodeID, state NodeState, epoch uint64) {
		node := Node{State: state, Epoch: epoch}
		node.Roles = []config.Role{config.RoleStorage}
		current.Nodes[id] = node
	}
	for index, role := range volume.Code.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3}) {
		id := topology.NodeID(index + 1)
		volume.Shards = append(volume.Shards, metadata.Shard{Number: uint32(id), Role: role, Node: id, AuditedEpoch: 1})
		setNode(id, NodeUp, 1)
	}
	volume.SetUndecodableBlocks(shard.NewRanges(0, 2))
	failDecode := func(nextBlock int64) {
		volume.Decoding = metadata.DecodeProgress{SourceDigest: current.ComputeSourceDigest(volume), NextBlock: nextBlock}
	}
	assertMayRecover := func(expected bool, stage string) {
		_, mayRecover := current.IsExtentGone(volume, metadata.Extent{Length: 12 << 20})
		assert.Equal(t, expected, mayRecover, stage)
	}
	for _, state := range []NodeState{NodeDown, NodeLost} {
		setNode(1, state, 1)
		failDecode(2)
		assertMayRecover(true, state.String())
	}
	setNode(1, NodeUp, 2)
	assertMayRecover(true, "returned")
	failDecode(2)
	assertMayRecover(true, "tried before the audit")
	volume.Shards[0].AuditedEpoch = 2
	assertMayRecover(true, "audited")
	failDecode(1)
	assertMayRecover(true, "partly tried")
	failDecode(2)
	assertMayRecover(false, "tried with all sources")
	setNode(1, NodeReplaced, 2)
	failDecode(2)
	assertMayRecover(false, "replaced")
}
