package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBalanceSlotsKeepsQuality(t *testing.T) {
	selectedSlots, getLoad := []int{2, 3, 4}, func(_ int, node Node) int { return int(node.ID) }
	initial := []Node{{ID: 1, Rack: "a"}, {ID: 4, Rack: "b"}, {ID: 2, Rack: "a"}, {ID: 3, Rack: "b"}, {ID: 5, Rack: "c"}}
	slots := slices.Clone(initial)
	BalanceSlots(slots, 1, selectedSlots, getLoad)
	require.Equal(t, []Node{initial[2], initial[1], initial[0], initial[3], initial[4]}, slots, "a rack exceeds parityCount")

	slots = slices.Clone(initial)
	BalanceSlots(slots, 2, selectedSlots, getLoad)
	require.Equal(t, []Node{initial[0], initial[2], initial[3]}, slots[2:], "no rack exceeds parityCount")
	require.ElementsMatch(t, initial, slots)

	shared := []Node{{ID: 1, Rack: "a"}, {ID: 2, Rack: "a"}, {ID: 2, Rack: "a"}, {ID: 1, Rack: "a"}}
	expected := slices.Clone(shared)
	BalanceSlots(shared, 3, []int{2, 3}, getLoad)
	require.Equal(t, expected, shared)
}
