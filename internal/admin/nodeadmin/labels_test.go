package nodeadmin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
)

// F1182. Each node has its recorded rack, the rack in its file, and "!" if that file has another cohort.
func TestConfirmationIncludesTheWholeRenamedRack(t *testing.T) {
	for name, test := range map[string]struct {
		nodes       []string
		expectedIDs []topology.NodeID
		expectedErr error
	}{
		"renamed racks":           {[]string{"ay", "ay", "bz"}, []topology.NodeID{1, 2}, nil},
		"divided rack":            {[]string{"ay", "ay", "az", "aa"}, []topology.NodeID{1, 2}, nil},
		"moves into another rack": {[]string{"ab", "ab", "aa", "aa", "bb", "bb"}, []topology.NodeID{1}, nil},
		"moves of half a rack":    {[]string{"ab", "aa", "bb"}, []topology.NodeID{1}, nil},
		"rack with another name":  {[]string{"ab", "ab", "bb"}, []topology.NodeID{1, 2}, nil},
		"selected cohort":         {[]string{"ay!", "ay"}, []topology.NodeID{1, 2}, nil},
		"unselected cohort":       {[]string{"ay", "ay!"}, nil, errkind.Conflict},
	} {
		var nodes []cluster.Node
		for index, word := range test.nodes {
			node := cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
				ID: topology.NodeID(index + 1), Rack: word[:1], Roles: []config.Role{config.RoleStorage},
			}}
			if word[1] != word[0] {
				node.UnconfirmedLabels = &cluster.NodeLabels{Rack: word[1:2], Cohort: word[2:]}
			}
			nodes = append(nodes, node)
		}
		for _, level := range []release.Level{release.Level5 - 1, release.Level5} {
			delta := cluster.Delta{Config: &cluster.Config{FormatVersion: level}, Nodes: nodes}
			confirmed, err := addRenamedRackNodes(new(cluster.Map).ApplyDelta(delta), nodes[:1])
			require.ErrorIs(t, err, test.expectedErr, "%s, level %d", name, level)
			require.ElementsMatch(t, test.expectedIDs, cluster.ListNodeIDs(confirmed), "%s, level %d", name, level)
		}
	}
}
