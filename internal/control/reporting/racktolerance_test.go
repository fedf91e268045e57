package reporting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

func TestRackTolerance(t *testing.T) {
	for name, test := range map[string]struct {
		profile string
		// racks has one letter per slot. The node of an upper-case letter is down.
		racks                 string
		usedSlots             int
		expectedCount         int
		expectedCriticalRacks []string
	}{
		"12+3 in 7 racks":  {"12+3", "abcdefgabcdefga", 12, 0, []string{"a"}},
		"12+4 in 7 racks":  {"12+4", "abcdefgabcdefgab", 12, 1, nil},
		"12+3 in 15 racks": {"12+3", "abcdefghijklmno", 12, 2, nil},
		"6+3":              {"6+3", "abcdefabcdefabc", 12, 1, nil},
		"second stripe":    {"6+3", "abcdefggcdefgbc", 12, 0, []string{"g"}},
		"unused slots":     {"12+3", "abcdefgabcdefga", 1, 1, nil},
		"node down":        {"12+3", "Xbcdefghijklmnb", 12, 0, []string{"b"}},
		"not tolerant":     {"12+3", "aaaaefghijklmno", 12, -1, []string{"a"}},
	} {
		profile, err := erasure.ParseProfile(test.profile)
		require.NoError(t, err)
		clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}
		for slot, rack := range test.racks {
			info := cluster.NodeInfo{
				ID: topology.NodeID(slot + 1), Rack: string(rack), Roles: []config.Role{config.RoleStorage},
			}
			node := cluster.Node{NodeInfo: info}
			if rack >= 'a' {
				node.State = cluster.NodeUp
			}
			clusterMap.Nodes[node.ID] = node
		}
		var state volumemeta.VolumeState
		state.Code, state.Profile = erasure.Code{DataSlots: 12, ParitySlots: 4, Basis: erasure.Nested}, profile
		state.Usage.BlocksByUsedSlots = map[int]int64{test.usedSlots: 1}
		for _, role := range state.Code.ListRoles(profile) {
			state.Shards = append(state.Shards,
				volumemeta.Shard{Role: role, Node: topology.NodeID(state.Code.GetSlot(role) + 1)})
		}
		require.Equal(t, RackTolerance{test.expectedCount, test.expectedCriticalRacks},
			GetRackTolerance(clusterMap, &state), name)
	}
}
