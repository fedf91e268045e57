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

// newHeldReservation returns a reservation in a 12+3 volume, and the map of its nodes, which are in 5 racks.
func newHeldReservation() (*heldReservation, cluster.Delta) {
	delta := cluster.Delta{Config: &cluster.Config{FailureDomain: placement.RackDomain}}
	held := &heldReservation{policy: erasure.Profile{DataCount: 12, ParityCount: 3}}
	volume := &held.Volume
	volume.Code, volume.Profile = metadata.NewDefaultSettings().Code, held.policy
	for slot, role := range volume.Code.ListRoles(volume.Profile) {
		info := cluster.NodeInfo{
			ID: topology.NodeID(slot + 1), Rack: fmt.Sprint("r", slot/3), Roles: []config.Role{config.RoleStorage},
		}
		delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
		volume.Shards = append(volume.Shards, volumemeta.Shard{Role: role, Node: info.ID})
	}
	delta.Config.Settings.DefaultProfile = held.policy
	return held, delta
}

func TestReservationIsDroppedOnceACollectionOrAWaveOutdatesItsVolume(t *testing.T) {
	startWave := func(cohort string) func(*cluster.Config) {
		return func(next *cluster.Config) {
			next.Wave.ID++
			next.Policies = map[string]cluster.Policy{cohort: {Profile: erasure.Profile{DataCount: 6, ParityCount: 3}}}
		}
	}
	for name, test := range map[string]struct {
		change   func(*cluster.Config)
		isUsable bool
	}{
		"collection":             {func(next *cluster.Config) { next.CollectionEpoch++ }, false},
		"wave":                   {startWave(""), false},
		"wave in another cohort": {startWave("other"), true},
	} {
		held, delta := newHeldReservation()
		clusterMap := new(cluster.Map).ApplyDelta(delta)
		require.True(t, held.isUsable(clusterMap), name)
		next := clusterMap.Config
		test.change(&next)
		require.Equal(t, test.isUsable, held.isUsable(clusterMap.ApplyDelta(cluster.Delta{Config: &next})), name)
	}
}

func TestReservationIsDroppedOnceItsVolumeViolatesTheFailureDomain(t *testing.T) {
	held, delta := newHeldReservation()
	clusterMap := new(cluster.Map).ApplyDelta(delta)
	require.True(t, held.isUsable(clusterMap))

	moved := delta.Nodes[14]
	moved.Rack = "r0"
	require.False(t, held.isUsable(clusterMap.ApplyDelta(cluster.Delta{Nodes: []cluster.Node{moved}})))
}
