package voterplan

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// newRackMap returns a map with one metadata server for each letter of racks, and those servers.
func newRackMap(racks string) (*cluster.Map, []topology.Peer) {
	var delta cluster.Delta
	var peers []topology.Peer
	for index, rack := range racks {
		info := cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Rack: string(rack), Roles: []config.Role{config.RoleMetadata},
		}
		delta.Nodes, peers = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp}), append(peers,
			info.GetPeer())
	}
	return (&cluster.Map{Config: cluster.Config{Settings: metadata.NewDefaultSettings()}}).ApplyDelta(delta), peers
}

func TestEighthVoterIsAddedUnlessItCostsRackTolerance(t *testing.T) {
	for racks, expectedCount := range map[string]int{
		"aaabbbc": 7, "aaabbbcc": 8, "aaabbbca": 7, "aaabbbcac": 8, "aaaabbbb": 8, "abcdefghi": 8,
	} {
		clusterMap, peers := newRackMap(racks)
		placed := PlaceMembers(clusterMap, peers[:7])
		require.Len(t, placed, expectedCount, racks)
		require.Equal(t, clusterMap.SurvivesRackLoss(peers[:7]), clusterMap.SurvivesRackLoss(placed), racks)
		require.ElementsMatch(t, placed, PlaceMembers(clusterMap, placed), "%s: the placement is stable", racks)
		require.Len(t, PlaceMembers(clusterMap, nil), expectedCount, racks)
	}
}

func TestLostVotersAreKeptWithoutReplacements(t *testing.T) {
	clusterMap, peers := newRackMap("abcdefgh")
	loseNode := func(node *cluster.Node) { node.State = cluster.NodeLost }
	require.ElementsMatch(t, peers, PlaceMembers(clusterMap.PreviewNodes([]topology.NodeID{1}, loseNode), peers))
	require.ElementsMatch(t, peers[1:],
		PlaceMembers(clusterMap.PreviewNodes([]topology.NodeID{1}, cluster.NewDrainChange(false)), peers))
	require.ElementsMatch(t, peers,
		PlaceMembers(clusterMap.PreviewNodes([]topology.NodeID{1}, func(node *cluster.Node) {
			node.State = cluster.NodeDown
		}), peers))
	placed := PlaceMembers(clusterMap.PreviewNodes([]topology.NodeID{1, 2, 3}, loseNode), peers)
	require.ElementsMatch(t, peers, placed)
}

func TestReplicaMoveEndsWhenItsTargetHasBecomeTheEighthVoter(t *testing.T) {
	clusterMap, peers := newRackMap("abcdefgh")
	entry := cluster.Tablet{
		ID: 1, Members: peers, IsReady: true, Move: cluster.ReplicaMove{From: 1, To: 8}, Learners: []topology.NodeID{8},
	}
	require.Empty(t, PlanReplicaMoves(clusterMap.ApplyDelta(cluster.Delta{Tablets: []cluster.Tablet{entry}})))
	entry.Learners = nil
	require.Equal(t, []cluster.Tablet{{ID: 1, Members: peers, IsReady: true}},
		PlanReplicaMoves(clusterMap.ApplyDelta(cluster.Delta{Tablets: []cluster.Tablet{entry}})))
}

func TestTabletRecordKeepsTheMembership(t *testing.T) {
	_, peers := newRackMap("abcd")
	for _, membership := range []tablet.Membership{
		{Voters: []uint64{1, 2, 3, 4}},
		{Voters: []uint64{1, 2, 4}},
		{Voters: []uint64{1, 2, 3, 4}, OutgoingVoters: []uint64{1, 2, 3}},
		{Voters: []uint64{2, 3}, OutgoingVoters: []uint64{1, 2, 3}},
		{Voters: []uint64{2, 3, 4}, OutgoingVoters: []uint64{1, 2, 3}},
	} {
		membership.Term, membership.Index, membership.Peers = 3, 9, peers
		require.Equal(t, membership, cluster.NewTabletRecord(1, membership).GetMembership())
	}
}

func TestNewTabletUsesServersInMaintenanceOnlyIfItsToleranceNeedsThem(t *testing.T) {
	startMaintenance := func(node *cluster.Node) { node.Intent.MaintenanceExpiry = 1 }
	for racks, isUsed := range map[string]bool{"abcdefgh": true, "aaabbbbcccc": true, "abcdefghijk": false} {
		clusterMap, peers := newRackMap(racks)
		clusterMap = clusterMap.PreviewNodes([]topology.NodeID{1, 2, 3}, startMaintenance)
		members := PlaceNewTablet(clusterMap, 1)
		require.Len(t, members, 8, racks)
		require.True(t, clusterMap.SurvivesRackLoss(members), racks)
		require.Equal(t, isUsed, cluster.Tablet{Members: members}.HasMember(peers[0].ID), racks)
		require.ElementsMatch(t, members, PlaceMembers(clusterMap, members), "%s: the placement is stable", racks)
	}
}

func TestNewTabletUsesDrainingServersUpToSevenVoters(t *testing.T) {
	clusterMap, _ := newRackMap("abcdefgh")
	require.Len(t,
		PlaceNewTablet(clusterMap.PreviewNodes([]topology.NodeID{1, 2, 3}, cluster.NewDrainChange(false)), 1), 7)
}

func TestNewTabletWaitsForServersThatAreDown(t *testing.T) {
	for _, test := range []struct {
		racks    string
		ids      []topology.NodeID
		state    cluster.NodeState
		expected error
	}{
		{"abcdefgh", []topology.NodeID{1}, cluster.NodeDown, nil},
		{"abcdefgh", []topology.NodeID{1, 2}, cluster.NodeDown, errkind.Unavailable},
		{"abc", nil, cluster.NodeDown, nil},
		{"abc", []topology.NodeID{1}, cluster.NodeDown, errkind.Unavailable},
		{"abc", []topology.NodeID{1}, cluster.NodeReplaced, nil},
		{"a", []topology.NodeID{1}, cluster.NodeLost, errkind.Unavailable},
	} {
		clusterMap, _ := newRackMap(test.racks)
		clusterMap = clusterMap.PreviewNodes(test.ids, func(node *cluster.Node) { node.State = test.state })
		require.ErrorIs(t, CheckNewTablet(clusterMap, PlaceNewTablet(clusterMap, 1)), test.expected, "%+v", test)
	}
}

func TestVoterWithoutTheMetadataRoleIsReplaced(t *testing.T) {
	clusterMap, peers := newRackMap("abcdefghi")
	node := clusterMap.Nodes[1]
	node.Roles = []config.Role{config.RoleStorage}
	clusterMap = clusterMap.ApplyDelta(cluster.Delta{Nodes: []cluster.Node{node}})
	require.ElementsMatch(t, peers[1:], PlaceMembers(clusterMap, peers[:8]))
	require.True(t,
		hasMoveEnded(clusterMap, cluster.Tablet{Members: peers[1:], Move: cluster.ReplicaMove{From: 2, To: 1}}))
}

func TestRaisingParitySlots(t *testing.T) {
	for racks, expected := range map[string]struct {
		refusal                 string
		voterCount, largestRack int
	}{
		"abcdabcd":                  {refusal: "would not survive as many losses: a tablet can have 8 voters"},
		"aaaaaaaaabbbc":             {refusal: "would no longer survive the loss of a rack"},
		"abcabcabc":                 {voterCount: 9, largestRack: 3},
		"abcdabcdabcd":              {voterCount: 12, largestRack: 3},
		"abcdabcdabcdabc":           {voterCount: 12, largestRack: 3},
		"abcdabcdabcdaaaa":          {voterCount: 12, largestRack: 3},
		strings.Repeat("abcde", 3):  {voterCount: 15, largestRack: 3},
		strings.Repeat("abcd", 4):   {voterCount: 16, largestRack: 4},
		strings.Repeat("abcdef", 3): {voterCount: 16, largestRack: 3},
	} {
		t.Run(racks, func(t *testing.T) {
			clusterMap, _ := newRackMapWithAmpleSpace(racks)
			voters := PlaceNewTablet(clusterMap, metadata.RootTablet)
			clusterMap.Tablets = map[tablet.ID]cluster.Tablet{metadata.RootTablet: {Members: voters}}
			require.NoError(t, CheckParitySlots(clusterMap, 3))
			require.ErrorContains(t, CheckParitySlots(clusterMap, 2), "cannot fall from 3 to 2")
			if expected.refusal != "" {
				require.ErrorContains(t, CheckParitySlots(clusterMap, 4), expected.refusal)
				return
			}
			require.NoError(t, CheckParitySlots(clusterMap, 4))
			clusterMap.Settings.Code.ParitySlots = 4
			voters = PlanMembers(clusterMap, voters)
			require.Len(t, voters, expected.voterCount)
			require.Equal(t, expected.largestRack, clusterMap.CountLargestRack(voters))
			require.ElementsMatch(t, voters, PlanMembers(clusterMap, voters))
		})
	}
}

func TestMajorityOfRootWitnessesOutlastsTheLargestRack(t *testing.T) {
	clusterMap, _ := newRackMap(strings.Repeat("a", 100) + strings.Repeat("bc", 12))
	witnesses := ListRootWitnesses(clusterMap)
	require.Len(t, witnesses, maxRootWitnessCount)
	require.True(t, clusterMap.SurvivesRackLoss(witnesses))

	clusterMap, _ = newRackMap(strings.Repeat("a", 20) + "bbbccc")
	require.True(t, clusterMap.SurvivesRackLoss(ListRootWitnesses(clusterMap)))
}

func newRackMapWithAmpleSpace(racks string) (*cluster.Map, []topology.Peer) {
	clusterMap, peers := newRackMap(racks)
	return clusterMap.PreviewNodes(cluster.ListNodeIDs(clusterMap.ListMetadataNodes()), func(node *cluster.Node) {
		node.MetadataSpace = tablet.SpaceAmple
	}), peers
}

func TestTabletsGrowToTwelveVotersUnlessThatCostsRackTolerance(t *testing.T) {
	for racks, expectedCount := range map[string]int{
		"abcdefabcdefabcdef": 12, "abcdabcdabcd": 12, "abcabcabcddd": 12, "aaaaaaaaaaaa": 12, "abababababab": 12,
		"abcdabcdabc": 11, "abcabcabcabcabcabc": 12, "abcdabcdabcabc": 12, "aaabbbcaaabbb": 11,
	} {
		clusterMap, peers := newRackMapWithAmpleSpace(racks)
		placed := PlaceMembers(clusterMap, peers[:8])
		require.Len(t, placed, expectedCount, racks)
		require.Subset(t, placed, peers[:min(8, expectedCount)], racks)
		require.Len(t, PlaceNewTablet(clusterMap, 1), expectedCount, racks)
	}
}

func TestFullVoterCountFollowsTheParityCount(t *testing.T) {
	for parityCount, expectedCount := range map[int]int{1: 12, 2: 12, 3: 12, 4: 16} {
		clusterMap, _ := newRackMapWithAmpleSpace(strings.Repeat("abcdef", 3))
		clusterMap.Settings.Code.ParitySlots = parityCount
		require.Len(t, PlaceNewTablet(clusterMap, 1), expectedCount, "%d parities", parityCount)
	}
}

func TestOnlyAnOperatorShrinksTwelveVoters(t *testing.T) {
	for name, testCase := range map[string]struct {
		change    func(*cluster.Node)
		isDropped bool
	}{
		"down":     {func(node *cluster.Node) { node.State = cluster.NodeDown }, false},
		"lost":     {func(node *cluster.Node) { node.State = cluster.NodeLost }, false},
		"full":     {func(node *cluster.Node) { node.MetadataSpace = tablet.SpaceFull }, false},
		"draining": {cluster.NewDrainChange(false), true},
		"removed":  {func(node *cluster.Node) { node.State, node.Intent.IsRemoved = cluster.NodeReplaced, true }, true},
	} {
		clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
		members, expected := peers, peers
		for _, peer := range peers[:3] {
			clusterMap = clusterMap.PreviewNodes([]topology.NodeID{peer.ID}, testCase.change)
			members = PlaceMembers(clusterMap, members)
			if testCase.isDropped {
				expected = expected[1:]
			}
			require.ElementsMatch(t, expected, members, name)
		}
	}
}

func TestVotersOfALostRackAreReplacedAndReturn(t *testing.T) {
	intactMap, peers := newRackMapWithAmpleSpace("abcdabcdabcdbcd")
	outageMap := intactMap.PreviewNodes([]topology.NodeID{1, 5, 9}, func(node *cluster.Node) {
		node.State = cluster.NodeLost
	})
	members := PlaceMembers(outageMap, peers[:12])
	require.Len(t, members, 12)
	require.Subset(t, members, peers[12:])
	require.ElementsMatch(t, members, PlaceMembers(outageMap, peers[:12], peers[12:]...))
	require.Equal(t, 3, intactMap.CountLargestRack(PlaceMembers(intactMap, members)))
}

func TestShrinkingTabletKeepsAVoterThatIsDown(t *testing.T) {
	clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
	clusterMap = clusterMap.PreviewNodes([]topology.NodeID{1}, func(node *cluster.Node) {
		node.State = cluster.NodeDown
	})
	require.ElementsMatch(t, peers, PlaceMembers(clusterMap, peers))
	require.ElementsMatch(t, peers[:9],
		PlaceMembers(clusterMap.PreviewNodes([]topology.NodeID{10, 11, 12}, cluster.NewDrainChange(false)), peers))
}

func TestTabletDoesNotGrowOntoAServerWithoutAmpleSpace(t *testing.T) {
	clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
	clusterMap = clusterMap.PreviewNodes([]topology.NodeID{12}, func(node *cluster.Node) {
		node.MetadataSpace = tablet.SpaceSufficient
	})
	require.ElementsMatch(t, peers[:11], PlaceMembers(clusterMap, peers[:8]))
	require.ElementsMatch(t, peers[:11], PlaceMembers(clusterMap, peers[:11]))
	require.ElementsMatch(t, peers, PlaceMembers(clusterMap, peers))
}

// With 11 voters, the server has left because it was full, and has deleted its replicas since.
func TestTabletDoesNotGrowOntoAnEmptyServerThatIsTooSmall(t *testing.T) {
	const tabletBytes = 1 << 30
	for _, voterCount := range []int{8, 11} {
		for capacityBytes, expectedCount := range map[int64]int{tabletBytes / 2: 11, 2 * tabletBytes: 12} {
			clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
			clusterMap = clusterMap.ApplyDelta(cluster.Delta{Tablets: []cluster.Tablet{{Members: peers[:voterCount]}}})
			clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(
				clusterMap.ListMetadataNodes()), func(node *cluster.Node) {
				node.MetadataCapacityBytes = 10 * tabletBytes
				if int(node.ID) <= voterCount {
					node.MetadataBytes = tabletBytes
				} else if node.ID == 12 {
					node.MetadataCapacityBytes = capacityBytes
				}
			})
			require.Len(t, PlaceMembers(clusterMap, peers[:voterCount]), expectedCount, "capacity of %d bytes",
				capacityBytes)
		}
	}
}

func TestVoterPlacementSettlesAfterRandomChanges(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	restoreNode := func(node *cluster.Node) {
		node.State, node.Intent, node.MetadataSpace = cluster.NodeUp, cluster.NodeIntent{}, tablet.SpaceAmple
	}
	changes := []func(*cluster.Node){
		restoreNode, restoreNode, cluster.NewDrainChange(false),
		func(node *cluster.Node) { node.State = cluster.NodeLost },
		func(node *cluster.Node) { node.State = cluster.NodeDown },
		func(node *cluster.Node) { node.MetadataSpace = tablet.SpaceLow },
		func(node *cluster.Node) { node.MetadataSpace = tablet.SpaceFull },
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		racks, rackCount := make([]byte, 9+random.IntN(10)), 1+random.IntN(7)
		for index := range racks {
			racks[index] = "abcdefg"[random.IntN(rackCount)]
		}
		intactMap, peers := newRackMapWithAmpleSpace(string(racks))
		initial := PlaceMembers(intactMap, nil)
		clusterMap, members := intactMap, initial
		for range 20 {
			clusterMap = clusterMap.PreviewNodes([]topology.NodeID{peers[random.IntN(len(peers))].ID},
				changes[random.IntN(len(changes))])
			previousCount := len(members)
			members = PlaceMembers(clusterMap, members)
			targetCount := getTargetVoterCount(clusterMap, clusterMap.ListMetadataNodes())
			require.GreaterOrEqual(t, len(members), max(7, min(previousCount, targetCount)), "seed %d", seed)
			require.LessOrEqual(t, len(members), 12, "seed %d", seed)
			require.ElementsMatch(t, members, PlaceMembers(clusterMap, members), "seed %d", seed)
		}
		members = PlaceMembers(intactMap, members)
		require.Len(t, members, len(initial), "seed %d", seed)
		require.Equal(t, intactMap.SurvivesRackLoss(initial), intactMap.SurvivesRackLoss(members), "seed %d", seed)
	}
}

// F1181.
func TestNodesThatAreLostForARackConflictStayRootWitnesses(t *testing.T) {
	clusterMap, peers := newRackMap("abcdef")
	for reason, expected := range map[cluster.DownReason][]topology.Peer{cluster.RackConflict: peers, cluster.NoAnswer: nil} {
		lost := clusterMap.PreviewNodes(cluster.ListNodeIDs(clusterMap.ListMetadataNodes()), func(node *cluster.Node) {
			node.State, node.DownReason = cluster.NodeLost, reason
		})
		require.ElementsMatch(t, expected, ListRootWitnesses(lost), reason)
	}
}

// F1290. configured has the rack in each server's file.
func TestVotersSurviveARackUnderBothNames(t *testing.T) {
	const recorded = "aaabbbcccddd"
	for configured, expectedCount := range map[string]int{
		recorded: 12, "bbbbbbcccddd": 11, "aabbbbcccddd": 11, "aazbbbcccddd": 12, "zzzzzzzzzzzz": 12,
	} {
		recordedMap, peers := newRackMap(recorded)
		configuredMap, _ := newRackMap(configured)
		delta := cluster.Delta{Config: new(recordedMap.Config)}
		delta.Config.FormatVersion = release.Level5
		for index, peer := range peers {
			node := recordedMap.Nodes[peer.ID]
			node.SetInfo(configuredMap.Nodes[peer.ID].NodeInfo)
			// The storage nodes stay, so that no move is a renaming.
			delta.Nodes = append(delta.Nodes, node, cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
				ID: peer.ID + 100, Rack: recorded[index : index+1], Roles: []config.Role{config.RoleStorage},
			}})
		}
		current := recordedMap.ApplyDelta(delta)
		placed := PlaceMembers(current, peers)
		require.Len(t, placed, expectedCount, configured)
		require.True(t, recordedMap.SurvivesRackLoss(placed), configured)
		require.Equal(t, configured[0] == 'z', current.HasTooFewConfiguredRacks(), configured)
		require.Equal(t, configured[0] != 'z', configuredMap.SurvivesRackLoss(placed), configured)
		require.ElementsMatch(t, placed, PlaceMembers(current, placed), configured)
	}
}

// F1590. Two servers have moved from rack a to rack b, and two of rack d drain.
func TestVotersSurviveAConfiguredRackAfterADrain(t *testing.T) {
	const recorded, configured = "aaabbbcccddd", "abbbbbcccddd"
	recordedMap, peers := newRackMap(recorded)
	configuredMap, _ := newRackMap(configured)
	delta := cluster.Delta{Config: new(recordedMap.Config)}
	delta.Config.FormatVersion = release.Level5
	for index, peer := range peers {
		node := recordedMap.Nodes[peer.ID]
		node.SetInfo(configuredMap.Nodes[peer.ID].NodeInfo)
		node.Intent.IsDraining = index >= 10
		delta.Nodes = append(delta.Nodes, node, cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: peer.ID + 100, Rack: recorded[index : index+1], Roles: []config.Role{config.RoleStorage},
		}})
	}
	placed := PlaceMembers(recordedMap.ApplyDelta(delta), peers)
	require.Subset(t, peers[:10], placed)
	require.True(t, recordedMap.SurvivesRackLoss(placed))
	require.True(t, configuredMap.SurvivesRackLoss(placed))
}
