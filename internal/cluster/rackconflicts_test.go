package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// Each word of a layout is a node: its host, its recorded rack, the rack in its file, and "!" if it is stopped.
// The expected value has a "x" for each node with a conflict.
func TestRackConflicts(t *testing.T) {
	for name, test := range map[string]struct{ layout, expected string }{
		"move into another rack":         {"1aa 2ab 3bb", ".x."},
		"move into a stopped rack":       {"1aa 2aB 3bb!", ".x."},
		"move into a new rack":           {"1aa 2az 3bb", "..."},
		"moves from two racks into one":  {"1aa 2az 3bz 4bb", ".xx."},
		"move into a renamed rack":       {"1aa 2az 3bz", ".x."},
		"new host in a renamed rack":     {"1ay 2ay 3yy 4bb", "...."},
		"new host in a divided rack":     {"1aa 2aa 3ay 4ay 5yy", "....."},
		"new disk in a renamed rack":     {"1ay 1yy 2ay 3bb 4bb", "....."},
		"partly confirmed rack":          {"1yy 2yy 3ay", "..."},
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
		conflicts := new(Map).ApplyDelta(Delta{Config: &Config{FormatVersion: release.Level5}, Nodes: nodes}).GetRackConflicts()
		for index, node := range nodes {
			require.Equal(t, test.expected[index] == 'x', conflicts.HasNode(node), "%s: node %d", name, index)
		}
	}
}

// F1185, F1187. Random histories of registrations, changed files and confirmations.
func TestRacksAreSafeAndIndependentOfTheOrderOfChanges(t *testing.T) {
	random, levels := rand.New(rand.NewPCG(1, 2)), &Config{FormatVersion: release.Level5}
	selectRack := func() string { return string("abyz"[random.IntN(4)]) }
	joinedCount, conflictCount := 0, 0
	for range 200 {
		current := new(Map).ApplyDelta(Delta{Config: levels})
		for range 30 {
			id := topology.NodeID(1 + random.IntN(10))
			node := current.Nodes[id]
			node.State = NodeUp
			node.SetInfo(NodeInfo{ID: id, Host: id.String(), Rack: selectRack(), Roles: []config.Role{config.RoleStorage}})
			if random.IntN(4) == 0 {
				node.Rack, node.UnconfirmedLabels = node.getConfiguredRack(), nil
			}
			current = current.ApplyDelta(Delta{Nodes: []Node{node}})
			nodes := current.ListNodes(Node.IsUpStorage)
			require.Equal(t, new(Map).ApplyDelta(Delta{Config: levels, Nodes: nodes}).Nodes, current.Nodes)

			// The nodes without a conflict count in one rack if they share either name.
			countedRacks := map[rackPair]string{}
			for _, node := range nodes {
				if current.GetRackConflicts().HasNode(node) {
					conflictCount++
					continue
				}
				if node.GetRack() != node.Rack {
					joinedCount++
				}
				for _, name := range []rackPair{{recorded: node.Rack}, {configured: node.getConfiguredRack()}} {
					countedRacks[name] = cmp.Or(countedRacks[name], node.GetRack())
					require.Equal(t, countedRacks[name], node.GetRack(), "%v", name)
				}
			}
		}
	}
	require.Positive(t, joinedCount)
	require.Positive(t, conflictCount)
}

// F1220. The files of 6 racks get one name, a rack at a time.
func TestJoinThatPreventsWritesIsIgnored(t *testing.T) {
	settings := Config{
		FormatVersion: release.Level5, FailureDomain: placement.RackDomain, Settings: metadata.NewDefaultSettings(),
	}
	var nodes []Node
	for index := range 18 {
		nodes = append(nodes, Node{State: NodeUp, NodeInfo: NodeInfo{
			ID: topology.NodeID(index + 1), Host: fmt.Sprint("host", index), Rack: fmt.Sprint("r", index/3),
			Roles: []config.Role{config.RoleStorage},
		}})
	}
	countRacks := func(current *Map) int {
		return len(DeriveFromMembership(current, t, func() map[string]bool {
			racks := map[string]bool{}
			for _, node := range current.Nodes {
				require.False(t, current.GetRackConflicts().HasNode(node))
				racks[node.GetRack()] = true
			}
			return racks
		}))
	}
	current := new(Map).ApplyDelta(Delta{Config: &settings, Nodes: nodes})
	for rackIndex, expectedCount := range []int{6, 5, 4, 3, 2, 6} {
		renamed := nodes[3*rackIndex : 3*rackIndex+3]
		for index := range renamed {
			renamed[index].UnconfirmedLabels = &NodeLabels{Rack: "hall1"}
		}
		current = current.ApplyDelta(Delta{Nodes: renamed})
		require.Equal(t, expectedCount, countRacks(current), "after rack %d", rackIndex)
		require.Equal(t, rackIndex == 5, current.HasTooFewConfiguredRacks())
	}

	// Without that failure domain, the join refuses no write. The previous map must not change.
	settings.FailureDomain = placement.HostDomain
	require.Equal(t, 1, countRacks(current.ApplyDelta(Delta{Config: &settings})))
	require.Equal(t, 6, countRacks(current.WithDerivedValues()))
}
