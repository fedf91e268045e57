package placement

import (
	"cmp"
	"slices"
)

// BalanceSlots permutes the slots within each rack, so that those for which isSelected holds go to the nodes with
// the least load. That changes no Quality. Slots that share a node are left as they are.
func BalanceSlots(slots []Node, isSelected func(slot int) bool, getLoad func(Node) int) {
	if hasDuplicateNode(slots) {
		return
	}
	slotsByRack := map[string][]int{}
	for _, isFirstPass := range []bool{true, false} {
		for slot, node := range slots {
			if isSelected(slot) == isFirstPass {
				slotsByRack[node.Rack] = append(slotsByRack[node.Rack], slot)
			}
		}
	}
	for _, indexes := range slotsByRack {
		nodes := make([]Node, len(indexes))
		for position, slot := range indexes {
			nodes[position] = slots[slot]
		}
		slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(getLoad(a), getLoad(b)) })
		for position, slot := range indexes {
			slots[slot] = nodes[position]
		}
	}
}
