package ranges

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

func TestLargeBatchWaitsWhileTheDestinationIsFull(t *testing.T) {
	admit := func(level tablet.SpaceLevel, serverCount int, isLast bool) error {
		clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}
		var members []tablet.Member
		for id := range topology.NodeID(12) {
			members = append(members, tablet.Member{Peer: topology.Peer{ID: id}, IsVoter: true, IsCurrent: true})
			if int(id) < serverCount {
				clusterMap.Nodes[id] = cluster.Node{NodeInfo: cluster.NodeInfo{MetadataSpace: level}}
			}
		}
		return admitChunk(clusterMap, members, metadata.Chunk{IsLast: isLast})
	}
	require.ErrorIs(t, admit(tablet.SpaceFull, 5, false), errkind.NoSpace)
	require.NoError(t, admit(tablet.SpaceFull, 4, false))
	require.NoError(t, admit(tablet.SpaceFull, 12, true))
	require.NoError(t, admit(tablet.SpaceLow, 12, false))
}
