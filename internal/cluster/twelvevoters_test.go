package cluster

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet"
)

func newRackMapWithAmpleSpace(racks string) (*Map, []topology.Peer) {
	clusterMap, peers := newRackMap(racks)
	return clusterMap.PreviewNodes(ListNodeIDs(clusterMap.ListMetadataNodes()), func(node *Node) { node.MetadataSpace = tablet.SpaceAmple }), peers
}

func TestTabletsGrowToTwelveVotersUnlessThatCostsRackTolerance(t *testing.T) {
	for racks, expectedCount := range map[string]int{
		"abcdefabcdefabcdef": 12, "abcdabcdabcd": 12, "abcabcabcddd": 12, "aaaaaaaaaaaa": 12, "abababababab": 12,
		"abcdabcdabc": 11, "abcabcabcabcabcabc": 12, "abcdabcdabcabc": 12, "aaabbbcaaabbb": 11,
	} {
		clusterMap, peers := newRackMapWithAmpleSpace(racks)
		placed := clusterMap.PlaceMembers(peers[:8])
		require.Len(t, placed, expectedCount, racks)
		require.Subset(t, placed, peers[:min(8, expectedCount)], racks)
		require.Len(t, clusterMap.PlaceNewTablet(1), expectedCount, racks)
	}
}

func TestFullVoterCountFollowsTheParityCount(t *testing.T) {
	for parityCount, expectedCount := range map[int]int{1: 12, 2: 12, 3: 12, 4: 16} {
		clusterMap, _ := newRackMapWithAmpleSpace(strings.Repeat("abcdef", 3))
		clusterMap.Settings.Code.ParitySlots = parityCount
		require.Len(t, clusterMap.PlaceNewTablet(1), expectedCount, "%d parities", parityCount)
	}
}

func TestOnlyAnOperatorShrinksTwelveVoters(t *testing.T) {
	for name, testCase := range map[string]struct {
		change    func(*Node)
		isDropped bool
	}{
		"down":     {func(node *Node) { node.State = NodeDown }, false},
		"lost":     {func(node *Node) { node.State = NodeLost }, false},
		"full":     {func(node *Node) { node.MetadataSpace = tablet.SpaceFull }, false},
		"draining": {NewDrainChange(false), true},
		"removed":  {func(node *Node) { node.State, node.Intent.IsRemoved = NodeReplaced, true }, true},
	} {
		clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
		members, expected := peers, peers
		for _, peer := range peers[:3] {
			clusterMap = clusterMap.PreviewNodes([]topology.NodeID{peer.ID}, testCase.change)
			members = clusterMap.PlaceMembers(members)
			if testCase.isDropped {
				expected = expected[1:]
			}
			require.ElementsMatch(t, expected, members, name)
		}
	}
}

func TestVotersOfALostRackAreReplacedAndReturn(t *testing.T) {
	intactMap, peers := newRackMapWithAmpleSpace("abcdabcdabcdbcd")
	outageMap := intactMap.PreviewNodes([]topology.NodeID{1, 5, 9}, func(node *Node) { node.State = NodeLost })
	members := outageMap.PlaceMembers(peers[:12])
	require.Len(t, members, 12)
	require.Subset(t, members, peers[12:])
	require.ElementsMatch(t, members, outageMap.PlaceMembers(peers[:12], peers[12:]...))
	require.Equal(t, 3, intactMap.CountLargestRack(intactMap.PlaceMembers(members)))
}

func TestShrinkingTabletKeepsAVoterThatIsDown(t *testing.T) {
	clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
	clusterMap = clusterMap.PreviewNodes([]topology.NodeID{1}, func(node *Node) { node.State = NodeDown })
	require.ElementsMatch(t, peers, clusterMap.PlaceMembers(peers))
	require.ElementsMatch(t, peers[:9], clusterMap.PreviewNodes([]topology.NodeID{10, 11, 12}, NewDrainChange(false)).PlaceMembers(peers))
}

func TestTabletDoesNotGrowOntoAServerWithoutAmpleSpace(t *testing.T) {
	clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
	clusterMap = clusterMap.PreviewNodes([]topology.NodeID{12}, func(node *Node) { node.MetadataSpace = tablet.SpaceSufficient })
	require.ElementsMatch(t, peers[:11], clusterMap.PlaceMembers(peers[:8]))
	require.ElementsMatch(t, peers[:11], clusterMap.PlaceMembers(peers[:11]))
	require.ElementsMatch(t, peers, clusterMap.PlaceMembers(peers))
}

// With 11 voters, the server has left because it was full, and has deleted its replicas since.
func TestTabletDoesNotGrowOntoAnEmptyServerThatIsTooSmall(t *testing.T) {
	const tabletBytes = 1 << 30
	for _, voterCount := range []int{8, 11} {
		for capacityBytes, expectedCount := range map[int64]int{tabletBytes / 2: 11, 2 * tabletBytes: 12} {
			clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
			clusterMap = clusterMap.ApplyDelta(Delta{Tablets: []Tablet{{Members: peers[:voterCount]}}})
			clusterMap = clusterMap.PreviewNodes(ListNodeIDs(clusterMap.ListMetadataNodes()), func(node *Node) {
				node.MetadataCapacityBytes = 10 * tabletBytes
				if int(node.ID) <= voterCount {
					node.MetadataBytes = tabletBytes
				} else if node.ID == 12 {
					node.MetadataCapacityBytes = capacityBytes
				}
			})
			require.Len(t, clusterMap.PlaceMembers(peers[:voterCount]), expectedCount, "capacity of %d bytes", capacityBytes)
		}
	}
}

func TestVoterPlacementSettlesAfterRandomChanges(t *testing.T) {
	restoreNode := func(node *Node) {
		node.State, node.Intent, node.MetadataSpace = NodeUp, NodeIntent{}, tablet.SpaceAmple
	}
	changes := []func(*Node){
		restoreNode, restoreNode, NewDrainChange(false), func(node *Node) { node.State = NodeLost }, func(node *Node) { node.State = NodeDown },
		func(node *Node) { node.MetadataSpace = tablet.SpaceLow }, func(node *Node) { node.MetadataSpace = tablet.SpaceFull },
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		racks, rackCount := make([]byte, 9+random.IntN(10)), 1+random.IntN(7)
		for index := range racks {
			racks[index] = "abcdefg"[random.IntN(rackCount)]
		}
		intactMap, peers := newRackMapWithAmpleSpace(string(racks))
		initial := intactMap.PlaceMembers(nil)
		clusterMap, members := intactMap, initial
		for range 20 {
			clusterMap = clusterMap.PreviewNodes([]topology.NodeID{peers[random.IntN(len(peers))].ID}, changes[random.IntN(len(changes))])
			previousCount := len(members)
			members = clusterMap.PlaceMembers(members)
			targetCount := clusterMap.getTargetVoterCount(clusterMap.ListMetadataNodes())
			require.GreaterOrEqual(t, len(members), max(7, min(previousCount, targetCount)), "seed %d", seed)
			require.LessOrEqual(t, len(members), 12, "seed %d", seed)
			require.ElementsMatch(t, members, clusterMap.PlaceMembers(members), "seed %d", seed)
		}
		members = intactMap.PlaceMembers(members)
		require.Len(t, members, len(initial), "seed %d", seed)
		require.Equal(t, intactMap.SurvivesRackLoss(initial), intactMap.SurvivesRackLoss(members), "seed %d", seed)
	}
}
