package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

// newRandomHosts returns 15 or more nodes on hosts of 1 to 6 nodes, in 1 to 6 racks.
func newRandomHosts(random *rand.Rand) (nodes []Node) {
	rackCount, nodeCount := 1+random.IntN(6), 15+random.IntN(15)
	for host := 0; len(nodes) < nodeCount; host++ {
		rack := fmt.Sprint("r", random.IntN(rackCount))
		for range 1 + random.IntN(6) {
			nodes = append(nodes, Node{ID: uint64(len(nodes) + 1), Rack: rack, Host: fmt.Sprint("h", host), FreeBytes: 1 << 30})
		}
	}
	return nodes
}

// countToleratedDomain is independent of GetToleratedDomain.
func countToleratedDomain(profile erasure.Profile, slots []Node) Domain {
	domain := RackDomain
	for data := range slices.Chunk(slots[:12], profile.DataCount) {
		chunkCounts := map[string]int{}
		for _, node := range slices.Concat(data, slots[12:]) {
			chunkCounts[node.Rack]++
			chunkCounts[node.Host]++
			if chunkCounts[node.Host] > profile.ParityCount {
				return NodeDomain
			}
			if chunkCounts[node.Rack] > profile.ParityCount {
				domain = HostDomain
			}
		}
	}
	return domain
}

func TestPlacementAndRelocationReachTheAttainableDomain(t *testing.T) {
	random, caseCounts := rand.New(rand.NewPCG(1, 2)), map[Domain]int{}
	for volumeIndex := range uint64(600) {
		nodes, profile := newRandomHosts(random), erasure.Profile{DataCount: 3 << random.IntN(3), ParityCount: 3}
		request := Request{DataSlots: 12, Profile: profile, Candidates: nodes, Random: random}
		expected := GetAttainableDomain(nodes, profile)
		caseCounts[expected]++
		placed, err := PlaceVolume(request, volumeIndex)
		require.NoError(t, err)
		require.Subset(t, nodes, placed)
		require.Equal(t, expected, countToleratedDomain(profile, placed), "%s on %v", profile, placed)

		request.Current = nodes[:15]
		relocated, isBetter := Relocate(request)
		require.Equal(t, countToleratedDomain(profile, request.Current) < expected, isBetter)
		if isBetter {
			require.Subset(t, nodes, relocated)
			require.True(t, Evaluate(12, profile, relocated).HasDistinctNodes)
			require.Equal(t, expected, countToleratedDomain(profile, relocated))
			require.Equal(t, expected, GetToleratedDomain(12, profile, relocated))
		}
	}
	require.Len(t, caseCounts, 3)
}

// F1432: r0 and r1 count as one rack, on which 12+3 does not fit.
func TestSlotThatExceedsAJoinedRackKeepsTheRecordedRacks(t *testing.T) {
	var kept, spares []Node
	for index := range 25 {
		node := Node{ID: uint64(index + 1), Rack: fmt.Sprint("r", index%5), Host: fmt.Sprint("h", index), FreeBytes: 1 << 30}
		if index%5 < 2 {
			node.JoinedRack = "r0"
		}
		if index < 15 {
			kept = append(kept, node)
		} else {
			spares = append(spares, node)
		}
	}
	for slot, lost := range kept {
		current := slices.Clone(kept)
		current[slot] = Node{}
		placed, err := PlaceSlots(Request{
			DataSlots: 12, Profile: erasure.Profile{DataCount: 12, ParityCount: 3}, Current: current, Candidates: spares,
			Random: rand.New(rand.NewPCG(1, uint64(slot))),
		})
		require.NoError(t, err)
		require.Contains(t, spares, placed[slot])
		require.Equal(t, lost.ID%5, placed[slot].ID%5, "the recorded rack of slot %d", slot)
		placed[slot] = Node{}
		require.Equal(t, current, placed)
	}
}
