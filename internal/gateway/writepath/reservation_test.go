package writepath

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

func TestReservationsForFullRowsShrinkWithTheVolume(t *testing.T) {
	for volumeSize, expectedRowCount := range map[int64]int64{128 << 20: 1, 1 << 30: 1, 2 << 30: 2, 64 << 30: 4} {
		settings := metadata.NewDefaultSettings()
		settings.VolumeSize = volumeSize
		rowBlocks := settings.ChunkSize / shard.BlockSize
		blockCount := getReservationBlocks(settings, volumemeta.GeneralVolume, rowBlocks)
		require.Equal(t, expectedRowCount*rowBlocks, blockCount, "volume size %d", volumeSize)
	}
}

func TestReservationIsDroppedOnceItsVolumeViolatesTheFailureDomain(t *testing.T) {
	delta := cluster.Delta{Config: &cluster.Config{FailureDomain: placement.RackDomain}}
	var held heldReservation
	volume := &held.Volume
	volume.Code, volume.Profile = metadata.NewDefaultSettings().Code, erasure.Profile{DataCount: 12, ParityCount: 3}
	for slot, role := range volume.Code.ListRoles(volume.Profile) {
		info := cluster.NodeInfo{
			ID: topology.NodeID(slot + 1), Rack: fmt.Sprint("r", slot/3), Roles: []config.Role{config.RoleStorage},
		}
		delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
		volume.Shards = append(volume.Shards, volumemeta.Shard{Role: role, Node: info.ID})
	}
	clusterMap := new(cluster.Map).ApplyDelta(delta)
	require.True(t, held.isUsable(clusterMap))

	moved := delta.Nodes[14]
	moved.Rack = "r0"
	require.False(t, held.isUsable(clusterMap.ApplyDelta(cluster.Delta{Nodes: []cluster.Node{moved}})))
}
