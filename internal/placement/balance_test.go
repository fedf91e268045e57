package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBalanceSlotsPermutesOnlyWithinRacks(t *testing.T) {
	isSelected, getLoad := func(slot int) bool { return slot >= 2 }, func(node Node) int { return int(node.ID) }
	slots := []Node{{ID: 1, Rack: "a"}, {ID: 4, Rack: "b"}, {ID: 2, Rack: "a"}, {ID: 3, Rack: "b"}, {ID: 5, Rack: "c"}}
	BalanceSlots(slots, isSelected, getLoad)
	require.Equal(t, []Node{{ID: 2, Rack: "a"}, {ID: 4, Rack: "b"}, {ID: 1, Rack: "a"}, {ID: 3, Rack: "b"}, {ID: 5, Rack: "c"}}, slots)

	shared := []Node{{ID: 1, Rack: "a"}, {ID: 2, Rack: "a"}, {ID: 2, Rack: "a"}, {ID: 1, Rack: "a"}}
	expected := slices.Clone(shared)
	BalanceSlots(shared, isSelected, getLoad)
	require.Equal(t, expected, shared)
}
