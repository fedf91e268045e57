package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
)

func TestCollectionDoesNotAwaitTheSweepsOfLaterRequests(t *testing.T) {
	f := newRootFixture(t, cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp})
	f.editMap(func(editor mapEditor) error {
		next := editor.Config
		next.CollectionEpoch = 2
		editor.putConfig(next)
		return nil
	})
	s := newSweeper(f.rootTerm, nil, nil)
	s.records = map[topology.NodeID]sweepRecord{1: {CollectionEpoch: 1}}
	for collectionEpoch, expectedCount := range []int{1, 0, 1} {
		nodeCount, err := s.servePendingSweepCount(t.Context(), uint64(collectionEpoch))
		require.NoError(t, err)
		require.Equal(t, expectedCount, nodeCount, "collectionEpoch %d", collectionEpoch)
	}
}
