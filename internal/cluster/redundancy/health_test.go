package redundancy

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

func TestPackedMemberIsReadableIfItsOwnChunksAre(t *testing.T) {
	code, profile := metadata.NewDefaultSettings().Code, erasure.Profile{DataCount: 6, ParityCount: 3}
	volume, current := &volumemeta.Volume{Code: code, Profile: profile}, &cluster.Map{
		Nodes: map[topology.NodeID]cluster.Node{},
	}
	// The first stripe has lost 4 chunks, and the second 1.
	for _, role := range code.ListRoles(profile) {
		slot, node := code.GetSlot(role), cluster.Node{State: cluster.NodeUp}
		if slices.Contains([]int{1, 2, 3, 4, 8}, slot) {
			node.State = cluster.NodeLost
		}
		current.Nodes[topology.NodeID(slot+1)] = node
		volume.Shards = append(volume.Shards, volumemeta.Shard{Role: role, Node: topology.NodeID(slot + 1)})
	}
	shape := shard.RowShape{ChunkBlocks: 1, UsedSlots: 12}
	for offset, expected := range map[int64]Health{
		100:                    {Degraded, 0},
		shard.BlockSize - 10:   {Degraded, 0},
		shard.BlockSize - 9:    {Unreadable, -1},
		5*shard.BlockSize - 1:  {Unreadable, -1},
		5 * shard.BlockSize:    {Degraded, 0},
		8*shard.BlockSize + 10: {Degraded, 0},
	} {
		require.Equal(t, expected,
			GetRowHealth(current, volume, shard.Extent{Shape: shape, Offset: offset, Length: 10}), "offset %d", offset)
	}
	require.Equal(t, Health{Unreadable, -1},
		GetRowHealth(current, volume, shard.Extent{Shape: shape, Length: shape.GetCapacity()}))
}

func TestRowThatNeedsAnExcludedNodeIsUnverified(t *testing.T) {
	code, profile := metadata.NewDefaultSettings().Code, erasure.Profile{DataCount: 12, ParityCount: 3}
	shape := shard.RowShape{ChunkBlocks: 1, UsedSlots: 12}
	for reason, expected := range map[cluster.DownReason]Condition{
		cluster.BrokenLink: Unverified, cluster.NoAnswer: Unreadable,
	} {
		volume, current := &volumemeta.Volume{Code: code, Profile: profile}, &cluster.Map{
			Nodes: map[topology.NodeID]cluster.Node{},
		}
		for index, role := range code.ListRoles(profile) {
			node := cluster.Node{
				NodeInfo: cluster.NodeInfo{ID: topology.NodeID(index + 1), Roles: []config.Role{config.RoleStorage}},
				State:    cluster.NodeUp,
			}
			if index < profile.ParityCount {
				node.State = cluster.NodeLost
			} else if index == profile.ParityCount {
				node.State, node.DownReason = cluster.NodeDown, reason
			}
			current.Nodes[node.ID] = node
			volume.Shards = append(volume.Shards, volumemeta.Shard{Role: role, Node: node.ID})
		}
		require.Equal(t, Health{expected, -1},
			GetRowHealth(current, volume, shard.Extent{Shape: shape, Length: shape.GetCapacity()}), "reason %v", reason)
	}
}
