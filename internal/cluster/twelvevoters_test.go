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

func TestTabletsGrowToTwelveVotersUnlessARackWouldHoldMoreThanThree(t *testing.T) {
	for racks, expectedCount := range map[string]int{
		"abcdefabcdefabcdef": 12, "abcdabcdabcd": 12, "abcabcabcddd": 12, "aaaaaaaaaaaa": 12, "abababababab": 12,
		"abcdabcdabc": 8, "abcabcabcabcabcabc": 8, "abcdabcdabcabc": 8, "aaabbbcaaabbb": 7,
	} {
		clusterMap, peers := newRackMapWithAmpleSpace(racks)
		placed := clusterMap.PlaceMembers(peers[:8])
		require.Len(t, placed, expectedCount, racks)
		require.Subset(t, placed, peers[:min(8, expectedCount)], racks)
		require.Len(t, clusterMap.PlaceNewTablet(1), expectedCount, racks)
	}
}

func TestFullVoterCountFollowsTheParityCount(t *testing.T) {
	for parityCount, expectedCount := range map[int]int{1: 4, 2: 12, 3: 12, 4: 16} {
		clusterMap, _ := newRackMapWithAmpleSpace(strings.Repeat("abcdef", 3))
		clusterMap.Settings.Code.ParitySlots = parityCount
		require.Len(t, clusterMap.PlaceNewTablet(1), expectedCount, "%d parities", parityCount)
	}
}

func TestTwelveVotersShrinkWithTheirServers(t *testing.T) {
	for name, change := range map[string]func(*Node){
		"lost": func(node *Node) { node.State = NodeLost }, "draining": NewDrainChange(false), "full": func(node *Node) { node.MetadataSpace = tablet.SpaceFull },
	} {
		clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
		members := peers
		for index, expectedCount := range []int{11, 10, 8} {
			clusterMap = clusterMap.PreviewNodes([]topology.NodeID{peers[index].ID}, change)
			members = clusterMap.PlaceMembers(members)
			require.Len(t, members, expectedCount, name)
			require.Subset(t, peers[index+1:], members, name)
		}
	}
}

func TestShrinkingTabletGivesUpAVoterThatIsDown(t *testing.T) {
	clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
	clusterMap = clusterMap.PreviewNodes([]topology.NodeID{1}, func(node *Node) { node.State = NodeDown })
	require.ElementsMatch(t, peers, clusterMap.PlaceMembers(peers))
	require.ElementsMatch(t, peers[1:9], clusterMap.PreviewNodes([]topology.NodeID{10, 11, 12}, NewDrainChange(false)).PlaceMembers(peers))
}

func TestTabletDoesNotGrowOntoAServerWithoutAmpleSpace(t *testing.T) {
	clusterMap, peers := newRackMapWithAmpleSpace("abcdabcdabcd")
	clusterMap = clusterMap.PreviewNodes([]topology.NodeID{12}, func(node *Node) { node.MetadataSpace = tablet.SpaceSufficient })
	require.ElementsMatch(t, peers[:8], clusterMap.PlaceMembers(peers[:8]))
	require.ElementsMatch(t, peers[:11], clusterMap.PlaceMembers(peers[:11]))
	require.ElementsMatch(t, peers, clusterMap.PlaceMembers(peers))
}

// With 11 voters, the server has left because it was full, and has deleted its replicas since.
func TestTabletDoesNotGrowOntoAnEmptyServerThatIsTooSmall(t *testing.T) {
	const tabletBytes = 1 << 30
	for _, voterCount := range []int{8, 11} {
		for capacityBytes, expectedCount := range map[int64]int{tabletBytes / 2: voterCount, 2 * tabletBytes: 12} {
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

func TestLostRackOfThreeCausesNoGrowth(t *testing.T) {
	clusterMap, peers := newRackMapWithAmpleSpace("ccababababababab")
	require.Len(t, clusterMap.PreviewNodes([]topology.NodeID{1, 2}, func(node *Node) { node.State = NodeLost }).PlaceMembers(peers[:8]), 8)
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
			members = clusterMap.PlaceMembers(members)
			require.Contains(t, []int{7, 8, 10, 11, 12}, len(members), "seed %d", seed)
			require.ElementsMatch(t, members, clusterMap.PlaceMembers(members), "seed %d", seed)
			if len(members) > 8 {
				require.Len(t, initial, 12, "seed %d", seed)
				require.Equal(t, intactMap.SurvivesRackLoss(initial), clusterMap.SurvivesRackLoss(members), "seed %d", seed)
			}
		}
		require.Len(t, intactMap.PlaceMembers(members), len(initial), "seed %d", seed)
	}
}
