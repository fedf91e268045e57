package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/config"
)

// F1154: each name of a machine was joined with every other, which takes hours at this size.
func TestMachinesWithManyAddressesCountAsOneHostEach(t *testing.T) {
	const nodeCount, machineCount = 100_000, 2
	delta := Delta{Version: 1, Config: &Config{FormatVersion: release.Level5}}
	for index := range nodeCount {
		delta.Nodes = append(delta.Nodes, Node{State: NodeUp, NodeInfo: NodeInfo{
			ID: topology.NodeID(index + 1), Address: fmt.Sprintf("host-%06d:1", index),
			Machine: clock.MachineID(1 + index%machineCount), Roles: []config.Role{config.RoleStorage},
		}})
	}
	nodeCounts := map[string]int{}
	for _, node := range new(Map).ApplyDelta(delta).Nodes {
		nodeCounts[node.GetPlacementNode().Host]++
	}
	require.Equal(t, map[string]int{"host-000000": nodeCount / 2, "host-000001": nodeCount / 2}, nodeCounts)
}
