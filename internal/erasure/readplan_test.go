package erasure

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The node numbers differ between the requests, and some data slots share a node.
func TestCachedReadPlanEqualsNewPlanInCost(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	for range 2000 {
		code, profile := defaultCodes[random.IntN(2)], []Profile{narrowProfile, wideProfile}[random.IntN(2)]
		sources := removeSlots(code.listShards(profile), random.IntN(3), 6+random.IntN(9))
		offset := 1000 * (1 + random.Uint64N(100))
		for index := range sources {
			sources[index].Node += offset
		}
		if random.IntN(2) == 0 {
			sources[7].Node = sources[1].Node
		}
		request := newReadRequest(sources, 12, 0, 1, 2, 6, 7)
		expected, err := NewPlan(request)
		require.NoError(t, err)
		cached, err := GetReadPlan(request)
		require.NoError(t, err)
		require.Equal(t, expected.Cost, cached.Cost)
		for _, input := range cached.Inputs {
			for _, term := range input.Terms {
				require.Equal(t, sources[input.Terms[0].Index].Node, sources[term.Index].Node)
			}
		}
	}
}

func BenchmarkReadPlan(b *testing.B) {
	request := newReadRequest(
		removeSlots(nestedCode.listShards(narrowProfile), 0),
		12,
		0,
		1,
		2,
		3,
		4,
		5,
		6,
		7,
		8,
		9,
		10,
		11,
	)
	for name, makePlan := range map[string]func(Request) (*Plan, error){"new": NewPlan, "cached": GetReadPlan} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := makePlan(request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
