package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/reporting"
)

// selectFirstNode has the cohorts old and new, with a node in each of their racks. It selects the first node of old.
func selectFirstNode(oldRacks, newRacks string) selection {
	clusterMap := newDrainingMap(oldRacks + newRacks)
	for id, node := range clusterMap.Nodes {
		if node.Cohort, node.Intent = "old", (cluster.NodeIntent{}); int(id) > len(oldRacks) {
			node.Cohort = "new"
		}
		clusterMap.Nodes[id] = node
	}
	return selection{clusterMap, []cluster.Node{clusterMap.Nodes[1]}}
}

func TestCohortObstacles(t *testing.T) {
	const fullRacks = "aaabbbcccdddeee"
	for name, test := range map[string]struct {
		oldRacks, newRacks string
		allowsOtherCohorts bool
		storedBytes        int64
		expectedPattern    string
	}{
		"spare node":        {fullRacks + "a", fullRacks, false, 0, "^$"},
		"single cohort":     {fullRacks, "", false, 0, "^$"},
		"already too small": {"abcdefghi", "abcdefghi", false, 0, "^$"},
		"too few nodes":     {fullRacks, fullRacks, false, 0, `cohort old would keep 14 nodes in 5 racks.* needs 15 .* move to cohort new \(6\+3\)`},
		"too few racks":     {fullRacks + "b", fullRacks, false, 0, "cohort old would keep 15 nodes .* at most 3 in each rack"},
		"no receiver":       {fullRacks, "a", false, 0, "would be shared"},
		"allowed":           {fullRacks, fullRacks, true, 150, "^$"},
		"full receiver":     {fullRacks, fullRacks, true, 151, "holds 151 bytes.* 150 free"},
	} {
		usage := reporting.UsageReport{Nodes: map[topology.NodeID]reporting.NodeUsage{2: {StoredBytes: test.storedBytes}}}
		require.Regexp(t, test.expectedPattern, joinReasons(listCohortObstacles(selectFirstNode(test.oldRacks, test.newRacks), usage, test.allowsOtherCohorts)), name)
	}
}
