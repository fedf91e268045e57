package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

func TestStopIsNotGrantedAfterItsMaintenanceHasExpired(t *testing.T) {
	for _, expiry := range []int64{0, 1} {
		clusterMap := newDrainingMap("abcdefghijk").PreviewNodes([]topology.NodeID{2}, func(node *cluster.Node) { node.Intent.MaintenanceExpiry = expiry })
		report := &StopReport{IsSafe: true}
		report.addNodes(clusterMap, []cluster.Node{clusterMap.Nodes[2]})
		pending, err := report.describePendingStop(false)
		require.Empty(t, pending)
		require.Equal(t, expiry == 0, err != nil, "expiry %d: %v", expiry, err)
	}
}
