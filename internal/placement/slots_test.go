package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
)

func TestPlaceSlotsMatchesBruteForce(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	outcomeCounts := map[string]int{}
	for range 4000 {
		request := newRandomRequest(random)
		choices, emptyPercent := make([][]Node, len(request.Current)), 30+random.IntN(100)
		for slot, node := range request.Current {
			choices[slot] = []Node{node}
			if random.IntN(100) < emptyPercent {
				request.Current[slot], choices[slot] = Node{}, request.Candidates
			}
		}
		var expected []int
		enumeratePlacements(request, choices, func(p properties) {
			if penalty := p.getPenalty(); expected == nil || slices.Compare(penalty, expected) < 0 {
				expected = penalty
			}
		})
		slots, err := PlaceSlots(request)
		if expected == nil {
			require.ErrorIs(t, err, ErrTooFewNodes, "%+v", request)
			outcomeCounts["infeasible"]++
			continue
		}
		require.NoError(t, err, "%+v", request)
		for slot, node := range slots {
			require.Contains(t, choices[slot], node)
		}
		actual := measureProperties(request, slots)
		require.True(t, actual.HasDistinctNodes)
		require.Equal(t, actual.Quality, Evaluate(request.DataSlots, request.Profile, slots))
		if !actual.IsRackTolerant {
			// Without rack tolerance, the search ranks the spread of each stripe above that of the volume.
			require.Equal(t, expected[:2], actual.getPenalty()[:2], "%+v: %v", request, slots)
			outcomeCounts["not rack tolerant"]++
			continue
		}
		require.Equal(t, expected, actual.getPenalty(), "%+v: %v", request, slots)
		if actual.sharedSlotCount > 0 {
			outcomeCounts["shared nodes"]++
		} else {
			outcomeCounts["distinct nodes"]++
		}
	}
	for _, outcome := range []string{"infeasible", "not rack tolerant", "shared nodes", "distinct nodes"} {
		require.Greater(t, outcomeCounts[outcome], 100, outcome)
	}
}

func TestPlaceSlotsOnSmallClusters(t *testing.T) {
	for _, test := range []struct {
		profile         erasure.Profile
		rackSizes       []int
		isRackTolerant  bool
		sharedSlotCount int
	}{
		{narrowProfile, []int{3, 3, 3}, true, 6},
		{narrowProfile, []int{4, 4, 4}, true, 3},
		{narrowProfile, []int{6, 6, 6}, true, 0},
		{narrowProfile, []int{5, 5, 5}, true, 0},
		{narrowProfile, []int{6, 6, 3}, true, 0},
		{narrowProfile, []int{20, 3, 3}, true, 3},
		{narrowProfile, []int{20, 2}, false, 0},
		{narrowProfile, []int{14}, false, 1},
		{wideProfile, []int{3, 3, 3, 3, 3}, true, 0},
		{wideProfile, []int{30, 9, 3, 3, 2, 1}, true, 0},
		{wideProfile, []int{6, 6, 6}, false, 0},
	} {
		for seed := range uint64(20) {
			request := Request{DataSlots: 12, Profile: test.profile, Candidates: newCluster(test.rackSizes...), Random: rand.New(rand.NewPCG(seed, 3))}
			slots, err := PlaceSlots(request)
			require.NoError(t, err)
			actual := measureProperties(request, slots)
			require.Equal(t, Quality{true, test.isRackTolerant}, actual.Quality, "%+v", test)
			require.Equal(t, test.sharedSlotCount, actual.sharedSlotCount, "%+v", test)
		}
	}
}

func TestPlaceSlotsErrors(t *testing.T) {
	_, err := PlaceSlots(Request{DataSlots: 12, Profile: wideProfile, Candidates: newCluster(7, 7)})
	require.ErrorIs(t, err, ErrTooFewNodes)
	require.ErrorContains(t, err, "needs 15 distinct nodes per stripe: 14 candidate nodes")
	_, err = PlaceSlots(Request{DataSlots: 12, Candidates: newCluster(20)})
	require.ErrorIs(t, err, errkind.Invalid)
	_, err = PlaceSlots(Request{DataSlots: 12, Profile: wideProfile, Candidates: append(newCluster(20), Node{})})
	require.ErrorIs(t, err, errkind.Invalid)
}

func TestPlaceSlotsAddsParitySlots(t *testing.T) {
	nodes := newCluster(3, 3, 3, 3, 3)
	slots, err := PlaceSlots(Request{DataSlots: 12, Profile: wideProfile, Current: nodes[:14], Candidates: nodes})
	require.NoError(t, err)
	require.Equal(t, nodes, slots)
	require.Equal(t, Quality{HasDistinctNodes: false, IsRackTolerant: true}, Evaluate(12, wideProfile, nodes[:14]))
}

func TestPlaceSlotsCohorts(t *testing.T) {
	// Cohorts "large" and "small" span 5 racks, with free space in the ratio 3 to 1. Cohort "narrow" spans 2.
	nodes := newCluster(8, 8, 8, 8, 8, 10, 10)
	for index := range nodes {
		switch {
		case index >= 40:
			nodes[index].Cohort = "narrow"
		case index%2 == 0:
			nodes[index].Cohort, nodes[index].FreeBytes = "large", 3<<40
		default:
			nodes[index].Cohort, nodes[index].FreeBytes = "small", 1<<40
		}
	}
	random := rand.New(rand.NewPCG(4, 5))
	placeSlots := func(preferred string, current, candidates []Node) (slots []Node, cohortCounts map[string]int) {
		slots, err := PlaceSlots(Request{DataSlots: 12, Profile: narrowProfile, Current: current, Candidates: candidates, Cohort: preferred, Random: random})
		require.NoError(t, err)
		require.Equal(t, Quality{true, true}, Evaluate(12, wideProfile, slots))
		cohortCounts = map[string]int{}
		for _, node := range slots {
			cohortCounts[node.Cohort]++
		}
		return slots, cohortCounts
	}
	largeCount := 0
	for range 400 {
		slots, cohortCounts := placeSlots("small", nil, nodes)
		require.Equal(t, map[string]int{"small": 15}, cohortCounts)
		_, cohortCounts = placeSlots("", slots[:10], nodes)
		require.Equal(t, map[string]int{"small": 15}, cohortCounts, "the cohort of the kept nodes")
		_, cohortCounts = placeSlots("narrow", nil, nodes)
		require.Len(t, cohortCounts, 1, "another cohort that spans enough racks")
		largeCount += cohortCounts["large"] / 15
	}
	require.InDelta(t, 300, largeCount, 35)
	_, cohortCounts := placeSlots("narrow", nil, nodes[16:])
	require.Equal(t, 6, cohortCounts["narrow"], "no cohort spans enough racks")
}

func TestPlaceSlotsWeighsFreeSpace(t *testing.T) {
	// One rack takes the exact search, and 5 racks take the greedy pass.
	for _, nodes := range [][]Node{newCluster(400), newCluster(80, 80, 80, 80, 80)} {
		for index := range nodes {
			nodes[index].FreeBytes = int64(1+2*(index%2)) << 30
		}
		random := rand.New(rand.NewPCG(6, 7))
		largeCount := 0
		for range 200 {
			slots, err := PlaceSlots(Request{DataSlots: 12, Profile: narrowProfile, Candidates: nodes, Random: random})
			require.NoError(t, err)
			largeCount += len(slices.DeleteFunc(slots, func(node Node) bool { return node.FreeBytes == 1<<30 }))
		}
		require.InDelta(t, 0.75, float64(largeCount)/(200*15), 0.03)
	}
}

func TestPlaceSlotsIsReproducible(t *testing.T) {
	nodes := newCluster(9, 9, 9)
	for index := range nodes {
		nodes[index].Cohort = []string{"first", "second"}[index%2]
	}
	for seed := range uint64(20) {
		var results [2][]Node
		for index := range results {
			var err error
			results[index], err = PlaceSlots(Request{DataSlots: 12, Profile: narrowProfile, Candidates: nodes, Random: rand.New(rand.NewPCG(seed, 8))})
			require.NoError(t, err)
		}
		require.Equal(t, results[0], results[1])
	}
}

func TestRelocateMatchesBruteForce(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	random := rand.New(rand.NewPCG(9, 10))
	outcomeCounts := map[bool]int{}
	for range 3000 {
		request := newRandomRequest(random)
		choices := make([][]Node, len(request.Current))
		for slot, node := range request.Current {
			choices[slot] = request.Candidates
			if !slices.Contains(request.Candidates, node) {
				choices[slot] = append([]Node{node}, request.Candidates...)
			}
		}
		before := measureProperties(request, request.Current)
		require.Equal(t, before.Quality, Evaluate(request.DataSlots, request.Profile, request.Current))
		bestRank := before.getQualityRank()
		enumeratePlacements(request, choices, func(p properties) { bestRank = max(bestRank, p.getQualityRank()) })

		slots, isImproved := Relocate(request)
		require.Equal(t, bestRank > before.getQualityRank(), isImproved, "%+v", request)
		outcomeCounts[isImproved]++
		if isImproved {
			require.Equal(t, bestRank, measureProperties(request, slots).getQualityRank(), "%+v: %v", request, slots)
			for slot, node := range slots {
				require.Contains(t, choices[slot], node)
			}
			request.Current = slots
			_, isImproved = Relocate(request)
			require.False(t, isImproved, "%+v", request)
		}
	}
	require.Greater(t, min(outcomeCounts[true], outcomeCounts[false]), 300)
}

func TestRelocateMovesFewSlots(t *testing.T) {
	nodes := newCluster(5, 5, 5, 5, 5)
	for _, test := range []struct {
		name            string
		initialNodes    []Node
		expectedChanges int
	}{
		{"9 nodes", slices.Concat(nodes[:3], nodes[5:8], nodes[10:13]), 6},
		{"15 nodes in 4 racks", slices.Concat(nodes[:4], nodes[5:9], nodes[10:14], nodes[15:18]), 3},
	} {
		request := Request{DataSlots: 12, Profile: narrowProfile, Candidates: test.initialNodes, Random: rand.New(rand.NewPCG(11, 12))}
		current, err := PlaceSlots(request)
		require.NoError(t, err)
		request.Profile, request.Current, request.Candidates = wideProfile, current, nodes
		slots, isImproved := Relocate(request)
		require.True(t, isImproved, test.name)
		require.Equal(t, Quality{true, true}, Evaluate(12, wideProfile, slots), test.name)
		changeCount := 0
		for slot := range slots {
			changeCount += convertToInt(slots[slot] != current[slot])
		}
		require.Equal(t, test.expectedChanges, changeCount, test.name)
	}
}

func BenchmarkPlaceSlots(b *testing.B) {
	for _, benchmark := range []struct {
		name        string
		nodes       []Node
		cohortCount int
	}{
		{"4000 nodes in 33 racks", newCluster(slices.Repeat([]int{122}, 33)...)[:4000], 5},
		{"4000 nodes in 3 racks", newCluster(1334, 1333, 1333), 5},
		{"18 nodes in 3 racks", newCluster(6, 6, 6), 1},
		{"14 nodes in 14 racks", newCluster(slices.Repeat([]int{1}, 14)...), 1},
		{"30 nodes in 4 uneven racks", newCluster(14, 9, 5, 2), 1},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for index := range benchmark.nodes {
				benchmark.nodes[index].Cohort = string(rune('a' + index%benchmark.cohortCount))
			}
			request := Request{DataSlots: 12, Profile: narrowProfile, Candidates: benchmark.nodes, Random: rand.New(rand.NewPCG(13, 14))}
			for b.Loop() {
				if _, err := PlaceSlots(request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
