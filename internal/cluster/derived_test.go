package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

func TestDerivedValuesAreRecomputedOnlyAfterARelevantChange(t *testing.T) {
	changeNode := func(change func(*Node)) func(*Map) *Map {
		return func(previous *Map) *Map {
			node := previous.Nodes[1]
			change(&node)
			return previous.ApplyDelta(Delta{Version: 2, Nodes: []Node{node}})
		}
	}
	previewDrain := func(previous *Map) *Map {
		return previous.PreviewNodes([]topology.NodeID{1}, NewDrainChange(false))
	}
	for name, test := range map[string]struct {
		getNext                       func(*Map) *Map
		keepsMembership, keepsVersion bool
	}{
		"same map":   {func(previous *Map) *Map { return previous }, true, true},
		"free space": {changeNode(func(node *Node) { node.FreeBytes++ }), true, false},
		"configuration": {func(previous *Map) *Map {
			return previous.ApplyDelta(Delta{Config: &Config{}})
		}, true, false},
		"state":    {getNext: changeNode(func(node *Node) { node.State = NodeLost })},
		"rack":     {getNext: changeNode(func(node *Node) { node.Rack = "other" })},
		"new node": {getNext: changeNode(func(node *Node) { node.ID = 2 })},
		"purge": {getNext: func(previous *Map) *Map {
			return previous.ApplyDelta(Delta{HasAllNodes: true})
		}},
		"preview":            {getNext: previewDrain},
		"delta of a preview": {getNext: func(previous *Map) *Map { return previewDrain(previous).ApplyDelta(Delta{}) }},
	} {
		t.Run(name, func(t *testing.T) {
			type key struct{}
			getOldValue, getNewValue := func() bool { return true }, func() bool { return false }
			previous := new(Map).ApplyDelta(Delta{
				Version: 1, Nodes: []Node{{NodeInfo: NodeInfo{ID: 1}, State: NodeUp}},
			})
			DeriveFromMembership(previous, key{}, getOldValue)
			DeriveFromVersion(previous, key{}, getOldValue)
			next := test.getNext(previous)
			require.Equal(t, test.keepsMembership, DeriveFromMembership(next, key{}, getNewValue))
			require.Equal(t, test.keepsVersion, DeriveFromVersion(next, key{}, getNewValue))
		})
	}
}
