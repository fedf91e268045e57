package coordinator

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/rpc"
)

func TestRemovalRevokesOnlyACertificateThatNoOtherNodeHas(t *testing.T) {
	first := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "first", CertificateSerial: "a1"}}
	second := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 2, Name: "second", CertificateSerial: "a1"}}
	unknown := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 3, Name: "unknown"}}
	f := newRootFixtureWithNodes(t, first, second, unknown)
	removed := map[topology.NodeID]cluster.NodeIntent{}
	removeNode := func(node cluster.Node) []rpc.SerialNumber {
		next := map[topology.NodeID]cluster.NodeIntent{node.ID: {IsRemoved: true}}
		clusterMap := f.editMap(func(editor mapEditor) error {
			return setIntents(editor, IntentRequest{Expected: removed, Next: next})
		})
		maps.Copy(removed, next)
		return clusterMap.RevokedSerials.ListSerials()
	}
	require.Empty(t, removeNode(unknown))
	require.Empty(t, removeNode(first))
	require.Equal(t, []rpc.SerialNumber{"a1"}, removeNode(second))
}
