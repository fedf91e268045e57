package controller

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// newRackMap returns empty storage nodes in racks r0, r1 and so on, under a policy of dataCount+3.
func newRackMap(dataCount int, rackSizes ...int) *cluster.Map {
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
	delta.Config.Settings.DefaultProfile = erasure.Profile{DataCount: dataCount, ParityCount: 3}
	for rack, size := range rackSizes {
		for range size {
			id := len(delta.Nodes) + 1
			delta.Nodes = append(delta.Nodes, cluster.Node{State: cluster.NodeUp, Epoch: 1, NodeInfo: cluster.NodeInfo{
				ID: topology.NodeID(id), Name: fmt.Sprint(id), Rack: fmt.Sprint("r", rack), Roles: []config.Role{config.RoleStorage},
				CapacityBytes: 1 << 40, FreeBytes: 1 << 40, RepairFreeBytes: 1 << 40,
			}})
		}
	}
	delta.Config = new(reconfig.RaiseFailureDomain(new(cluster.Map).ApplyDelta(delta)))
	return new(cluster.Map).ApplyDelta(delta)
}

func changeRack(clusterMap *cluster.Map, rack int, change func(*cluster.Node)) *cluster.Map {
	nodes := clusterMap.ListNodes(func(node cluster.Node) bool { return node.Rack == fmt.Sprint("r", rack) })
	return clusterMap.PreviewNodes(cluster.ListNodeIDs(nodes), change)
}

// nodeOutages are the ways in which the map keeps rows off a node.
var nodeOutages = map[string]func(*cluster.Node){
	"down":        func(node *cluster.Node) { node.State = cluster.NodeDown },
	"lost":        func(node *cluster.Node) { node.State = cluster.NodeLost },
	"maintenance": func(node *cluster.Node) { node.Intent.MaintenanceExpiry = 1 },
	"full":        func(node *cluster.Node) { node.FreeBytes = 0 },
}

func newClientSelector(clusterMap *cluster.Map, avoided ...topology.NodeID) *volumeSelector {
	return &volumeSelector{tabletID: 1, clusterMap: clusterMap, rotation: &volumeRotation{}, allocationRequest: allocationRequest{
		ReservationRequest: ReservationRequest{BlockCount: 1, Avoided: avoided}, openTarget: 1, use: shard.ClientUse,
	}}
}

func reserveVolume(t *testing.T, leader *tablet.Leader, a *volumeSelector) metadata.Volume {
	t.Helper()
	reservation, err := tablet.Update(t.Context(), leader, tablet.RequestID{}, "", func(transaction *tablet.Transaction) (Reservation, error) {
		a.transaction = transaction
		return a.reserveBlocks(true)
	})
	require.NoError(t, err)
	return reservation.Volume
}

func requireRackTolerantSlots(t *testing.T, clusterMap *cluster.Map, profile erasure.Profile, nodes []topology.NodeID) {
	t.Helper()
	dataSlots := clusterMap.Settings.Code.DataSlots
	for data := range slices.Chunk(nodes[:dataSlots], profile.DataCount) {
		chunkCounts := map[string]int{}
		for _, id := range slices.Concat(data, nodes[dataSlots:]) {
			rack := clusterMap.Nodes[id].Rack
			chunkCounts[rack]++
			require.LessOrEqual(t, chunkCounts[rack], 3, "chunks of a %s stripe in rack %s", profile, rack)
		}
	}
}

func TestNewVolumeSurvivesRackLossDuringEveryOutage(t *testing.T) {
	for dataCount, layouts := range map[int][][]int{12: {{4, 3, 3, 3, 3}, {4, 4, 4, 4, 4}, {9, 5, 3, 3, 2, 1}}, 6: {{8, 8, 8}, {9, 5, 4}, {7, 7, 2, 1}}} {
		for _, rackSizes := range layouts {
			healthy := newRackMap(dataCount, rackSizes...)
			var selectors []*volumeSelector
			for _, change := range nodeOutages {
				for rack := range rackSizes {
					selectors = append(selectors, newClientSelector(changeRack(healthy, rack, change)))
				}
				for id := range healthy.Nodes {
					selectors = append(selectors, newClientSelector(healthy.PreviewNodes([]topology.NodeID{id}, change)), newClientSelector(healthy, id, id+4, id+8))
				}
			}
			for volumeIndex, a := range selectors {
				profile, nodes, err := a.placeVolume(uint64(volumeIndex))
				require.NoError(t, err, "racks of %v", rackSizes)
				requireRackTolerantSlots(t, healthy, profile, nodes)
				require.GreaterOrEqual(t, 2*profile.DataCount, dataCount)
			}
		}
	}
}

func TestClusterWithTooFewRacksKeepsItsProfile(t *testing.T) {
	for _, clusterMap := range []*cluster.Map{newRackMap(6, 12), newRackMap(6, 8, 8), newRackMap(12, 6, 6, 6), newRackMap(12, 4, 4, 4, 4)} {
		profile, _, err := newClientSelector(clusterMap).placeVolume(0)
		require.NoError(t, err)
		require.Equal(t, clusterMap.Settings.DefaultProfile, profile)
	}
}

func TestWriteWithoutRackTolerantPlacementIsRefused(t *testing.T) {
	for outage, expectedKind := range map[string]errkind.Kind{"full": errkind.NoSpace, "down": errkind.Unavailable, "lost": errkind.Unavailable} {
		err := CheckWritable(changeRack(changeRack(newRackMap(6, 3, 3, 10, 2), 0, nodeOutages[outage]), 1, nodeOutages[outage]))
		require.ErrorIs(t, err, expectedKind)
		require.ErrorContains(t, err, "the loss of a rack, which needs 6 storage nodes with at most 3 in each rack")
		require.ErrorContains(t, err, "10 in r2, 2 in r3")
	}
}

func TestWideStripeNarrowsDownToNineNodes(t *testing.T) {
	for _, dataSlots := range []int{12, 24} {
		for nodeCount, expected := range map[int]string{15: "12+3", 14: "6+3", 9: "6+3", 8: ""} {
			clusterMap := newRackMap(12, slices.Repeat([]int{1}, nodeCount)...)
			clusterMap.Settings.Code.DataSlots = dataSlots
			profile, _, err := newClientSelector(clusterMap).placeVolume(0)
			if expected == "" {
				require.ErrorContains(t, err, "a write needs 9 storage nodes")
			} else {
				require.NoError(t, err)
				require.Equal(t, expected, profile.String())
			}
		}
	}
}

func TestOpenVolumeIsUsedUntilBetterOneCanBePlaced(t *testing.T) {
	leader, uneven := tablettest.StartLeader(t), newRackMap(6, 9, 3, 3)
	require.Equal(t, reserveVolume(t, leader, newClientSelector(uneven)).ID, reserveVolume(t, leader, newClientSelector(uneven)).ID)

	leader, healthy := tablettest.StartLeader(t), newRackMap(6, 8, 8, 8)
	degraded := changeRack(healthy, 0, nodeOutages["down"])
	narrow := reserveVolume(t, leader, newClientSelector(degraded))
	require.Equal(t, "3+3", narrow.Profile.String())
	require.Equal(t, narrow.ID, reserveVolume(t, leader, newClientSelector(degraded)).ID)
	require.Equal(t, "6+3", reserveVolume(t, leader, newClientSelector(healthy)).Profile.String())
}

func TestOpenVolumeWithoutRequiredRackToleranceTakesNoRows(t *testing.T) {
	leader, extended := tablettest.StartLeader(t), newRackMap(12, 4, 4, 4, 4, 3)
	reserveVolume(t, leader, newClientSelector(newRackMap(12, 4, 4, 4, 4)))
	volume := reserveVolume(t, leader, newClientSelector(extended))
	requireRackTolerantSlots(t, extended, volume.Profile, volume.ListSlotNodes())
}

// No profile with 2 parities and at least 3 data chunks survives the loss of one of two racks.
func TestWritesAndMovesKeepAFailureDomainThatThePolicyLacks(t *testing.T) {
	for _, test := range []struct {
		policy, expected erasure.Profile
		rackSizes        []int
	}{
		{erasure.Profile{DataCount: 12, ParityCount: 3}, erasure.Profile{DataCount: 6, ParityCount: 3}, []int{4, 4, 4, 4}},
		{erasure.Profile{DataCount: 12, ParityCount: 3}, erasure.Profile{DataCount: 3, ParityCount: 3}, []int{8, 8}},
		{erasure.Profile{DataCount: 6, ParityCount: 2}, erasure.Profile{DataCount: 3, ParityCount: 3}, []int{8, 8}},
	} {
		for _, sourceProfile := range []erasure.Profile{{}, test.expected} {
			leader, clusterMap := tablettest.StartLeader(t), newRackMap(test.policy.DataCount, test.rackSizes...)
			next := clusterMap.Config
			next.Settings.DefaultProfile = test.policy
			a := newClientSelector(clusterMap.ApplyDelta(cluster.Delta{Version: 2, Config: &next}))
			a.sourceProfile = sourceProfile
			require.Equal(t, test.policy, reserveVolume(t, leader, a).Profile)

			next.FailureDomain = placement.RackDomain
			a.clusterMap = clusterMap.ApplyDelta(cluster.Delta{Version: 3, Config: &next})
			volume := reserveVolume(t, leader, a)
			require.Equal(t, test.expected, volume.Profile)
			require.Equal(t, test.expected, a.clusterMap.GetTargetProfile(&volume))
			requireRackTolerantSlots(t, clusterMap, volume.Profile, volume.ListSlotNodes())
			require.Equal(t, volume.ID, reserveVolume(t, leader, a).ID)
		}
	}
}

func TestNewVolumeSurvivesRackLossAfterAConfirmedChangeOfRacks(t *testing.T) {
	initial := newRackMap(12, 3, 3, 3, 3, 3)
	moveToFirstRack := func(node *cluster.Node) { node.Rack = "r0" }
	for clusterMap, expected := range map[*cluster.Map]string{
		initial.PreviewNodes([]topology.NodeID{4}, moveToFirstRack):            "6+3",
		changeRack(initial, 1, moveToFirstRack):                                "6+3",
		changeRack(initial, 1, func(node *cluster.Node) { node.Rack = "new" }): "12+3",
	} {
		for volumeIndex := range 30 {
			profile, nodes, err := newClientSelector(clusterMap).placeVolume(uint64(volumeIndex))
			require.NoError(t, err)
			require.Equal(t, expected, profile.String())
			requireRackTolerantSlots(t, clusterMap, profile, nodes)

			degraded := changeRack(clusterMap, volumeIndex%5, nodeOutages["down"])
			profile, nodes, err = newClientSelector(degraded).placeVolume(uint64(volumeIndex))
			require.NoError(t, err)
			requireRackTolerantSlots(t, clusterMap, profile, nodes)
		}
	}
}

func TestOpenVolumeIsReplacedOnceAfterAConfirmedChangeOfRacks(t *testing.T) {
	leader, clusterMap := tablettest.StartLeader(t), newRackMap(12, 3, 4, 3, 3, 3)
	exposed := reserveVolume(t, leader, newClientSelector(clusterMap, 5))
	confirmed := clusterMap.PreviewNodes([]topology.NodeID{4}, func(node *cluster.Node) { node.Rack = "r0" })
	replacement := reserveVolume(t, leader, newClientSelector(confirmed))
	require.NotEqual(t, exposed.ID, replacement.ID)
	require.Equal(t, replacement.ID, reserveVolume(t, leader, newClientSelector(confirmed)).ID)
}
