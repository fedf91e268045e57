package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/rpc"
)

func listLinks(callers, callees []rpc.NodeID) (links []link) {
	for _, caller := range callers {
		for _, callee := range callees {
			links = append(links, link{caller, callee})
		}
	}
	return links
}

func TestSelectVertexCover(t *testing.T) {
	type nodes = []rpc.NodeID
	for name, testCase := range map[string]struct {
		links                        []link
		previousCover, expectedCover nodes
	}{
		"healed link":                  {nil, nodes{1}, nil},
		"one direction":                {[]link{{2, 1}}, nil, nodes{2}},
		"tie keeps the previous cover": {[]link{{1, 2}}, nodes{2}, nodes{2}},
		"one callee of three callers":  {listLinks(nodes{1, 2, 3}, nodes{4}), nodes{1}, nodes{4}},
		"three nodes that cannot dial": {listLinks(nodes{5, 6, 7}, nodes{1, 2, 3, 4}), nil, nodes{5, 6, 7}},
		"two racks":                    {append(listLinks(nodes{1, 3, 5}, nodes{2, 4, 6}), listLinks(nodes{2, 4, 6}, nodes{1, 3, 5})...), nil, nodes{1, 3, 5}},
	} {
		require.ElementsMatch(t, testCase.expectedCover, selectVertexCover(testCase.links, testCase.previousCover), name)
	}
}
