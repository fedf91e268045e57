package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

func TestSweepSkipsUnservedShardsThatARestoreMayNeed(t *testing.T) {
	former := cluster.Node{State: cluster.NodeUp, HasLostStorageRole: true}
	surveyed := former
	surveyed.SurveyedEpoch = 1
	for name, test := range map[string]struct {
		node          cluster.Node
		restore       cluster.Restore
		expectedCount int
	}{
		"no restore":             {former, cluster.Restore{}, 1},
		"no record of the role":  {cluster.Node{State: cluster.NodeUp}, cluster.Restore{}, 1},
		"no record, quarantine":  {cluster.Node{State: cluster.NodeUp}, cluster.Restore{Epoch: 1, HasQuarantine: true}, 0},
		"drained":                {cluster.Node{State: cluster.NodeUp, Intent: cluster.NodeIntent{IsDraining: true}}, cluster.Restore{}, 1},
		"quarantine":             {former, cluster.Restore{Epoch: 1, HasQuarantine: true}, 0},
		"unreadable objects":     {former, cluster.Restore{Epoch: 1, AwaitsUnsurveyedNodes: true}, 0},
		"surveyed":               {surveyed, cluster.Restore{Epoch: 1, AwaitsUnsurveyedNodes: true}, 1},
		"nothing was unreadable": {former, cluster.Restore{Epoch: 1}, 1},
	} {
		clusterMap := &cluster.Map{Config: cluster.Config{Restore: test.restore}, Nodes: map[topology.NodeID]cluster.Node{1: test.node}}
		require.Len(t, listUnservedNodes(clusterMap, map[topology.NodeID]DiskReport{1: {HasUnservedShards: true}}), test.expectedCount, name)
	}
}
