package coordinator

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
)

func TestExclusionAddsNoFailureToAVolumeWithScatteredLosses(t *testing.T) {
	const nodeCount, rackCount, lostCount = 400, 10, 3
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
	for index := range nodeCount {
		node := cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Rack: strconv.Itoa(index % rackCount), Roles: []config.Role{config.RoleStorage}, RepairFreeBytes: 1 << 40,
		}}
		if index < lostCount {
			node.State = cluster.NodeLost
		}
		delta.Nodes = append(delta.Nodes, node)
	}
	for _, id := range planExclusion((&cluster.Map{}).ApplyDelta(delta), delta.Nodes[lostCount:], []link{{4, 5}}, nil) {
		delta.Nodes[id-1].State, delta.Nodes[id-1].DownReason = cluster.NodeLost, cluster.BrokenLink
	}
	state := volumemeta.VolumeState{Usage: volumemeta.Usage{LogicalBytes: 12 << 20, BlocksByUsedSlots: map[int]int64{12: 256}}}
	state.Volume = volumemeta.Volume{Code: delta.Config.Settings.Code, Profile: erasure.Profile{DataCount: 12, ParityCount: 3}, IsSealed: true}
	for slot, role := range state.Code.ListRoles(state.Profile) {
		state.Shards = append(state.Shards, volumemeta.Shard{Number: state.ShardCount, Role: role, Node: topology.NodeID(slot + 1), IsTrimmed: true})
		state.ShardCount++
	}
	step := planner.Decide(state, planner.Environment{Map: (&cluster.Map{}).ApplyDelta(delta)})
	require.Equal(t, planner.Begin, step.Action, step.Reason)
	require.Len(t, step.Next.Operation.Pending, lostCount+1)
}
