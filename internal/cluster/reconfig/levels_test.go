package reconfig

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

func TestPlanFinalization(t *testing.T) {
	type node struct {
		maxLevel release.Level
		state    cluster.NodeState
	}
	for name, test := range map[string]struct {
		nodes               []node
		expectedLevel       release.Level
		expectedOutdatedIDs []topology.NodeID
	}{
		"one level":            {[]node{{4, cluster.NodeUp}, {4, cluster.NodeUp}}, 4, nil},
		"mixed":                {[]node{{5, cluster.NodeUp}, {4, cluster.NodeUp}}, 4, []topology.NodeID{2}},
		"all upgraded":         {[]node{{5, cluster.NodeUp}, {5, cluster.NodeDown}}, 5, nil},
		"down, former release": {[]node{{5, cluster.NodeUp}, {4, cluster.NodeDown}}, 4, []topology.NodeID{2}},
		"down, without levels": {[]node{{5, cluster.NodeUp}, {0, cluster.NodeDown}}, 4, []topology.NodeID{2}},
		"nothing to finalize":  {[]node{{4, cluster.NodeUp}, {0, cluster.NodeDown}}, 4, nil},
		"lost and replaced": {
			[]node{{5, cluster.NodeUp}, {4, cluster.NodeLost}, {4, cluster.NodeReplaced}}, 5, nil,
		},
		"only a lost node knows": {[]node{{4, cluster.NodeUp}, {5, cluster.NodeLost}}, 4, nil},
		"two new levels":         {[]node{{6, cluster.NodeUp}, {5, cluster.NodeUp}}, 5, []topology.NodeID{2}},
	} {
		delta := cluster.Delta{Config: &cluster.Config{FormatVersion: 4}}
		for index, entry := range test.nodes {
			info := cluster.NodeInfo{ID: topology.NodeID(index + 1), Name: fmt.Sprint(index)}
			info.Release.MaxLevel = entry.maxLevel
			delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: entry.state})
		}
		level, outdatedNodes := PlanFinalization(new(cluster.Map).ApplyDelta(delta))
		require.Equal(t, test.expectedLevel, level, name)
		require.ElementsMatch(t, test.expectedOutdatedIDs, cluster.ListNodeIDs(outdatedNodes), name)
	}
}
