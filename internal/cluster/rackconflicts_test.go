package cluster

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/config"
)

// Each word of a layout is a node: its host, its recorded rack, the rack in its file, and "!" if it is stopped.
// The expected value has a "x" for each node with a conflict.
func TestRackConflicts(t *testing.T) {
	for name, test := range map[string]struct{ layout, expected string }{
		"move into another rack":         {"1aa 2ab 3bb", ".x."},
		"move into a stopped rack":       {"1aa 2aB 3bb!", ".x."},
		"move into a new rack":           {"1aa 2az 3bb", "..."},
		"moves from two racks into one":  {"1aa 2az 3bz", ".xx"},
		"renamed racks":                  {"1ay 2ay 3bz", "..."},
		"exchanged names":                {"1ab 2ab 3ba", "..."},
		"host in two racks":              {"1aa 1bb 2aa 3bb", "xx.."},
		"corrected file on such a host":  {"1aa 1ba 2aa 3bb", ".x.."},
		"address of a stopped host":      {"1aa 1bb! 2aa 3bb", ".x.."},
		"test cluster beside a new host": {"1aa 1bb 1cc 2aa", "...."},
	} {
		var nodes []Node
		for index, word := range strings.Fields(test.layout) {
			node := Node{State: NodeUp, NodeInfo: NodeInfo{
				ID: topology.NodeID(index + 1), Host: word[:1], Rack: word[1:2], Roles: []config.Role{config.RoleStorage},
			}}
			if word[2] != word[1] {
				node.UnconfirmedLabels = &NodeLabels{Rack: word[2:3]}
			}
			if strings.HasSuffix(word, "!") {
				node.State = NodeDown
			}
			nodes = append(nodes, node)
		}
		conflicts := new(Map).ApplyDelta(Delta{Nodes: nodes}).GetRackConflicts()
		for index, node := range nodes {
			require.Equal(t, test.expected[index] == 'x', conflicts.HasNode(node), "%s: node %d", name, index)
		}
	}
}
