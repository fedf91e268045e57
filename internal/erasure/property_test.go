package erasure

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newRandomShards mixes layouts, drops and duplicates shards, and lets slots share nodes.
func newRandomShards(random *rand.Rand, code Code) []Shard {
	profiles := listProfiles(code)
	var shards []Shard
	for range 1 + random.IntN(2) {
		for _, shard := range code.listShards(profiles[random.IntN(len(profiles))]) {
			if random.IntN(5) == 0 {
				shard.Node = 1 + random.Uint64N(uint64(code.DataSlots+code.ParitySlots+2))
			}
			if random.IntN(5) != 0 && !slices.Contains(shards, shard) {
				shards = append(shards, shard)
			}
		}
	}
	random.Shuffle(len(shards), func(left, right int) { shards[left], shards[right] = shards[right], shards[left] })
	return shards
}

func TestPlanExistsExactlyWhenTargetsAreInSpan(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	outcomeCounts := map[bool]int{}
	for range 6000 {
		code := Code{[]int{4, 6, 12, 16}[random.IntN(4)], 1 + random.IntN(4), defaultCodes[random.IntN(2)].Basis}
		targets := newRandomShards(random, code)
		request := Request{
			Sources:     newRandomShards(random, code),
			Targets:     targets[:min(len(targets), 1+random.IntN(6))],
			UsedSlots:   1 + random.IntN(code.DataSlots),
			ComputeNode: uint64(random.IntN(2) * random.IntN(20)),
			Reencode:    random.IntN(5) == 0,
		}
		isInSpan := getShardRank(slices.Concat(request.Sources, request.Targets), request.UsedSlots) ==
			getShardRank(request.Sources, request.UsedSlots)
		outcomeCounts[isInSpan]++
		if isInSpan {
			requireCorrectPlan(t, request)
		} else {
			_, err := NewPlan(request)
			require.ErrorIs(t, err, ErrUndecodable)
		}
	}
	require.Greater(t, min(outcomeCounts[true], outcomeCounts[false]), 200)
}

func TestFaultToleranceMatchesBruteForce(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(5, 6))
	observed := map[int]bool{}
	for range 300 {
		code := Code{4, 1 + random.IntN(3), defaultCodes[random.IntN(2)].Basis}
		shards, usedSlots := newRandomShards(random, code), 1+random.IntN(4)
		nodeCount := code.DataSlots + code.ParitySlots + 2
		expected := nodeCount
		for lost := range uint(1 << nodeCount) {
			survivors := slices.DeleteFunc(slices.Clone(shards), func(shard Shard) bool { return lost>>(shard.Node-1)&1 == 1 })
			if bits.OnesCount(lost) <= expected && getShardRank(survivors, usedSlots) < usedSlots {
				expected = bits.OnesCount(lost) - 1
			}
		}
		require.Equal(t, expected, GetFaultTolerance(shards, usedSlots), "shards %v, %d used slots", shards, usedSlots)
		observed[expected] = true
	}
	require.Subset(t, observed, map[int]bool{-1: true, 0: true, 1: true, 2: true, 3: true})
}

func TestFaultToleranceOfSpecialLayouts(t *testing.T) {
	shards := nestedCode.listShards(wideProfile)
	require.Equal(t, -1, GetFaultTolerance(nil, 12))
	require.Equal(t, 3, GetFaultTolerance(shards, 0))
	require.Equal(t, 3, GetFaultTolerance(removeSlots(shards, 1, 2, 3, 4), 1), "unused slots hold nothing")
	require.Equal(t, 1, GetFaultTolerance(shareNodes(shards), 12), "each data node holds two chunks of the stripe")
	require.Equal(t, 3, GetFaultTolerance(shareNodes(nestedCode.listShards(narrowProfile)), 12))

	copies := slices.Clone(shards)
	for index := range copies {
		copies[index].Node += spareNode
	}
	require.Equal(t, 7, GetFaultTolerance(slices.Concat(shards, copies), 12))
}

// shareNodes moves data slots 6 to 11 to the nodes of slots 0 to 5, as on a 9-node cluster.
func shareNodes(shards []Shard) []Shard {
	shards = slices.Clone(shards)
	for slot := 6; slot < 12; slot++ {
		shards[slot].Node -= 6
	}
	return shards
}
