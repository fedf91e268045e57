package placement

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// getRackExcess returns the number of members beyond limit in a rack, summed over racks.
func getRackExcess(members []Node, limit int) int {
	rackCounts, excess := map[string]int{}, 0
	for _, member := range members {
		if rackCounts[member.Rack]++; rackCounts[member.Rack] > limit {
			excess++
		}
	}
	return excess
}

func TestPlaceMembersMatchesBruteForce(t *testing.T) {
	random := rand.New(rand.NewPCG(15, 16))
	swapCount := 0
	for range 500 {
		nodes := newCluster(1+random.IntN(5), random.IntN(4), random.IntN(3), random.IntN(2))
		random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
		count := 1 + 2*random.IntN(4)
		limit, memberCount := (count-1)/2, min(count, len(nodes))
		current := nodes[:random.IntN(memberCount+1)]

		// The optimum has the least rack excess, then the fewest dropped members.
		getPenalty := func(members []Node) []int {
			dropped := slices.DeleteFunc(slices.Clone(current), func(node Node) bool { return slices.Contains(members, node) })
			return []int{getRackExcess(members, limit), len(dropped)}
		}
		expected := []int{count + 1, 0}
		for subset := range uint(1 << len(nodes)) {
			if bits.OnesCount(subset) != memberCount {
				continue
			}
			var members []Node
			for remaining := subset; remaining != 0; remaining &= remaining - 1 {
				members = append(members, nodes[bits.TrailingZeros(remaining)])
			}
			if penalty := getPenalty(members); slices.Compare(penalty, expected) < 0 {
				expected = penalty
			}
		}

		members := PlaceMembers(current, nodes, count, nil)
		require.Len(t, members, memberCount)
		require.False(t, hasDuplicateNode(members))
		require.Equal(t, expected, getPenalty(members), "%d members from %v, keeping %v", count, nodes, current)
		require.Equal(t, members, PlaceMembers(members, nodes, count, nil))
		swapCount += expected[1]
	}
	require.Greater(t, swapCount, 20)
}

func TestPlaceMembersPrefersEvenRacksThenFewReplicas(t *testing.T) {
	nodes := newCluster(3, 3, 3)
	replicaCounts := map[uint64]int{1: 5, 2: 1, 3: 5, 7: 9, 8: 9, 9: 8}
	expected := []Node{nodes[3], nodes[1], nodes[8], nodes[4], nodes[0]}
	require.Equal(t, expected, PlaceMembers(nil, nodes, 5, replicaCounts))
	slices.Reverse(nodes)
	require.Equal(t, expected, PlaceMembers(nil, nodes, 5, replicaCounts))
	require.Equal(t, expected[:2], PlaceMembers(expected[:2], nil, 5, replicaCounts))
}
