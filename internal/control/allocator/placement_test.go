package allocator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controltest"
	"restripe/internal/control/volumeapi"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// countMaxRackChunks returns the largest number of chunks that a stripe has in one rack.
func countMaxRackChunks(clusterMap *cluster.Map, volume *volumemeta.Volume) (maxCount int) {
	nodes, dataSlots := volume.ListSlotNodes(), volume.Code.DataSlots
	for data := range slices.Chunk(nodes[:dataSlots], volume.Profile.DataCount) {
		chunkCounts := map[string]int{}
		for _, id := range slices.Concat(data, nodes[dataSlots:]) {
			chunkCounts[clusterMap.Nodes[id].Rack]++
			maxCount = max(maxCount, chunkCounts[clusterMap.Nodes[id].Rack])
		}
	}
	return maxCount
}

// newRandomCohortMap returns 3 to 6 racks, of which one may be down, and two cohorts whose policies may not fit them.
func newRandomCohortMap(random *rand.Rand) *cluster.Map {
	rackSizes := make([]int, 3+random.IntN(4))
	for rack := range rackSizes {
		rackSizes[rack] = 5 + random.IntN(5)
	}
	initial := controltest.NewRackMap(6, rackSizes...)
	delta := cluster.Delta{Version: 2, Config: new(initial.Config), Nodes: initial.ListNodes(cluster.Node.IsPermanent)}
	for index := range delta.Nodes {
		delta.Nodes[index].Cohort = fmt.Sprint("c", random.IntN(2))
	}
	delta.Config.Policies = map[string]cluster.Policy{}
	for _, cohort := range []string{"c0", "c1"} {
		profile := erasure.Profile{DataCount: 6 << random.IntN(2), ParityCount: 3}
		delta.Config.Policies[cohort] = cluster.Policy{Profile: profile, IsFrozen: random.IntN(2) == 0}
	}
	return controltest.ChangeRack(initial.ApplyDelta(delta), random.IntN(2*len(rackSizes)),
		controltest.NodeOutages["down"])
}

func TestRowMoveCommitsOnlyToADestinationWithinTheFailureDomain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	refusedCount := 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		clusterMap := newRandomCohortMap(random)
		require.Equal(t, placement.RackDomain, clusterMap.FailureDomain)
		sourceProfile := erasure.Profile{DataCount: 3 << random.IntN(3), ParityCount: 3}
		a := newClientSelector(clusterMap)
		a.SourceProfile = sourceProfile
		profile, nodes, err := a.placeVolume(seed)
		require.NoError(t, err, "seed %d", seed)
		destination := &volumemeta.Volume{Code: clusterMap.Settings.Code, Profile: profile}
		for _, role := range destination.Code.ListRoles(profile) {
			entry := volumemeta.Shard{Role: role, Node: nodes[destination.Code.GetSlot(role)]}
			destination.Shards = append(destination.Shards, entry)
		}
		destination.SortShards()
		require.LessOrEqual(t, countMaxRackChunks(clusterMap, destination), 3, "seed %d", seed)
		require.NoError(t, CheckDestination(clusterMap, sourceProfile, destination), "seed %d", seed)

		// A rack is confirmed while the row is being copied.
		rack := clusterMap.Nodes[nodes[random.IntN(len(nodes))]].Rack
		confirmed := clusterMap.PreviewNodes([]topology.NodeID{nodes[0]}, func(node *cluster.Node) { node.Rack = rack })
		if countMaxRackChunks(confirmed, destination) > 3 {
			require.ErrorIs(t, CheckDestination(confirmed, sourceProfile, destination), ErrDestinationOutdated,
				"seed %d", seed)
			refusedCount++
		}
	}
	require.Positive(t, refusedCount)
}

func newClientSelector(clusterMap *cluster.Map, avoided ...topology.NodeID) *volumeSelector {
	return &volumeSelector{tabletID: 1, clusterMap: clusterMap, rotation: &volumeRotation{}, Request: Request{
		ReservationRequest: volumeapi.ReservationRequest{BlockCount: 1, Avoided: avoided}, OpenTarget: 1,
		Use: shard.ClientUse,
	}}
}

func reserveVolume(t *testing.T, leader *tablet.Leader, a *volumeSelector) volumemeta.Volume {
	t.Helper()
	reservation, err := tablet.Update(t.Context(), leader, tablet.RequestID{}, "",
		func(transaction *tablet.Transaction) (volumeapi.Reservation, error) {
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
	for dataCount, layouts := range map[int][][]int{
		12: {{4, 3, 3, 3, 3}, {4, 4, 4, 4, 4}, {9, 5, 3, 3, 2, 1}}, 6: {{8, 8, 8}, {9, 5, 4}, {7, 7, 2, 1}},
	} {
		for _, rackSizes := range layouts {
			healthy := controltest.NewRackMap(dataCount, rackSizes...)
			var selectors []*volumeSelector
			for _, change := range controltest.NodeOutages {
				for rack := range rackSizes {
					selectors = append(selectors, newClientSelector(controltest.ChangeRack(healthy, rack, change)))
				}
				for id := range healthy.Nodes {
					selectors = append(selectors, newClientSelector(healthy.PreviewNodes([]topology.NodeID{id},
						change)), newClientSelector(healthy, id, id+4, id+8))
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
	for _, clusterMap := range []*cluster.Map{
		controltest.NewRackMap(6, 12), controltest.NewRackMap(6, 8, 8), controltest.NewRackMap(12, 6, 6, 6),
		controltest.NewRackMap(12, 4, 4, 4, 4),
	} {
		profile, _, err := newClientSelector(clusterMap).placeVolume(0)
		require.NoError(t, err)
		require.Equal(t, clusterMap.Settings.DefaultProfile, profile)
	}
}

func TestWriteWithoutRackTolerantPlacementIsRefused(t *testing.T) {
	for outage, expectedKind := range map[string]errkind.Kind{
		"full": errkind.NoSpace, "down": errkind.Unavailable, "lost": errkind.Unavailable,
	} {
		err := CheckWritable(controltest.ChangeRack(controltest.ChangeRack(controltest.NewRackMap(6, 3, 3, 10, 2), 0,
			controltest.NodeOutages[outage]), 1, controltest.NodeOutages[outage]))
		require.ErrorIs(t, err, expectedKind)
		require.ErrorContains(t, err, "the loss of a rack, which needs 6 storage nodes with at most 3 in each rack")
		require.ErrorContains(t, err, "10 in r2, 2 in r3")
	}
}

func TestWideStripeNarrowsDownToNineNodes(t *testing.T) {
	for _, dataSlots := range []int{12, 24} {
		for nodeCount, expected := range map[int]string{15: "12+3", 14: "6+3", 9: "6+3", 8: ""} {
			clusterMap := controltest.NewRackMap(12, slices.Repeat([]int{1}, nodeCount)...)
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
	leader, uneven := tablettest.StartLeader(t), controltest.NewRackMap(6, 9, 3, 3)
	require.Equal(t, reserveVolume(t, leader, newClientSelector(uneven)).ID,
		reserveVolume(t, leader, newClientSelector(uneven)).ID)

	leader, healthy := tablettest.StartLeader(t), controltest.NewRackMap(6, 8, 8, 8)
	degraded := controltest.ChangeRack(healthy, 0, controltest.NodeOutages["down"])
	narrow := reserveVolume(t, leader, newClientSelector(degraded))
	require.Equal(t, "3+3", narrow.Profile.String())
	require.Equal(t, narrow.ID, reserveVolume(t, leader, newClientSelector(degraded)).ID)
	require.Equal(t, "6+3", reserveVolume(t, leader, newClientSelector(healthy)).Profile.String())
}

func TestOpenVolumeWithoutRequiredRackToleranceTakesNoRows(t *testing.T) {
	leader, extended := tablettest.StartLeader(t), controltest.NewRackMap(12, 4, 4, 4, 4, 3)
	reserveVolume(t, leader, newClientSelector(controltest.NewRackMap(12, 4, 4, 4, 4)))
	volume := reserveVolume(t, leader, newClientSelector(extended))
	requireRackTolerantSlots(t, extended, volume.Profile, volume.ListSlotNodes())
}

// No profile with 2 parities and at least 3 data chunks survives the loss of one of two racks.
func TestWritesAndMovesKeepAFailureDomainThatThePolicyLacks(t *testing.T) {
	for _, test := range []struct {
		policy, expected erasure.Profile
		rackSizes        []int
	}{
		{
			erasure.Profile{DataCount: 12, ParityCount: 3}, erasure.Profile{DataCount: 6, ParityCount: 3},
			[]int{4, 4, 4, 4},
		},
		{erasure.Profile{DataCount: 12, ParityCount: 3}, erasure.Profile{DataCount: 3, ParityCount: 3}, []int{8, 8}},
		{erasure.Profile{DataCount: 6, ParityCount: 2}, erasure.Profile{DataCount: 3, ParityCount: 3}, []int{8, 8}},
	} {
		for _, sourceProfile := range []erasure.Profile{{}, test.expected} {
			leader := tablettest.StartLeader(t)
			clusterMap := controltest.NewRackMap(test.policy.DataCount, test.rackSizes...)
			next := clusterMap.Config
			next.Settings.DefaultProfile = test.policy
			a := newClientSelector(clusterMap.ApplyDelta(cluster.Delta{Version: 2, Config: &next}))
			a.SourceProfile = sourceProfile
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
	initial := controltest.NewRackMap(12, 3, 3, 3, 3, 3)
	moveToFirstRack := func(node *cluster.Node) { node.Rack = "r0" }
	for clusterMap, expected := range map[*cluster.Map]string{
		initial.PreviewNodes([]topology.NodeID{4}, moveToFirstRack):                        "6+3",
		controltest.ChangeRack(initial, 1, moveToFirstRack):                                "6+3",
		controltest.ChangeRack(initial, 1, func(node *cluster.Node) { node.Rack = "new" }): "12+3",
	} {
		for volumeIndex := range 30 {
			profile, nodes, err := newClientSelector(clusterMap).placeVolume(uint64(volumeIndex))
			require.NoError(t, err)
			require.Equal(t, expected, profile.String())
			requireRackTolerantSlots(t, clusterMap, profile, nodes)

			degraded := controltest.ChangeRack(clusterMap, volumeIndex%5, controltest.NodeOutages["down"])
			profile, nodes, err = newClientSelector(degraded).placeVolume(uint64(volumeIndex))
			require.NoError(t, err)
			requireRackTolerantSlots(t, clusterMap, profile, nodes)
		}
	}
}

func TestOpenVolumeIsReplacedOnceAfterAConfirmedChangeOfRacks(t *testing.T) {
	leader, clusterMap := tablettest.StartLeader(t), controltest.NewRackMap(12, 3, 4, 3, 3, 3)
	exposed := reserveVolume(t, leader, newClientSelector(clusterMap, 5))
	confirmed := clusterMap.PreviewNodes([]topology.NodeID{4}, func(node *cluster.Node) { node.Rack = "r0" })
	replacement := reserveVolume(t, leader, newClientSelector(confirmed))
	require.NotEqual(t, exposed.ID, replacement.ID)
	require.Equal(t, replacement.ID, reserveVolume(t, leader, newClientSelector(confirmed)).ID)
}
